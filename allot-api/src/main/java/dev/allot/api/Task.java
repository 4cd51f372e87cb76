package dev.allot.api;

import org.jspecify.annotations.Nullable;

/** A task's state at one moment. It has a result exactly when its state is final. */
public record Task(
    String id,
    @Nullable String key,
    String lane,
    State state,
    long acceptedAtMs,
    int attempts,
    @Nullable Result result,
    @Nullable String job) {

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
