package dev.allot.gateway.submit;

import dev.allot.env.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * The pieces of one request that busy owners have turned away. If they were refused, a client that
 * sent the whole request again would spend its lane's part on the first pieces each time, and might
 * never get to the last. So they are sent again from here, as fast as the others are answered.
 */
final class Resends {
  /** Well within a client's patience. */
  private static final long FOR_MS = 8_000;

  /** An owner that has just refused a piece would do so again. */
  private static final long PAUSE_MS = 50;

  private static final int AT_ONCE = 4;

  private final Loop loop;
  private final BooleanSupplier worthwhile;
  private final long untilMs;
  private final Deque<Piece> waiting = new ArrayDeque<>(0);
  private int unanswered;

  private record Piece(Runnable send, Runnable refuse) {}

  Resends(Loop loop, BooleanSupplier worthwhile) {
    this.loop = loop;
    this.worthwhile = worthwhile;
    untilMs = loop.nowMs() + FOR_MS;
  }

  void sent() {
    unanswered++;
  }

  /** Call it once for each that was {@link #sent}, unless that was {@link #turnedAway}. */
  void answered() {
    unanswered--;
    while (!waiting.isEmpty() && (unanswered < AT_ONCE || !goesOn())) {
      Piece next = waiting.remove();
      (goesOn() ? next.send : next.refuse).run();
    }
  }

  void turnedAway(Runnable send, Runnable refuse) {
    waiting.add(new Piece(send, refuse));
    if (goesOn()) {
      loop.afterMs(PAUSE_MS, this::answered);
    } else {
      answered();
    }
  }

  private boolean goesOn() {
    return loop.nowMs() < untilMs && worthwhile.getAsBoolean();
  }
}
