package dev.allot.view;

import dev.allot.api.Since;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * That a shard is filled from a backup, or goes on from disks that may be old.
 *
 * @param backup its id, or the pool's own for such disks
 * @param era the one that began when it was filled, or 0 while it waits for its rows
 * @param attemptsSkipped added to {@code ALLOT_FENCE} for tasks of earlier eras, as the shard may
 *     have forgotten their attempts
 */
public record ShardRestore(
    int shard, long backup, long era, @Since(6) @Nullable Integer attemptsSkipped) {
  public static ShardRestore awaiting(int shard, long backup) {
    return new ShardRestore(shard, backup, 0, null);
  }

  public boolean pending() {
    return era == 0;
  }

  /** Whether the shard's last restore was from this backup, and has finished. */
  public boolean isDoneIn(PoolConfig poolConfig) {
    ShardRestore last = poolConfig.restoreOf(shard);
    return last != null && last.backup == backup && !last.pending();
  }

  /**
   * A step of a restore, as a part of a {@link Revision}.
   *
   * @param shards all that the configuration then lists
   * @param mintedMs what is minted for the shards that it fills
   * @param epoch that of the era that it begins, or 0 if it begins none
   */
  public record Step(List<ShardRestore> shards, Map<Integer, Long> mintedMs, long epoch) {}
}
