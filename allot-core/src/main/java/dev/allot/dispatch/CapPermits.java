package dev.allot.dispatch;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Currency;
import dev.allot.scheduler.Partition;
import dev.allot.shard.Holder;
import dev.allot.task.Standing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds capped lanes to their caps. A cap of N is N permits, minted once and moved between shards
 * through the ledger. A shard has no more slots claimed under the lane than it has permits. A
 * suspended task keeps its own, since its worker resumes it without asking.
 */
final class CapPermits {
  /** After a cap is lowered, permits first cover the tasks that already run. */
  private static final Standing OVERDRAWN = new Standing(Standing.Grade.SURE, -Float.MAX_VALUE);

  private final Board board;
  private final Transfers transfers;
  private final Set<Currency> settled = new HashSet<>();
  private final Map<Integer, List<Lane>> capsByLane = new HashMap<>();
  private LaneTree tree;
  private List<Lane> capped = List.of();

  CapPermits(Board board, Transfers transfers, LaneTree tree) {
    this.board = board;
    this.transfers = transfers;
    this.tree = tree;
    follow(tree);
  }

  void follow(LaneTree next) {
    tree = next;
    capsByLane.clear();
    capped = tree.all().stream().filter(lane -> lane.cap() != Lane.NO_CAP).toList();
    settled.retainAll(capped.stream().map(Currency::permitsOf).toList());
  }

  @Nullable Lane blockingCap(OwnedShard owned, int lane, int slots) {
    return capsOver(lane).stream()
        .filter(cap -> usable(owned, cap) < slots)
        .findFirst()
        .orElse(null);
  }

  /** The most slots that its caps let a partition start now. A borrower leaves them to payers. */
  long headroom(OwnedShard owned, Partition partition) {
    long slots = Long.MAX_VALUE;
    for (Lane cap : capsOver(partition.lane())) {
      boolean leaves = !partition.standing().grade().pays() && payerWants(owned, cap);
      slots = Math.min(slots, leaves ? 0 : usable(owned, cap));
    }
    return slots;
  }

  List<ShardLoad.PermitWant> wants(OwnedShard owned) {
    List<ShardLoad.PermitWant> wants = new ArrayList<>();
    for (Lane cap : capped) {
      long unused = unused(owned, cap);
      Partition first = firstInLine(owned, cap);
      long needed = first == null ? 0 : Math.min(cap.cap(), first.wantedSlots());
      if (unused < 0) {
        wants.add(new ShardLoad.PermitWant(Currency.permitsOf(cap), OVERDRAWN, -unused));
      } else if (first != null && needed > unused) {
        wants.add(
            new ShardLoad.PermitWant(Currency.permitsOf(cap), first.standing(), needed - unused));
      }
    }
    return wants;
  }

  /** Passes unused permits to shards whose tasks stand ahead of this one's. */
  void passOn(OwnedShard owned) {
    for (Lane cap : capped) {
      boolean passed = owned.shard.writable();
      while (passed && unused(owned, cap) > 0) {
        passed = passToBest(owned, cap);
      }
    }
  }

  private boolean payerWants(OwnedShard owned, Lane cap) {
    for (Board.Posted posted : board.shards()) {
      for (int i = 0; i < posted.permitsUnmet.length; i++) {
        ShardLoad.PermitWant want = posted.load.permitWants().get(i);
        if (posted.load.shard() != owned.shard.id()
            && posted.permitsUnmet[i] > 0
            && want.standing().grade().pays()
            && want.currency().equals(Currency.permitsOf(cap))) {
          return true;
        }
      }
    }
    return false;
  }

  private List<Lane> capsOver(int lane) {
    return capped.isEmpty()
        ? List.of()
        : capsByLane.computeIfAbsent(
            lane, _ -> tree.lineage(lane).stream().filter(capped::contains).toList());
  }

  /**
   * A changed cap's permits start nothing until every shard in reach has covered its running tasks.
   */
  private long usable(OwnedShard owned, Lane cap) {
    Currency currency = Currency.permitsOf(cap);
    if (!settled.contains(currency)
        && board.shards().stream().allMatch(posted -> covered(posted.load, currency))) {
      settled.add(currency);
    }
    return settled.contains(currency) ? unused(owned, cap) : 0;
  }

  private static boolean covered(ShardLoad load, Currency currency) {
    return load.lanesVersion() >= currency.capVersion()
        && load.permitWants().stream()
            .noneMatch(
                want -> want.currency().equals(currency) && want.standing().equals(OVERDRAWN));
  }

  private boolean passToBest(OwnedShard owned, Lane cap) {
    int shard = owned.shard.id();
    Currency currency = Currency.permitsOf(cap);
    Partition local = firstInLine(owned, cap);
    Standing bar = local == null ? null : local.standing();
    boolean blocked = local != null && local.widestSlots() > unused(owned, cap);
    // A permit that moves lies idle until its new shard is offered a slot, so a payer keeps it.
    boolean keeps = local != null && !blocked && local.paysAndRuns();
    Board.Posted best = null;
    int bestIndex = 0;
    for (Board.Posted posted : board.shards()) {
      for (int i = 0; i < posted.permitsUnmet.length && posted.load.shard() != shard; i++) {
        ShardLoad.PermitWant want = posted.load.permitWants().get(i);
        int rank = bar == null ? -1 : want.standing().compareTo(bar);
        // Equals that each hold too few for a wide task would wait for each other for good.
        boolean yields = best == null && blocked && posted.load.shard() < shard;
        if (posted.permitsUnmet[i] > 0
            && (!keeps || outranks(want.standing(), local))
            && want.currency().equals(currency)
            && (rank < 0 || (rank == 0 && yields))) {
          bar = want.standing();
          best = posted;
          bestIndex = i;
        }
      }
    }
    if (best == null) {
      return false;
    }
    long count = Math.min(unused(owned, cap), best.permitsUnmet[bestIndex]);
    best.permitsUnmet[bestIndex] -= count;
    transfers.pay(owned.shard, currency, best.load.shard(), count);
    return true;
  }

  private static boolean outranks(Standing want, @Nullable Partition local) {
    return local == null || want.equals(OVERDRAWN) || want.grade().before(local.standing().grade());
  }

  private @Nullable Partition firstInLine(OwnedShard owned, Lane cap) {
    Partition first = null;
    for (Partition partition : owned.partitions.values()) {
      if (capsOver(partition.lane()).contains(cap)
          && partition.wantedSlots() > 0
          && (first == null || partition.standing().compareTo(first.standing()) < 0)) {
        first = partition;
      }
    }
    return first;
  }

  private long unused(OwnedShard owned, Lane cap) {
    long permits = owned.shard.books().balance(Currency.permitsOf(cap));
    for (Holder holder : owned.shard.holders()) {
      permits -= capsOver(holder.lane()).contains(cap) ? holder.meter().claimedSlots() : 0;
    }
    return permits;
  }
}
