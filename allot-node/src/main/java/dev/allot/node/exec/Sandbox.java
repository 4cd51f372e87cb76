package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import dev.allot.node.log.Log;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  private final ExecConfig config;
  private final HiddenPaths hidden;
  private final Log log;
  private final Account account;
  private final Path cells;
  private final Path cellScript;
  private final Path blank;
  private final @Nullable MemoryGroup memory;
  private final long slotBytes;
  private final Process janitor;

  /** The death signal follows the thread that spawned, so these live as long as the cells. */
  private final ExecutorService spawner =
      Executors.newFixedThreadPool(
          SPAWNER_THREADS, Thread.ofPlatform().daemon().name("allot-spawner").factory());

  Sandbox(ExecConfig config, HiddenPaths hidden, Log log) throws IOException {
    this.log = log;
    this.config = config;
    this.hidden = hidden;
    account = Account.forTasks(config.taskUser());
    Path folder = Folders.create(config.folder(), "rwx------").toRealPath();
    if (config.isolate()) {
      hidden.publish();
    }
    removeOldCells(folder);
    cellScript =
        Folders.replace(
            folder.resolve("cell.sh"),
            Resources.toString(Resources.getResource(Sandbox.class, "cell.sh"), UTF_8),
            "r--------");
    blank = Folders.replace(folder.resolve("blank"), "", "---------");
    // Without mounts, tasks need a way to their folders that avoids the peer's data.
    cells =
        config.isolate()
            ? Files.createTempDirectory(folder, CELLS_PREFIX)
            : Files.createTempDirectory(CELLS_PREFIX);
    Folders.create(cells, CellFiles.MODE);
    memory = createMemoryGroup(log);
    slotBytes = memory == null ? 0 : slotBytes(config.slots());
    janitor = startJanitor(cells, memory);
  }

  /** Removes what a power cut left, or what the last start's janitor is still removing. */
  private static void removeOldCells(Path folder) throws IOException {
    for (Path entry : Folders.list(folder)) {
      if (entry.getFileName().toString().startsWith(CELLS_PREFIX)) {
        Folders.wipe(entry);
      }
    }
  }

  private static @Nullable MemoryGroup createMemoryGroup(Log log) {
    try {
      return MemoryGroup.createRoot();
    } catch (IOException e) {
      log.say("tasks get no memory limit, as the peer cannot make a cgroup: " + e);
      return null;
    }
  }

  private static long slotBytes(int slots) {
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

  long memoryBytes(int slots) {
    return slotBytes * slots;
  }

  MountPlan currentPlan() throws IOException {
    return config.isolate() ? MountPlan.of(hidden.current(), account) : MountPlan.NONE;
  }

  Cell createCell(MountPlan plan) throws IOException {
    String name = UUID.randomUUID().toString();
    Path onHost = Folders.create(cells.resolve(name), CellFiles.MODE);
    Path inside = config.isolate() ? HiddenPaths.registry() : onHost;
    MemoryGroup group = memory == null ? null : memory.createChild(name);
    CellFiles files = new CellFiles(onHost, inside, account, group, log);
    try {
      String mounts = config.isolate() ? files.writeMounts(plan, blank).toString() : "";
      List<String> words = new ArrayList<>(List.of(Shell.SETSID));
      words.addAll(namespaceCommand());
      words.addAll(List.of("/bin/sh", cellScript.toString(), inside.toString(), mounts));
      words.add(group == null ? "" : group.joinFile().toString());
      words.addAll(account.dropCommand());
      return new Cell(spawn(words), files, plan, config.isolate());
    } catch (IOException e) {
      files.remove();
      throw e;
    }
  }

  private List<String> namespaceCommand() throws IOException {
    if (!config.isolate()) {
      return List.of();
    }
    List<String> words = new ArrayList<>(List.of("setpriv", "--pdeathsig=KILL", "unshare"));
    if (Account.peerUid() != Account.ROOT_UID) {
      words.addAll(List.of("--map-current-user", "--keep-caps"));
    }
    // As a slave, the cell still sees what the host mounts later, such as automounted homes.
    words.addAll(List.of("--pid", "--ipc", "--mount", "--propagation=slave", "--kill-child"));
    // A second session keeps unshare, which is outside the cell, out of the tasks' process group.
    words.add("setsid");
    return words;
  }

  private Process spawn(List<String> words) throws IOException {
    try {
      return Uninterruptibles.getUninterruptibly(
          spawner.submit(() -> Shell.command(words).start()));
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
