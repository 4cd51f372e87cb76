package dev.allot.rpc;

import dev.allot.api.PoolStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of the gossip that one owner exports. A shard's own count of running slots would be too
 * high, as its claims include those on their way to and from workers.
 *
 * @param slotsInUse by the whole pool; null unless it hears of every shard
 * @param lanes those whose first shard it owns, and whose every shard it hears of
 * @param troubles those of the peers whose home it is
 */
public record GossipSummary(
    @Nullable Long slotsInUse, List<LaneUse> lanes, List<PoolStatus.Trouble> troubles) {
  public static final GossipSummary NONE = new GossipSummary(null, List.of(), List.of());

  /**
   * The slots of one lane, on all its shards.
   *
   * @param borrowed those beyond its due; null unless another lane waits for its own
   */
  public record LaneUse(String lane, int firstShard, long running, @Nullable Double borrowed) {}
}
