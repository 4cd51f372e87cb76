package dev.allot.api;

import java.util.List;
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

  /** The answers to a request of which nothing was stored. */
  public static List<Submission> refusals(List<TaskRequest> tasks, ApiError error) {
    return tasks.stream()
        .map(task -> new Submission(null, task.key(), Status.REFUSED, error))
        .toList();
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
