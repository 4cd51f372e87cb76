package dev.allot.scheduler.decider;

import dev.allot.api.Since;
import dev.allot.env.PeerId;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a lane's decider tells one of its shards. An order that is lost costs only time.
 *
 * @param serial rises with each order of the decider's peer
 * @param delegateMs what to move from the shard's root to the lane, or back if it is negative
 * @param dueMs what the lane was due since the last such figure, for usage reports
 */
public record PartOrder(
    int shard,
    int lane,
    long serial,
    @Nullable Budget budget,
    long delegateMs,
    long dueMs,
    @Nullable Grant grant) {

  /**
   * The slots that a shard may fill with plain tasks without asking.
   *
   * @param slots up to these, it takes the slots that workers offer it
   * @param callSlots up to these, it also sends tasks to workers that have not asked
   * @param pacedSlots the most that it may hold while its owner is short of CPU
   * @param standing that of all the lane's tasks
   * @param owed the lane has earned its next start
   * @param rest null unless the lane may rest
   */
  public record Budget(
      long slots,
      long callSlots,
      float pacedSlots,
      Standing standing,
      boolean owed,
      @Since(7) @Nullable Rest rest) {
    public Rest restOrNone() {
      return rest == null ? Rest.NONE : rest;
    }
  }

  /**
   * One start.
   *
   * @param offer the serial of the offer that it answers, or {@link Offer#NONE}
   * @param gang null unless it is one: all its peers, from {@code worker} on, whose slots add up
   */
  public record Grant(
      Shape shape,
      PeerId worker,
      int slots,
      long offer,
      Urgency urgency,
      Standing standing,
      @Since(7) @Nullable List<PeerId> gang) {}
}
