package dev.allot.scheduler;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import java.util.List;

/**
 * Weighted max-min shares down the tree, in slots: what a lane leaves goes to its siblings first.
 */
public final class Shares {
  private static final int NOBODY = -1;
  public static final double ROUNDING = 1e-6;

  private final LaneTree tree;
  private final double capacity;
  private final double[] usable;
  private final double[] share;

  /** Takes the slots that each leaf could use, by lane id. */
  public Shares(LaneTree tree, double[] demand, double capacity) {
    this.tree = tree;
    this.capacity = capacity;
    usable = new double[tree.size()];
    share = new double[tree.size()];
    sumUp(tree.get(Lane.ROOT), demand);
    shareOut(Lane.ROOT, Math.min(capacity, usable[Lane.ROOT]));
  }

  public double share(int lane) {
    return share[lane];
  }

  /** Its demand, within its cap. */
  public double usable(int lane) {
    return usable[lane];
  }

  /** Whether the lane could use more than its share. */
  public boolean shortOfDemand(int lane) {
    return share[lane] < usable[lane] - ROUNDING;
  }

  /** The share that the lane would get if it asked for everything, and the others as they do. */
  public double entitlement(int lane) {
    if (shortOfDemand(lane)) {
      return share[lane];
    }
    List<Lane> lineage = tree.lineage(lane);
    double slots = capacity;
    for (Lane node : lineage) {
      slots = Math.min(node.cap(), node.weight() * level(node.parent(), slots, node.id()));
    }
    return slots;
  }

  private double sumUp(Lane lane, double[] demand) {
    double wanted = demand[lane.id()];
    for (Lane child : tree.children(lane.id())) {
      wanted += sumUp(child, demand);
    }
    usable[lane.id()] = Math.min(wanted, lane.cap());
    return usable[lane.id()];
  }

  private void shareOut(int lane, double slots) {
    share[lane] = slots;
    if (slots == 0) {
      return;
    }
    double level = level(lane, slots, NOBODY);
    for (Lane child : tree.children(lane)) {
      shareOut(child.id(), Math.min(usable[child.id()], child.weight() * level));
    }
  }

  /** The slots for each unit of weight at which the children take exactly {@code slots}. */
  private double level(int parent, double slots, int insatiableChild) {
    double level = 0;
    while (true) {
      double left = slots;
      double weights = 0;
      for (Lane child : tree.children(parent)) {
        if (child.id() != insatiableChild && usable[child.id()] <= child.weight() * level) {
          left -= usable[child.id()];
        } else {
          weights += child.weight();
        }
      }
      if (weights == 0 || left / weights <= level) {
        return level;
      }
      level = left / weights;
    }
  }
}
