package dev.allot.env;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Built;
import dev.allot.api.ExecRequest;
import dev.allot.api.LongOutput;
import dev.allot.api.Output.Stream;
import dev.allot.api.OutputQuery;
import dev.allot.api.Sender;
import dev.allot.api.Step;
import dev.allot.api.Task;
import dev.allot.api.TaskSignal;
import dev.allot.spec.ImagePin;
import dev.allot.spec.ProcessSpec;
import dev.allot.spec.RunPolicy;
import dev.allot.spec.TaskSpec;
import dev.allot.spec.WaitKind;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/** Runs tasks' commands as processes. */
public interface Runner {
  /** Calls {@code onExit} exactly once, when no process of the run is left, even after a kill. */
  Run start(Launch launch, Consumer<Exit> onExit);

  /**
   * Does what it can of a start short of the command's first instruction, and nothing that a user
   * could see. The launch's speed is ignored.
   */
  default Prepared prepare(Launch launch) {
    return this::start;
  }

  /** Launches a command that does nothing, and answers with the microseconds that this took. */
  void rehearse(LongConsumer onLaunched);

  /**
   * Lets commands run for this long from now. Then all stand still, with no help from the peer,
   * until a renewal for more than 0. A host that cannot freeze them kills them a few seconds later,
   * unless it is called again meanwhile: a caller that renews for 0 has frozen its runs itself.
   */
  void renewLease(long forMicros);

  /** Whether a run can outlive this process: see {@link Run#keep}. */
  default boolean keepsRuns() {
    return false;
  }

  /** For how long the runs that it keeps would wait for the next process, if this one ended now. */
  default void keepRunsFor(long ms) {}

  /** What the peer's last process left. Only the first call answers with any. */
  default List<RecoveredRun> recover() {
    return List.of();
  }

  /** Says that the process is about to end for a restart, and must not end the runs it keeps. */
  default void leaveRuns() {}

  /** Says that the peer drains, so that the output on its disk will go with it. */
  default void leaveForGood() {}

  /** The memory that this peer has for all tasks together. */
  long memoryMb();

  /** The part of that which is taken for now, by files that ended tasks have in memory. */
  default long lostMemoryMb() {
    return 0;
  }

  /** An ended run with a process that cannot be killed, and what that still holds. */
  record Stuck(String taskId, Map<String, List<String>> devices, long memoryMb) {}

  /** Their memory is part of {@link #lostMemoryMb}. */
  default List<Stuck> stuck() {
    return List.of();
  }

  /** Whether {@link Run#setSpeed} has any effect on this peer. It never changes. */
  boolean canSlow();

  /**
   * Answers with those of these Unix accounts that this peer cannot run tasks as, in their order.
   */
  void checkAccounts(List<String> accounts, Consumer<List<String>> onRefused);

  /**
   * False until this machine's own checks have first answered, and while its health check fails.
   */
  default boolean fit() {
    return healthFault() == null;
  }

  /** What the operator's health check has against this machine, if anything. */
  @Nullable String healthFault();

  /** Why a task could not use this peer's GPUs, if it could not. */
  @Nullable String gpuFault();

  /** Whether tasks that send or collect files can start here now. */
  default boolean reachesFileStore() {
    return true;
  }

  /** Whether it has copies of output that it has yet to put there. */
  default boolean outputAwaitsFileStore() {
    return false;
  }

  default boolean runsImages() {
    return true;
  }

  /** What a sleep holds. It has no process, but in a simulation it stands in for a command. */
  default long memoryOfSleepMb(Launch launch) {
    return 0;
  }

  /** Reads what this peer kept of the run that the query names, or answers null if it has none. */
  void readOutput(TaskName task, OutputQuery query, Consumer<@Nullable Output> onRead);

  /** Whether a client may be about to read output that only this peer has, though it has ended. */
  boolean outputAwaited();

  /** Says that the task's result has this attempt's tails, so that they need no file here. */
  default void resultRecorded(String taskId, int attempt) {}

  /** Names where this peer keeps output. It stays the same when the peer's address changes. */
  default String placeOfOutput(Address listen) {
    return listen.toString();
  }

  /**
   * One attempt at a task. The worker, not the runner, enforces the time limit.
   *
   * @param slots those that it takes on this peer, which its memory may make more than it asked for
   * @param devices the names of its own, for every kind that this peer gives out
   * @param laneId the lane's number from {@link dev.allot.lane.Identities}, which no other lane has
   * @param account the account that the lane file names, in place of that identity
   * @param memoryMb the limit, beyond which the task fails
   * @param askedMemoryMb the limit that the task itself names, if any
   * @param speed its first, as in {@link Run#setSpeed}
   * @param jobId not positive unless its job has an id
   * @param imagePinned whether its sender named no digest, so that the pool chose one
   * @param after the jobs whose success it has waited for
   * @param attemptsSkipped the numbers that are left to attempts which a restore may have forgotten
   * @param crew null unless the task is on several machines
   * @param startedAtMs as its outcome will say; 0 until it starts
   */
  @Value.Builder
  @Built
  record Launch(
      TaskName name,
      long acceptedAtMs,
      int attempt,
      @Nullable Sender sender,
      ProcessSpec process,
      RunPolicy policy,
      int slots,
      Map<String, List<String>> devices,
      int laneId,
      @Nullable String account,
      long memoryMb,
      @Nullable Integer askedMemoryMb,
      double speed,
      long jobId,
      boolean imagePinned,
      List<String> after,
      int attemptsSkipped,
      Rank rank,
      @Nullable Crew crew,
      long startedAtMs) {
    public static final String GPU = "gpu";

    /** At full speed. */
    public static Launch of(
        String taskId,
        long acceptedAtMs,
        int attempt,
        TaskSpec task,
        int slots,
        Map<String, List<String>> devices,
        int laneId,
        @Nullable String account,
        long memoryMb) {
      TaskName name = new TaskName(taskId, task.lane(), task.key());
      return new Launch(
          name,
          acceptedAtMs,
          attempt,
          task.sender(),
          task.process(),
          task.policy(),
          slots,
          devices,
          laneId,
          account,
          memoryMb,
          task.resources().memoryMb(),
          1,
          0,
          ImagePin.in(task.tags()) != null,
          task.job().awaited(WaitKind.SUCCESS),
          0,
          Rank.SURE,
          null,
          0);
    }

    public Launch withSpeed(double first) {
      return copy().speed(first).build();
    }

    public Launch starting(long atMs, double firstSpeed) {
      return copy().startedAtMs(atMs).speed(firstSpeed).build();
    }

    public Launch inJob(long id) {
      return copy().jobId(id).build();
    }

    public Launch skipping(int attempts) {
      return copy().attemptsSkipped(attempts).build();
    }

    public Launch ranked(Rank next) {
      return copy().rank(next).build();
    }

    /** Higher than that of any earlier attempt of the task. */
    public int fencingToken() {
      return attemptsSkipped + attempt;
    }

    public Launch among(@Nullable Crew members) {
      return copy().crew(members).build();
    }

    /** Whether it only keeps a cell for a gang's first member. */
    public boolean idles() {
      return crew != null && crew.rank() > 0;
    }

    /** Its task's id, with its rank if it is a further member. */
    public String runName() {
      return Crew.runName(taskId(), crew == null ? 0 : crew.rank());
    }

    public String taskId() {
      return name.id();
    }

    public String lane() {
      return name.lane();
    }

    /** The names of its GPUs, with commas. Null on a peer that gives out none. */
    public @Nullable String gpus() {
      List<String> names = devices.get(GPU);
      return names == null ? null : String.join(",", names);
    }

    /** A task that has none of a kind is told so, or CUDA would show it every GPU. */
    public Map<String, String> deviceVariables() {
      Map<String, String> variables = new TreeMap<>();
      devices.forEach(
          (kind, names) ->
              variables.put(
                  "ALLOT_DEVICES_" + kind.toUpperCase(Locale.ROOT), String.join(",", names)));
      if (gpus() != null) {
        variables.put("CUDA_VISIBLE_DEVICES", gpus());
      }
      return variables;
    }

    private LaunchBuilder copy() {
      return new LaunchBuilder().from(this);
    }
  }

  /** The order in which launches go ahead, if they must wait for each other. */
  enum Rank {
    /** Its lane is within its sure share. */
    SURE,
    /** Its lane asks for no more than it is due. */
    MODEST,
    BACKLOG
  }

  /** A command that waits for one of these two calls. If the peer dies first, it never runs. */
  interface Prepared {
    /**
     * As {@link Runner#start}, but only the launch's speed and start are news. A failure in
     * preparing is reported only now, as the exit.
     */
    Run go(Launch launch, Consumer<Exit> onExit);

    default void discard() {}
  }

  /**
   * How a run ended.
   *
   * @param output the tail of its standard output
   * @param errors the tail of its standard error
   * @param reason why the runner failed it, as at a limit; the code is then not 0
   * @param peerFault why this peer could not run it, if the command is not to blame
   * @param killed whether {@link Run#kill} or {@link Run#terminate} reached it before its end
   * @param keptFromCpuMs the last value of {@link Run#keptFromCpuMs}
   * @param heldUpMicros the last value of {@link Run#heldUpMicros}
   * @param endedAgoMicros how long before the callback it ended, even if the peer was stopped
   */
  record Exit(
      int code,
      String output,
      String errors,
      @Nullable String reason,
      long cpuMs,
      long peakMemoryMb,
      @Nullable String peerFault,
      boolean mayHaveRun,
      boolean killed,
      long keptFromCpuMs,
      long heldUpMicros,
      long endedAgoMicros) {
    private static final int CANNOT_RUN = 126;

    /** The end of a run that had no process to measure. */
    public static Exit of(int code, String output) {
      return new Exit(code, output, "", null, 0, 0, null, true, false, 0, 0, 0);
    }

    /** The same end, with the blame on the peer. */
    public Exit blaming(String fault) {
      return new Exit(
          code,
          output,
          errors,
          reason,
          cpuMs,
          peakMemoryMb,
          fault,
          mayHaveRun,
          killed,
          keptFromCpuMs,
          heldUpMicros,
          endedAgoMicros);
    }

    public static Exit ofPeerFault(String fault, boolean mayHaveRun) {
      return new Exit(CANNOT_RUN, "", "", null, 0, 0, fault, mayHaveRun, false, 0, 0, 0);
    }
  }

  /**
   * The way from a run's start to its command's first instruction, so far.
   *
   * @param inLineMicros for which it waited behind other launches
   * @param ownMicros the rest, but for any time that it was frozen, or that its files took
   */
  record Launching(long inLineMicros, long ownMicros, boolean over) {}

  /** A piece of a run's output, from {@code offset}, which is later than asked if some was cut. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Output(long offset, byte[] bytes, boolean ended) {}

  /** Where a run is. It only advances. See journal/run-phase-and-clock.md. */
  enum Phase {
    /** It is getting its cell, image and files, and nothing can enter it yet. */
    PREPARING,
    RUNNING,
    /** It was told to end, and still has processes. */
    STOPPING,
    /** No process is left, entered ones included. Its files and output are being delivered. */
    ENDED,
    REPORTED
  }

  /** A running command. No method blocks, and each may be called at any time after the start. */
  interface Run {
    /** The worker, which stops it and hears of its exit, adds the other two phases. */
    Phase phase();

    /** Once it has ended, whether {@link #kill} or {@link #terminate} had reached it before. */
    boolean signalled();

    /** Ends every process, frozen or not. If it finds any, the run's files are not stored. */
    void kill();

    /** Also gives up what a run that has ended has yet to deliver. */
    void abandon();

    /**
     * Sends SIGTERM to every process, and the run then lasts until all have ended or are killed. A
     * frozen run acts on it once it is thawed.
     */
    void terminate();

    /**
     * Begins to keep it for the peer's next process, to which {@code claim} is handed. Null unless
     * {@link Runner#keepsRuns}.
     */
    default @Nullable RunHandle keep(byte[] claim) {
      return null;
    }

    /** Says why it is about to be terminated or killed. */
    default void explainStop(String reason) {}

    /** A frozen run acts on it once it is thawed, and one that has not begun once it has. */
    default void signal(TaskSignal signal) {}

    /**
     * Returns a secret ticket, for which this peer soon starts that command inside the run. Throws
     * {@link ApiException} if it will not.
     */
    default String admit(ExecRequest request) {
      throw new ApiException(ApiError.Code.CONFLICT, "id: the task has no real process");
    }

    /** Stops every process. A run that has none yet gets none until it is thawed. */
    void freeze();

    void thaw();

    /**
     * Gives it a part of its slots, above 0 and up to 1. Runs at 1 come first, and the others share
     * the rest by slots times speed. The caller keeps the sum of those within the peer's slots.
     */
    void setSpeed(double speed);

    /**
     * Makes it wait, unharmed, when it would hold more. A ceiling at or over its limit is none. One
     * below what it holds already takes nothing away. It may pass the ceiling by some tens of MiB,
     * for which the runner keeps a margin, and then goes on only under one at least 2 MiB above
     * {@link #memoryMb}.
     */
    void setMemoryCeilingMb(long ceilingMb);

    /**
     * Brings the figures below up to date, and calls back on the loop, unless the exit comes first.
     * Without it they are up to 100 ms old, or 1 s for a task of many threads, plus any stop of the
     * peer.
     */
    void measure(Runnable onMeasured);

    /** What it holds and cannot give back: all its memory but the caches. */
    long memoryMb();

    /** Null unless it is a Slurm job that has begun a step. */
    default @Nullable List<Step> steps() {
      return null;
    }

    /** Null unless its command is running. The figures are up to a second old. */
    default Task.@Nullable Use use() {
      return null;
    }

    /** Whether it waits at its memory ceiling. */
    boolean atCeiling();

    /** How long in all it was ready to run but kept from a CPU, while its speed was under 1. */
    long keptFromCpuMs();

    /**
     * The further time that slowing may have cost it, if its threads work in lock step and so all
     * lose what any one does.
     */
    default long unsureMs() {
      return 0;
    }

    /**
     * After its exit, whether that came of its machine's or its launcher's end, and is no result.
     */
    default boolean interrupted() {
      return false;
    }

    /**
     * Calls back if it has ended and must wait long to tell of its exit, so that it needs no room.
     */
    default void whenVacated(Runnable onVacated) {}

    Launching launching();

    /** How long in all it waited for the peer: to be started, or to have its output taken. */
    long heldUpMicros();

    /**
     * The time from the runner's hearing of its start until its end or now, or 0 if unknown. The
     * caller's own clock shows more if its thread stood still on the way to or from the runner.
     */
    default long spanMicros() {
      return 0;
    }

    /**
     * The part of that for which it was frozen, lest it pass its ceiling while the peer was away.
     */
    default long frozenInAbsenceMicros() {
      return 0;
    }

    /** After its exit, why some of its files were not stored, if so. */
    default @Nullable String uncollected() {
      return null;
    }

    /** After its exit, the digest of the set of files that it stored, if any. */
    default @Nullable String collected() {
      return null;
    }

    /** After its exit, where that stream is, if its tail is not all of it. */
    default @Nullable LongOutput longOutput(Stream stream) {
      return null;
    }

    /**
     * How long it waited for its files to move, or for a reader of its output, up to the wait for
     * one that has gone.
     */
    default long heldBackMs() {
      return 0;
    }

    /**
     * Whether the peer fault that ended it says nothing of the peer's other runs: its account is
     * missing, a later attempt has begun, or it was killed for what others use.
     */
    default boolean evicted() {
      return false;
    }

    /** How long ago it was amid its last wait for an absent peer, or 0 if it had none. */
    default long heldUpAgoMicros() {
      return 0;
    }
  }
}
