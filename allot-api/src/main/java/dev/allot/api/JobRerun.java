package dev.allot.api;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks for some of an ended job's tasks to be run again, as a new job.
 *
 * @param states those of the tasks to repeat; by default, the failed ones
 * @param as the new job's name; by default, the old one with {@code .rerun-1}
 * @param after jobs to wait for, in place of those that the tasks waited for
 * @param cursor the {@code next} of the last answer; null in the first call
 * @param memoryMb in place of the tasks' own, as are {@code slots} and {@code timeLimitMs}
 * @param followers whether to rerun the tasks that were cancelled behind it too, as they were
 */
public record JobRerun(
    String lane,
    String job,
    @Nullable Set<Task.State> states,
    @Nullable String as,
    @Nullable List<String> after,
    @Nullable String cursor,
    @Nullable Integer memoryMb,
    @Nullable Integer slots,
    @Nullable Long timeLimitMs,
    @Nullable Boolean followers) {

  /** Of the tasks as they were, and of no other job. */
  public JobRerun(
      String lane,
      String job,
      @Nullable Set<Task.State> states,
      @Nullable String as,
      @Nullable List<String> after,
      @Nullable String cursor) {
    this(lane, job, states, as, after, cursor, null, null, null, null);
  }

  public JobRerun withFollowers() {
    return new JobRerun(lane, job, states, as, after, cursor, memoryMb, slots, timeLimitMs, true);
  }

  public JobRerun from(@Nullable String next) {
    return new JobRerun(
        lane, job, states, as, after, next, memoryMb, slots, timeLimitMs, followers);
  }
}
