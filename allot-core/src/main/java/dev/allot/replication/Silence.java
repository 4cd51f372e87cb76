package dev.allot.replication;

import dev.allot.env.PeerId;
import dev.allot.view.ShardAmendment;
import java.util.List;

/** What an owner does about replicas that hold its shard up. */
final class Silence {
  private static final int DOUBT_TICKS = 4;

  /** From here on the log refuses new work. */
  static final int UNWRITABLE_TICKS = 10;

  /** A swap costs a copy of all that the replica holds, so a hiccup must not cause one. */
  private static final int BENCH_TICKS = 20;

  private Silence() {}

  static void judge(Term term, List<PeerId> late, int ticks) {
    if (late.isEmpty() || ticks % DOUBT_TICKS != 0) {
      return;
    }
    for (PeerId peer : late) {
      if (!peer.equals(term.self())) {
        term.site().membership().doubt(peer);
      }
    }
    // When two are late, the likelier cause is what they have in common.
    PeerId culprit = late.size() == 1 ? late.getFirst() : term.self();
    boolean allPresent = late.stream().allMatch(term::present);
    if (ticks >= BENCH_TICKS && allPresent && !term.view().shards().benched().contains(culprit)) {
      term.propose(new ShardAmendment.Bench(term.shard(), term.number(), culprit, false));
    }
  }
}
