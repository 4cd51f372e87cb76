package dev.allot.gateway.pool;

import dev.allot.api.LedgerReport;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.Gather;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Account;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Ledger;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.ShardAudit;
import dev.allot.view.PoolConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Audits the whole ledger. It merges counters first, so a unit in transit counts exactly once. */
public final class Auditor {
  /**
   * Shards answer at different moments, so one may seem to have paid what it had yet to receive.
   */
  private static final int MAX_TRIES = 4;

  private static final String DEAD_LANES = "(removed)";

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;
  private final FreshViews fresh;

  public Auditor(Loop loop, Router router, RpcClient rpc, FreshViews fresh) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
    this.fresh = fresh;
  }

  public void audit(Reply<LedgerReport> reply) {
    new Attempt(reply, 1).begin();
  }

  /** One question to every shard. */
  private final class Attempt {
    private final Reply<LedgerReport> reply;
    private final int number;
    private final Ledger merged = new Ledger();
    private final List<ShardAudit> audits = new ArrayList<>();
    private final Map<Integer, Long> lastSpentMs = new HashMap<>();

    Attempt(Reply<LedgerReport> reply, int number) {
      this.reply = reply;
      this.number = number;
    }

    void begin() {
      var gather = new Gather<>(rpc, Response.Audited.class, this::merge);
      List<Gather.Question> questions = Gather.everyShard(router.view(), new Request.Audit());
      if (number == 1) {
        gather.inTurn(loop, questions, this::gathered);
      } else {
        gather.atOnce(questions, 0, this::gathered);
      }
    }

    private void merge(Response.Audited answer) {
      audits.add(answer.audit());
      answer.audit().counters().forEach(merged::merge);
      if (answer.silent() != null) {
        answer.silent().forEach(each -> lastSpentMs.merge(each.shard(), each.spentMs(), Math::max));
      }
    }

    private void gathered(List<Integer> unreachable) {
      if (covers(router.view().poolConfig(), audits)) {
        conclude(router.view().poolConfig(), unreachable);
      } else {
        fresh.then(reply, view -> conclude(view.poolConfig(), unreachable));
      }
    }

    private void conclude(PoolConfig poolConfig, List<Integer> unreachable) {
      audits.sort(Comparator.comparingInt(ShardAudit::shard));
      IntStream.range(0, router.view().shards().count())
          .forEach(shard -> merged.merge(poolConfig.mint().counter(shard)));
      LedgerReport report = report(merged, audits, poolConfig, unreachable);
      boolean torn = report.holders().stream().anyMatch(holder -> holder.heldMs() < 0);
      if (torn && number < MAX_TRIES) {
        new Attempt(reply, number + 1).begin();
      } else {
        reply.ok(report.withFrozenMs(frozenMs(report)));
      }
    }

    /** What the audit lacks is with the lost shards, and is frozen unless they had spent it. */
    private @Nullable Long frozenMs(LedgerReport report) {
      List<Integer> lost = report.unreachableShards();
      if (lost.isEmpty() || !lastSpentMs.keySet().containsAll(lost)) {
        return null;
      }
      long spentThereMs = lost.stream().mapToLong(lastSpentMs::get).sum();
      return Math.max(0, report.mintedMs() - report.spentMs() - report.heldMs() - spentThereMs);
    }
  }

  /** A shard may know of a lane or a round that has yet to reach this peer. */
  private static boolean covers(PoolConfig poolConfig, List<ShardAudit> audits) {
    return audits.stream()
        .flatMap(audit -> audit.counters().stream())
        .allMatch(
            counter ->
                counter.from().equals(Account.MINT)
                    ? counter.total() <= poolConfig.mint().counter(counter.to().shard()).total()
                    : counter.to().lane() < poolConfig.lanes().size());
  }

  private static LedgerReport report(
      Ledger merged, List<ShardAudit> audits, PoolConfig poolConfig, List<Integer> unreachable) {
    long[] spentByLeaf = new long[poolConfig.lanes().size()];
    for (Account account : merged.accounts()) {
      if (account.kind() == Account.Kind.SPENT) {
        spentByLeaf[account.lane()] += merged.balance(account);
      }
    }
    List<LedgerReport.Holder> holders = holders(audits, merged);
    long heldMs = holders.stream().mapToLong(LedgerReport.Holder::heldMs).sum();
    // From the decrees alone: the shards' copies would vouch for any unit that they had made up.
    long mintedMs = poolConfig.mint().mintedMs().stream().mapToLong(Long::longValue).sum();
    long writtenOffMs =
        audits.stream()
            .map(ShardAudit::shard)
            .map(shard -> merged.counter(Account.writtenOff(shard), Account.spentByDead(shard)))
            .mapToLong(Counter::total)
            .sum();
    return new LedgerReport(
        mintedMs,
        Arrays.stream(spentByLeaf).sum(),
        heldMs,
        byPath(spentByLeaf, poolConfig.lanes(), unreachable),
        holders,
        unreachable,
        null,
        writtenOffMs == 0 ? null : writtenOffMs);
  }

  /** Every open lane and group, and the closed ones that spent anything. */
  private static Map<String, LedgerReport.Lane> byPath(
      long[] spentByLeaf, LaneTree tree, List<Integer> unreachable) {
    Map<String, LedgerReport.Lane> lanes = new TreeMap<>();
    for (Lane leaf : tree.leavesWithin("")) {
      var own =
          new LedgerReport.Lane(
              spentByLeaf[leaf.id()], !Collections.disjoint(leaf.shards(), unreachable));
      if (leaf.open() || own.spentMs() > 0 || own.partial() != null) {
        tree.pathsTo(leaf.id()).forEach(path -> lanes.merge(path, own, Auditor::sum));
      }
    }
    if (spentByLeaf[Lane.ROOT] > 0) {
      lanes.put(DEAD_LANES, new LedgerReport.Lane(spentByLeaf[Lane.ROOT], !unreachable.isEmpty()));
    }
    return lanes;
  }

  private static LedgerReport.Lane sum(LedgerReport.Lane one, LedgerReport.Lane other) {
    return new LedgerReport.Lane(
        one.spentMs() + other.spentMs(), one.partial() != null || other.partial() != null);
  }

  /** Escrow is summed from the claims, so the audit balances only if the counters agree. */
  private static List<LedgerReport.Holder> holders(List<ShardAudit> audits, Ledger merged) {
    List<LedgerReport.Holder> holders = new ArrayList<>();
    Map<PeerId, Long> escrows = new TreeMap<>();
    for (ShardAudit audit : audits) {
      holders.add(
          new LedgerReport.Holder(
              audit.owner().toString(),
              "owner",
              audit.shard(),
              merged.balance(Account.root(audit.shard()))));
      audit.escrows().forEach(escrow -> escrows.merge(escrow.worker(), escrow.heldMs(), Long::sum));
    }
    escrows.forEach(
        (worker, ms) ->
            holders.add(new LedgerReport.Holder(worker.toString(), "worker", null, ms)));
    return holders;
  }
}
