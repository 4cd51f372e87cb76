package dev.allot.ledger;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import org.jspecify.annotations.Nullable;

/**
 * What a ledger counts: slot-time, or the permits to run tasks under a lane. Permits move between
 * shards just as slot-time does, which is why a limit holds in a split.
 *
 * @param capVersion that of the cap's mint; for sure-share permits, the lane's serial within its
 *     era
 * @param neverSlowed the permits are for tasks that ask never to be slowed, and not for a cap
 */
public record Currency(int cappedLane, long capVersion, boolean neverSlowed) {
  public static final Currency SLOT_TIME = new Currency(Lane.ROOT, 0, false);

  /** A lane's sure share, whatever it is, is this many sure-share permits. */
  public static final long SURE_SHARE_PARTS = 1L << 24;

  /**
   * A cap, whatever it is, is this many permits. Most usual caps divide it, which leaves no odd
   * permits to pass around, and counters of it last for years.
   */
  public static final long CAP_PARTS = 735_134_400;

  public static Currency permitsOf(Lane capped) {
    return new Currency(capped.capMint().namesake(capped.id()), capped.capMint().version(), false);
  }

  public static Currency sureSharePermitsOf(Lane lane) {
    return new Currency(lane.id(), LaneTree.eraOf(lane.capVersion()) + lane.serial(), true);
  }

  /** The lane whose limit these permits enforce, if the tree has one. */
  public @Nullable Lane laneIn(LaneTree tree) {
    if (!neverSlowed) {
      return tree.cappedBy(cappedLane, capVersion);
    }
    Lane lane = tree.get(cappedLane);
    return tree.has(cappedLane) && equals(sureSharePermitsOf(lane)) ? lane : null;
  }

  /** Whether the tree has left these permits behind, and is not merely too old to know them. */
  public boolean outdatedBy(LaneTree tree) {
    Lane lane = tree.get(cappedLane);
    return !equals(SLOT_TIME)
        && cappedLane < tree.size()
        && laneIn(tree) == null
        && capVersion < (neverSlowed ? sureSharePermitsOf(lane).capVersion : lane.capVersion());
  }
}
