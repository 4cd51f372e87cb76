package dev.allot.workload.judge;

import java.util.Arrays;
import java.util.Map;

/**
 * The ideal scheduler's choice of lane: at each level of the tree, the child with the least service
 * for its weight, counting a deposit for each running task, as nobody knows how long it will take.
 */
final class IdealOrder {
  private static final double DEPOSIT_MICROS = 10e6;

  private final WeightTree tree;
  private final long[] waiting;
  private final long[] running;

  /** Service over weight, up to {@code meteredAt}. */
  private final double[] virtualTime;

  private final long[] meteredAt;

  IdealOrder(WeightTree tree) {
    this.tree = tree;
    waiting = new long[tree.size()];
    running = new long[tree.size()];
    virtualTime = new double[tree.size()];
    meteredAt = new long[tree.size()];
  }

  boolean anyWaiting() {
    return waiting[WeightTree.ROOT] > 0;
  }

  /** The slots of the leaf's unfinished tasks. */
  long demand(int leaf) {
    return waiting[leaf] + running[leaf];
  }

  /** Moves slots into or out of the leaf's waiting and running tasks. */
  void change(int leaf, long waitingSlots, long runningSlots, long now) {
    for (int node = leaf; node != WeightTree.ROOT; node = tree.parent(node)) {
      meter(node, now);
      if (waiting[node] == 0 && waitingSlots > 0) {
        wake(node, now);
      }
      waiting[node] += waitingSlots;
      running[node] += runningSlots;
    }
    waiting[WeightTree.ROOT] += waitingSlots;
  }

  void reweight(Map<String, Double> weights, long now) {
    for (int node = 1; node < tree.size(); node++) {
      meter(node, now);
    }
    tree.reweight(weights);
  }

  int nextLeaf(long now) {
    int node = WeightTree.ROOT;
    while (tree.children(node).length > 0) {
      double earliest = Double.POSITIVE_INFINITY;
      for (int child : tree.children(node)) {
        if (waiting[child] > 0) {
          meter(child, now);
          double deposits = DEPOSIT_MICROS * ((double) running[child] + 0.5);
          double deadline = virtualTime[child] + deposits / tree.weight(child);
          if (deadline < earliest) {
            earliest = deadline;
            node = child;
          }
        }
      }
    }
    return node;
  }

  /** Idleness banks no credit, and what was taken while nobody else waited is no debt. */
  private void wake(int node, long now) {
    int[] siblings = tree.children(tree.parent(node));
    double weightedSum = 0;
    double weights = 0;
    for (int sibling : siblings) {
      meter(sibling, now);
      if (waiting[sibling] > 0) {
        weightedSum += virtualTime[sibling] * tree.weight(sibling);
        weights += tree.weight(sibling);
      }
    }
    if (weights > 0) {
      virtualTime[node] = Math.max(virtualTime[node], weightedSum / weights);
    } else {
      Arrays.stream(siblings).forEach(sibling -> virtualTime[sibling] = 0);
    }
  }

  private void meter(int node, long now) {
    virtualTime[node] += (double) (running[node] * (now - meteredAt[node])) / tree.weight(node);
    meteredAt[node] = now;
  }
}
