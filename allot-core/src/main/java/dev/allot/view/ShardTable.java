package dev.allot.view;

import dev.allot.env.PeerId;
import java.util.List;

/**
 * Which peers hold each shard.
 *
 * @param benched members whose disks are full or slow, which hold shards only if no others can
 */
public record ShardTable(List<ReplicaSet> sets, List<PeerId> benched) {
  public static final int USUAL_COUNT = 64;

  public int count() {
    return sets.size();
  }

  public ReplicaSet set(int shard) {
    return sets.get(shard);
  }

  /** Whether some shard's history is being copied to a new replica. */
  public boolean copying() {
    return sets.stream().anyMatch(set -> !set.whole() && set.waiting() == null);
  }
}
