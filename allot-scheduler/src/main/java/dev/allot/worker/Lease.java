package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.env.Runner;
import java.util.function.LongSupplier;

/**
 * The time until which this peer's commands may run. The runner enforces it with no help from the
 * peer, so that they stand still before the pool can give them to another. See
 * journal/task-lease.md.
 */
final class Lease {
  /** A worker that runs has renewed by then, or else has frozen its tasks by itself. */
  private static final long SLACK_MS = Worker.REVIEW_MS * 3 / 2;

  private static final long STALL_MICROS = 100_000;

  private final Loop loop;
  private final Runner runner;
  private final LongSupplier inTouchForMs;
  private long endsAtMicros;

  Lease(Loop loop, Runner runner, LongSupplier inTouchForMs) {
    this.loop = loop;
    this.runner = runner;
    this.inTouchForMs = inTouchForMs;
    renew();
  }

  /** A peer that wakes from a pause may be in touch again before it has renewed. */
  boolean holds() {
    return inTouch() && !lapsed();
  }

  boolean inTouch() {
    return inTouchForMs.getAsLong() > 0;
  }

  boolean lapsed() {
    return loop.nowMicros() >= endsAtMicros;
  }

  long endsAtMicros() {
    return endsAtMicros;
  }

  /**
   * If it has lapsed, every run must have been paused or told so, as its clock forgets the lapse.
   */
  void renew() {
    long nowMicros;
    // A stall on the way to the runner would lengthen the lease.
    do {
      nowMicros = loop.nowMicros();
      long leftMs = inTouchForMs.getAsLong();
      if (leftMs > 0) {
        endsAtMicros = nowMicros + (leftMs + SLACK_MS) * 1000;
      }
      runner.renewLease(Math.max(0, endsAtMicros - nowMicros));
    } while (loop.nowMicros() - nowMicros > STALL_MICROS);
  }
}
