package dev.allot.dispatch;

import dev.allot.fair.Shares;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import java.util.Arrays;
import java.util.List;

/**
 * The whole pool's load at one moment, summed from the board, and the shares that follow from it.
 */
public final class PoolLoad {

  private static final double MIN_EFFICIENCY = 0.1;

  /** Below this the peers are the limit, and an idle slot does not show that nobody wants more. */
  private static final double SATURATED_EFFICIENCY = 0.8;

  /** Lags closer than this, for each slot of share, are level. */
  private static final double LEVEL_MS = 250;

  private final LaneTree tree;
  private final Total[] totals;
  private final double efficiency;
  private final Shares shares;
  private final double driftMs;
  private final double furthestBehindMs;

  /** One lane, over its holders. */
  private static final class Total {
    long running;
    long waiting;
    long waitingTasks;
    double lagSumMs;
    int holders;
    boolean starved;

    void add(ShardLoad.LaneLoad load) {
      running += load.running();
      waiting += load.waiting();
      waitingTasks += load.waitingTasks();
      lagSumMs += (double) load.lagMs();
      holders++;
      starved |= load.starved();
    }

    long usableSlots() {
      return running + (starved ? Math.min(1, waiting) : waiting);
    }
  }

  PoolLoad(LaneTree tree, Board board) {
    this.tree = tree;
    List<Board.Posted> shards = board.allAsHeard();
    totals = sumByLane(tree, shards);
    efficiency = efficiencyOf(shards);

    // Capacity is what owners really hold, so spare slots and slots out of reach are due to nobody.
    double capacity = board.notices().stream().mapToInt(notice -> notice.report.idleSlots()).sum();
    double[] demand = new double[tree.size()];
    for (int lane = 0; lane < demand.length; lane++) {
      capacity += (double) totals[lane].running;
      // Shares are of service. A lane is content only if all of its tasks could be really running.
      demand[lane] = totals[lane].usableSlots() / efficiency;
    }
    shares = new Shares(tree, demand, Math.max(1, capacity));

    double lagMs = 0;
    double slots = 0;
    double furthestMs = Double.NEGATIVE_INFINITY;
    for (int lane = 0; lane < tree.size(); lane++) {
      if (competes(lane)) {
        lagMs += lagMs(lane, 0);
        slots += shares.share(lane);
        furthestMs = Math.max(furthestMs, behindMs(lane));
      }
    }
    driftMs = slots > 0 ? lagMs / slots : 0;
    furthestBehindMs = furthestMs;
  }

  public long running(int lane) {
    return total(lane).running;
  }

  public long waiting(int lane) {
    return total(lane).waiting;
  }

  public long waitingTasks(int lane) {
    return total(lane).waitingTasks;
  }

  public double share(int lane) {
    return lane < tree.size() ? shares.share(lane) : 0;
  }

  /** Whether lanes ask for more than the pool can give. */
  boolean full() {
    return shares.shortOfDemand(Lane.ROOT) || (efficiency < SATURATED_EFFICIENCY && !idle());
  }

  boolean idle() {
    return shares.share(Lane.ROOT) == 0;
  }

  /** The part of claimed slot-time that is not lost to congestion. */
  double efficiency() {
    return efficiency;
  }

  LaneTree tree() {
    return tree;
  }

  double entitlement(int lane) {
    return shares.entitlement(lane);
  }

  /** The holders' mean reckoning of a lane's lag, or {@code otherwise} if none has reported. */
  double lagMs(int lane, double otherwise) {
    Total total = totals[lane];
    return total.holders == 0 ? otherwise : total.lagSumMs / total.holders;
  }

  /**
   * The lag, for each slot of its rate, that a lane has in common with all those it competes with.
   * Taking it out makes virtual time advance with metered service, not with the clock.
   */
  double driftMs(int lane) {
    return competes(lane) ? driftMs : 0;
  }

  /** Whether some lane that wants more than its share is clearly further behind than this one. */
  boolean aheadOfAnother(int lane) {
    return behindMs(lane) + LEVEL_MS < furthestBehindMs;
  }

  private double behindMs(int lane) {
    return lagMs(lane, 0) / Math.max(1, shares.share(lane));
  }

  private boolean competes(int lane) {
    return totals[lane].holders > 0 && !totals[lane].starved && shares.shortOfDemand(lane);
  }

  /** A lane that is newer than this load has none. */
  private Total total(int lane) {
    return lane < totals.length ? totals[lane] : new Total();
  }

  private static Total[] sumByLane(LaneTree tree, List<Board.Posted> shards) {
    Total[] totals = new Total[tree.size()];
    Arrays.setAll(totals, _ -> new Total());
    for (Board.Posted posted : shards) {
      for (ShardLoad.LaneLoad load : posted.load.lanes()) {
        if (load.lane() < totals.length) {
          totals[load.lane()].add(load);
        }
      }
    }
    return totals;
  }

  private static double efficiencyOf(List<Board.Posted> shards) {
    double claimedSlots = 1;
    double transitSlots = 0;
    for (Board.Posted posted : shards) {
      claimedSlots += posted.load.claimedSlots();
      transitSlots += posted.load.transitSlots();
    }
    return Math.max(MIN_EFFICIENCY, 1 - transitSlots / claimedSlots);
  }
}
