package dev.allot.shard;

import dev.allot.api.Task;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.ShardRecord;
import dev.allot.view.View;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** What shards tell {@link dev.allot.env.Trace#observe}, so that checkers can follow every step. */
public final class ShardFacts {
  private ShardFacts() {}

  /** An owner took the shard over in this state, all of which is committed. */
  public record Opened(int shard, long term, ShardRecord state) {}

  /** A view is about to fence only these of all the claims. That list of all is the shard's own. */
  public record Fencing(
      View view, Collection<Claim> all, List<Claim> concerned, Predicate<Claim> silent) {
    @Override
    public String toString() {
      return view + " concerns " + concerned;
    }
  }

  /** These changes and results are now on three disks. Told before any client or worker hears. */
  public record Committed(int shard, long term, ShardRecord changes, List<Task> results) {}
}
