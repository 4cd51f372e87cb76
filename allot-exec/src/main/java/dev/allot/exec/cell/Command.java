package dev.allot.exec.cell;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ExecRequest;
import dev.allot.env.Runner;
import dev.allot.exec.host.CannotRun;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.image.ImageRoot;
import dev.allot.exec.image.UnpackedImage;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Libc;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.mount.CellFiles;
import dev.allot.exec.mount.Script;
import dev.allot.exec.output.RunOutput;
import dev.allot.spec.ProcessSpec;
import dev.allot.task.LaunchLimits;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls that use a task's own words: its folder, its output files and its exec. They are made
 * after all privilege is given up, and their failure is the task's.
 */
public final class Command {
  public static final String DEFAULT_PATH = "/usr/local/bin:/usr/bin:/bin";

  private static final String SHELL = "/bin/sh";

  /** The shell finds the file again by itself, so one array of words serves every candidate. */
  private static final List<String> BY_SHELL = List.of(SHELL, "-c", "exec \"$0\" \"$@\"");

  private static final int MAX_NAME_CHARS = 255;

  /** What keeps a further member's cell. Ranks could take a plain sleep for one of their own. */
  private static final String IDLER = "allot-member";

  private record Step(CallList.Call call, String purpose) {}

  /** A file that may be the program. */
  private record Candidate(CallList.Call exists, CallList.Call exec) {}

  private final Runner.Launch launch;
  private final ProcessSpec process;
  private final TaskUser user;
  private final CellFiles files;
  private final String account;
  private final String folder;
  private final Charset charset;
  private final boolean idles;
  private final List<String> words = new ArrayList<>();
  private final Map<String, String> environment = new TreeMap<>();
  private final List<Step> steps = new ArrayList<>();
  private final List<CallList.Call> fences = new ArrayList<>();
  private final List<Candidate> candidates = new ArrayList<>();
  private @Nullable OutputRelays relays;

  public Command(
      Runner.Launch launch,
      TaskUser user,
      CellFiles files,
      Map<String, String> ofCell,
      @Nullable UnpackedImage image)
      throws CannotRun {
    this.launch = launch;
    charset = UTF_8;
    idles = launch.idles();
    process = launch.process();
    this.user = user;
    this.files = files;
    account = user.account().name();
    String scratch = files.scratchInside().toString();
    folder = absolute(scratch, requireNonNullElse(process.cwd(), ""));
    if (process.script() != null) {
      words.addAll(Script.of(process.script()).interpreter(image != null));
      words.add(files.scriptInside().toString());
    }
    words.addAll(requireNonNullElse(process.command(), List.of()));

    environment.put("PATH", DEFAULT_PATH);
    environment.put("HOME", scratch);
    environment.put("TMPDIR", scratch);
    environment.put("USER", account);
    environment.put("LOGNAME", account);
    environment.put("PWD", folder);
    // It sorts as no locale does, on every peer, and lets programs read names that are not ASCII.
    environment.put("LANG", "C.UTF-8");
    // Tasks share all cores, so Open MPI 4 and 5 would bind the ranks of all to the same first
    // ones.
    environment.put("OMPI_MCA_rtc", "^hwloc");
    environment.put("PRTE_MCA_rtc", "^hwloc");
    environment.putAll(image == null ? user.variables() : image.variables());
    environment.putAll(requireNonNullElse(process.env(), Map.<String, String>of()));
    environment.putAll(launch.deviceVariables());
    environment.putAll(ofCell);
    environment.put("ALLOT_TASK_ID", launch.taskId());
    environment.put("ALLOT_TASK_KEY", requireNonNullElse(launch.name().key(), ""));
    if (launch.jobId() > 0) {
      environment.put("ALLOT_JOB_ID", Long.toString(launch.jobId()));
    }
    if (process.files() != null) {
      environment.put("ALLOT_SCRATCH", scratch);
    }
    if (process.image() != null) {
      environment.put("ALLOT_IMAGE", requireNonNull(process.image().name()));
    }
    environment.put("ALLOT_LANE", launch.lane());
    environment.put("ALLOT_ATTEMPT", Integer.toString(launch.attempt()));
    environment.put("ALLOT_FENCE", Integer.toString(launch.fencingToken()));
    environment.put("ALLOT_SLOTS", Integer.toString(launch.slots()));
    check();
  }

  private Command(Command task, ExecRequest request, boolean asGiven) throws CannotRun {
    launch = task.launch;
    charset = asGiven ? ISO_8859_1 : UTF_8;
    idles = false;
    process = task.process;
    user = task.user;
    files = task.files;
    account = task.account;
    folder = absolute(task.folder, requireNonNullElse(request.cwd(), ""));
    words.addAll(request.command());
    if (!asGiven) {
      environment.putAll(task.environment);
      environment.keySet().removeAll(ForkServer.VARIABLES.keySet());
      environment.put("PWD", folder);
    }
    environment.putAll(requireNonNullElse(request.env(), Map.<String, String>of()));
    check();
  }

  /**
   * Another command, with this one's account, image, variables and folder.
   *
   * @param asGiven it has only the request's variables, and each character there is one byte
   */
  public Command further(ExecRequest request, boolean asGiven) throws CannotRun {
    return new Command(this, request, asGiven);
  }

  /** Call it before the task has a process. */
  public void addOwnProgram() throws IOException {
    if (idles) {
      files.addProgram(IDLER, Proxy.program(Command::waitForEver, ""), user.account());
    }
  }

  private static void waitForEver(CallList list) {
    CallList.Label again = new CallList.Label();
    list.mark(again);
    list.call(Syscall.PPOLL).then(again);
  }

  public Map<String, String> variables() {
    return Collections.unmodifiableMap(environment);
  }

  /** The tail of the stream on which its relays tell of a failure. */
  String idleOf(RunOutput output) {
    return (process.stdout() != null ? output.stdout() : output.stderr()).tail();
  }

  /** Its folder and the variables that can differ between the tasks of one fork server. */
  String requestToServer() {
    StringBuilder request = new StringBuilder(folder).append('\0');
    environment.forEach(
        (name, value) -> {
          if (name.startsWith("ALLOT_") && !ForkServer.VARIABLES.containsKey(name)) {
            request.append(name).append('=').append(value).append('\0');
          }
        });
    return request.toString();
  }

  private void check() throws CannotRun {
    for (String word : words) {
      checkText("an argument", word);
    }
    for (Map.Entry<String, String> variable : environment.entrySet()) {
      if (variable.getKey().isEmpty() || variable.getKey().contains("=")) {
        throw new CannotRun("a variable's name is empty or has an = in it");
      }
      checkText("a variable's name", variable.getKey());
      checkText("a variable", variable.getValue());
    }
    checkText("the working folder", folder);
    checkText("an output file's name", process.stdout() + " " + process.stderr());
  }

  /** What would not arrive as it was sent is refused. */
  private static void checkText(String what, String text) throws CannotRun {
    if (text.indexOf(0) >= 0 || !new String(text.getBytes(UTF_8), UTF_8).equals(text)) {
      throw new CannotRun(what + " has a NUL in it, or is not Unicode");
    }
  }

  static String absolute(String base, String path) {
    return path.isEmpty() ? base : path.startsWith("/") ? path : base + "/" + path;
  }

  private BiConsumer<CallList.Call, String> neededOr(CallList.Label failed) {
    return (call, purpose) ->
        steps.add(new Step(call.ifLess(failed), "the account " + account + " cannot " + purpose));
  }

  /** These alone come before privilege is given up. */
  public void addImageCalls(CallList list) {
    if (process.image() != null) {
      new ImageRoot(list, files, user, neededOr(list.failure()))
          .addCalls(process.image().binds(), process.script() != null);
    }
  }

  void addFolderCall(CallList list, CallList.Label failed) {
    neededOr(failed)
        .accept(list.call(Syscall.CHDIR, list.text(folder)), "enter the working folder " + folder);
  }

  void addFileCalls(CallList list, CallList.Label failed) {
    addFolderCall(list, failed);
    if (hasOutputFiles()) {
      var outputs = new OutputFiles(launch, list, neededOr(failed));
      outputs.addCalls(folder);
      fences.addAll(outputs.fences);
      relays = outputs.relays;
    }
  }

  boolean hasOutputFiles() {
    return process.stdout() != null || process.stderr() != null;
  }

  /** Null unless it has output files. */
  @Nullable OutputRelays relays() {
    return relays;
  }

  /**
   * Runs the first file of that name on the path. As in a shell, one with no header is a script. If
   * none runs, the list goes on.
   */
  void addExec(CallList list, CallList.Label failed) {
    List<String> variables = new ArrayList<>();
    environment.forEach((name, value) -> variables.add(name + "=" + value));
    int variablesAt = list.texts(variables, charset);
    if (idles) {
      // Where the cell's folder is mounted noexec, the task's sleep does instead.
      int idler = list.path(files.inside().resolve(IDLER));
      list.call(Syscall.EXECVE, idler, list.texts(List.of(IDLER)), variablesAt);
    }
    int shellWords = list.texts(Stream.concat(BY_SHELL.stream(), words.stream()).toList(), charset);
    int arguments = shellWords + BY_SHELL.size() * Long.BYTES;
    int noHeader = list.words(-Linux.ENOEXEC);
    CallList.Label byShell = new CallList.Label();
    for (String file : files()) {
      CallList.Label next = new CallList.Label();
      int path = list.text(file);
      CallList.Call exists = list.call(Syscall.FACCESSAT, Linux.AT_FDCWD, path).ifLess(next);
      CallList.Call exec = list.call(Syscall.EXECVE, path, arguments, variablesAt);
      // The shell would take such a name for an option.
      exec.comparedWith(noHeader).ifEqual(words.getFirst().startsWith("-") ? next : byShell);
      candidates.add(new Candidate(exists, exec));
      list.mark(next);
    }
    list.call(Syscall.GETPID).then(failed);
    list.mark(byShell);
    CallList.Call shell = list.call(Syscall.EXECVE, list.text(SHELL), shellWords, variablesAt);
    steps.add(new Step(shell, "cannot run " + words.getFirst() + " with " + SHELL));
  }

  private List<String> files() {
    String program = words.getFirst();
    if (program.contains("/") || program.isEmpty()) {
      return List.of(program);
    }
    if (program.length() > MAX_NAME_CHARS) {
      return List.of();
    }
    return LaunchLimits.foldersOf(requireNonNull(environment.get("PATH")))
        .map(entry -> entry + "/" + program)
        .toList();
  }

  /** Why the command never began, or null if nothing here failed. */
  @Nullable CannotRun failure(CallList.Reply reply, boolean gaveUp) {
    for (Step step : steps) {
      if (reply.of(step.call()) < 0) {
        String reason = step.purpose() + ": " + describe(reply.of(step.call()));
        return fences.contains(step.call()) ? CannotRun.asOvertaken(reason) : new CannotRun(reason);
      }
    }
    return gaveUp ? notRun(reply) : null;
  }

  private String describe(long error) {
    return Libc.describe(error) + (error == -Linux.EACCES ? user.wayOut() : "");
  }

  private CannotRun notRun(CallList.Reply reply) {
    String program = words.getFirst();
    String refusal = "the account " + account + " cannot run " + program + ": ";
    for (Candidate candidate : candidates) {
      long exec = reply.of(candidate.exec());
      if (exec < 0) {
        return new CannotRun(
            refusal + (exec == -Linux.ENOENT ? "its interpreter is missing" : describe(exec)));
      }
    }
    long exists = program.contains("/") ? reply.of(candidates.getFirst().exists()) : -Linux.ENOENT;
    if (exists != -Linux.ENOENT && exists != -Linux.ENOTDIR) {
      return new CannotRun(refusal + describe(exists));
    }
    return new CannotRun(CannotRun.NOT_FOUND_CODE, "command not found: " + program);
  }
}
