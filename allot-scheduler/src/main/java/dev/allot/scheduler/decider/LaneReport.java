package dev.allot.scheduler.decider;

import dev.allot.scheduler.Shares;
import dev.allot.task.Bid;
import dev.allot.task.Obstacle;
import dev.allot.task.Shape;
import dev.allot.task.ShapeDemand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a lane's decider gossips. Counts are of slots, unless named otherwise.
 *
 * @param demand those that it could use, the claimed ones included
 * @param claimed those that count against caps
 * @param special the parts of that demand that not every slot can meet, one for each kind of shape
 * @param fill how well off it is, lag included: 1 at its due, and more above it
 * @param behindMs its lag, as time at its due
 * @param evensOut it has a backlog, and slowing can bring it level with other lanes
 * @param overserved it could be slowed, and yet is well ahead
 * @param serving those that its tasks are given, as a mean over a few ticks
 * @param starts null unless a shard of it has lately been congested
 * @param debtMs what it has had on loans that could not be called, for its next decider
 * @param barred that debt keeps a task from starting
 * @param surplus those that it has lately used beyond its share of the slots; negative if fewer
 * @param blocked the first shapes that cannot start, if it is under its due
 * @param evictable null unless it has preemptible runs, or has lately lost some
 */
public record LaneReport(
    int lane,
    long demand,
    long claimed,
    List<ShapeDemand> special,
    List<Bid> bids,
    float fill,
    float behindMs,
    boolean evensOut,
    boolean overserved,
    float serving,
    float surplus,
    float slowed,
    long slowedSinceMs,
    List<Integer> lenders,
    long suspended,
    long waitingTasks,
    long stalledForMs,
    @Nullable Starts starts,
    float debtMs,
    boolean barred,
    List<Blocked> blocked,
    @Nullable Evictable evictable) {

  static final LaneReport NONE =
      new LaneReport(
          0, 0, 0, List.of(), List.of(), 1, 0, false, false, 0, 0, 0, 0, List.of(), 0, 0, 0, null,
          0, false, List.of(), null);

  /**
   * The starts that a lane gets, and those that it could use if its claims took no time.
   *
   * @param lead how many it has had beyond its part
   */
  public record Starts(float perMs, float wantedPerMs, float lead) {}

  /** What keeps tasks of one shape from starting. */
  public record Blocked(Shape shape, Obstacle obstacle) {}

  /** Null unless it is under its due, and cannot start its next task. */
  public @Nullable Obstacle obstacle() {
    return blocked.isEmpty() ? null : blocked.getFirst().obstacle();
  }

  /** Whether other tasks are what keeps it under its due. */
  boolean lacksRoom() {
    return obstacle() != null && obstacle() != Obstacle.STARTS;
  }

  boolean congested() {
    return starts != null;
  }

  double startsPerMs() {
    return starts == null ? 0 : starts.perMs;
  }

  double slowedPart() {
    return slowed > Shares.ROUNDING ? slowed / (slowed + serving) : 0;
  }

  /** Every owner reckons with every report, so one with nonsense in it could stop them all. */
  public boolean sound() {
    return lane > 0
        && demand >= 0
        && Float.isFinite(fill + behindMs + serving + surplus + slowed + debtMs)
        && (starts == null || Float.isFinite(starts.perMs + starts.wantedPerMs + starts.lead))
        && special.stream()
            .allMatch(
                part -> part.slots() >= 0 && part.urgentSlots() >= 0 && part.shape().slots() > 0)
        && bids.stream().allMatch(bid -> bid.slots() > 0 && Float.isFinite(bid.deadlineMs()));
  }
}
