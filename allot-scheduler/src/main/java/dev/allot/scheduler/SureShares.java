package dev.allot.scheduler;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;

/** Each lane's share when every lane is busy. No gossip is needed to know it. */
public final class SureShares {
  private final int lanes;
  private final Shares shares;

  public SureShares(LaneTree tree, long slots) {
    lanes = tree.size();
    double[] demand = new double[lanes];
    for (Lane each : tree.all()) {
      demand[each.id()] = each.leaf() && each.open() ? Integer.MAX_VALUE : 0;
    }
    shares = new Shares(tree, demand, (double) slots);
  }

  public double of(int lane) {
    return lane < lanes ? shares.share(lane) + Shares.ROUNDING : 0;
  }

  /** The most slots in which the lane may run tasks that ask never to be slowed. */
  public long neverSlowedSlots(int lane) {
    return Math.max(1, (long) of(lane));
  }
}
