package dev.allot.shard.usage;

/**
 * What a lane runs and queues at this moment, on one shard or on several.
 *
 * @param running the slots that its tasks are given, leaving out claims in transit
 */
public record LaneCount(int lane, double running, long waitingTasks, long suspendedSlots) {
  public LaneCount plus(LaneCount other) {
    return new LaneCount(
        lane,
        running + other.running,
        waitingTasks + other.waitingTasks,
        suspendedSlots + other.suspendedSlots);
  }
}
