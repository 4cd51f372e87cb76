package dev.allot.spec;

import dev.allot.api.TaskRequest;
import org.jspecify.annotations.Nullable;

/** When a task is started, stopped and run again. {@link TaskRequest} describes the components. */
public record RunPolicy(
    @Nullable Integer priority,
    @Nullable Long timeLimitMs,
    @Nullable Long graceMs,
    @Nullable Integer retries,
    @Nullable Boolean atMostOnce) {

  static RunPolicy of(TaskRequest task) {
    return new RunPolicy(
        task.priority(), task.timeLimitMs(), task.graceMs(), task.retries(), task.atMostOnce());
  }

  void copyTo(TaskRequest.Builder request) {
    request
        .priority(priority)
        .timeLimitMs(timeLimitMs)
        .graceMs(graceMs)
        .retries(retries)
        .atMostOnce(atMostOnce);
  }

  public int priorityOrDefault() {
    return priority == null ? 0 : priority;
  }

  public long graceMsOrDefault() {
    return graceMs == null ? TaskRequest.DEFAULT_GRACE_MS : graceMs;
  }

  public int retriesOrDefault() {
    return retries == null ? 0 : retries;
  }

  public boolean runsAtMostOnce() {
    return Boolean.TRUE.equals(atMostOnce);
  }
}
