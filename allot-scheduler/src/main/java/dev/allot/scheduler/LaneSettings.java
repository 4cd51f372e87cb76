package dev.allot.scheduler;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.task.Shape;
import java.util.List;

/** What the lane tree says of one lane, with what it inherits from the nodes above. */
public record LaneSettings(List<Integer> shards, boolean paused, int cap, boolean slowable) {
  public static final LaneSettings UNKNOWN = new LaneSettings(List.of(), false, Lane.NO_CAP, false);

  public static LaneSettings of(LaneTree tree, int lane, boolean poolPaused) {
    return new LaneSettings(
        tree.get(lane).shards(),
        poolPaused || tree.pauseOn(lane) != null,
        tree.capsOn(lane).stream().mapToInt(Lane::cap).min().orElse(Lane.NO_CAP),
        tree.slowable(lane));
  }

  public boolean capped() {
    return cap != Lane.NO_CAP;
  }

  public boolean slowable(Shape shape) {
    return slowable && shape.slowable();
  }
}
