package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * What became of one submitted task.
 *
 * @param error the cause, unless the task is accepted or a duplicate
 */
public record Submission(
    @Nullable String id, @Nullable String key, Status status, @Nullable ApiError error) {

  /** Only {@code UNKNOWN} leaves open whether the task is stored. */
  public enum Status {
    ACCEPTED,
    DUPLICATE,
    CONFLICT,
    REFUSED,
    UNKNOWN
  }
}
