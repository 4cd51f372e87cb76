package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.JobChange;
import dev.allot.api.Since;
import dev.allot.task.TimeLimit;
import org.jspecify.annotations.Nullable;

/**
 * What users have set on a job since it was sent. Its record has the latest, and each shard a copy.
 *
 * @param version rises with every change, even one that sets nothing new
 * @param releasedIn the version of the last release
 * @param priority null leaves its tasks their own
 * @param cancelledIn the version that the last cancel left
 * @param cancelledAtMs the pool's date at that cancel
 * @param closed true if the cancel is for good, so that it also ends tasks that were on their way
 */
public record JobControl(
    long version,
    boolean held,
    long releasedIn,
    @Nullable Integer priority,
    @Since(6) @Nullable Long cancelledIn,
    @Since(6) @Nullable Long cancelledAtMs,
    @Since(7) @Nullable Boolean closed,
    @Since(7) @Nullable TimeLimit timeLimit,
    @Since(7) @Nullable Integer maxRunning) {

  public static final JobControl NONE =
      new JobControl(0, false, 0, null, null, null, null, null, null);

  /** Its version is above both this one's and {@code floor}. */
  public JobControl with(JobChange change, long floor) {
    long next = Math.max(version, floor) + 1;
    return new JobControl(
        next,
        requireNonNullElse(change.held(), held),
        Boolean.FALSE.equals(change.held()) ? next : releasedIn,
        change.priority() != null ? change.priority() : priority,
        cancelledIn,
        cancelledAtMs,
        closed,
        change.timeLimitMs() != null ? new TimeLimit(next, change.timeLimitMs()) : timeLimit,
        change.maxRunning() != null ? change.maxRunning() : maxRunning);
  }

  public JobControl asCancel(long dateMs, boolean forGood) {
    return new JobControl(
        version,
        held,
        releasedIn,
        priority,
        version,
        dateMs,
        forGood ? Boolean.TRUE : closed,
        timeLimit,
        maxRunning);
  }

  public boolean cancelledSince(JobControl earlier) {
    return cancelledIn != null && cancelledIn > earlier.version;
  }

  /** Whether it has the settings that the change asks for. */
  public boolean has(JobChange change) {
    return (change.held() == null || change.held() == held)
        && (change.priority() == null || change.priority().equals(priority))
        && (change.timeLimitMs() == null || change.timeLimitMs().equals(timeLimitMs()))
        && (change.maxRunning() == null || change.maxRunning().equals(maxRunning));
  }

  /** A release lifts only the holds that were asked for before it. */
  public boolean holds(QueueKey queue) {
    return holdsSentIn(queue.heldIn());
  }

  /** {@code heldIn} is as in {@link QueueKey}. */
  public boolean holdsSentIn(@Nullable Long heldIn) {
    return held || (heldIn != null && releasedIn <= heldIn);
  }

  public int priorityOf(QueueKey queue) {
    return priority != null ? priority : queue.priority();
  }

  /** 0 if there is no limit. */
  public int maxRunningOf(QueueKey queue) {
    return maxRunning != null ? maxRunning : queue.maxRunning();
  }

  public @Nullable Long timeLimitMs() {
    return timeLimit == null ? null : Long.valueOf(timeLimit.ms());
  }

  /** Rows and messages leave out that of a job which was never changed. */
  public @Nullable JobControl orNull() {
    return version == 0 ? null : this;
  }
}
