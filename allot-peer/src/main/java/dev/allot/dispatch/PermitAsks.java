package dev.allot.dispatch;

import dev.allot.env.Loop;
import dev.allot.ledger.Currency;
import dev.allot.routing.Router;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Asks other shards for permits without waiting for gossip. Several may answer one shard and none
 * another, so it asks again, ever more seldom, until gossip has told the same.
 */
final class PermitAsks {
  static final long GOSSIP_TELLS_MS = 600;

  private static final long FIRST_AGAIN_MS = 25;

  private final Loop loop;
  private final Router router;
  private final Runnable again;
  private final Map<Asker, Asked> asked = new HashMap<>();

  private record Asker(int shard, Currency currency) {}

  private record Asked(long atMs, long waitMs) {}

  PermitAsks(Loop loop, Router router, Runnable again) {
    this.loop = loop;
    this.router = router;
    this.again = again;
  }

  void ask(int shard, Limit limit, ShardLoad.PermitWant want) {
    Asker asker = new Asker(shard, limit.currency());
    Asked last = asked.get(asker);
    if (last != null && loop.nowMs() < last.atMs + last.waitMs) {
      return;
    }
    long waitMs = last == null ? FIRST_AGAIN_MS : Math.min(GOSSIP_TELLS_MS, 2 * last.waitMs);
    asked.put(asker, new Asked(loop.nowMs(), waitMs));
    loop.afterMs(waitMs, again);
    router.view().charter().lanes().leavesWithin(limit.lane().path()).stream()
        .flatMap(leaf -> leaf.shards().stream())
        .map(router::ownerOf)
        .distinct()
        .forEach(owner -> router.send(owner, new DispatchMessage.AskForPermits(shard, want)));
  }

  void forget(int shard, Predicate<Currency> met) {
    asked.keySet().removeIf(asker -> asker.shard == shard && met.test(asker.currency));
  }
}
