package dev.allot.gateway;

import dev.allot.api.LedgerReport;
import dev.allot.api.Reply;
import dev.allot.calls.Caller;
import dev.allot.calls.Request;
import dev.allot.calls.Response;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Account;
import dev.allot.ledger.Ledger;
import dev.allot.routing.Router;
import dev.allot.shard.ShardAudit;
import dev.allot.view.Charter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Audits the whole ledger. It merges counters first, so a unit in transit counts exactly once. */
final class Auditor {
  /**
   * Shards answer at different moments, so one may seem to have paid what it had yet to receive.
   */
  private static final int MAX_TRIES = 4;

  private final Router router;
  private final Caller caller;
  private final FreshViews fresh;

  Auditor(Router router, Caller caller, FreshViews fresh) {
    this.router = router;
    this.caller = caller;
    this.fresh = fresh;
  }

  void audit(Reply<LedgerReport> reply) {
    audit(reply, 1);
  }

  private void audit(Reply<LedgerReport> reply, int tries) {
    Gather.from(
        caller,
        Gather.everyShard(router.view(), new Request.Audit()),
        0,
        Response.Audited.class,
        gather -> {
          List<ShardAudit> audits =
              gather.answers().stream()
                  .map(Response.Audited::audit)
                  .sorted(Comparator.comparingInt(ShardAudit::shard))
                  .toList();
          if (covers(router.view().charter(), audits)) {
            conclude(router.view().charter(), audits, gather.unreachable(), reply, tries);
          } else {
            fresh.then(
                reply,
                view -> conclude(view.charter(), audits, gather.unreachable(), reply, tries));
          }
        });
  }

  /** A shard may know of a lane or a round that has yet to reach this peer. */
  private static boolean covers(Charter charter, List<ShardAudit> audits) {
    return audits.stream()
        .flatMap(audit -> audit.counters().stream())
        .allMatch(
            counter ->
                counter.from().equals(Account.MINT)
                    ? counter.total() <= charter.mint().counter(counter.to().shard()).total()
                    : counter.to().lane() < charter.lanes().size());
  }

  private void conclude(
      Charter charter,
      List<ShardAudit> audits,
      List<Integer> unreachable,
      Reply<LedgerReport> reply,
      int tries) {
    Ledger merged = new Ledger();
    audits.forEach(audit -> audit.counters().forEach(merged::merge));
    IntStream.range(0, router.view().shards().count())
        .forEach(shard -> merged.merge(charter.mint().counter(shard)));
    LedgerReport report = report(merged, audits, charter, unreachable);
    if (tries < MAX_TRIES && report.holders().stream().anyMatch(holder -> holder.heldMs() < 0)) {
      audit(reply, tries + 1);
    } else {
      reply.ok(report);
    }
  }

  private static LedgerReport report(
      Ledger merged, List<ShardAudit> audits, Charter charter, List<Integer> unreachable) {
    LaneTree tree = charter.lanes();
    Map<String, Long> spentByLane = new TreeMap<>();
    tree.all().stream()
        .filter(lane -> lane.open() && lane.id() != Lane.ROOT)
        .forEach(lane -> spentByLane.put(lane.path(), 0L));
    Map<Integer, Long> heldByShard = new HashMap<>();
    long spentMs = 0;
    for (Account account : merged.accounts()) {
      long balance = merged.balance(account);
      switch (account.kind()) {
        case SPENT -> {
          spentMs += balance;
          tree.lineage(account.lane()).stream()
              .map(Lane::path)
              .distinct()
              .forEach(path -> spentByLane.merge(path, balance, Long::sum));
        }
        case LANE, LOAN -> heldByShard.merge(account.shard(), balance, Long::sum);
        // Escrow is summed from the claims, so the audit balances only if they agree with the
        // counters.
        case MINT, ESCROW -> {}
      }
    }
    List<LedgerReport.Holder> holders = holders(audits, heldByShard);
    Map<String, LedgerReport.Lane> lanes = new TreeMap<>();
    spentByLane.forEach((path, ms) -> lanes.put(path, new LedgerReport.Lane(ms)));
    long heldMs = holders.stream().mapToLong(LedgerReport.Holder::heldMs).sum();
    // From the decrees alone. The shards' own copies would vouch for any unit that they had made
    // up.
    long mintedMs = charter.mint().mintedMs().stream().mapToLong(Long::longValue).sum();
    return new LedgerReport(mintedMs, spentMs, heldMs, lanes, holders, unreachable);
  }

  private static List<LedgerReport.Holder> holders(
      List<ShardAudit> audits, Map<Integer, Long> heldByShard) {
    List<LedgerReport.Holder> holders = new ArrayList<>();
    Map<PeerId, Long> escrows = new TreeMap<>();
    for (ShardAudit audit : audits) {
      holders.add(
          new LedgerReport.Holder(
              audit.owner().toString(),
              "owner",
              audit.shard(),
              heldByShard.getOrDefault(audit.shard(), 0L)));
      audit.escrows().forEach(escrow -> escrows.merge(escrow.worker(), escrow.heldMs(), Long::sum));
    }
    escrows.forEach(
        (worker, ms) ->
            holders.add(new LedgerReport.Holder(worker.toString(), "worker", null, ms)));
    return holders;
  }
}
