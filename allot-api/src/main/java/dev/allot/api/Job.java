package dev.allot.api;

import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * How many of a job's tasks are in each state.
 *
 * @param suspended those of the running ones that are stopped for now
 * @param slowed those of the running ones that get only a part of their slots
 * @param chargedMs the slot-milliseconds that its finished tasks were charged; null if it began
 *     before release 0.5.0, which is the first to keep that sum
 * @param acceptedAtMs when its first task was accepted
 * @param finishedAtMs when its last task finished; null while it has unfinished ones
 * @param expectedFinishAtMs when it will likely finish, given the work now in the pool; null if
 *     that cannot be told
 * @param state the one word on whether it has ended, and how
 * @param missing how many of the tasks that its sender declared have not arrived
 * @param rerun the job that repeats exactly those of its tasks that did not succeed. The state is
 *     then that job's.
 * @param id its number in the pool, which no other job gets; 0 if its record was lost
 * @param openParts the names of the parts that senders have opened and not closed
 * @param rerunOf the job whose tasks it repeats
 * @param skipped those of the cancelled ones that were not needed, which fail nothing
 * @param held those of the waiting ones that start only once it is released
 * @param priority set if it was changed, and then stands in place of its tasks' own
 * @param rerunId the id of its rerun under the default name, even if that repeats only some of what
 *     did not succeed
 * @param onHold true from a hold until its release, even while none of its tasks waits
 * @param timeLimitMs set if it was changed; see {@link JobChange}
 * @param maxRunning the same
 */
@Value.Builder
@Built
public record Job(
    String lane,
    String job,
    long waiting,
    long running,
    long succeeded,
    long failed,
    long cancelled,
    long lost,
    long suspended,
    long slowed,
    @Nullable Long chargedMs,
    @Nullable Long acceptedAtMs,
    @Nullable Long finishedAtMs,
    @Nullable Long expectedFinishAtMs,
    State state,
    long missing,
    @Nullable String rerun,
    long id,
    List<String> openParts,
    @Nullable String rerunOf,
    long skipped,
    long held,
    @Nullable Integer priority,
    @Since(6) @Nullable Long rerunId,
    @Since(6) @Nullable Boolean onHold,
    @Since(7) @Nullable Long timeLimitMs,
    @Since(7) @Nullable Integer maxRunning) {

  /** A job of several parts has the first of their states. */
  public enum State {
    /** Some task waits or runs. */
    UNFINISHED,
    /** Its tasks have finished, and more are to be sent. */
    INCOMPLETE,
    /** Some task did not succeed, or it was cancelled before all were sent. */
    FAILED,
    /** The pool cannot tell whether all its tasks have arrived, or how all of them ended. */
    UNKNOWN,
    SUCCEEDED;

    public boolean ended() {
      return this != UNFINISHED && this != INCOMPLETE;
    }

    public State plus(State other) {
      return compareTo(other) <= 0 ? this : other;
    }
  }

  /** A job of which only the counts by state are known. */
  public Job(
      String lane,
      String job,
      long waiting,
      long running,
      long succeeded,
      long failed,
      long cancelled,
      long lost) {
    this(
        lane,
        job,
        waiting,
        running,
        succeeded,
        failed,
        cancelled,
        lost,
        0,
        0,
        null,
        null,
        null,
        null,
        State.UNKNOWN,
        0,
        null,
        0,
        List.of(),
        null,
        0,
        0,
        null,
        null,
        null,
        null,
        null);
  }

  public long count(Task.State state) {
    return switch (state) {
      case WAITING -> waiting;
      case RUNNING -> running;
      case SUCCEEDED -> succeeded;
      case FAILED -> failed;
      case CANCELLED -> cancelled;
      case LOST -> lost;
    };
  }

  public long unfinished() {
    return waiting + running;
  }

  /** Those that failed, were lost, or were cancelled though they were needed. */
  public long unsuccessful() {
    return failed + cancelled + lost - skipped;
  }

  public long total() {
    return unfinished() + succeeded + failed + cancelled + lost;
  }

  /** The two as one job, which ends when the later does. */
  public Job plus(Job other) {
    boolean ended = unfinished() + other.unfinished() == 0;
    return new Job(
        lane,
        job,
        waiting + other.waiting,
        running + other.running,
        succeeded + other.succeeded,
        failed + other.failed,
        cancelled + other.cancelled,
        lost + other.lost,
        suspended + other.suspended,
        slowed + other.slowed,
        chargedMs == null || other.chargedMs == null
            ? null
            : Long.valueOf(chargedMs + other.chargedMs),
        either(acceptedAtMs, other.acceptedAtMs, Math::min),
        ended ? either(finishedAtMs, other.finishedAtMs, Math::max) : null,
        endIsUnknown() || other.endIsUnknown()
            ? null
            : either(expectedFinishAtMs, other.expectedFinishAtMs, Math::max),
        state.plus(other.state),
        missing + other.missing,
        rerun != null ? rerun : other.rerun,
        id,
        Stream.concat(openParts.stream(), other.openParts.stream()).distinct().toList(),
        rerunOf != null ? rerunOf : other.rerunOf,
        skipped + other.skipped,
        held + other.held,
        priority != null ? priority : other.priority,
        rerunId != null ? rerunId : other.rerunId,
        onHold != null ? onHold : other.onHold,
        timeLimitMs != null ? timeLimitMs : other.timeLimitMs,
        maxRunning != null ? maxRunning : other.maxRunning);
  }

  public Job expectedToFinishAt(@Nullable Long atMs) {
    return copy().expectedFinishAtMs(atMs).build();
  }

  private boolean endIsUnknown() {
    return unfinished() > 0 && expectedFinishAtMs == null;
  }

  private static @Nullable Long either(
      @Nullable Long one, @Nullable Long other, LongBinaryOperator ofBoth) {
    if (one == null || other == null) {
      return one == null ? other : one;
    }
    return ofBoth.applyAsLong(one, other);
  }

  private JobBuilder copy() {
    return new JobBuilder().from(this);
  }
}
