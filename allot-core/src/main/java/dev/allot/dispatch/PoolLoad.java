package dev.allot.dispatch;

import dev.allot.fair.Shares;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;

/**
 * The whole pool's load at one moment, summed from the board, and the shares that follow from it.
 */
public final class PoolLoad {
  private final LaneTree tree;
  private final long[] running;
  private final long[] waiting;
  private final long[] waitingTasks;
  private final double[] lagSum;
  private final int[] holders;
  private final boolean[] starved;
  private final Shares shares;
  private final double driftMs;

  PoolLoad(LaneTree tree, Board board) {
    this.tree = tree;
    running = new long[tree.size()];
    waiting = new long[tree.size()];
    waitingTasks = new long[tree.size()];
    lagSum = new double[tree.size()];
    holders = new int[tree.size()];
    starved = new boolean[tree.size()];
    board.shards().forEach(posted -> posted.load.lanes().forEach(this::add));

    // Capacity is what owners really hold, so spare slots and slots out of reach are due to nobody.
    double capacity = board.notices().stream().mapToInt(notice -> notice.report.idleSlots()).sum();
    double[] demand = new double[tree.size()];
    for (int lane = 0; lane < demand.length; lane++) {
      capacity += (double) running[lane];
      demand[lane] =
          (double) (running[lane] + (starved[lane] ? Math.min(1, waiting[lane]) : waiting[lane]));
    }
    shares = new Shares(tree, demand, Math.max(1, capacity));
    driftMs = commonLag();
  }

  public long running(int lane) {
    return lane < running.length ? running[lane] : 0;
  }

  public long waiting(int lane) {
    return lane < waiting.length ? waiting[lane] : 0;
  }

  public long waitingTasks(int lane) {
    return lane < waitingTasks.length ? waitingTasks[lane] : 0;
  }

  public double share(int lane) {
    return lane < tree.size() ? shares.share(lane) : 0;
  }

  /** Whether lanes ask for more slots than there are. */
  boolean full() {
    return shares.shortOfDemand(Lane.ROOT);
  }

  boolean idle() {
    return shares.share(Lane.ROOT) == 0;
  }

  LaneTree tree() {
    return tree;
  }

  double entitlement(int lane) {
    return shares.entitlement(lane);
  }

  /** The holders' mean reckoning of a lane's lag, or {@code otherwise} if none has reported. */
  double lagMs(int lane, double otherwise) {
    return holders[lane] == 0 ? otherwise : lagSum[lane] / holders[lane];
  }

  /**
   * The lag, for each slot of its rate, that a lane has in common with all those it competes with.
   * Taking it out makes virtual time advance with metered service, not with the clock.
   */
  double driftMs(int lane) {
    return competes(lane) ? driftMs : 0;
  }

  private boolean competes(int lane) {
    return holders[lane] > 0 && !starved[lane] && shares.shortOfDemand(lane);
  }

  private double commonLag() {
    double lagMs = 0;
    double slots = 0;
    for (int lane = 0; lane < tree.size(); lane++) {
      if (competes(lane)) {
        lagMs += lagMs(lane, 0);
        slots += shares.share(lane);
      }
    }
    return slots > 0 ? lagMs / slots : 0;
  }

  private void add(ShardLoad.LaneLoad load) {
    int lane = load.lane();
    if (lane < tree.size()) {
      running[lane] += load.running();
      waiting[lane] += load.waiting();
      waitingTasks[lane] += load.waitingTasks();
      lagSum[lane] += (double) load.lagMs();
      holders[lane]++;
      starved[lane] |= load.starved();
    }
  }
}
