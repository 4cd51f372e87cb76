package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cancels what is unfinished of a job.
 *
 * @param onlyWaiting true spares the tasks that have started, and leaves the job open
 * @param tasks with {@code onlyWaiting}, the ids of the tasks that are meant; null for all
 */
public record JobCancel(
    String lane,
    String job,
    @Since(8) @Nullable Boolean onlyWaiting,
    @Since(8) @Nullable List<String> tasks) {
  public static final int MOST_TASKS = 10_000;

  public JobCancel(String lane, String job) {
    this(lane, job, null, null);
  }
}
