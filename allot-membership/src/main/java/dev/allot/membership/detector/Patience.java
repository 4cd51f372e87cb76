package dev.allot.membership.detector;

/** How overdue an answer to a poll may be. False alarms raise it, and it falls slowly. */
final class Patience {
  static final long LEAST_MS = 60;
  private static final long MOST_MS = 1000;

  /** Halves what false alarms have added in about two minutes. */
  private static final double DECAY_PER_TICK = 0.9986;

  /** Halves it in 15 s while it is more than one false alarm can teach. */
  private static final double QUICK_DECAY_PER_TICK = 0.9885;

  /** One slow answer, as from a cold JVM, must not make the next real takeover take a second. */
  private static final int MOST_GROWTH = 4;

  private double learntMs;

  /** A peer was taken for silent after this long. */
  record Verdict(Patience patience, long waitedMs) {
    /** After much longer, it really was silent. */
    void answeredAfter(long lateMs) {
      if (lateMs < MOST_MS) {
        patience.raiseTo(Math.min(2 * lateMs, MOST_GROWTH * waitedMs));
      }
    }
  }

  void tick() {
    learntMs *= learntMs > MOST_GROWTH * LEAST_MS ? QUICK_DECAY_PER_TICK : DECAY_PER_TICK;
  }

  /** While stalls go on, these keep it from falling to the next false alarm. */
  void nearMiss(long lateMs) {
    if (lateMs < ms()) {
      raiseTo(lateMs * 3 / 2);
    }
  }

  void raiseTo(long ms) {
    learntMs = Math.max(learntMs, (double) Math.min(ms, MOST_MS));
  }

  long ms() {
    return Math.max(LEAST_MS, (long) learntMs);
  }
}
