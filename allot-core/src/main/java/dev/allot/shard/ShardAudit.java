package dev.allot.shard;

import dev.allot.env.PeerId;
import dev.allot.ledger.Counter;
import java.util.List;

/** A shard's committed slot-time counters, and how much of its escrow each worker holds. */
public record ShardAudit(int shard, PeerId owner, List<Counter> counters, List<Escrow> escrows) {
  /** The sum over one worker's claims. It is kept apart from the counters, and must match them. */
  public record Escrow(PeerId worker, long heldMs) {}
}
