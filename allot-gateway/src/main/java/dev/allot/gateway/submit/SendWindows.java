package dev.allot.gateway.submit;

import dev.allot.env.Loop;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits each lane's tasks that this peer has sent to shards and not had answered. Refusals for
 * overload narrow the limit, so that most of a flood is turned away here, before it costs anything.
 */
final class SendWindows {
  /** Room for a full rate under slow commits. */
  private static final double MOST = 200_000;

  /** The window widens by this part of what is accepted, so about as much is sent in vain. */
  private static final double PROBING = 1.0 / 16;

  private static final long FORGET_AFTER_MS = 10_000;

  private final Loop loop;
  private final Map<String, Window> byLane = new HashMap<>();

  private static final class Window {
    double limit = MOST;
    long unanswered;
    long narrowUntilMs;
  }

  SendWindows(Loop loop) {
    this.loop = loop;
    loop.everyMs(
        FORGET_AFTER_MS,
        () -> byLane.values().removeIf(window -> window.unanswered == 0 && !narrowed(window)));
  }

  /** A request goes in whole, so one always may. */
  boolean hasRoom(String lane) {
    Window window = byLane.get(lane);
    return window == null || window.unanswered < (narrowed(window) ? window.limit : MOST);
  }

  void sent(String lane, int tasks) {
    byLane.computeIfAbsent(lane, _ -> new Window()).unanswered += tasks;
  }

  void answered(String lane, int tasks, boolean overloaded) {
    Window window = byLane.computeIfAbsent(lane, _ -> new Window());
    if (overloaded) {
      double limit = narrowed(window) ? window.limit : MOST;
      window.limit = Math.max(1, Math.min(limit, (double) window.unanswered) - tasks);
      window.narrowUntilMs = loop.nowMs() + FORGET_AFTER_MS;
    } else {
      window.limit = Math.min(MOST, window.limit + PROBING * tasks);
    }
    window.unanswered -= tasks;
  }

  private boolean narrowed(Window window) {
    return loop.nowMs() < window.narrowUntilMs;
  }
}
