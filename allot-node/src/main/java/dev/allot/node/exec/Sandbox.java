package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import dev.allot.node.log.Log;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Makes cells with what this host offers. */
final class Sandbox implements AutoCloseable {
  private static final String CELLS_PREFIX = "allot-cells-";
  private static final int SPAWNER_THREADS = 8;
  private static final double TASKS_SHARE_OF_MEMORY = 0.9;
  private static final long LEAST_SLOT_BYTES = 64L << 20;

  /** Waits for the peer's end, however it comes, and removes the cells' cgroups and folders. */
  private static final String JANITOR =
      Shell.WIPE_FUNCTION
          + """
          read -r _
          for _ in $(seq 100); do
            [ -d "$2" ] && ! find "$2" -depth -type d -delete || break
            sleep 0.1
          done
          wipe "$1"
          """;

  private final TaskUsers userNames;
  private final Isolation isolation;
  private final HiddenPaths hidden;
  private final Log log;
  private final Map<String, TaskUser> users = new HashMap<>();
  private final Path cells;
  private final Path cellScript;
  private final Path blank;
  private final @Nullable MemoryGroup memory;
  private final long slotBytes;
  private final CpuPriority priority;
  private final Process janitor;

  /** The death signal follows the thread that spawned, so these live as long as the cells. */
  private final ExecutorService spawner =
      Executors.newFixedThreadPool(
          SPAWNER_THREADS, Thread.ofPlatform().daemon().name("allot-spawner").factory());

  Sandbox(ExecConfig config, Isolation isolation, HiddenPaths hidden, Log log) throws IOException {
    this.log = log;
    this.isolation = isolation;
    this.hidden = hidden;
    userNames = config.taskUsers();
    if (userNames.differByLane() && TaskUser.peerUid() != TaskUser.ROOT_UID) {
      throw new IOException("only a root peer can give lanes their own --task-user");
    }
    for (String name : userNames.bySubtree().values()) {
      users.put(name, TaskUser.forTasks(name));
    }
    Path folder = Folders.create(config.folder(), "rwx------").toRealPath();
    if (isolation != Isolation.NONE) {
      hidden.publish();
    }

    cellScript =
        Folders.replace(
            folder.resolve(isolation.script()),
            Resources.toString(Resources.getResource(Sandbox.class, isolation.script()), UTF_8),
            "r--------");
    blank = Folders.replace(folder.resolve("blank"), "", "---------");
    cells = createCellsFolder(folder, isolation);
    Folders.create(cells, CellFiles.MODE);
    memory = createMemoryGroup(log);
    slotBytes = memory == null ? 0 : slotBytes(config.slots());
    priority = CpuPriority.find(log);
    janitor = startJanitor(cells, memory);
  }

  /** One folder for all of the account's peers, so that each hides its neighbours' cells too. */
  private static Path landlockCells() throws IOException {
    return Path.of(HiddenPaths.registry() + "-cells");
  }

  /** Without mounts, tasks need a way to their folders that avoids the peer's data. */
  private static Path createCellsFolder(Path own, Isolation isolation) throws IOException {
    if (isolation == Isolation.NONE) {
      return Files.createTempDirectory(CELLS_PREFIX);
    }
    boolean shared = isolation == Isolation.LANDLOCK;
    Path parent = shared ? Folders.claim(landlockCells(), CellFiles.MODE) : own;
    String prefix = shared ? HiddenPaths.nameOf(own) + "-" : CELLS_PREFIX;
    // What a power cut left, or what the last start's janitor is still removing.
    for (Path entry : Folders.list(parent)) {
      if (entry.getFileName().toString().startsWith(prefix)) {
        Folders.wipe(entry);
      }
    }
    return Files.createTempDirectory(parent, prefix);
  }

  private static @Nullable MemoryGroup createMemoryGroup(Log log) {
    try {
      return MemoryGroup.createRoot();
    } catch (IOException e) {
      log.say("tasks get no memory limit, as the peer cannot make a cgroup: " + e);
      return null;
    }
  }

  static long slotBytes(int slots) {
    long total =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.max(LEAST_SLOT_BYTES, (long) (total * TASKS_SHARE_OF_MEMORY) / Math.max(1, slots));
  }

  private static Process startJanitor(Path cells, @Nullable MemoryGroup memory) throws IOException {
    List<String> words = new ArrayList<>(List.of(Shell.SETSID));
    words.addAll(
        Shell.script(
            JANITOR, List.of(cells.toString(), memory == null ? "" : memory.folder().toString())));
    return Shell.command(words)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  /** Left until the first command, so that a peer which runs none stays where it was started. */
  void joinCells() {
    priority.admitPeer();
  }

  long memoryBytes(int slots) {
    return slotBytes * slots;
  }

  MountPlan currentPlan(String lane) throws IOException {
    TaskUser user = requireNonNull(users.get(userNames.nameFor(lane)));
    return isolation == Isolation.NONE
        ? MountPlan.none(user)
        : MountPlan.of(hidden.current(), user);
  }

  Cell createCell(MountPlan plan) throws IOException {
    String name = UUID.randomUUID().toString();
    Path onHost = Folders.create(cells.resolve(name), CellFiles.MODE);
    Path inside = isolation == Isolation.NAMESPACES ? HiddenPaths.registry() : onHost;
    MemoryGroup group = memory == null ? null : memory.createChild(name);
    CellFiles files = new CellFiles(onHost, inside, plan.user(), group, log);
    try {
      List<String> words = new ArrayList<>(List.of(Shell.SETSID));
      words.addAll(CpuPriority.CEILING);
      words.addAll(isolation.interpreter());
      words.addAll(List.of(cellScript.toString(), inside.toString(), planFile(plan, files)));
      words.add(group == null ? "" : group.joinFile().toString());
      words.addAll(plan.user().dropCommand());
      return new Cell(spawn(words), files, plan, isolation, priority.lowerCommand());
    } catch (IOException e) {
      files.remove();
      throw e;
    }
  }

  private String planFile(MountPlan plan, CellFiles files) throws IOException {
    return switch (isolation) {
      case NAMESPACES ->
          files.writePlan(plan.table(files.onHost(), files.inside(), blank)).toString();
      case LANDLOCK ->
          files.writePlan(plan.fence(List.of(HiddenPaths.registry(), landlockCells()))).toString();
      case NONE -> "";
    };
  }

  private Process spawn(List<String> words) throws IOException {
    try {
      return Uninterruptibles.getUninterruptibly(
          spawner.submit(
              () -> {
                priority.admitSpawner();
                return Shell.command(words).start();
              }));
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Ends the spawning threads, and so any cell that is left, and waits for the janitor. */
  @Override
  public void close() throws IOException {
    spawner.shutdown();
    janitor.getOutputStream().close();
    janitor.onExit().completeOnTimeout(janitor, 5, TimeUnit.SECONDS).join();
  }
}
