package dev.allot.dispatch;

import dev.allot.env.Loop;
import dev.allot.ledger.Currency;
import dev.allot.ledger.Mint;
import dev.allot.routing.Router;
import dev.allot.shard.Shard;
import dev.allot.view.Amendment;
import dev.allot.view.ConfigAmendment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Keeps each shard's root in slot-time: from richer shards at once, and from the mint by rounds.
 *
 * <p>One of the two ways is always open. What shards keep from each other is less than the rounds
 * ahead. So while it mints nothing, some shard can give.
 */
final class Treasury {
  // How long a shard's undelegated units would pay for the slots that it needs.
  private static final long ASK_BELOW_MS = 20_000;
  private static final long DONOR_KEEPS_MS = 30_000;
  private static final long ASK_UP_TO_MS = 45_000;

  private static final double MOST_ROUNDS_KEPT = 1.5;

  private static final long LEAST_TRANSFER_MS = 1_000;
  private static final long ASK_EVERY_MS = 200;

  /** A new owner hears the others for this long before it judges that the pool is short. */
  private static final long LISTEN_FIRST_MS = 3_000;

  /**
   * It waits this long for the report of a shard that the view shows in reach. The rounds ahead
   * last four times as long.
   */
  private static final long AWAIT_REPORT_MS = 30_000;

  private final Loop loop;
  private final Router router;
  private final LoadTable loadTable;
  private final Transfers transfers;
  private final Consumer<Amendment> propose;
  private final Map<Integer, Long> askedAtMs = new HashMap<>();
  private Rations rations = Rations.IN_FULL;
  private long listeningSinceMs;
  private long lookedAtMs;
  private long heardAllAtMs;

  Treasury(
      Loop loop,
      Router router,
      LoadTable loadTable,
      Transfers transfers,
      Consumer<Amendment> propose) {
    this.loop = loop;
    this.router = router;
    this.loadTable = loadTable;
    this.transfers = transfers;
    this.propose = propose;
    listeningSinceMs = loop.nowMs();
    lookedAtMs = loop.nowMs();
    heardAllAtMs = loop.nowMs();
  }

  /** Follows the needs that the shards in reach last reported. */
  void ration() {
    rations =
        Rations.of(
            loadTable.shards().stream().map(posted -> posted.load.need()).toList(),
            MOST_ROUNDS_KEPT * (double) Mint.roundMs(router.view().slots()) / DONOR_KEEPS_MS);
  }

  void askIfLow(ShardLoad load) {
    int shard = load.shard();
    long freeMs = load.freeMs();
    Long lastMs = askedAtMs.get(shard);
    if (freeMs >= enoughFor(ASK_BELOW_MS, load.need())
        || (lastMs != null && loop.nowMs() - lastMs < ASK_EVERY_MS)) {
      return;
    }
    askedAtMs.put(shard, loop.nowMs());
    long lacking = enoughFor(ASK_UP_TO_MS, load.need()) - freeMs;
    List<LoadTable.Posted> donors = loadTable.shards();
    donors.sort(Comparator.<LoadTable.Posted>comparingLong(this::surplus).reversed());
    for (LoadTable.Posted donor : donors) {
      long units = Math.min(lacking, surplus(donor));
      if (units >= LEAST_TRANSFER_MS && donor.load.shard() != shard) {
        router.send(
            router.ownerOf(donor.load.shard()),
            new DispatchMessage.AskForFunds(donor.load.shard(), shard, units));
        donor.freeMs -= units;
        lacking -= units;
      }
    }
  }

  void give(Shard donor, ShardLoad.Need need, DispatchMessage.AskForFunds request) {
    long units = Math.min(request.units(), surplus(donor.freeMs(), need));
    if (units > 0 && donor.writable()) {
      transfers.pay(donor, Currency.SLOT_TIME, request.shard(), units);
    }
  }

  /**
   * Proposes a round when the shards in reach have spent one. Units that are only delegated still
   * count, so demand cannot enlarge the budget. Those of a shard that is out of reach do not, and
   * so are minted again for the rest. Only the first owner proposes, to save duplicates.
   */
  void mintIfLow(IntPredicate owns) {
    List<LoadTable.Posted> reachable = loadTable.shards();
    if (!hasListened() || reachable.isEmpty() || !owns.test(reachable.getFirst().load.shard())) {
      return;
    }
    Mint mint = router.view().poolConfig().mint();
    long roundMs = Mint.roundMs(router.view().slots());
    long freeMs = reachable.stream().mapToLong(posted -> freeMs(posted.load, mint)).sum();

    if (freeMs >= Mint.ROUNDS_AHEAD * roundMs) {
      return;
    }
    double allSlots =
        reachable.stream().mapToDouble(posted -> rations.slots(posted.load.need())).sum();
    List<Long> needs = new ArrayList<>(Collections.nCopies(mint.mintedMs().size(), 0L));
    for (LoadTable.Posted posted : reachable) {
      long fairMs = (long) ((freeMs + roundMs) * (rations.slots(posted.load.need()) / allSlots));
      needs.set(posted.load.shard(), Math.max(0, fairMs - freeMs(posted.load, mint)));
    }
    propose.accept(new ConfigAmendment.Minted(mint.nextRound(needs, router.view().slots())));
  }

  /** A peer that owned nothing, or was paused, has heard no reports meanwhile. */
  private boolean hasListened() {
    long nowMs = loop.nowMs();
    if (nowMs - lookedAtMs > LISTEN_FIRST_MS) {
      listeningSinceMs = nowMs;
      heardAllAtMs = nowMs;
    }
    lookedAtMs = nowMs;
    boolean heardAll =
        IntStream.range(0, router.view().shards().count())
            .allMatch(shard -> loadTable.shard(shard) != null || !router.inReach(shard));
    heardAllAtMs = heardAll ? nowMs : heardAllAtMs;
    return nowMs - listeningSinceMs >= LISTEN_FIRST_MS
        && (heardAll || nowMs - heardAllAtMs >= AWAIT_REPORT_MS);
  }

  /**
   * Counts what was minted after the report, or late gossip would mint the same round's worth
   * twice.
   */
  private static long freeMs(ShardLoad load, Mint mint) {
    return load.freeMs() + mint.mintedMs().get(load.shard()) - load.mintedMs();
  }

  private long surplus(LoadTable.Posted posted) {
    return surplus(posted.freeMs, posted.load.need());
  }

  private long surplus(long freeMs, ShardLoad.Need need) {
    return freeMs - enoughFor(DONOR_KEEPS_MS, need);
  }

  private long enoughFor(long timeMs, ShardLoad.Need need) {
    return (long) ((double) timeMs * rations.slots(need));
  }
}
