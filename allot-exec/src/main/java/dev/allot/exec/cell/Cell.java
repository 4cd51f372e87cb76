package dev.allot.exec.cell;

import dev.allot.api.Since;
import dev.allot.exec.host.CannotRun;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.host.Zygote;
import dev.allot.exec.isolation.Confinement;
import dev.allot.exec.isolation.Exposure;
import dev.allot.exec.isolation.GpuFilter;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.isolation.Namespaces;
import dev.allot.exec.limit.CellGroups;
import dev.allot.exec.limit.Cgroup;
import dev.allot.exec.limit.Cgroups;
import dev.allot.exec.limit.CpuPriority;
import dev.allot.exec.limit.Janitor;
import dev.allot.exec.limit.KillOrder;
import dev.allot.exec.limit.WeightScale;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Kernel;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.mount.CellFiles;
import dev.allot.exec.mount.FilePlan;
import dev.allot.exec.output.SpillFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A place that runs one task at a time, apart from everything else on the host. Its first process
 * is a {@link Proxy}, which keeps its privileges, forks each task and inherits its orphans.
 */
public final class Cell {

  private final String name;
  private final Zygote zygote;
  private final Proxy first;
  private final FilePlan plan;
  private final CellFiles files;
  private final CellGroups groups;
  private final Confinement confinement;
  private final CellProcesses processes;
  private final @Nullable DeadMansSwitch deadMansSwitch;
  private final List<SpillFile> spills = new ArrayList<>();
  private final boolean mayHoldServer;
  private boolean filtersGpus;
  private @Nullable ForkServer server;
  private volatile boolean stuck;

  /** What a later process needs to find it again. */
  @Since(7)
  public record Saved(
      String name,
      String folder,
      String inside,
      @Nullable String image,
      long firstPid,
      long memoryBytes,
      long processes,
      boolean filtersGpus) {}

  /**
   * Forks the first process unless it is given one, and throws with the system's own words if that
   * fails.
   */
  Cell(
      String name,
      @Nullable Proxy running,
      Zygote zygote,
      Isolation isolation,
      FilePlan plan,
      CellFiles files,
      Cgroups cgroups,
      WeightScale weights,
      Confinement confinement)
      throws IOException {
    this.name = name;
    this.zygote = zygote;
    this.plan = plan;
    this.files = files;
    this.confinement = confinement;
    groups = new CellGroups(cgroups, weights);
    // Landlock confines each task anew, and only root may see what a server holds open.
    mayHoldServer = isolation == Isolation.NAMESPACES && TaskUser.PEER_IS_ROOT;
    Cgroup freezer = cgroups.freezer();
    deadMansSwitch =
        freezer == null || groups.hasBrake() ? null : new DeadMansSwitch(zygote, freezer);
    first =
        running != null
            ? running
            : zygote.fork(isolation == Isolation.NAMESPACES ? Namespaces.CLONE_FLAGS : 0);
    ProcessHandle handle = ProcessHandle.of(first.pid()).orElse(null);
    if (handle == null
        || !Files.exists(Path.of("/proc/%d/task/%<d/children".formatted(first.pid())))) {
      first.close();
      throw new IOException(
          "/proc does not list a process's children, or is another PID namespace's");
    }
    processes = new CellProcesses(handle, groups);
  }

  /** If it throws, the cell must still be destroyed. */
  void setUp() throws IOException {
    // Never with its parents, which a stopping peer may have removed.
    Folders.create(Files.createDirectory(files.onHost()), CellFiles.MODE);
    CallList list = new CallList();
    list.call(Syscall.SETSID).require("setsid");
    list.call(Syscall.PRCTL, Linux.PR_SET_NAME, list.text("allot-cell"));
    list.call(Syscall.PRCTL, Linux.PR_SET_CHILD_SUBREAPER, 1).require("subreaper");
    list.call(Syscall.PRCTL, Linux.PR_SET_NO_NEW_PRIVS, 1).require("no_new_privs");
    list.call(Syscall.RT_SIGACTION, Linux.SIGCHLD, list.words(0, 0, 0, 0), 0, Linux.SIGSET_BYTES)
        .require("sigaction");
    var _ = list.write(Path.of("/proc/self/oom_score_adj"), KillOrder.USUAL.score());
    groups.create(list);
    confinement.setUp(list);
    list.end();
    var _ = first.run(list);
    for (int stream = 1; stream <= 2; stream++) {
      spills.add(new SpillFile(files.onHost(), stream));
      spills.getLast().handTo(first);
    }
  }

  public Saved saved() {
    CellGroups.Limits limits = groups.limits();
    return new Saved(
        name,
        files.onHost().toString(),
        files.inside().toString(),
        files.image() == null ? null : files.image().toString(),
        first.pid(),
        limits.memoryBytes(),
        limits.processes(),
        filtersGpus);
  }

  /** In place of {@link #setUp}. */
  void reattach(Saved saved, Descriptor ofOutput, Descriptor ofErrors) throws IOException {
    spills.addAll(List.of(new SpillFile(ofOutput, 1), new SpillFile(ofErrors, 2)));
    filtersGpus = saved.filtersGpus();
    groups.reopen(new CellGroups.Limits(saved.memoryBytes(), saved.processes()));
    processes.takeOver();
  }

  /** What must stay open for it to outlive the peer. */
  public List<Descriptor> toHold() {
    return List.of(first.connection(), ((Namespaces) confinement).pidRange());
  }

  /** In place of {@link #prepare}. */
  public Spawn resume(Command command, TaskUser user, Spawn.Saved saved, List<byte[]> replies)
      throws IOException {
    confinement.reattach(first.pid(), user);
    return new Spawn(command, saved, groups, replies);
  }

  boolean canServe(FilePlan currentPlan) {
    return plan.equals(currentPlan)
        && confinement.holds()
        && files.holds()
        && !first.hasEnded()
        && (server == null || server.canServe());
  }

  /** Lets the next task's main process stay as a server, if the cell can hold one safely. */
  public void admitServer(ForkServer.Kind kind) throws IOException {
    if (server == null && mayHoldServer && groups.countsAll()) {
      server = new ForkServer(kind, first, groups, processes);
    }
  }

  /** A cell that has one ends with it. */
  public @Nullable ForkServer server() {
    return server;
  }

  /** See {@link Confinement#hideMore}. */
  void hideMore(FilePlan now, Exposure exposure) throws IOException {
    confinement.hideMore(now, zygote, first.pid(), exposure);
  }

  void spareHidden(Exposure exposure) {
    confinement.spareHidden(exposure);
  }

  /** See {@link Confinement#blame}. */
  public @Nullable String blame(String errors) {
    return confinement.blame(errors);
  }

  /**
   * Keeps this and all later tasks from GPUs with other minor numbers. It throws if the peer may
   * not filter devices, which takes root and cgroup v2.
   */
  void keepToGpus(Set<Integer> minors) throws IOException {
    if (!groups.hasUnified()) {
      throw new IOException("it has no cgroup v2");
    }
    if (!filtersGpus) {
      var _ = first.run(GpuFilter.allowing(minors));
      filtersGpus = true;
    }
  }

  /** Comes after a task that left the cell empty. Returns false if it must not serve another. */
  boolean vacate() {
    groups.vacate();
    return confinement.vacate(first);
  }

  /** For descriptor 1 or 2. */
  public SpillFile spillOf(int stream) {
    return spills.get(stream - 1);
  }

  public CellFiles files() {
    return files;
  }

  public CellGroups groups() {
    return groups;
  }

  public CellProcesses processes() {
    return processes;
  }

  /** Null where the kernel has a brake on memory, or no freezer. */
  public @Nullable DeadMansSwitch deadMansSwitch() {
    return deadMansSwitch;
  }

  public Proxy first() {
    return first;
  }

  public Spawn prepare(Command command, TaskUser user, CpuPriority priority, boolean gated)
      throws IOException, CannotRun {
    confinement.prepare(first, user);
    return new Spawn(
        command,
        server,
        groups.hasUnified(),
        gated,
        list -> {
          // However the folder was lost, that is not the task's fault, and ends the cell.
          list.call(Syscall.FACCESSAT, Linux.AT_FDCWD, list.path(files.scratchInside()))
              .require("the cell has lost its scratch folder");
          confinement.beforeFork(list);
        },
        list -> confine(list, confinement, command, user, priority));
  }

  /** Adds the calls that put a new process in the cell, under the task's account. */
  void confine(
      CallList list, Confinement fence, Command command, TaskUser user, CpuPriority priority) {
    groups.join(list);
    fence.enter(list);
    command.addImageCalls(list);
    user.become(list);
    priority.lower(list);
  }

  Confinement confinement() {
    return confinement;
  }

  /** Whether a process has outlasted {@link #destroy}, and is still there. */
  public boolean lingers() {
    stuck = stuck && (processes.first().isAlive() || !groups.remove());
    return stuck;
  }

  /** Returns when no process of the cell can run. */
  void destroy() throws IOException {
    ProcessHandle handle = processes.first();
    if (handle.isAlive()) {
      // The kernel kills a group all at once, and a PID namespace with its first process.
      Kernel.signalGroup(handle.pid(), Linux.SIGKILL);
    }
    first.close();
    spills.forEach(SpillFile::close);
    if (server != null) {
      server.close();
    }
    if (deadMansSwitch != null) {
      deadMansSwitch.close();
    }
    stuck =
        !Janitor.killAll(
            () ->
                handle.isAlive()
                    ? Stream.concat(Stream.of(handle.pid()), zygote.strays().stream()).toList()
                    : zygote.strays(),
            groups::remove);
    confinement.close();
    Folders.wipe(files.onHost());
  }
}
