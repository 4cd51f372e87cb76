package dev.allot.api;

import java.util.List;

/**
 * How long tasks lately waited from their arrival at the pool until they first started. It covers
 * the last 5 to 10 minutes, or the time since a shard last changed owner if that is shorter.
 *
 * @param lanes the lanes and groups in which a task started
 * @param unreachableShards shards whose part is left out, as they did not answer
 */
public record Waits(List<Lane> lanes, List<Integer> unreachableShards) {
  /** The percentiles are rounded up to a power of two. */
  public record Lane(String lane, long starts, long p50Ms, long p99Ms) {}
}
