package dev.allot.scheduler.decider;

import dev.allot.scheduler.Scarcity;
import dev.allot.scheduler.Shares;

/**
 * The slot-time that a lane has had beyond its due, on loans that could not be called. A debtor
 * keeps the least that it was lately due, borrows no more, and repays by what it goes without.
 */
final class LaneDebt {
  /** A debtor leaves room for the return of lanes that it has competed with in this time. */
  private static final long REMEMBERED_MS = 120_000;

  /** Less than this much of its own share is the lane's lag, which it repays in the usual way. */
  private static final double OVERLOOKED_MS = 20_000;

  /** A debt that nobody comes to collect is forgotten in about this time. */
  private static final double FADES_MS = 3_600_000;

  private double owedMs;
  private double ownShare = Double.POSITIVE_INFINITY;
  private long ownShareAtMs;
  private long countedAtMs;

  /** A new decider takes up the debt that the last one gossiped. */
  LaneDebt(double owedMs) {
    this.owedMs = owedMs;
  }

  double owedMs() {
    return owedMs;
  }

  /** {@code stuck} says that another lane waits, and that this one's tasks cannot make way. */
  void tick(LaneAccount account, double served, boolean stuck, long nowMs) {
    double elapsedMs = countedAtMs == 0 ? 0 : (double) (nowMs - countedAtMs);
    countedAtMs = nowMs;
    double over = served - account.due;
    owedMs = Math.max(0, owedMs + (stuck || over < 0 ? over * elapsedMs : 0));
    owedMs *= Math.max(0, 1 - elapsedMs / FADES_MS);
    if (nowMs - ownShareAtMs > REMEMBERED_MS) {
      ownShare = Double.POSITIVE_INFINITY;
    }
    if (!account.modest && account.due <= ownShare * (1 + Scarcity.PRECISION)) {
      ownShare = account.due;
      ownShareAtMs = nowMs;
    }
  }

  /** Whether the lane must not start a task of this width while it holds so much. */
  boolean bars(double held, int width, double due) {
    return owedMs > OVERLOOKED_MS * Math.max(ownShare, width)
        && held >= Math.min(ownShare, due) - Shares.ROUNDING
        && held + width > ownShare;
  }
}
