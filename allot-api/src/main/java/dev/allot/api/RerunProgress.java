package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link JobRerun}.
 *
 * @param job the new job's name
 * @param tasks how many tasks it repeats in all. If there are none, no job was made.
 * @param next the cursor with which to call again; null once all the tasks are stored
 * @param followers in the last answer, if they were asked for
 * @param leftOut a sentence on each follower that could not be rerun; null if there is none
 */
public record RerunProgress(
    String job,
    long tasks,
    @Nullable String next,
    @Nullable List<Follower> followers,
    @Nullable List<String> leftOut) {

  /** The rerun of a job that was cancelled behind it. */
  public record Follower(String lane, String job, long tasks) {}

  public RerunProgress(String job, long tasks, @Nullable String next) {
    this(job, tasks, next, null, null);
  }
}
