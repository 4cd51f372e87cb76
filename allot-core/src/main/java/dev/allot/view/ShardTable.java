package dev.allot.view;

import java.util.List;

/** Which peers hold each shard. */
public record ShardTable(List<ReplicaSet> sets) {
  public int count() {
    return sets.size();
  }

  public ReplicaSet set(int shard) {
    return sets.get(shard);
  }
}
