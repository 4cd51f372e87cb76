package dev.allot.membership;

import dev.allot.env.Loop;
import org.jspecify.annotations.Nullable;

/** A timer for one action, which is set at most once at a time. */
final class Alarm {
  private final Self self;
  private final Runnable action;
  private Loop.@Nullable Timer timer;
  private long dueAtMs;

  Alarm(Self self, Runnable action) {
    this.self = self;
    this.action = action;
  }

  /** Replaces any earlier setting. */
  void setInMs(long delayMs) {
    cancel();
    dueAtMs = self.nowMs() + delayMs;
    timer =
        self.afterMs(
            delayMs,
            () -> {
              timer = null;
              action.run();
            });
  }

  /** Keeps an earlier setting if that is sooner. */
  void setWithinMs(long delayMs) {
    if (timer == null || self.nowMs() + delayMs < dueAtMs) {
      setInMs(delayMs);
    }
  }

  void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
