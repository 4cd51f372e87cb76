package dev.allot.membership.detector;

/** How overdue an answer to a poll may be. False alarms raise it, and it falls slowly. */
final class Patience {
  static final long LEAST_MS = 60;
  private static final long MOST_MS = 1000;

  /** Halves what false alarms have added in about ten minutes. */
  private static final double DECAY_PER_TICK = 0.9997;

  private double learntMs;

  void tick() {
    learntMs *= DECAY_PER_TICK;
  }

  /**
   * A peer that was taken for silent answered this late. After much longer, it really was silent.
   */
  void learnFrom(long lateMs) {
    if (lateMs < MOST_MS) {
      raiseTo(2 * lateMs);
    }
  }

  void raiseTo(long ms) {
    learntMs = Math.max(learntMs, (double) Math.min(ms, MOST_MS));
  }

  long ms() {
    return Math.max(LEAST_MS, (long) learntMs);
  }
}
