package dev.allot.membership;

/**
 * How slow this peer has lately been, judged by how late its own timer fires. A slow peer doubts
 * itself first: it gives others longer, and asks them to give it longer.
 */
final class Strain {
  /** An ordinary garbage collection should not slow the detection of a real failure. */
  private static final long IGNORED_LATENESS_MS = 100;

  private static final long STALL_MS = 300;
  private static final long MAX_ALLOWANCE_MS = 4000;

  /** Halves the allowance in about 5 s. */
  private static final double DECAY_PER_TICK = 0.965;

  private double allowanceMs;
  private long awakeSinceMs;

  void ticked(long nowMs, long latenessMs) {
    long earned = Math.min(3 * (latenessMs - IGNORED_LATENESS_MS), MAX_ALLOWANCE_MS);
    allowanceMs = Math.max(allowanceMs * DECAY_PER_TICK, (double) earned);
    if (latenessMs > STALL_MS) {
      awakeSinceMs = nowMs;
    }
  }

  long allowanceMs() {
    return (long) allowanceMs;
  }

  /** Silence from before this moment may be this peer's own doing. */
  long awakeSinceMs() {
    return awakeSinceMs;
  }
}
