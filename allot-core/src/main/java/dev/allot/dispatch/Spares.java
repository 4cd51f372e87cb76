package dev.allot.dispatch;

import dev.allot.env.PeerId;

/**
 * How many free slots this owner holds back for lanes under their share, so that their tasks wait
 * for a write and not for a slot. It holds none unless such lanes are sending it work.
 */
final class Spares {
  /** The most that all owners together hold back. */
  private static final double POOL_FRACTION = 0.012;

  /** Enough for a few tasks that arrive together, plus those that arrive during a refill. */
  private static final int BASE = 4;

  private static final double REFILL_MS = 250;
  private static final double RATE_WINDOW_MS = 10_000;

  /** One prompt task keeps spares here for 12 s. */
  private static final double MIN_RECENT_STARTS = 0.3;

  private static final double REFILL_BELOW_PART = 2.0 / 3;

  private final PeerId self;
  private double recentStarts;
  private int keep;

  Spares(PeerId self) {
    this.self = self;
  }

  int keep() {
    return keep;
  }

  boolean active() {
    return recentStarts > MIN_RECENT_STARTS;
  }

  /**
   * How many to ask other owners for. Slots lent to short tasks come back, so a small dip is let
   * be.
   */
  int shortfall(int free) {
    return free < keep * REFILL_BELOW_PART ? keep - free : 0;
  }

  void promptTaskStarted() {
    recentStarts++;
  }

  /** If running tasks end in waves, its lane may have too many waiting to be prompt at the next. */
  void promptTaskWaits() {
    recentStarts = Math.max(recentStarts, 1);
  }

  void tick(long elapsedMs, Board board, int poolSlots) {
    recentStarts *= StrictMath.exp(-elapsedMs / RATE_WINDOW_MS);
    int keepers = 1;
    int rank = 0;
    for (Board.Notice notice : board.notices()) {
      if (notice.report.keepsSpares() && !notice.owner.equals(self)) {
        keepers++;
        rank += notice.owner.compareTo(self) < 0 ? 1 : 0;
      }
    }
    int budget = (int) (poolSlots * POOL_FRACTION);
    int allowed = budget / keepers + (rank < budget % keepers ? 1 : 0);
    keep =
        active() ? Math.min(allowed, BASE + (int) (recentStarts * REFILL_MS / RATE_WINDOW_MS)) : 0;
  }
}
