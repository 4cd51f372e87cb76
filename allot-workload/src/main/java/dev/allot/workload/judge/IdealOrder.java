package dev.allot.workload.judge;

import java.util.Arrays;
import java.util.Map;

/**
 * The ideal scheduler's choice of lane. The tree decides each leaf's due, and a free slot goes to
 * the leaf that is furthest behind its due, counting a deposit for each running task, as nobody
 * knows how long that will take.
 *
 * <p>Leaves compete directly. Choosing level by level would let a waking lane take only the slots
 * that its own siblings free, which is too few if their tasks are long.
 */
final class IdealOrder {
  private static final double DEPOSIT_MICROS = 10e6;

  private final WeightTree tree;
  private final int[] leaves;
  private final double totalSlots;
  private final double[] waiting;
  private final double[] running;

  /** Service less due, in slot-microseconds, up to {@code meteredAt}. */
  private final double[] lead;

  private final long[] meteredAt;
  private double[] due;
  private double[] shareIfAllAreBusy;
  private long duesAt;
  private long waitingSlots;

  IdealOrder(WeightTree tree, int[] leaves, long totalSlots) {
    this.tree = tree;
    this.leaves = Arrays.stream(leaves).distinct().toArray();
    this.totalSlots = (double) totalSlots;
    waiting = new double[tree.size()];
    running = new double[tree.size()];
    lead = new double[tree.size()];
    meteredAt = new long[tree.size()];
    due = new double[tree.size()];
    shareIfAllAreBusy = sharesIfAllAreBusy();
  }

  boolean anyWaiting() {
    return waitingSlots > 0;
  }

  boolean asksForNoMoreThanItsShare(int leaf) {
    return waiting[leaf] + running[leaf] <= shareIfAllAreBusy[leaf];
  }

  /** Moves slots into or out of the leaf's waiting and running tasks. */
  void change(int leaf, long moreWaiting, long moreRunning, long now) {
    meter(leaf, now);
    waiting[leaf] += (double) moreWaiting;
    running[leaf] += (double) moreRunning;
    waitingSlots += moreWaiting;
  }

  void reweight(Map<String, Double> weights) {
    tree.reweight(weights);
    shareIfAllAreBusy = sharesIfAllAreBusy();
  }

  /** Call it before anything changes at this time, so that dues follow the demand as it stood. */
  void advanceTo(long now) {
    long step = now - now % StepSeries.STEP_MICROS;
    if (step > duesAt) {
      long first = duesAt + StepSeries.STEP_MICROS;
      double[] demand = new double[tree.size()];
      for (int leaf : leaves) {
        meter(leaf, first);
        demand[leaf] = waiting[leaf] + running[leaf];
      }
      due = tree.dues(demand, totalSlots);
      duesAt = step;
    }
  }

  int nextLeaf(long now) {
    int next = WeightTree.ROOT;
    double earliest = Double.POSITIVE_INFINITY;
    for (int leaf : leaves) {
      if (waiting[leaf] > 0) {
        double deposits = DEPOSIT_MICROS * (running[leaf] + 0.5);
        double deadline =
            (leadAt(leaf, now) + deposits) / Math.max(due[leaf], shareIfAllAreBusy[leaf]);
        if (deadline < earliest) {
          earliest = deadline;
          next = leaf;
        }
      }
    }
    return next;
  }

  private double leadAt(int leaf, long now) {
    return lead[leaf] + (running[leaf] - due[leaf]) * (double) (now - meteredAt[leaf]);
  }

  private void meter(int leaf, long now) {
    lead[leaf] = leadAt(leaf, now);
    meteredAt[leaf] = now;
  }

  private double[] sharesIfAllAreBusy() {
    double[] demand = new double[tree.size()];
    Arrays.stream(leaves).forEach(leaf -> demand[leaf] = totalSlots);
    return tree.dues(demand, totalSlots);
  }
}
