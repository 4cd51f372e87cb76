package dev.allot.scheduler.classic;

import dev.allot.scheduler.ShapeDemand;
import dev.allot.task.Obstacle;
import dev.allot.task.Shape;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an owner gossips about one lane part. Counts are of slots, unless named otherwise.
 *
 * @param serving those that its tasks were given, as a mean over the last tick
 * @param gained those that its slowed commands use all the same
 * @param held those that its tasks would take at full speed
 * @param sureUse the same, counted as {@link Ring.Fit#scarcity} says
 * @param slowed those that its running tasks have given up to others
 * @param lender the lane for which one of them was last slowed, or a negative number
 * @param demand those that it could use, the claimed ones included
 * @param special the parts of that demand that not every slot can meet
 * @param waitsSinceMs the wall time at which it woke, or one of its tasks last ended
 * @param start its latest in the last tick, if any
 * @param passedSinceMs see {@link PassedLine#sinceWallMs}
 * @param lagMs how far its balance is above its float
 * @param congested its claims queue inside the peers, and its owner is short of CPU
 * @param holdsFast it has tasks that a lender cannot squeeze
 * @param brief it has run tasks, and lately no long one
 * @param debtor it has yet to repay loans that could not be called
 * @param overdrawn its lane is in debt for what slowed commands gained
 * @param obstacle null unless its next task is due, and cannot start
 * @param wants the offers that it would take
 */
public record LanePartLoad(
    int lane,
    float serving,
    float gained,
    float held,
    float sureUse,
    float slowed,
    int lender,
    long suspended,
    long demand,
    List<ShapeDemand> special,
    long waitingTasks,
    long waitsSinceMs,
    @Nullable Start start,
    long passedSinceMs,
    long lagMs,
    boolean congested,
    boolean holdsFast,
    boolean brief,
    boolean debtor,
    boolean overdrawn,
    @Nullable Obstacle obstacle,
    List<Want> wants) {

  /** Every owner reckons with every report, so one with nonsense in it could stop them all. */
  public boolean sound() {
    boolean sound =
        lane > 0 && serving >= 0 && gained >= 0 && held >= 0 && sureUse >= 0 && demand >= 0;
    for (ShapeDemand part : special) {
      sound &= part.slots() >= 0 && part.shape().slots() > 0;
    }
    for (Want want : wants) {
      sound &= want.slots > 0 && !Float.isNaN(want.deadlineMs);
    }
    return sound && Float.isFinite(serving + gained + held + sureUse + slowed);
  }

  /** What it holds with tasks of a shape that not every slot can meet. */
  long held(Shape shape) {
    return special.stream()
        .filter(part -> part.shape().equals(shape))
        .mapToLong(ShapeDemand::held)
        .sum();
  }

  /**
   * A task that it has sent to a peer.
   *
   * @param shape null if it is plain
   */
  public record Start(int priority, @Nullable Shape shape) {}

  /**
   * The slots that it would take for tasks of one shape.
   *
   * @param deadlineMs that of its next task; see {@link Deadlines}
   * @param shape null if it is plain
   */
  public record Want(float deadlineMs, int slots, @Nullable Shape shape) {}
}
