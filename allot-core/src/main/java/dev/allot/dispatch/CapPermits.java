package dev.allot.dispatch;

import dev.allot.fair.Standing;
import dev.allot.fair.Urgency;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Currency;
import dev.allot.shard.Shard;
import dev.allot.shard.TaskQueue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds capped lanes to their caps. A cap of N is N permits, minted once and moved between shards
 * through the ledger. A shard runs no more slots under the lane than it has permits.
 */
final class CapPermits {
  /** After a cap is lowered, permits first cover the tasks that already run. */
  private static final Standing OVERDRAWN = new Standing(Urgency.PROMPT, -Double.MAX_VALUE);

  private final Board board;
  private final FairOrder order;
  private final Transfers transfers;
  private final Set<Currency> settled = new HashSet<>();
  private List<Lane> capped = List.of();

  CapPermits(Board board, FairOrder order, Transfers transfers) {
    this.board = board;
    this.order = order;
    this.transfers = transfers;
  }

  void follow(LaneTree tree) {
    capped = tree.all().stream().filter(lane -> lane.cap() != Lane.NO_CAP).toList();
    settled.retainAll(capped.stream().map(Currency::permitsOf).toList());
  }

  boolean inUse() {
    return !capped.isEmpty();
  }

  boolean allow(Contender contender, int slots) {
    return blockingCap(contender, slots) == null;
  }

  @Nullable Lane blockingCap(Contender contender, int slots) {
    for (Lane cap : contender.caps) {
      if (unused(contender.shard, cap) < slots || !settled(cap)) {
        return cap;
      }
    }
    return null;
  }

  /** The most slots that the holder's caps let it start now. */
  long headroom(Contender contender) {
    long slots = Long.MAX_VALUE;
    for (Lane cap : contender.caps) {
      slots = Math.min(slots, unused(contender.shard, cap));
    }
    return slots;
  }

  List<ShardLoad.PermitWant> wants(Shard shard) {
    List<ShardLoad.PermitWant> wants = new ArrayList<>();
    for (Lane cap : capped) {
      long unused = unused(shard, cap);
      Contender first = firstInLine(shard, cap);
      if (unused < 0) {
        wants.add(new ShardLoad.PermitWant(Currency.permitsOf(cap), OVERDRAWN, -unused));
      } else if (first != null && needed(first, cap) > unused) {
        wants.add(
            new ShardLoad.PermitWant(
                Currency.permitsOf(cap), first.standing, needed(first, cap) - unused));
      }
    }
    return wants;
  }

  /** Passes unused permits to shards whose tasks stand ahead of this one's. */
  void passOn(Shard shard) {
    for (Lane cap : capped) {
      boolean passed = shard.writable();
      while (passed && unused(shard, cap) > 0) {
        passed = passToBest(shard, cap);
      }
    }
  }

  /**
   * A changed cap's permits start nothing until every shard in reach has covered its running tasks.
   */
  private boolean settled(Lane cap) {
    Currency currency = Currency.permitsOf(cap);
    if (!settled.contains(currency)
        && board.shards().stream().allMatch(posted -> covered(posted.load, currency))) {
      settled.add(currency);
    }
    return settled.contains(currency);
  }

  private static boolean covered(ShardLoad load, Currency currency) {
    return load.lanesVersion() >= currency.capVersion()
        && load.permitWants().stream()
            .noneMatch(
                want -> want.currency().equals(currency) && want.standing().equals(OVERDRAWN));
  }

  private boolean passToBest(Shard shard, Lane cap) {
    Currency currency = Currency.permitsOf(cap);
    Contender local = firstInLine(shard, cap);
    Standing bar = local == null ? null : local.standing;
    boolean blocked = local != null && !canStartAny(local);
    Board.Posted best = null;
    int bestIndex = 0;
    for (Board.Posted posted : board.shards()) {
      for (int i = 0; i < posted.permitsUnmet.length && posted.load.shard() != shard.id(); i++) {
        ShardLoad.PermitWant want = posted.load.permitWants().get(i);
        int rank = bar == null ? -1 : want.standing().compareTo(bar);
        // Equals that each hold too few for a wide task would wait for each other for good.
        boolean yields = best == null && blocked && posted.load.shard() < shard.id();
        if (posted.permitsUnmet[i] > 0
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
    long count = Math.min(unused(shard, cap), best.permitsUnmet[bestIndex]);
    best.permitsUnmet[bestIndex] -= count;
    transfers.pay(shard, currency, best.load.shard(), count);
    return true;
  }

  private boolean canStartAny(Contender contender) {
    return contender.holder.queues().stream()
        .anyMatch(queue -> queue.startable() && allow(contender, queue.key().shape().slots()));
  }

  private static long needed(Contender contender, Lane cap) {
    long widest =
        contender.holder.queues().stream()
            .filter(TaskQueue::startable)
            .mapToInt(queue -> queue.key().shape().slots())
            .max()
            .orElse(0);
    return Math.min(cap.cap(), Math.max(widest, contender.wanted()));
  }

  private @Nullable Contender firstInLine(Shard shard, Lane cap) {
    Contender first = null;
    for (Contender contender : order.of(shard)) {
      if (contender.waitingSlots > 0
          && contender.caps.contains(cap)
          && (first == null || contender.standing.compareTo(first.standing) < 0)) {
        first = contender;
      }
    }
    return first;
  }

  private long unused(Shard shard, Lane cap) {
    long permits = shard.books().balance(Currency.permitsOf(cap));
    for (Contender contender : order.of(shard)) {
      permits -= contender.caps.contains(cap) ? contender.holder.runningSlots() : 0;
    }
    return permits;
  }
}
