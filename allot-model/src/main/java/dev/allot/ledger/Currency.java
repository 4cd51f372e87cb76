package dev.allot.ledger;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;

/**
 * What a ledger counts: slot-time, or the permits to run tasks under a lane. Permits move between
 * shards just as slot-time does, which is why a limit holds in a split.
 *
 * @param capVersion the cap's version; for pinned permits, the lane's serial within its era
 * @param pinned the permits are for tasks that ask never to be slowed, and not for a cap
 */
public record Currency(int cappedLane, long capVersion, boolean pinned) {
  public static final Currency SLOT_TIME = new Currency(Lane.ROOT, 0, false);

  /** A lane's sure share, whatever it is, is this many pinned permits. */
  public static final long PINNED_PARTS = 1L << 24;

  public static Currency permitsOf(Lane capped) {
    return new Currency(capped.id(), capped.capVersion(), false);
  }

  public static Currency pinnedPermitsOf(Lane lane) {
    return new Currency(lane.id(), LaneTree.eraOf(lane.capVersion()) + lane.serial(), true);
  }

  /** Whether the lane that now has its id has left these permits behind. */
  public boolean outdatedBy(Lane lane) {
    return !equals(SLOT_TIME)
        && capVersion < (pinned ? pinnedPermitsOf(lane) : permitsOf(lane)).capVersion;
  }
}
