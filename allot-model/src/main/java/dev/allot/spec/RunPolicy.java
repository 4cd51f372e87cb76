package dev.allot.spec;

import dev.allot.api.Since;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import org.jspecify.annotations.Nullable;

/** When a task is started, stopped and run again. {@link TaskRequest} describes the components. */
public record RunPolicy(
    @Nullable Integer priority,
    @Nullable Long timeLimitMs,
    @Nullable Long graceMs,
    @Nullable Integer retries,
    @Nullable Boolean atMostOnce,
    @Nullable String warnSignal,
    @Nullable Long warnBeforeMs,
    @Nullable String warnTo,
    @Nullable Boolean requeueable,
    @Nullable Boolean preemptible,
    @Since(7) @Nullable Boolean surviveOom) {

  private static final long DEFAULT_WARNING_MS = 60_000;

  /** A claim lists the peer of every attempt. */
  private static final int MOST_ATTEMPTS = 1_000;

  static RunPolicy of(TaskRequest task) {
    return new RunPolicy(
        task.priority(),
        task.timeLimitMs(),
        task.graceMs(),
        task.retries(),
        task.atMostOnce(),
        task.warnSignal(),
        task.warnBeforeMs(),
        task.warnTo(),
        task.requeueable(),
        task.preemptible(),
        task.surviveOom());
  }

  void copyTo(TaskRequest.Builder request) {
    request
        .priority(priority)
        .timeLimitMs(timeLimitMs)
        .graceMs(graceMs)
        .retries(retries)
        .warnSignal(warnSignal)
        .warnBeforeMs(warnBeforeMs)
        .warnTo(warnTo)
        .requeueable(requeueable)
        .atMostOnce(atMostOnce)
        .surviveOom(surviveOom)
        .preemptible(preemptible);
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

  public @Nullable TaskSignal warning() {
    return warnSignal == null ? null : new TaskSignal(warnSignal, warnTo);
  }

  /** A warning at the very start would find no handler, so one that is too early comes half way. */
  public long warningLeadMs(long limitMs) {
    long leadMs = warnBeforeMs == null ? DEFAULT_WARNING_MS : warnBeforeMs;
    return leadMs < limitMs ? leadMs : limitMs / 2;
  }

  public boolean mayBeRequeuedAfter(int attempt) {
    return Boolean.TRUE.equals(requeueable) && attempt < MOST_ATTEMPTS;
  }

  public boolean asksToBePreemptible() {
    return Boolean.TRUE.equals(preemptible);
  }

  public boolean runsAtMostOnce() {
    return Boolean.TRUE.equals(atMostOnce);
  }

  public boolean survivesOom() {
    return Boolean.TRUE.equals(surviveOom);
  }
}
