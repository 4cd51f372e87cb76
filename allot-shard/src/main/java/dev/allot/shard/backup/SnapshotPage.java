package dev.allot.shard.backup;

import dev.allot.env.Store;
import java.util.List;

/** Some rows of a snapshot, in order. A large value goes on under the same key in the next page. */
public record SnapshotPage(
    int shard, long snapshot, int number, boolean last, List<Store.Row> rows) {

  public boolean mayEndInsideARow() {
    return !last
        && !rows.isEmpty()
        && rows.getLast().value().length == ShardSnapshot.MOST_OF_A_VALUE;
  }
}
