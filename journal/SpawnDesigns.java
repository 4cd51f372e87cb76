/** Compares ways to run /bin/true in isolation. Usage, as root: DESIGN THREADS SECONDS FSTAB BWRAP */
static final String DROP = "setpriv --reuid 65534 --regid 65534 --clear-groups --no-new-privs";
static final String UNSHARE = "setpriv --pdeathsig KILL unshare --pid --ipc --mount --fork --kill-child";

interface Design { void runOnce() throws Exception; }

static Design spawn(List<String> command) {
  return () -> {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes());
    if (process.waitFor() != 0) throw new IllegalStateException(output);
  };
}

static List<String> words(String line, String... more) {
  return Stream.concat(Stream.of(line.split(" ")), Stream.of(more)).toList();
}

static Design design(String name, String fstab, String bwrap) throws Exception {
  String mount = "mount -n -a -T " + fstab;
  String task = DROP + " sh -c 'exec /bin/true'";
  return switch (name) {
    case "bare" -> spawn(words("/bin/true"));
    case "fresh" -> spawn(words("setsid " + UNSHARE + " sh -c", mount + " && " + task + "; exit $?"));
    case "bwrap" -> spawn(words(bwrap + " --dev-bind / / --proc /proc --tmpfs /mnt --unshare-pid --unshare-ipc"
        + " --die-with-parent --new-session " + DROP + " sh -c", "exec /bin/true"));
    case "cell" -> {
      Process cell = new ProcessBuilder(words("setsid " + UNSHARE + " sh -c",
          mount + "; while read -r _; do " + task + " </dev/null; echo $?; kill -0 -1 2>/dev/null; done")).start();
      yield () -> {
        cell.getOutputStream().write('\n');
        cell.getOutputStream().flush();
        if (!"0".equals(cell.inputReader().readLine())) throw new IllegalStateException();
      };
    }
    default -> throw new IllegalArgumentException(name);
  };
}

void main(String[] args) throws Exception {
  int seconds = Integer.parseInt(args[2]);
  long warm = System.nanoTime() + 1_000_000_000L;
  long end = warm + seconds * 1_000_000_000L;
  List<Long> nanos = Collections.synchronizedList(new ArrayList<>());
  try (var threads = Executors.newCachedThreadPool()) {
    for (int i = 0; i < Integer.parseInt(args[1]); i++) {
      threads.execute(() -> {
        try {
          Design design = design(args[0], args[3], args[4]);
          for (long start; (start = System.nanoTime()) < end; ) {
            design.runOnce();
            if (start > warm) nanos.add(System.nanoTime() - start);
          }
        } catch (Exception e) { e.printStackTrace(); }
      });
    }
  }
  Collections.sort(nanos);
  System.out.printf("%s x%s: %d/s, median %.1f ms, p99 %.1f ms%n", args[0], args[1], nanos.size() / seconds,
      nanos.get(nanos.size() / 2) / 1e6, nanos.get(nanos.size() * 99 / 100) / 1e6);
}
