package dev.allot.view;

import java.util.List;
import java.util.Map;

/**
 * That a shard is filled from a backup.
 *
 * @param era the one that began when it was filled, or 0 while it waits for its rows
 */
public record ShardRestore(int shard, long backup, long era) {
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
