package dev.allot.view;

import dev.allot.env.PeerId;
import java.util.List;

/**
 * The peers that hold one shard.
 *
 * @param term the epoch in which the set last changed
 * @param replicas owner first; they need not all be alive
 */
public record ReplicaSet(long term, List<PeerId> replicas) {
  public PeerId owner() {
    return replicas.getFirst();
  }
}
