package dev.allot.scheduler;

import dev.allot.task.Shape;
import dev.allot.task.Standing;
import org.jspecify.annotations.Nullable;

/**
 * What an owner gossips about one partition. Counts are of slots, unless named otherwise.
 *
 * @param pinned null if it has no such task
 * @param demand those that it could use, the claimed ones included
 * @param lagMs how far its balance is above its float
 * @param starved it has long been unable to use its share, so its credit is nobody's debt
 * @param heldUp it can pay, but the peers cannot start its tasks any faster
 * @param stuck it holds called slots that cannot be freed, as its tasks use too much memory
 * @param want null if it would take no offer
 */
public record PartitionLoad(
    int lane,
    float serving,
    long suspended,
    @Nullable Pinned pinned,
    long demand,
    long waitingTasks,
    long lagMs,
    boolean starved,
    boolean heldUp,
    boolean stuck,
    @Nullable Want want) {

  /** Its tasks that are never suspended, and the width of the first that waits. */
  public record Pinned(long claimed, long waiting, int width) {}

  /**
   * The slots that it would take at this grade.
   *
   * @param shape of its first task; null if that is plain
   */
  public record Want(Standing.Grade grade, int slots, @Nullable Shape shape) {}
}
