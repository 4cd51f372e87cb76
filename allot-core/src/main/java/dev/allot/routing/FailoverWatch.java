package dev.allot.routing;

import dev.allot.env.PeerId;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ShardTable;
import java.util.stream.IntStream;

/** Tells the views that replace a failed replica from those that move shards by plan. */
public final class FailoverWatch {
  /** Time for nearly every peer to hear of a view that one has. */
  public static final long SPREAD_MS = 40;

  private final Router router;
  private ShardTable known;

  public FailoverWatch(Router router) {
    this.router = router;
    known = router.view().shards();
  }

  /** Whether a shard has failed over since the last call. */
  public boolean sawFailover() {
    ShardTable before = known;
    known = router.view().shards();
    return IntStream.range(0, before.count())
        .filter(shard -> before.set(shard).term() != known.set(shard).term())
        .mapToObj(before::set)
        .map(ReplicaSet::replicas)
        .anyMatch(replicas -> replicas.stream().anyMatch(this::failed));
  }

  private boolean failed(PeerId replica) {
    return !router.answers(replica) || known.benched().contains(replica);
  }
}
