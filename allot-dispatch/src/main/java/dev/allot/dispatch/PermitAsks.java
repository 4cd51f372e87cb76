package dev.allot.dispatch;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Currency;
import dev.allot.routing.Router;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Asks other shards for permits . Several may answer one shard and none another, so it asks again,
 * ever more seldom.
 */
final class PermitAsks {
  private static final long LAST_AGAIN_MS = 600;
  private static final long ALL_ASKED_MS = 100;

  private static final long FIRST_AGAIN_MS = 25;

  private final Loop loop;
  private final Router router;
  private final Runnable again;
  private final Table<Integer, Currency, Asked> asked = HashBasedTable.create();

  private record Asked(long atMs, long waitMs) {}

  PermitAsks(Loop loop, Router router, Runnable again) {
    this.loop = loop;
    this.router = router;
    this.again = again;
  }

  void ask(int shard, Limit limit, ShardLoad.PermitWant want) {
    Asked last = asked.get(shard, limit.currency());
    if (last != null && loop.nowMs() < last.atMs + last.waitMs) {
      return;
    }
    long waitMs = last == null ? FIRST_AGAIN_MS : Math.min(LAST_AGAIN_MS, 2 * last.waitMs);
    asked.put(shard, limit.currency(), new Asked(loop.nowMs(), waitMs));
    loop.afterMs(waitMs, again);
    LaneTree tree = router.view().poolConfig().lanes();
    Stream<PeerId> likely =
        tree.leavesWithin(limit.lane().path()).stream()
            .flatMap(lane -> lane.shards().stream())
            .map(router::ownerOf)
            .distinct();
    // Permits stay where they were when the lane's shards change, as it gets or loses children.
    (waitMs < ALL_ASKED_MS ? likely : router.owners().stream())
        .forEach(owner -> router.send(owner, new DispatchMessage.AskForPermits(shard, want)));
  }

  void forget(int shard, Predicate<Currency> met) {
    asked.row(shard).keySet().removeIf(met);
  }
}
