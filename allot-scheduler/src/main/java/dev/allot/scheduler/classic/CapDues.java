package dev.allot.scheduler.classic;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.task.Obstacle;
import java.util.function.IntToDoubleFunction;

/**
 * A lane cannot use its due while others fill a cap above it. That due goes to those others: to
 * slow them would give it to lanes outside the cap, and keep the cap full for longer.
 */
final class CapDues {
  private CapDues() {}

  /** The slots that each lane is due in this way, beyond its own. */
  static double[] inherited(LaneTree tree, LaneLoad[] lanes, IntToDoubleFunction due) {
    double[] held = new double[lanes.length];
    double[] over = new double[lanes.length];
    for (int lane = 0; lane < lanes.length; lane++) {
      if (lanes[lane].held > 0) {
        for (Lane node : tree.lineage(lane)) {
          held[node.id()] += lanes[lane].held;
          over[node.id()] += Math.max(0, lanes[lane].held - due.applyAsDouble(lane));
        }
      }
    }
    double[] unusable = new double[lanes.length];
    for (int lane = 0; lane < lanes.length; lane++) {
      if (lanes[lane].obstacle == Obstacle.CAP) {
        unusable[fullest(tree, lane, held)] +=
            Math.max(0, due.applyAsDouble(lane) - lanes[lane].held);
      }
    }
    double[] inherited = new double[lanes.length];
    for (int lane = 0; lane < lanes.length; lane++) {
      double own = lanes[lane].held - due.applyAsDouble(lane);
      if (own > 0) {
        double part = 0;
        for (Lane node : tree.lineage(lane)) {
          part += unusable[node.id()] / over[node.id()];
        }
        inherited[lane] = own * Math.min(1, part);
      }
    }
    return inherited;
  }

  /** The node at or above the lane whose cap has the least room. */
  private static int fullest(LaneTree tree, int lane, double[] held) {
    Lane fullest = tree.get(lane);
    for (Lane node : tree.lineage(lane)) {
      fullest = node.cap() - held[node.id()] < fullest.cap() - held[fullest.id()] ? node : fullest;
    }
    return fullest.id();
  }
}
