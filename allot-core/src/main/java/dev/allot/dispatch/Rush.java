package dev.allot.dispatch;

import dev.allot.fair.Shares;
import dev.allot.lane.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Several lanes waking at once on an idle pool, as after a restart or at the top of the hour. Each
 * would take the pool for its own, and no preemption could undo that. So until there is news of the
 * others, each keeps to the share that it has when every lane is busy.
 */
final class Rush {
  /** The first news is of only some owners. */
  private static final long AFTER_FIRST_NEWS_MS = 500;

  private @Nullable Shares sureShares;
  private long endsAtMs;
  private int firstLane = Lane.ROOT;

  /** Call it for each lane that has tasks waiting here. */
  void notice(int lane, PoolLoad load, int poolSlots, long nowMs) {
    if (!load.idle()) {
      return;
    }
    endsAtMs = nowMs + AFTER_FIRST_NEWS_MS;
    if (firstLane == Lane.ROOT) {
      firstLane = lane;
    } else if (lane != firstLane && sureShares == null) {
      double[] everything = new double[load.tree().size()];
      load.tree().leavesWithin("").forEach(leaf -> everything[leaf.id()] = poolSlots);
      sureShares = new Shares(load.tree(), everything, poolSlots);
    }
  }

  void tick(long nowMs) {
    if (nowMs >= endsAtMs) {
      end();
    }
  }

  void end() {
    sureShares = null;
    firstLane = Lane.ROOT;
  }

  /** The most slots that a lane should run for now. */
  double limit(int lane) {
    return sureShares == null ? Double.POSITIVE_INFINITY : sureShares.share(lane);
  }
}
