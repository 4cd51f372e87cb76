package dev.allot.workload.judge;

import dev.allot.workload.dues.Layout;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * What lanes owe for loans that could not be called. A debtor repays by the loans that it goes
 * without. It keeps its own share: the least that it was due while it had a backlog in the last ten
 * minutes, which is its share beside the lanes that have lately been active.
 */
final class Debts {
  private static final int LATELY_SECONDS = 600;

  /** A debt of this many seconds of its own share is too large for a scheduler to overlook. */
  private static final double PLAIN_DEBT_SECONDS = 60;

  /** The most that each lane may be made to repay, and the least that it must. */
  private final double[] owedSlotSeconds;

  private final double[] surelyOwedSlotSeconds;

  /** For each recent snapshot, the due of the lanes that asked for more. */
  private final Deque<double[]> duesInBacklog = new ArrayDeque<>();

  Debts(Layout layout) {
    owedSlotSeconds = new double[layout.tree.size()];
    surelyOwedSlotSeconds = new double[layout.tree.size()];
  }

  /** Nobody outside can tell whose loan held others up: it may be any, or a part of each. */
  void take(PoolSnapshot pool, double heldUpSlots) {
    double loans = Arrays.stream(pool.layout.leaves).mapToDouble(pool::excess).sum();
    double uncalled = Math.min(1, heldUpSlots / Math.max(PoolSnapshot.TRACE, loans));
    double[] dues = new double[owedSlotSeconds.length];
    for (int lane : pool.layout.leaves) {
      owedSlotSeconds[lane] += heldUpSlots > PoolSnapshot.TRACE ? pool.excess(lane) : 0;
      surelyOwedSlotSeconds[lane] =
          Math.max(
              0, surelyOwedSlotSeconds[lane] + uncalled * pool.excess(lane) - pool.shortfall(lane));
      dues[lane] = pool.backlogged(lane) ? pool.due[lane] : Double.POSITIVE_INFINITY;
    }
    duesInBacklog.addLast(dues);
    if (duesInBacklog.size() > LATELY_SECONDS) {
      duesInBacklog.removeFirst();
    }
  }

  /** Whether one more task of this width would be a loan that the lane may not have. */
  boolean mayNotBorrow(PoolSnapshot pool, int lane, int width) {
    return owedSlotSeconds[lane] > 0 && pool.got[lane] + width > ownShare(pool, lane);
  }

  /**
   * The most slots that the lane may hold before it starts a task whose memory it cannot return.
   */
  double creditLimit(PoolSnapshot pool, int lane) {
    double share = surelyOwedSlotSeconds[lane] > 0 ? ownShare(pool, lane) : 0;
    return surelyOwedSlotSeconds[lane] > PLAIN_DEBT_SECONDS * share
        ? share
        : Double.POSITIVE_INFINITY;
  }

  /** Returns the slots of its due that the lane goes without as a debtor, and credits them. */
  double repay(PoolSnapshot pool, int lane) {
    if (owedSlotSeconds[lane] <= 0 || pool.shortfall(lane) == 0) {
      return 0;
    }
    double forgone = pool.due[lane] - Math.max(pool.got[lane], ownShare(pool, lane));
    double repaid = Math.min(forgone, owedSlotSeconds[lane]);
    owedSlotSeconds[lane] -= repaid;
    return repaid;
  }

  private double ownShare(PoolSnapshot pool, int lane) {
    double least = pool.due[lane];
    for (double[] dues : duesInBacklog) {
      least = Math.min(least, dues[lane]);
    }
    return least;
  }
}
