package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task's state at one moment. It has a result exactly when its state is final.
 *
 * @param peers the peer of each attempt; left out when the result's peer says it all
 * @param request what was submitted; kept for a task that did not succeed, so that it can be rerun
 * @param suspended true while a running task is suspended; otherwise null
 */
public record Task(
    String id,
    @Nullable String key,
    String lane,
    State state,
    long acceptedAtMs,
    int attempts,
    @Nullable Result result,
    @Nullable String job,
    @Nullable List<String> peers,
    @Nullable TaskRequest request,
    @Nullable Boolean suspended) {

  public Task(
      String id,
      @Nullable String key,
      String lane,
      State state,
      long acceptedAtMs,
      int attempts,
      @Nullable Result result,
      @Nullable String job) {
    this(id, key, lane, state, acceptedAtMs, attempts, result, job, null, null, null);
  }

  public Task withRequest(TaskRequest shown) {
    return new Task(
        id, key, lane, state, acceptedAtMs, attempts, result, job, peers, shown, suspended);
  }

  /** Every state but waiting and running is final. */
  public enum State {
    WAITING,
    RUNNING,
    SUCCEEDED,
    FAILED,
    CANCELLED,
    LOST
  }
}
