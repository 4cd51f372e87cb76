package dev.allot.scheduler;

import dev.allot.lane.Lane;
import dev.allot.task.Obstacle;
import dev.allot.task.Shape;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an owner has heard of every lane, for the status and for explanations. */
public interface LaneReadings {
  /** A lane whose tasks end less often than this counts as stalled in between. */
  long STALLED_AFTER_MS = 30_000;

  /** The slots that the lane's tasks are given. */
  double running(int lane);

  /** Its weighted max-min part of the live slots, among the peers that it fits, within its caps. */
  double due(int lane);

  /** The slots that its running tasks have given up to others. */
  long slowed(int lane);

  /** The wall time since which some of its tasks have been slowed. */
  long slowedSinceMs(int lane);

  /** Some of the lanes for which its tasks are slowed. */
  List<Lane> lenders(int lane);

  long suspended(int lane);

  /** Whether evictions have cost it all that its budget allows for now. */
  default boolean sparedEvictions(int lane) {
    return false;
  }

  long waitingTasks(int lane);

  /** What keeps the lane under its due, if that is known. */
  @Nullable Obstacle obstacle(int lane);

  /** The same for its tasks of one shape, which may lack something else, or nothing. */
  @Nullable Obstacle obstacle(int lane, Shape shape);

  /** For how long its tasks have filled its due, with others waiting, and none has ended; or 0. */
  long stalledForMs(int lane);

  /** Whether it may not borrow now, as it has yet to repay. */
  boolean barred(int lane);

  /** Whether no lane asks for anything. */
  boolean idle();
}
