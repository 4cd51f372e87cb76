package dev.allot.dispatch;

import dev.allot.fair.Brake;
import dev.allot.fair.Lag;
import dev.allot.fair.Shares;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import java.util.Arrays;
import java.util.List;

/**
 * The whole pool's load at one moment, summed from the board, and the shares that follow from it.
 */
public final class PoolLoad {

  private final LaneTree tree;
  private final Total[] totals;
  private final Congestion congestion;
  private final Shares shares;
  private final double driftMs;
  private final Brake brake;

  /** One lane, over its holders. */
  private static final class Total {
    long running;
    long waiting;
    long waitingTasks;
    double lagSumMs;
    long longestMeanRunMs;
    int holders;
    boolean starved;

    void add(ShardLoad.LaneLoad load) {
      running += load.running();
      waiting += load.waiting();
      waitingTasks += load.waitingTasks();
      lagSumMs += (double) load.lagMs();
      longestMeanRunMs = Math.max(longestMeanRunMs, load.meanRunMs());
      holders++;
      starved |= load.starved();
    }

    long usableSlots() {
      return running + (starved ? Math.min(1, waiting) : waiting);
    }
  }

  PoolLoad(LaneTree tree, Board board, Congestion congestion) {
    this.tree = tree;
    this.congestion = congestion;
    totals = sumByLane(tree, board.allAsHeard());

    // Under congestion most slots are on their way between owners, and no count of them is steady.
    double capacity = congestion.inPool() ? congestion.capacity() : heldSlots(board);

    // Shares are of service. A lane is content only if all of its tasks could be really running.
    double[] demand = new double[tree.size()];
    Arrays.setAll(demand, lane -> totals[lane].usableSlots() / congestion.servedPart());
    double capScale = congestion.efficiency() / congestion.servedPart();
    shares = new Shares(tree, demand, Math.max(1, capacity), capScale);

    double lagMs = 0;
    double slots = 0;
    for (int lane = 0; lane < tree.size(); lane++) {
      if (competes(lane)) {
        lagMs += lagMs(lane, 0);
        slots += shares.share(lane);
      }
    }
    driftMs = slots > 0 ? lagMs / slots : 0;
    brake = new Brake(congestion.usualPart());
    for (int lane = 0; lane < tree.size(); lane++) {
      if (competes(lane) && congestion.holdsUp(lane)) {
        brake.waitFor(behindMs(lane), (double) totals[lane].longestMeanRunMs);
      }
    }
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
    return shares.shortOfDemand(Lane.ROOT) || (congestion.inPool() && !idle());
  }

  boolean idle() {
    return shares.share(Lane.ROOT) == 0;
  }

  Congestion congestion() {
    return congestion;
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

  /** The most slots that a lane should claim, for the sake of those that congestion holds up. */
  double claimLimit(int lane) {
    long meanRunMs = totals[lane].longestMeanRunMs;
    double share = shares.share(lane);
    if (!competes(lane) || meanRunMs == 0 || share == 0) {
      return Double.POSITIVE_INFINITY;
    }
    return share * brake.limit(behindMs(lane), (double) meanRunMs, running(lane) / share);
  }

  private double behindMs(int lane) {
    double share = shares.share(lane);
    return Lag.perSlotMs(lagMs(lane, 0) - share * driftMs, share * congestion.usualPart());
  }

  private boolean competes(int lane) {
    return totals[lane].holders > 0 && !totals[lane].starved && shares.shortOfDemand(lane);
  }

  /** A lane that is newer than this load has none. */
  private Total total(int lane) {
    return lane < totals.length ? totals[lane] : new Total();
  }

  /** What owners really hold, so that spare slots and slots out of reach are due to nobody. */
  private long heldSlots(Board board) {
    return board.notices().stream().mapToLong(notice -> notice.report.idleSlots()).sum()
        + Arrays.stream(totals).mapToLong(total -> total.running).sum();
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
}
