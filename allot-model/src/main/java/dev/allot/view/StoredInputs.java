package dev.allot.view;

import dev.allot.lane.LaneTree;
import dev.allot.ledger.Mint;
import java.util.ArrayList;
import java.util.List;

/**
 * Works out the outcome of a stored decree that holds only its inputs, as releases up to 0.3.0
 * wrote them. Other peers have already applied it, so this arithmetic must never change.
 */
final class StoredInputs {
  private StoredInputs() {}

  static ConfigAmendment.Minted outcome(ConfigAmendment.MintRound round, Mint before, int slots) {
    long roundMs = 60_000L * Math.max(slots, 256);
    double allNeeds = round.needs().stream().mapToDouble(need -> need).sum();
    List<Long> totals = new ArrayList<>();
    for (int shard = 0; shard < before.mintedMs().size(); shard++) {
      double fraction = allNeeds > 0 ? round.needs().get(shard) / allNeeds : 0;
      totals.add(before.mintedMs().get(shard) + (long) (fraction * roundMs));
    }
    return new ConfigAmendment.Minted(new Mint(round.round(), List.copyOf(totals)));
  }

  static ConfigAmendment.Revised outcome(ConfigAmendment.Revise change, PoolConfig before) {
    LaneTree.Change lanes =
        change.lanes() == null
            ? null
            : before.lanes().changeOfStoredDecree(change.lanes(), before.shardCount());
    return new ConfigAmendment.Revised(
        change.fromRevision(), change.id(), new Revision(lanes, change.tokens(), null, null, null));
  }
}
