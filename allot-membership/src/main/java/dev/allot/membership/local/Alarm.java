package dev.allot.membership.local;

import dev.allot.env.Loop;
import org.jspecify.annotations.Nullable;

/** A timer for one action, which is set at most once at a time. */
public final class Alarm {
  private final Self self;
  private final Runnable action;
  private Loop.@Nullable Timer timer;
  private long dueAtMs;

  public Alarm(Self self, Runnable action) {
    this.self = self;
    this.action = action;
  }

  /** Replaces any earlier setting. */
  public void setInMs(long delayMs) {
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
  public void setWithinMs(long delayMs) {
    if (timer == null || self.nowMs() + delayMs < dueAtMs) {
      setInMs(delayMs);
    }
  }

  public void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
