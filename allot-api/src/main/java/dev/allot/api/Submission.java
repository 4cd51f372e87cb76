package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * What became of one submitted task.
 *
 * @param error the cause, unless the task is accepted or a duplicate
 * @param jobId the id of its job, if it has one and is stored
 */
public record Submission(
    @Nullable String id,
    @Nullable String key,
    Status status,
    @Nullable ApiError error,
    @Nullable Long jobId) {
  public Submission(
      @Nullable String id, @Nullable String key, Status status, @Nullable ApiError error) {
    this(id, key, status, error, null);
  }

  /** Only {@code UNKNOWN} leaves open whether the task is stored. */
  public enum Status {
    ACCEPTED,
    DUPLICATE,
    CONFLICT,
    REFUSED,
    UNKNOWN
  }
}
