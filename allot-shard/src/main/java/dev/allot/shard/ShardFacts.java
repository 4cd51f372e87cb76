package dev.allot.shard;

import dev.allot.api.Task;
import dev.allot.shard.model.ShardRecord;
import java.util.List;

/** What shards tell {@link dev.allot.env.Trace#observe}, so that checkers can follow every step. */
public final class ShardFacts {
  private ShardFacts() {}

  /** An owner took the shard over in this state, all of which is committed. */
  public record Opened(int shard, long term, ShardRecord state) {}

  /** These changes and results are now on three disks. Told before any client or worker hears. */
  public record Committed(int shard, long term, ShardRecord changes, List<Task> results) {}
}
