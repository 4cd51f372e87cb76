package dev.allot.routing;

import dev.allot.view.ShardTable;
import java.util.stream.IntStream;

/**
 * Tells the views in which some shard starts a new term, after a failure or by plan. Either may
 * swallow loans of slots, so owners and workers then go over theirs.
 */
public final class TermWatch {
  /** Time for nearly every peer to hear of a view that one has. */
  public static final long SPREAD_MS = 40;

  private final Router router;
  private ShardTable known;

  public TermWatch(Router router) {
    this.router = router;
    known = router.view().shards();
  }

  /** Whether a term has changed since the last call. */
  public boolean sawNewTerm() {
    ShardTable before = known;
    known = router.view().shards();
    return IntStream.range(0, before.count())
        .anyMatch(shard -> before.set(shard).term() != known.set(shard).term());
  }
}
