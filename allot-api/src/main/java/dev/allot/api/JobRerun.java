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
 */
public record JobRerun(
    String lane,
    String job,
    @Nullable Set<Task.State> states,
    @Nullable String as,
    @Nullable List<String> after,
    @Nullable String cursor) {
  public JobRerun from(@Nullable String next) {
    return new JobRerun(lane, job, states, as, after, next);
  }
}
