package dev.allot.shard;

import dev.allot.shard.model.WaitCounts;
import java.util.List;
import java.util.Map;

/**
 * What an owner can tell of its shard at one moment, some of which may not be committed yet.
 *
 * @param serving a new task could be stored on three disks
 * @param whole all three replicas hold all of it
 * @param fencedEpoch the last view whose removals it has acted on
 * @param heldMs its undelegated and lane balances, and the escrow of its claims
 * @param heldByRemovedMs the part of that escrow that is with peers no longer in the view
 */
public record ShardReadings(
    int shard,
    boolean serving,
    boolean whole,
    long fencedEpoch,
    long heldMs,
    long heldByRemovedMs,
    TaskCounts tasks,
    List<LanePart> lanes) {

  /**
   * Counts since this owner took over. They are kept apart, so that they can be compared: inherited
   * plus accepted must equal results plus unfinished.
   *
   * @param reclaimed runs taken back from removed peers
   */
  public record TaskCounts(
      long inherited, long accepted, long results, long unfinished, long reclaimed) {}

  /**
   * This shard's part of a lane. Slot-time is since the lane began; waits and evictions, since the
   * takeover.
   */
  public record LanePart(
      String lane,
      double slowedSlots,
      long suspendedSlots,
      long waitingTasks,
      long dueMs,
      long receivedMs,
      long spentMs,
      WaitCounts waits,
      long evictedMs,
      long evictions,
      Map<String, Long> slowStagesMs) {}
}
