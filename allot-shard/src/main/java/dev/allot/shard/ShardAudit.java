package dev.allot.shard;

import dev.allot.env.PeerId;
import dev.allot.ledger.Counter;
import java.util.List;

/**
 * A shard's committed slot-time, and how much of its escrow each worker holds.
 *
 * @param counters those that cross the shard's border, as they are. The many inside it are folded
 *     into one from its root to each lane's escrow and spending, so the root has all that the owner
 *     holds.
 */
public record ShardAudit(int shard, PeerId owner, List<Counter> counters, List<Escrow> escrows) {
  /** The sum over one worker's claims. It is kept apart from the counters, and must match them. */
  public record Escrow(PeerId worker, long heldMs) {}
}
