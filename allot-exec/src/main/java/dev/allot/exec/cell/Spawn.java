package dev.allot.exec.cell;

import static dev.allot.exec.linux.Linux.CLOCK_MONOTONIC;
import static java.util.Objects.requireNonNull;

import dev.allot.api.Since;
import dev.allot.exec.host.CannotRun;
import dev.allot.exec.host.CellDescriptors;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.limit.CellGroups;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.output.RunOutput;
import dev.allot.exec.output.SpillFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One task's processes, as its cell's first process sees them. That forks the main one, and replies
 * soon after its launch, when one ends, orphans included, and when an output pipe fills or has room
 * again, until it has no child left. It never waits for the peer, which may be stopped, so its
 * times are true.
 *
 * <p>If the main process is a {@link ForkServer}, the task also ends when that reports an exit
 * code. The cell's next task then begins with a thaw in place of a fork.
 */
public final class Spawn {
  public static final int KILLED = 128 + Linux.SIGKILL;
  private static final int STREAMS = 3;

  /** No event tells that a pipe is full, so the first process looks this often. */
  private static final long PROBE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long SPILL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final int CLONE_VM = 0x100;
  private static final int CLONE_PARENT_SETTID = 0x100000;
  private static final int WNOHANG = 1;
  private static final int POLLIN = 1;
  private static final int POLLOUT = 4;
  private static final int RUSAGE_CHILDREN = -1;
  private static final int ANY_CHILD = 0x40000000;

  /** WEXITED, WNOHANG and WNOWAIT: only asks whether there is a child. */
  private static final int PEEK = 0x1000005;

  private static final int FLAG_BYTES = 4 * Long.BYTES;
  private static final int USAGE_BYTES = 144;
  private static final int SIGNAL_INFO_BYTES = 128;

  private static final int STOPPED = 0x7f;

  private final CallList list = new CallList();
  private final Command command;
  private final @Nullable ForkServer server;
  private final boolean resumes;
  private final int mainPid = list.output(Long.BYTES);
  private final int status = list.output(Long.BYTES);
  private final int usage = list.output(USAGE_BYTES);
  private final int totalBefore = list.output(USAGE_BYTES);
  private final int total = list.output(USAGE_BYTES);
  private final int probedAt = list.output(2 * Long.BYTES);
  private final int launchedAt = list.output(2 * Long.BYTES);
  private final int reapedAt = list.output(2 * Long.BYTES);
  private final int spilledAt = list.output(2 * Long.BYTES);
  private final int fullSince = list.output(FLAG_BYTES);

  /** Two numbers of 32 bits: the exit code, and the largest process's size in KiB. */
  private final int serversReport = list.output(Long.BYTES);

  /** Null unless it has a server. Its tasks are not the first process's children. */
  private final @Nullable CellGroups serversGroups;

  private final long serverPid;

  // The places of calls' results. The first is 0 unless it has a server.
  private final int readReport;
  private final int reapedPid;
  private final int anyLeft;

  private final CallList.@Nullable Call gaveUp;

  private @Nullable LaunchGate gate;
  private int code = KILLED;
  private int mainSignal;
  private long mainPidInCell;
  private List<Long> relayPidsInCell = List.of();
  private volatile List<Long> laterRelays = List.of();
  private boolean mainEnded;
  private int othersKilled;
  private boolean cellEmpty;
  private boolean served;
  private boolean pipeFull;
  private boolean spilled;
  private long probedAfterNanos;

  private @Nullable Launch launch;
  private long lifeNanos;
  private long wholeLifeNanos;
  private long cpuMicros;
  private long earlierCpuMicros;
  private long largestProcessKb;
  private @Nullable CannotRun refusal;
  private @Nullable String peerFault;

  /**
   * When the process was in its cell, under its account and past any gate. It may wait long for
   * locks of the kernel before that.
   *
   * @param atNanos by the cell's clock
   * @param ageNanos how long before the last reply that was
   */
  public record Launch(long atNanos, long ageNanos) {}

  /**
   * @param gated whether the process waits at a {@link LaunchGate}
   * @param beforeFork adds the calls that the first process makes for this task
   * @param confine adds the calls that put the process in its cell, under its account
   */
  public Spawn(
      Command command,
      @Nullable ForkServer server,
      boolean intoCgroup,
      boolean gated,
      Consumer<CallList> beforeFork,
      Consumer<CallList> confine)
      throws CannotRun {
    this.command = command;
    this.server = server;
    serversGroups = server == null ? null : server.groups();
    serverPid = server == null ? 0 : server.pidInCell();
    resumes = serverPid != 0;
    CallList.Label reported = new CallList.Label();
    CallList.Label child = new CallList.Label();
    CallList.Label pause = new CallList.Label();
    CallList.Label report = new CallList.Label();
    CallList.Label waiting = new CallList.Label();
    CallList.Label launchTold = new CallList.Label();
    CallList.Label empty = new CallList.Label();
    list.failTo(empty);
    list.receive(STREAMS);
    beforeFork.accept(list);
    list.call(Syscall.GETRUSAGE, RUSAGE_CHILDREN, totalBefore);
    if (resumes) {
      addThaw(gated, pause);
    } else {
      fork(intoCgroup).require("fork").ifEqual(child);
      if (server != null) {
        ForkServer.dropServersEnd(list);
      }
    }

    int spillingAt = list.output(FLAG_BYTES);
    CallList.Label briefly = new CallList.Label();
    list.mark(pause);
    ifSet(spillingAt, briefly);
    int childEnded = list.words(1L << (Linux.SIGCHLD - 1));
    int period = list.words(0, PROBE_PERIOD_NANOS);
    list.call(Syscall.RT_SIGTIMEDWAIT, childEnded, 0, period, Linux.SIGSET_BYTES).then(waiting);
    list.mark(briefly);
    list.call(
        Syscall.RT_SIGTIMEDWAIT,
        childEnded,
        0,
        list.words(0, SPILL_PERIOD_NANOS),
        Linux.SIGSET_BYTES);
    list.mark(waiting);
    CallList.Call reaped = list.call(Syscall.WAIT4, -1, status, ANY_CHILD | WNOHANG, usage);
    reapedPid = reaped.result();
    reaped.comparedWith(resumes ? list.words(serverPid) : mainPid).ifEqual(report);
    readReport = server == null ? 0 : ForkServer.readReport(list, serversReport, reported).result();
    peekAtChildren().ifLess(report);
    ifSet(reapedAt, launchTold);
    ifSet(launchedAt, report).ifEqual(pause);
    list.mark(launchTold);
    CallList.Label mayReport = new CallList.Label();
    addProbe(spillingAt, report, mayReport);
    // This returns 0, as the wait does if none has ended.
    list.call(Syscall.CLOCK_GETTIME, CLOCK_MONOTONIC, probedAt)
        .comparedWith(reaped.result())
        .ifEqual(pause);
    list.mark(mayReport);
    // An orphan's end can go untold. A socket is unwritable when a quarter full, so the rest fits.
    countWritable(CallList.CONNECTION).ifEqual(waiting);

    list.mark(report);
    list.call(Syscall.CLOCK_GETTIME, CLOCK_MONOTONIC, reapedAt);
    list.call(Syscall.GETRUSAGE, RUSAGE_CHILDREN, total);

    anyLeft = peekAtChildren().ifLess(empty).result();
    list.reply().then(waiting);
    list.mark(reported);
    if (server != null) {
      ForkServer.setFrozen(list, true).require("cannot freeze a fork server");
      list.call(Syscall.CLOCK_GETTIME, CLOCK_MONOTONIC, reapedAt);
    }
    list.mark(empty);
    // The pipes end only after the reply, so that the peer is woken once.
    list.reply();
    list.call(Syscall.CLOSE, 0);
    list.call(Syscall.CLOSE, 1);
    list.call(Syscall.CLOSE, 2).then(CallList.Label.IDLE);

    list.mark(child);
    gaveUp = resumes ? null : addChild(confine, gated);
    if (!list.fits()) {
      throw new CannotRun("its arguments and environment are too long");
    }
  }

  /**
   * What a later process needs to read the replies of a task that has been launched.
   *
   * @param places those that are the same in each list, as a check
   */
  @Since(7)
  public record Saved(
      List<Integer> places,
      int readReport,
      int reapedPid,
      int anyLeft,
      int replyBytes,
      long mainPid,
      long serverPid,
      long earlierCpuMicros,
      List<Long> relayPids,
      long launchedAtNanos) {}

  public Saved saved() {
    return new Saved(
        places(),
        readReport,
        reapedPid,
        anyLeft,
        list.replyBytes(),
        mainPidInCell,
        serverPid,
        earlierCpuMicros,
        relayPidsInCell,
        requireNonNull(launch).atNanos());
  }

  private List<Integer> places() {
    return List.of(
        mainPid,
        status,
        usage,
        totalBefore,
        total,
        probedAt,
        launchedAt,
        reapedAt,
        spilledAt,
        fullSince,
        serversReport);
  }

  /** Goes on reading the replies to a list that an earlier process sent, after those given. */
  Spawn(Command command, Saved saved, CellGroups groups, List<byte[]> replies) throws IOException {
    if (!saved.places().equals(places())) {
      throw new IOException("its cell replies in another format");
    }
    this.command = command;
    server = null;
    readReport = saved.readReport();
    serversGroups = readReport == 0 ? null : groups;
    serverPid = saved.serverPid();
    resumes = serverPid != 0;
    gaveUp = null;
    reapedPid = saved.reapedPid();
    anyLeft = saved.anyLeft();
    var _ = list.output(saved.replyBytes() - list.replyBytes());
    mainPidInCell = saved.mainPid();
    earlierCpuMicros = saved.earlierCpuMicros();
    laterRelays = saved.relayPids();
    launch = new Launch(saved.launchedAtNanos(), 0);
    for (byte[] reply : replies) {
      take(list.parse(reply));
    }
  }

  /** Spills the pipes that are full, and tells when one comes to stay full or ceases to. */
  private void addProbe(int spillingAt, CallList.Label report, CallList.Label mayReport) {
    CallList.Label began = new CallList.Label();
    CallList.Label full = new CallList.Label();
    CallList.Label emptied = new CallList.Label();
    CallList.Label same = new CallList.Label();
    int fullNow = list.output(FLAG_BYTES);
    clear(spillingAt);
    clear(fullNow);
    SpillFile.addTurn(list, 1, spillingAt, fullNow, began);
    SpillFile.addTurn(list, 2, spillingAt, fullNow, began);
    ifSet(fullNow, full);
    ifSet(fullSince, emptied).ifEqual(same);
    list.mark(emptied);
    clear(fullSince).then(report);
    list.mark(full);
    ifSet(fullSince, same);
    list.call(Syscall.CLOCK_GETTIME, CLOCK_MONOTONIC, fullSince).then(report);
    list.mark(began);
    list.call(Syscall.CLOCK_GETTIME, CLOCK_MONOTONIC, spilledAt).then(mayReport);
    list.mark(same);
  }

  /** A proxy cannot store a value, so this reads the action of SIGKILL, which is all zeros. */
  private CallList.Call clear(int flag) {
    return list.call(Syscall.RT_SIGACTION, Linux.SIGKILL, 0, flag, Linux.SIGSET_BYTES);
  }

  private void addThaw(boolean gated, CallList.Label killedFirst) {
    if (gated) {
      int[] either = {CallList.CONNECTION, POLLIN, ForkServer.PEERS_END, POLLIN};
      list.call(Syscall.PPOLL, list.integers(either), 2);
      list.call(Syscall.PPOLL, list.integers(either), 1, list.words(0, 0)).ifEqual(killedFirst);
      gate = new LaunchGate(list, killedFirst);
    }
    list.call(Syscall.CLOCK_GETTIME, CLOCK_MONOTONIC, launchedAt);
    ForkServer.setFrozen(list, false).require("cannot thaw a fork server");
  }

  /** A proxy can compare only a call's result, so this makes a call that returns 0. */
  private CallList.Call ifSet(int time, CallList.Label next) {
    return list.call(Syscall.CLOCK_GETTIME, CLOCK_MONOTONIC, list.words(0, 0))
        .comparedWith(time)
        .ifLess(next);
  }

  /** Fails if there is none. */
  private CallList.Call peekAtChildren() {
    int unused = list.words(new long[SIGNAL_INFO_BYTES / Long.BYTES]);
    return list.call(Syscall.WAITID, 0, 0, unused, PEEK | ANY_CHILD);
  }

  private CallList.Call countWritable(int descriptor) {
    return list.call(Syscall.PPOLL, list.integers(descriptor, POLLOUT), 1, list.words(0, 0));
  }

  /** The child shares its parent's memory, which is cheaper, and shows its results in the reply. */
  private CallList.Call fork(boolean intoCgroup) {
    int flags = CLONE_VM | CLONE_PARENT_SETTID;
    if (!intoCgroup) {
      return list.call(Syscall.CLONE, flags | Linux.SIGCHLD, 0, mainPid);
    }
    int arguments =
        list.words(
            flags | Linux.CLONE_INTO_CGROUP,
            0,
            0,
            mainPid,
            Linux.SIGCHLD,
            0,
            0,
            0,
            0,
            0,
            CellDescriptors.UNIFIED);
    return list.call(Syscall.CLONE3, arguments, Linux.CLONE_ARGUMENTS_BYTES);
  }

  /** Returns a call whose result is positive only if the child ran no program. */
  private CallList.Call addChild(Consumer<CallList> confine, boolean gated) {
    CallList.Label failed = new CallList.Label();
    list.failTo(failed);
    confine.accept(list);
    // A change of account clears this.
    list.call(Syscall.PRCTL, Linux.PR_SET_PDEATHSIG, Linux.SIGKILL);
    if (gated) {
      gate = new LaunchGate(list, failed);
    }
    list.call(Syscall.CLOCK_GETTIME, CLOCK_MONOTONIC, launchedAt);
    list.call(Syscall.CLOSE, CallList.CONNECTION);
    if (server != null) {
      ForkServer.takeConnection(list);
    }
    // Or else an output file of /proc/self/mem would open the parent's memory to the task.
    list.call(Syscall.PRCTL, Linux.PR_SET_DUMPABLE, 0).require("prctl");
    command.addFileCalls(list, failed);
    if (!TaskUser.PEER_IS_ROOT) {
      // Where /proc has hidepid, the peer could no longer see the parent.
      list.call(Syscall.PRCTL, Linux.PR_SET_DUMPABLE, 1);
    }
    list.call(Syscall.RT_SIGPROCMASK, Linux.SIG_SETMASK, list.words(0), 0, Linux.SIGSET_BYTES);
    command.addExec(list, failed);
    list.mark(failed);
    CallList.Call reached = list.call(Syscall.GETPID);
    list.call(Syscall.EXIT_GROUP, CannotRun.CODE);
    return reached;
  }

  /** If it throws, nothing was started. */
  public void start(Proxy first, Descriptor stdin, Descriptor stdout, Descriptor stderr)
      throws IOException {
    if (server != null) {
      earlierCpuMicros = server.groups().cpuMicros();
      if (resumes) {
        server.send(command.requestToServer(), List.of(stdin, stdout, stderr));
      }
    }
    first.send(list, stdin, stdout, stderr);
  }

  /**
   * Takes one reply, or returns false if the first process has ended instead. One that tells of an
   * end goes to {@code save} before it leaves the connection.
   */
  public boolean receive(Proxy first, BiConsumer<byte[], Boolean> save) throws IOException {
    return first.receive(
        list,
        reply -> {
          boolean mainHadEnded = mainEnded;
          take(list.parse(reply));
          if (cellEmpty || mainEnded != mainHadEnded) {
            save.accept(reply, cellEmpty);
          }
        });
  }

  private void take(CallList.Reply reply) throws IOException {
    if (gate != null) {
      gate.take(reply);
    }
    peerFault = reply.failure();
    boolean reported = readReport != 0 && reply.at(readReport) > 0;
    cellEmpty = peerFault != null || reported || reply.at(anyLeft) < 0;
    if (peerFault != null) {
      return;
    }
    mainPidInCell = resumes ? serverPid : reply.at(mainPid);
    OutputRelays relays = command.relays();
    relayPidsInCell = relays == null ? List.of() : relays.pidsIn(reply);
    pipeFull = !reported && reply.at(fullSince) != 0;
    spilled = reply.at(spilledAt) != 0;
    // A process that ended before its launch had no life.
    long sinceNanos = nanos(reply, reply.at(launchedAt) == 0 ? reapedAt : launchedAt);
    launch = new Launch(sinceNanos, Math.max(0, nanos(reply, reapedAt) - sinceNanos));
    probedAfterNanos = Math.max(0, nanos(reply, probedAt) - sinceNanos);
    cpuMicros =
        serversGroups == null
            ? cpuMicros(reply, total) - cpuMicros(reply, totalBefore)
            : serversGroups.cpuMicros() - earlierCpuMicros;
    if (reported) {
      if (server != null) {
        server.hasServed(mainPidInCell);
      }
      takeReport(reply.at(serversReport), launch.ageNanos());
      return;
    }
    int signal = (int) reply.at(status) & 0x7f;
    // A task can make its parent its tracer, and then its stops are reported too.
    if (reply.at(reapedPid) == 0 || signal == STOPPED) {
      return;
    }
    // A server's figure includes its earlier tasks.
    if (!resumes || reply.at(reapedPid) != mainPidInCell) {
      largestProcessKb = Math.max(largestProcessKb, reply.at(usage + 4 * Long.BYTES));
    }
    wholeLifeNanos = launch.ageNanos();
    if (!mainEnded && reply.at(reapedPid) == mainPidInCell) {
      mainEnded = true;
      lifeNanos = wholeLifeNanos;
      mainSignal = signal;
      code = signal != 0 ? 128 + signal : (int) (reply.at(status) >> 8) & 0xff;
      refusal = gaveUp == null ? null : command.failure(reply, reply.of(gaveUp) > 0);
    } else if (signal == Linux.SIGKILL) {
      othersKilled++;
    }
  }

  private void takeReport(long report, long ageNanos) {
    wholeLifeNanos = ageNanos;
    // If the server has ended, this came from a process that it left, and its own code stands.
    if (!mainEnded) {
      served = true;
      mainEnded = true;
      lifeNanos = ageNanos;
      code = (int) report & 0xff;
      largestProcessKb = Math.max(largestProcessKb, report >>> Integer.SIZE);
    }
  }

  public boolean hasServer() {
    return readReport != 0;
  }

  /** Whether a fork server has reported the task's end, and is frozen. */
  public boolean served() {
    return served;
  }

  /** Whether the first process may still undo a freeze. */
  public boolean mayYetThaw() {
    return resumes && launch == null;
  }

  static long cpuMicros(CallList.Reply reply, int usage) {
    return micros(reply, usage) + micros(reply, usage + 2 * Long.BYTES);
  }

  private static long micros(CallList.Reply reply, int time) {
    return reply.at(time) * 1_000_000 + reply.at(time + Long.BYTES);
  }

  private static long nanos(CallList.Reply reply, int time) {
    return reply.at(time) * 1_000_000_000 + reply.at(time + Long.BYTES);
  }

  /** Of the main process from its launch, however late the peer learns of its end. */
  public long lifeNanos() {
    return lifeNanos;
  }

  /** Null until the first reply. */
  public @Nullable Launch launch() {
    return launch;
  }

  /** Until the end of the last process that has ended. */
  public long wholeLifeNanos() {
    return wholeLifeNanos;
  }

  public boolean hasSpilled() {
    return spilled;
  }

  /** Whether, as of the last reply, one was full and could not be spilled. */
  public boolean pipeFull() {
    return pipeFull;
  }

  /** How long after the launch the pipes were last seen as they had been before that reply. */
  public long probedAfterNanos() {
    return probedAfterNanos;
  }

  public @Nullable LaunchGate gate() {
    return gate;
  }

  /** Whether the first process is ready for another list. */
  public boolean leftCellReady() {
    return cellEmpty && (gate == null || !gate.leftUnread());
  }

  /** As the cell knows it, or 0 if it has ended. */
  public long livingMainPid() {
    return mainEnded ? 0 : mainPidInCell;
  }

  /** Of the processes that write its output files, as the cell knows them. */
  public List<Long> relayPids() {
    return relayPidsInCell.isEmpty() ? laterRelays : relayPidsInCell;
  }

  /** For those that the command starts. Any thread may call it. */
  public void setRelays(List<Long> pidsInCell) {
    laterRelays = pidsInCell;
  }

  /** Why an output file lacks some of what the task wrote, or null. */
  public @Nullable String outputFailure(RunOutput output) {
    return command.hasOutputFiles() ? OutputRelays.failureIn(command.idleOf(output)) : null;
  }

  public boolean mainEnded() {
    return mainEnded;
  }

  /** How many of the orphans that it was told of died of SIGKILL. */
  public int othersKilled() {
    return othersKilled;
  }

  public boolean cellEmpty() {
    return cellEmpty;
  }

  /** That which killed the main process, or 0. */
  public int signal() {
    return mainSignal;
  }

  public int code() {
    return code;
  }

  public long cpuMs() {
    return Math.round(cpuMicros / 1000.0);
  }

  public long largestProcessBytes() {
    return largestProcessKb << 10;
  }

  public @Nullable CannotRun refusal() {
    return refusal;
  }

  /** Why the peer could not start the command. */
  public @Nullable String peerFault() {
    return peerFault;
  }
}
