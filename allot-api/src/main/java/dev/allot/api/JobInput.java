package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * The collected files of an earlier job in the same lane. Those of each task that succeeded appear
 * under {@code JOB/ITEM/}.
 *
 * @param glob takes only the files that it matches
 * @param item takes only that item's files. For a job in {@code after_each}, it is the task's own.
 * @param jobId the id that {@code job} meant when the task was accepted. The pool sets it.
 */
public record JobInput(
    String job, @Nullable String glob, @Nullable Long item, @Since(6) @Nullable Long jobId) {

  public JobInput(String job, @Nullable String glob, @Nullable Long item) {
    this(job, glob, item, null);
  }

  public JobInput withJobId(long id) {
    return new JobInput(job, glob, item, id);
  }

  public static JobInput of(String job) {
    return new JobInput(job, null, null);
  }
}
