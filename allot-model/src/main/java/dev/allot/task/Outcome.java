package dev.allot.task;

import dev.allot.api.Built;
import dev.allot.api.LongOutput;
import dev.allot.api.Since;
import dev.allot.api.Step;
import dev.allot.api.Task;
import java.util.List;
import java.util.stream.Stream;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * How a claim ended at its worker.
 *
 * @param meteredMs the slot-time used, which is provisional until the shard records it as a charge
 * @param slowing null if it never was slowed
 * @param obstacle why its worker had no room, if it was given back for that
 * @param files the digest of the set of files that it collected, which is stored by now
 */
@Value.Builder
@Built
public record Outcome(
    TaskRef task,
    long claim,
    Kind kind,
    int exitCode,
    String output,
    @Nullable String reason,
    long startedAtMs,
    long finishedAtMs,
    long meteredMs,
    String errors,
    long suspendedMs,
    long cpuMs,
    long peakMemoryMb,
    @Nullable Slowing slowing,
    @Nullable Obstacle obstacle,
    @Nullable String files,
    @Since(7) @Nullable LongOutput longOutput,
    @Since(7) @Nullable LongOutput longErrors,
    @Since(7) @Nullable List<Step> steps,
    @Since(7) @Nullable Prelude prelude) {

  /** Begins the reason of a launch that was declined for that. Peers store it, so it must stay. */
  public static final String STORE_AWAY = "the file store is out of reach";

  private static final int CANNOT_RUN = 126;

  /**
   * How a run was slowed.
   *
   * @param forMs the time for which its speed was under 1
   * @param lostMs the slot-time that it went without by that
   * @param lanes a few of those that started tasks beside it
   */
  public record Slowing(long forMs, long lostMs, List<Integer> lanes, double meanSpeed) {}

  /** A run's time at its worker before its command began, as in {@link dev.allot.api.SlowStart}. */
  @Since(7)
  public record Prelude(long heldMs, long inLineMs, long launchMs) {}

  /** Only {@code RAN} is a result. */
  public enum Kind {
    RAN,
    /** The worker has not started the task, and never will under this claim. */
    GIVEN_BACK,
    /** The worker failed, through no fault of the command, which may have run in part. */
    PEER_FAULT,
    /**
     * The worker failed before the command began, so even a task that runs at most once can move.
     */
    NOT_LAUNCHED,
    /** Nothing is at fault: the worker cannot have the task's account, or was about to stop. */
    DECLINED,
    /** The worker is sound, but the command was killed for what others use. */
    EVICTED,
    /** The task is preemptible, and was evicted for the sake of the shares. */
    PREEMPTED
  }

  /** Why a worker ended a run, or did not begin it. */
  public enum Cause {
    CANCELLED("cancelled while running"),
    /** Its team stopped it, so that it starts again. It is charged. */
    REQUEUED("requeued"),
    /** Its reason goes on with the limit. */
    TIME_LIMIT("over its time limit of "),
    /** Its reason goes on with the lane that it made way for. */
    PREEMPTED("evicted to make way for "),
    /** Nothing but its peer's stop ended it, and it is to run again. */
    PEER_STOPPED("its peer stopped"),
    FAILS_HERE("its job fails here"),
    /** It is a member of a gang, of which another has ended or is lost. */
    DISBANDED("another of its machines dropped out"),
    /** A job whose files it takes has tasks to run again. Its reason goes on with that job. */
    TOO_EARLY("it waits again for the files of job ");

    /** Peers send and store only this text, so it must not change. */
    public final String reason;

    Cause(String reason) {
      this.reason = reason;
    }
  }

  /** Null unless the worker ended the run, or refused its job. */
  public @Nullable Cause cause() {
    return reason == null
        ? null
        : Stream.of(Cause.values())
            .filter(cause -> reason.startsWith(cause.reason))
            .findFirst()
            .orElse(null);
  }

  /** The task's state if this outcome becomes its result. */
  public Task.State ending() {
    if (cause() == Cause.CANCELLED) {
      return Task.State.CANCELLED;
    }
    if (cause() == Cause.PEER_STOPPED || cause() == Cause.DISBANDED) {
      return Task.State.LOST;
    }
    return kind == Kind.RAN && exitCode == 0 ? Task.State.SUCCEEDED : Task.State.FAILED;
  }

  /** A command that fails later than 30 s into its run has had the use of the machine. */
  public boolean failedQuickly(int slots) {
    return kind == Kind.RAN && exitCode != 0 && cause() == null && meteredMs / slots <= 30_000;
  }

  /**
   * A run that was ended for a stop, as it is reported if the peer stays after all. As at the
   * peer's removal, it costs nothing, and the task runs again if it may.
   */
  public Outcome interrupted(boolean atMostOnce) {
    return copy().kind(atMostOnce ? Kind.PEER_FAULT : Kind.DECLINED).build();
  }

  /** As it is recorded after a cancel. If something else ended the run, the reason says what. */
  public Outcome cancelled() {
    String own = reason == null ? "it exited with " + exitCode + " before it was stopped" : reason;
    return cause() == Cause.CANCELLED
        ? this
        : copy().reason(Cause.CANCELLED.reason + "; " + own).build();
  }

  /** Says where the streams are that its tails do not hold whole, and how it began. */
  public Outcome withDetails(@Nullable LongOutput out, @Nullable LongOutput err, Prelude before) {
    return copy().longOutput(out).longErrors(err).prelude(before).build();
  }

  public Outcome meteredAtMost(long mostMs) {
    return meteredMs <= mostMs ? this : copy().meteredMs(mostMs).build();
  }

  /** As the outcome of the gang whose first member's it is. */
  public Outcome ofGang(
      Kind end,
      int code,
      @Nullable String why,
      long allMeteredMs,
      long allCpuMs,
      long mostMemoryMb) {
    return copy()
        .kind(end)
        .exitCode(code)
        .reason(why)
        .meteredMs(allMeteredMs)
        .cpuMs(allCpuMs)
        .peakMemoryMb(mostMemoryMb)
        .slowing(null)
        .obstacle(null)
        .build();
  }

  public Outcome withSteps(@Nullable List<Step> ran) {
    return ran == null ? this : copy().steps(ran).build();
  }

  public static Outcome peerFault(TaskRef task, long claim, String reason) {
    return unrun(task, claim, Kind.PEER_FAULT).exitCode(CANNOT_RUN).reason(reason).build();
  }

  public static Outcome givenBack(
      TaskRef task, long claim, @Nullable Cause cause, @Nullable Obstacle obstacle) {
    String reason = cause == null ? null : cause.reason;
    return unrun(task, claim, Kind.GIVEN_BACK).reason(reason).obstacle(obstacle).build();
  }

  private static OutcomeBuilder unrun(TaskRef task, long claim, Kind kind) {
    return new OutcomeBuilder().task(task).claim(claim).kind(kind).output("").errors("");
  }

  private OutcomeBuilder copy() {
    return new OutcomeBuilder().from(this);
  }
}
