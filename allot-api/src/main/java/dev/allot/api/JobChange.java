package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * Changes a job's unfinished tasks, and those that it gains later. Null leaves a setting as it is.
 *
 * @param held true keeps them from starting. False lets them, also those that were sent held.
 * @param priority stands in place of their own
 * @param timeLimitMs does so too, also for those that run; 0 leaves only their lane's
 * @param maxRunning does so too, and stops none that runs; 0 for no limit
 */
public record JobChange(
    String lane,
    String job,
    @Nullable Boolean held,
    @Nullable Integer priority,
    @Since(7) @Nullable Long timeLimitMs,
    @Since(7) @Nullable Integer maxRunning) {
  public JobChange(String lane, String job, @Nullable Boolean held, @Nullable Integer priority) {
    this(lane, job, held, priority, null, null);
  }
}
