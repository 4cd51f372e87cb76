package dev.allot.scheduler.decider;

import dev.allot.api.Since;
import dev.allot.env.PeerId;
import dev.allot.meter.EvictionMeter;
import dev.allot.scheduler.Backlog;
import dev.allot.task.Shape;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a shard tells a lane's decider. Counts are of slots, unless named otherwise.
 *
 * @param serial rises with each report of its owner
 * @param obeyed the serial of the decider's last order that it has carried out
 * @param serving those that its tasks are given now
 * @param gained those that its slowed commands use all the same
 * @param slowed those that its running tasks have given up to others
 * @param lender the lane for which one of them was last slowed, or a negative number
 * @param inTheWay another lane has lately been turned away for what one of its tasks holds
 * @param congested its owner is short of CPU, and its claims wait long inside the peers
 * @param lagMs the lane's balance in this shard's ledger, with what its workers still hold
 * @param runs how many have ended under this owner
 * @param endedAtWallMs when a task last ended; 0 if none has
 * @param avoid workers that have just given a claim back, or that its next task shuns
 * @param oldestMs for how long its oldest claim has been at work; 0 if it has none
 */
public record PartReport(
    int shard,
    int lane,
    long serial,
    long obeyed,
    List<OfShape> shapes,
    float serving,
    float gained,
    float slowed,
    int lender,
    boolean inTheWay,
    boolean congested,
    long suspended,
    long waitingTasks,
    long lagMs,
    long runs,
    long endedAtWallMs,
    List<PeerId> avoid,
    EvictionMeter.@Nullable Reading evictions,
    @Since(8) @Nullable Long oldestMs) {
  /** A smaller change in what it serves is no news, as a part of that or of one slot. */
  public static final double NOTICEABLE = 0.02;

  /**
   * Its tasks of one shape.
   *
   * @param claimed those of its claims, and of grants that wait for permits
   * @param held those that they would take at full speed, less the ones in transit
   * @param tasks those that could start
   * @param priority that of the first of them
   * @param point the first one's, on the ring
   * @param usualMs how long they have lately taken; 0 if none has ended
   * @param job that of the first of them
   */
  public record OfShape(
      Shape shape,
      long claimed,
      float held,
      long tasks,
      int priority,
      long point,
      long usualMs,
      @Since(7) Backlog.@Nullable NextJob job) {}

  /** Whether more than the clock has moved since that one. */
  boolean isNewsAfter(PartReport last) {
    return runs != last.runs
        || waitingTasks != last.waitingTasks
        || demand() != last.demand()
        || Math.abs(serving - last.serving) > NOTICEABLE * Math.min(1, last.serving)
        || congested
        || !avoid.isEmpty();
  }

  /** Its claimed slots, and one for each task that could start. */
  long demand() {
    long demand = 0;
    for (OfShape each : shapes) {
      demand += each.claimed + each.tasks;
    }
    return demand;
  }
}
