package dev.allot.scheduler;

import dev.allot.task.Shape;
import dev.allot.task.Standing;
import org.jspecify.annotations.Nullable;

/**
 * What an owner gossips about one partition. Counts are of slots, unless named otherwise.
 *
 * @param demand those that it could use, the claimed ones included
 * @param lagMs how far its balance is above its float
 * @param starved it has long been unable to use its share, so its credit is nobody's debt
 * @param heldUp it can pay, but the peers cannot start its tasks any faster
 * @param want null if it would take no offer
 */
public record PartitionLoad(
    int lane,
    float serving,
    long suspended,
    long pinned,
    long demand,
    long waitingTasks,
    long lagMs,
    boolean starved,
    boolean heldUp,
    @Nullable Want want) {

  /**
   * The slots that it would take at this grade.
   *
   * @param shape of its first task; null if that is plain
   */
  public record Want(Standing.Grade grade, int slots, @Nullable Shape shape) {}
}
