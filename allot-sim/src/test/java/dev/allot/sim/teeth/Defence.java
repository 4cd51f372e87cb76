package dev.allot.sim.teeth;

import com.google.common.collect.ImmutableMap;
import dev.allot.sim.patch.Patch;

/** What keeps a workload's failure away, the edit that takes it out, and the failure. */
enum Defence {
  LAG_FROM_COUNTERS(
      Ordeal.STALE_DEMAND,
      Ordeal.SHARES,
      new Patch(
          "scheduler/budget/BudgetedPart",
          "return purse.balanceMs() + meter.unspentMs();",
          "return 0;")),
  RECLAIM(
      Ordeal.STRANDED_BUDGET,
      Ordeal.STRANDED,
      new Patch(
          "shard/claim/Claims",
          "reclaim(unfenced.pollFirstEntry().getValue());",
          "unfenced.clear();")),
  /** The shard still reclaims, but charges for the run when the removed worker reports it. */
  FENCE(
      Ordeal.STRANDED_BUDGET,
      "a lane spent more than its results were charged",
      new Patch(
          "shard/claim/Claims",
          ImmutableMap.of(
              "final class Claims {",
              "final class Claims { final java.util.Set<Long> taken = new java.util.HashSet<>();",
              "state.reclaimedInTerm++;",
              "taken.add(claim.number());",
              "if (claim != null && outcome.claim() == claim.number()) {",
              """
              if (taken.remove(outcome.claim())) {
                state.queueOf(outcome.task()).lanePart.purse().settle(0, outcome.meteredMs());
              }
              if (claim != null && outcome.claim() == claim.number()) {
              """))),
  WAIT_FOR_TASKS(
      Ordeal.CHURN,
      Ordeal.REPEATS,
      new Patch("peer/Peer", "if (duties.worker.idle() && read)", "if (true)")),
  /** A new copy counts as whole at once, so the old one is dropped before its rows are across. */
  COPY_BEFORE_DROPPING(
      Ordeal.CHURN,
      Ordeal.HOLLOW,
      new Patch(
          "replication/repair/Repair",
          "term.site().pacer().add(this);",
          "replica.addHistory(replica.last(), List.of(), null);")),
  /** A shard that has seen no decree for 90 s, which takes a split, mints a round for itself. */
  MINT_BY_DECREE(
      Ordeal.SPLIT,
      "spent and held exceed minted",
      new Patch(
          "shard/Shard",
          ImmutableMap.of(
              "public void viewChanged(View view) {",
              """
              long decreeAtMs;
              long roundMs;
              public void viewChanged(View view) {
                decreeAtMs = loop.nowMs();
                roundMs = dev.allot.ledger.Mint.roundMs(view.slots());
              """,
              "public void tick() {",
              """
              public void tick() {
                if (loop.nowMs() - decreeAtMs > 90_000) {
                  decreeAtMs = loop.nowMs();
                  Ledger own = state.ledgers.ledger(Currency.SLOT_TIME);
                  long total = own.counter(Account.MINT, Account.root(id)).total();
                  own.merge(new Counter(Account.MINT, Account.root(id), total + roundMs));
                  batch.use();
                }
              """))),
  REPLACE_UNREACHABLE_REPLICAS(
      Ordeal.SPLIT,
      Ordeal.STALLED,
      new Patch("view/plan/ShardPlanner", "drafts.forEach(placement::repair);", ""));

  final Ordeal ordeal;
  final String failure;
  final Patch removal;

  Defence(Ordeal ordeal, String failure, Patch removal) {
    this.ordeal = ordeal;
    this.failure = failure;
    this.removal = removal;
  }
}
