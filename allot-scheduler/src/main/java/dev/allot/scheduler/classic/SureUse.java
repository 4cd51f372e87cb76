package dev.allot.scheduler.classic;

import com.google.common.collect.Multiset;
import dev.allot.lane.Lane;
import dev.allot.meter.Meter;
import dev.allot.scheduler.Ring;
import dev.allot.task.Shape;
import org.jspecify.annotations.Nullable;

/** Tells one lane part whether its lane is within its sure share, and so is never slowed. */
final class SureUse {
  /** A lane at the edge of its sure share would otherwise have all its workers told each tick. */
  private static final long SURE_AGAIN_AFTER_MS = 2_000;

  /** Gossip may go on counting a task for this long after its end. */
  private static final long STALE_MS = 1_000;

  private final int lane;
  private final Meter meter;
  private final Allowance allowance;
  private final Scheduler pool;

  private double siblingsUse;
  private int cap = Lane.NO_CAP;
  private double mostScarcity = 1;
  private long sureAgainAtMs = Long.MIN_VALUE;
  private long overSinceMs = Long.MAX_VALUE;
  private long inDoubtAgainAtMs = Long.MIN_VALUE;

  SureUse(int lane, Meter meter, Allowance allowance, Scheduler pool) {
    this.lane = lane;
    this.meter = meter;
    this.allowance = allowance;
    this.pool = pool;
  }

  void follow(PoolLoad load, @Nullable LanePartLoad echo, int cap) {
    this.cap = cap;
    mostScarcity = 1;
    for (Shape shape : load.of(lane).special.keySet()) {
      mostScarcity = Math.max(mostScarcity, pool.ring().fit(shape).scarcity());
    }
    siblingsUse = Math.max(0, load.of(lane).sureUse - (echo == null ? 0 : echo.sureUse()));
  }

  void tick(long nowMs) {
    if (siblingsUse + own() <= pool.sureShares().of(lane)) {
      overSinceMs = Long.MAX_VALUE;
      return;
    }
    overSinceMs = Math.min(overSinceMs, nowMs);
    // A lane stays over a cap only if that was lowered.
    boolean lasts = nowMs - overSinceMs >= STALE_MS;
    if (lasts || !capKeepsItWithin(mostScarcity)) {
      sureAgainAtMs = nowMs + SURE_AGAIN_AFTER_MS;
    }
    if (lasts) {
      inDoubtAgainAtMs = sureAgainAtMs;
    }
  }

  boolean within(long nowMs) {
    return nowMs >= sureAgainAtMs;
  }

  /** Whether it stays within the share with one more task. */
  boolean withinWith(Ring.Fit fit, int slots, long nowMs) {
    double more = slots * fit.scarcity();
    double use = own() + more;
    return within(nowMs)
        && (capKeepsItWithin(Math.max(mostScarcity, fit.scarcity()))
            || (siblingsUse + use <= pool.sureShares().of(lane)
                && use <= allowance.mostOfSureShare(more)));
  }

  /** Gossip counts a permit twice while it moves between shards, and is not needed then. */
  private boolean capKeepsItWithin(double scarcity) {
    return cap * scarcity <= pool.sureShares().of(lane);
  }

  /**
   * Whether nothing but a brief word of its siblings says that the lane is over the share, with
   * this part's {@code demand} and this much {@code more} use.
   */
  boolean perhapsWithin(long demand, double more, long nowMs) {
    return nowMs >= inDoubtAgainAtMs
        && Math.max((double) demand, own() + more) <= pool.sureShares().of(lane);
  }

  /** A slot of a scarce peer counts for more. */
  double own() {
    double use = 0;
    for (Multiset.Entry<Shape> entry : meter.activeSlots().entrySet()) {
      use += entry.getCount() * pool.ring().fit(entry.getElement()).scarcity();
    }
    return use * meter.efficiency();
  }
}
