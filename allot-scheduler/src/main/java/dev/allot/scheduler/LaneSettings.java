package dev.allot.scheduler;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.task.Shape;
import java.util.List;

/** What the lane tree says of one lane, with what it inherits from the nodes above. */
record LaneSettings(List<Integer> shards, boolean paused, boolean capped, boolean maySlow) {
  static final LaneSettings UNKNOWN = new LaneSettings(List.of(), false, false, false);

  static LaneSettings of(LaneTree tree, int lane) {
    return new LaneSettings(
        tree.get(lane).shards(),
        tree.lineage(lane).stream().anyMatch(Lane::paused),
        tree.lineage(lane).stream().anyMatch(node -> node.cap() != Lane.NO_CAP),
        tree.maySlow(lane));
  }

  boolean slowable(Shape shape) {
    return maySlow && shape.slowable();
  }
}
