package dev.allot.workload.judge;

import dev.allot.workload.dues.Dues;
import dev.allot.workload.dues.Layout;
import dev.allot.workload.dues.LivePool;
import dev.allot.workload.dues.TaskKind;
import dev.allot.workload.dues.WeightTree;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The ideal scheduler's choice of lane. A free slot goes to the leaf that is furthest behind its
 * due, counting a deposit for each running task, as nobody knows how long that will take.
 *
 * <p>Leaves compete directly. Choosing level by level would let a waking lane take only the slots
 * that its own siblings free, which is too few if their tasks are long.
 */
final class IdealOrder {
  private static final double DEPOSIT_MICROS = 10e6;

  private final Layout layout;
  private final LivePool pool;
  private final double[] kindDemand;
  private final double[] waiting;
  private final double[] running;

  /** Service less due, in slot-microseconds, up to {@code meteredAt}. */
  private final double[] lead;

  private final long[] meteredAt;
  private double[] due;
  private double[] shareIfAllAreBusy;
  private long duesAt;

  IdealOrder(Layout layout) {
    this.layout = layout;
    pool = layout.livePool();
    pool.advanceTo(0);
    kindDemand = new double[layout.kinds.size()];
    waiting = new double[layout.tree.size()];
    running = new double[layout.tree.size()];
    lead = new double[layout.tree.size()];
    meteredAt = new long[layout.tree.size()];
    due = new double[layout.tree.size()];
    shareIfAllAreBusy = sharesIfAllAreBusy();
  }

  boolean asksForNoMoreThanItsShare(int leaf) {
    return waiting[leaf] + running[leaf] <= shareIfAllAreBusy[leaf];
  }

  /** Whether the rule for {@code --no-suspend} lets another task of the kind start. */
  boolean mayStart(int kind) {
    TaskKind profile = layout.kinds.get(kind);
    return !profile.confined()
        || running[profile.lane()] + layout.width(kind) <= pool.dues().confinedTo(kind);
  }

  /** Moves slots into or out of the kind's waiting and running tasks. */
  void change(int kind, long moreWaiting, long moreRunning, long now) {
    int leaf = layout.kinds.get(kind).lane();
    meter(leaf, now);
    waiting[leaf] += (double) moreWaiting;
    running[leaf] += (double) moreRunning;
    kindDemand[kind] += (double) (moreWaiting + moreRunning);
  }

  /** Call it before anything changes at this time, so that dues follow the demand as it stood. */
  void advanceTo(long now) {
    long step = now - now % StepSeries.STEP_MICROS;
    if (step > duesAt) {
      for (int leaf : layout.leaves) {
        meter(leaf, duesAt + StepSeries.STEP_MICROS);
      }
      Dues before = pool.dues();
      pool.advanceTo(now);
      if (!before.equals(pool.dues())) {
        shareIfAllAreBusy = sharesIfAllAreBusy();
      }
      due = pool.dues().of(kindDemand);
      duesAt = step;
    }
  }

  /** The root if nothing waits outside the leaves that are passed over. */
  int nextLeaf(long now, BitSet passedOver) {
    int next = WeightTree.ROOT;
    double earliest = Double.POSITIVE_INFINITY;
    for (int leaf : layout.leaves) {
      if (waiting[leaf] > 0 && !passedOver.get(leaf)) {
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
    double[] demand = new double[kindDemand.length];
    Arrays.fill(demand, pool.dues().slots());
    return pool.dues().of(demand);
  }
}
