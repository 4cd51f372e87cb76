package dev.allot.api;

import java.util.List;

/**
 * Slot-time that each leaf was due and that it received, in equal steps of time.
 *
 * @param unreachableShards shards whose part is left out, as they did not answer
 */
public record Usage(long fromMs, long stepMs, List<Lane> lanes, List<Integer> unreachableShards) {
  public static final int MAX_STEPS = 120;

  /**
   * One leaf's slot-milliseconds in each step.
   *
   * @param partial one of its shards did not answer, so the true figures may be higher
   * @param evictedMs the work that evictions in that step threw away, which is not received
   * @param lostMs the work in that step of runs that ended with no charge, as with their peer. It
   *     is not received either.
   */
  public record Lane(
      String lane,
      List<Long> dueMs,
      List<Long> receivedMs,
      boolean partial,
      List<Long> evictedMs,
      List<Long> lostMs) {}
}
