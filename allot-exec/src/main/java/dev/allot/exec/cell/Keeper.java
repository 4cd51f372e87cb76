package dev.allot.exec.cell;

import dev.allot.exec.host.CannotRun;
import dev.allot.exec.host.CellDescriptors;
import dev.allot.exec.host.ProcessTree;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.isolation.Confinement;
import dev.allot.exec.limit.CpuPriority;
import dev.allot.exec.limit.KillOrder;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Kernel;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.PseudoTerminal;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The parent of one further command in a running task's cell. It is a {@link Proxy} in the cell's
 * namespaces, but no child of the cell's first process. It inherits the command's orphans, so the
 * task never takes them for its own. See journal/entering-a-task.md.
 *
 * <p>It replies three times: when the command has begun, when that has ended, and when no process
 * is left. A child that can run no program replies before those, to say why. One thread uses it.
 */
public final class Keeper implements AutoCloseable {
  private static final int CLONE_VFORK = 0x4000;
  private static final int CLONE_PARENT = 0x8000;
  private static final int ANY_CHILD = 0x40000000;
  private static final int RUSAGE_CHILDREN = -1;
  private static final int USAGE_BYTES = 144;

  /** Each reply moves it on by one. */
  public enum Stage {
    STARTING,
    RUNNING,
    ENDED,
    EMPTY
  }

  private final Cell cell;
  private final Command command;
  private final Proxy proxy;
  private final ProcessHandle handle;
  private final CallList list = new CallList();
  private final int status = list.output(Long.BYTES);
  private final int usage = list.output(USAGE_BYTES);
  private final CallList.Call fork;
  private final CallList.Call gaveUp;
  private Stage stage = Stage.STARTING;
  private long pidInCell;
  private int code;
  private long cpuMicros;
  private @Nullable CannotRun refusal;

  private record Means(TaskUser user, Confinement confinement, CpuPriority priority) {}

  /** Returns one that has yet to {@link #start} the command. */
  public static Keeper enter(
      CellMaker maker, Cell cell, CellPool.Tenant tenant, Command command, boolean hasTerminal)
      throws IOException {
    Proxy visitor = maker.zygote().fork(0);
    try {
      Confinement confinement = maker.confinementToEnter(cell, tenant);
      confinement.admit(visitor, tenant.user());
      Proxy inside = visitor.succeededBy(moveIn(visitor, cell, confinement));
      ProcessHandle handle = ProcessHandle.of(inside.pid()).orElse(null);
      // Or else the namespaces may be those of a later process with the same pid.
      if (handle == null || !cell.processes().first().isAlive()) {
        throw new IOException("the task's cell has ended");
      }
      var means = new Means(tenant.user(), confinement, maker.priority());
      return new Keeper(cell, command, inside, handle, means, hasTerminal);
    } catch (IOException | RuntimeException e) {
      visitor.close();
      throw e;
    }
  }

  /** Only a child can be in a PID namespace that was joined. Returns its pid on the host. */
  private static long moveIn(Proxy visitor, Cell cell, Confinement confinement) throws IOException {
    CallList list = new CallList();
    CallList.Label child = new CallList.Label();
    KillOrder order = cell.processes().killOrder();
    var _ = list.write(Path.of("/proc/self/oom_score_adj"), order.score());
    list.call(Syscall.PRCTL, Linux.PR_SET_NO_NEW_PRIVS, 1).require("no_new_privs");
    list.call(Syscall.RT_SIGACTION, Linux.SIGCHLD, list.words(0, 0, 0, 0), 0, Linux.SIGSET_BYTES)
        .require("sigaction");
    cell.groups().openWaysIn(list);
    confinement.visit(list, cell.first().pid());
    // The zygote reaps it, and takes it along when it ends.
    CallList.Call clone =
        list.call(Syscall.CLONE, CLONE_PARENT | Linux.SIGCHLD).require("clone").ifEqual(child);
    list.end();
    list.call(Syscall.EXIT_GROUP, 0);
    list.mark(child);
    list.call(Syscall.PRCTL, Linux.PR_SET_PDEATHSIG, Linux.SIGKILL);
    list.call(Syscall.PRCTL, Linux.PR_SET_CHILD_SUBREAPER, 1);
    list.call(Syscall.PRCTL, Linux.PR_SET_NAME, list.text("allot-keeper"));
    return visitor.run(list).of(clone);
  }

  private Keeper(
      Cell cell,
      Command command,
      Proxy proxy,
      ProcessHandle handle,
      Means means,
      boolean hasTerminal) {
    this.cell = cell;
    this.command = command;
    this.proxy = proxy;
    this.handle = handle;
    CallList.Label child = new CallList.Label();
    CallList.Label running = new CallList.Label();
    CallList.Label ended = new CallList.Label();
    list.receive(3);
    fork = addFork().require("fork").ifEqual(child);
    for (int stream = 0; stream < 3; stream++) {
      list.call(Syscall.CLOSE, stream);
    }
    list.reply();
    list.mark(running);
    list.call(Syscall.WAIT4, -1, status, ANY_CHILD)
        .comparedWith(fork.result())
        .ifLess(running)
        .ifGreater(running);
    list.reply();
    list.mark(ended);
    list.call(Syscall.WAIT4, -1, 0, ANY_CHILD).ifGreater(ended);
    list.call(Syscall.GETRUSAGE, RUSAGE_CHILDREN, usage);
    list.end().then(CallList.Label.IDLE);
    list.mark(child);
    gaveUp = addChild(means, hasTerminal);
    cell.processes().addKeeper(handle);
  }

  /**
   * The keeper stands still until the child's exec. They share no memory, as the task is running,
   * and could trace a child that has its account.
   */
  private CallList.Call addFork() {
    int flags = CLONE_VFORK;
    if (!cell.groups().hasUnified()) {
      return list.call(Syscall.CLONE, flags | Linux.SIGCHLD);
    }
    long[] arguments = new long[Linux.CLONE_ARGUMENTS_BYTES / Long.BYTES];
    arguments[0] = flags | Linux.CLONE_INTO_CGROUP;
    arguments[4] = Linux.SIGCHLD;
    arguments[arguments.length - 1] = CellDescriptors.UNIFIED;
    return list.call(Syscall.CLONE3, list.words(arguments), Linux.CLONE_ARGUMENTS_BYTES);
  }

  /** Returns a call whose result is positive only if the child ran no program. */
  private CallList.Call addChild(Means means, boolean hasTerminal) {
    CallList.Label failed = new CallList.Label();
    list.failTo(failed);
    list.call(Syscall.PRCTL, Linux.PR_SET_DUMPABLE, 0).require("prctl");
    list.call(Syscall.SETSID).require("setsid");
    if (hasTerminal) {
      PseudoTerminal.takeControl(list);
    }
    cell.confine(list, means.confinement(), command, means.user(), means.priority());
    list.call(Syscall.PRCTL, Linux.PR_SET_PDEATHSIG, Linux.SIGKILL);
    command.addFolderCall(list, failed);
    list.call(Syscall.RT_SIGPROCMASK, Linux.SIG_SETMASK, list.words(0), 0, Linux.SIGSET_BYTES);
    command.addExec(list, failed);
    list.mark(failed);
    CallList.Call reached = list.call(Syscall.GETPID);
    list.reply();
    list.call(Syscall.EXIT_GROUP, CannotRun.CODE);
    return reached;
  }

  public void start(Descriptor stdin, Descriptor stdout, Descriptor stderr) throws IOException {
    proxy.send(list, stdin, stdout, stderr);
  }

  /** Can be read when a reply has come. */
  public Descriptor connection() {
    return proxy.connection();
  }

  /** Takes one reply. If it throws, the command never began, or its keeper was killed. */
  public void receive() throws IOException {
    CallList.Reply reply = proxy.receive(list);
    String failure = reply == null ? "its parent process was killed" : reply.failure();
    if (reply == null || failure != null) {
      throw new IOException(failure);
    }
    if (reply.of(gaveUp) > 0) {
      refusal = command.failure(reply, true);
      return;
    }
    switch (stage) {
      case STARTING -> {
        pidInCell = reply.of(fork);
        stage = Stage.RUNNING;
      }
      case RUNNING -> {
        int signal = (int) reply.at(status) & 0x7f;
        code = signal != 0 ? 128 + signal : (int) (reply.at(status) >> 8) & 0xff;
        stage = Stage.ENDED;
      }
      case ENDED, EMPTY -> {
        cpuMicros = Spawn.cpuMicros(reply, usage);
        stage = Stage.EMPTY;
      }
    }
  }

  public Stage stage() {
    return stage;
  }

  /** Goes to the command's process group, as a terminal's signals do. */
  public void signal(int signal) {
    CellProcesses.below(handle).stream()
        .filter(pid -> ProcessTree.knowsItselfAs(pid, pidInCell))
        .findFirst()
        .ifPresent(leader -> Kernel.signalGroup(leader, signal));
  }

  /** Also reaches those that have left the group, as under {@code timeout}. */
  public void signalAll(int signal) {
    CellProcesses.below(handle).forEach(pid -> Kernel.signal(pid, signal));
  }

  /** Must be repeated until it is empty, as a process may be born after the kill. */
  public void kill() {
    signalAll(Linux.SIGKILL);
  }

  public int code() {
    return refusal != null ? refusal.code() : code;
  }

  public @Nullable CannotRun refusal() {
    return refusal;
  }

  /** Of all its processes, once it is empty. */
  public long cpuMicros() {
    return cpuMicros;
  }

  @Override
  public void close() {
    if (stage != Stage.EMPTY) {
      kill();
    }
    cell.processes().removeKeeper(handle);
    proxy.close();
  }
}
