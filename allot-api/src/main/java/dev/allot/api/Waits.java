package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How long tasks waited from their arrival at the pool until they first started. Without a {@code
 * history}, it covers the last 5 to 10 minutes, or the time since a shard last changed owner if
 * that is shorter. Percentiles are rounded up to a power of two.
 *
 * @param lanes the lanes and groups in which a task started
 * @param unreachableShards shards whose part is left out, as they did not answer
 */
public record Waits(List<Lane> lanes, List<Integer> unreachableShards, @Nullable History history) {
  public record Lane(String lane, long starts, long p50Ms, long p99Ms) {}

  /** The waits of all these lanes together, by when the tasks started. The last step is open. */
  public record History(long fromMs, long stepMs, List<Step> steps) {}

  /** It has no percentiles if no task started. */
  public record Step(long starts, @Nullable Long p50Ms, @Nullable Long p99Ms) {}
}
