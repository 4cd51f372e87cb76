package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.CONSERVATION;
import static dev.allot.sim.check.Promise.DURABILITY;
import static dev.allot.sim.check.Promise.RECOVERY;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.allot.api.Task;
import dev.allot.ledger.Account;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Currency;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.model.ShardRecord;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** What one shard's owners have said is committed, kept apart from the shipped ledger's code. */
final class ShardModel {
  private final int shard;
  private final Map<Flow, Long> totals = new HashMap<>();
  private final Map<TaskRef, Long> chargedByOpenTask = new HashMap<>();
  private final Map<TaskRef, Claim> claims = new HashMap<>();
  private final Map<Long, Long> tailByQueue = new HashMap<>();
  private final RangeSet<Long> shelvedSinceOpening = TreeRangeSet.create();
  private final Map<Account, Long> balances = new HashMap<>();

  /** The state that each term began with. */
  private final TreeMap<Long, ShardRecord> openings = new TreeMap<>();

  private long nextBlock;
  private long spentMs;

  private record Flow(Account from, Account to) {}

  ShardModel(int shard) {
    this.shard = shard;
  }

  long total(Account from, Account to) {
    return totals.getOrDefault(new Flow(from, to), 0L);
  }

  Set<TaskId> storedTasks() {
    Set<TaskId> stored = new HashSet<>();
    tailByQueue.forEach(
        (queue, tail) -> {
          for (long index = 0; index < tail; index++) {
            stored.add(new TaskId(shard, new TaskRef(queue, index)));
          }
        });
    return stored;
  }

  /**
   * Whether a new owner may have inherited the task in batches that nobody acknowledged. No fact
   * shows that if they also shelved its queue.
   */
  boolean mayBeInheritedUnseen(TaskRef task) {
    return shelvedSinceOpening.contains(task.queue());
  }

  /** A new owner may know more than was acknowledged, but never less. */
  void opened(long term, ShardRecord state, IntPredicate removed) {
    DURABILITY.require(
        openings.put(term, state) == null, "shard %d opened term %d twice", shard, term);
    if (term < openings.lastKey()) {
      return;
    }
    Map<Flow, Long> kept = slotTimeIn(state);
    // It may have inherited a batch that retired a removed lane, and that nobody acknowledged.
    retire(
        lane ->
            removed.test(lane)
                && kept.keySet().stream().noneMatch(flow -> flow.to().lane() == lane));
    totals.forEach((flow, total) -> requireKept(term, flow, total, kept.getOrDefault(flow, 0L)));
    requireKept(term, "result blocks", nextBlock, state.nextBlock());
    for (QueueRow queue : state.queues()) {
      requireKept(term, queue.key(), tailByQueue.getOrDefault(queue.id(), 0L), queue.tail());
    }
    chargedByOpenTask.clear();
    claims.clear();
    shelvedSinceOpening.add(Range.closedOpen(0L, state.nextQueue()));
    apply(state);
  }

  void committed(long term, ShardRecord changes, List<Task> results) {
    Map.Entry<Long, ShardRecord> successor = openings.higherEntry(term);
    if (successor != null) {
      // The acknowledgements came late. The successor must have had the batch from the start.
      Map<Flow, Long> kept = slotTimeIn(successor.getValue());
      slotTimeIn(changes)
          .forEach(
              (flow, total) ->
                  requireKept(successor.getKey(), flow, total, kept.getOrDefault(flow, 0L)));
      requireKept(
          successor.getKey(),
          "result blocks",
          changes.nextBlock(),
          successor.getValue().nextBlock());
      return;
    }
    retire(changes.retiredLanes()::contains);
    long spentBeforeMs = spentMs;
    long chargesMs = apply(changes);
    chargesMs +=
        results.stream().mapToLong(task -> requireNonNull(task.result()).chargedMs()).sum();
    CONSERVATION.require(
        spentMs - spentBeforeMs == chargesMs,
        "shard %d spent %d on charges of %d",
        shard,
        spentMs - spentBeforeMs,
        chargesMs);
  }

  /** What the lanes spent stays spent, and all else that they had is the root's. */
  private void retire(IntPredicate gone) {
    if (balances.keySet().stream().noneMatch(account -> gone.test(account.lane()))) {
      return;
    }
    Map<Flow, Long> folded = new HashMap<>();
    totals.forEach(
        (flow, total) ->
            folded.merge(
                new Flow(heir(flow.from(), gone), heir(flow.to(), gone)), total, Long::sum));
    folded.keySet().removeIf(flow -> flow.from().equals(flow.to()));
    totals.clear();
    balances.clear();
    spentMs = 0;
    folded.forEach(this::raise);
  }

  private Account heir(Account account, IntPredicate gone) {
    Account.Kind kind =
        account.kind() == Account.Kind.SPENT ? Account.Kind.SPENT : Account.Kind.LANE;
    return gone.test(account.lane()) ? Account.of(kind, shard, 0) : account;
  }

  private void requireKept(long term, Object what, long committed, long kept) {
    if (kept < committed) {
      throw DURABILITY.broken(
          "shard %d committed %s up to %d, but term %d began at %d",
          shard, what, committed, term, kept);
    }
  }

  /** Returns by how much the charges of unfinished tasks, for their failed attempts, have risen. */
  private long apply(ShardRecord changes) {
    nextBlock = changes.nextBlock();
    for (QueueRow queue : changes.queues()) {
      tailByQueue.put(queue.id(), queue.tail());
      shelvedSinceOpening.remove(Range.singleton(queue.id()));
    }
    slotTimeIn(changes).forEach(this::raise);
    balances.forEach(
        (account, balance) -> {
          if (balance < 0 && account.shard() == shard && account.kind() != Account.Kind.MINT) {
            throw CONSERVATION.broken("%s holds %d", account, balance);
          }
        });
    checkEscrow(changes);
    long riseMs = 0;
    for (TaskRef task : changes.closedClaims()) {
      riseMs -= requireNonNullElse(chargedByOpenTask.remove(task), 0L);
    }
    for (Claim claim : changes.claims()) {
      long chargedMs = claim.stopping() ? 0 : claim.chargedMs();
      riseMs += chargedMs - requireNonNullElse(chargedByOpenTask.put(claim.task(), chargedMs), 0L);
    }
    return riseMs;
  }

  /** Escrow holds what open claims do, and the root what parked ones have used. */
  private void checkEscrow(ShardRecord changes) {
    changes.closedClaims().forEach(claims::remove);
    changes.claims().forEach(claim -> claims.put(claim.task(), claim));
    long allowedMs = 0;
    long owedMs = 0;
    for (Claim claim : claims.values()) {
      allowedMs += claim.allowanceMs();
      owedMs += claim.owedMs();
      RECOVERY.require(claim.holdsSlots() || claim.allowanceMs() == 0, "no member holds %s", claim);
    }
    long escrowMs = 0;
    for (Map.Entry<Account, Long> each : balances.entrySet()) {
      escrowMs += each.getKey().kind() == Account.Kind.ESCROW ? each.getValue() : 0;
    }
    CONSERVATION.require(
        escrowMs == allowedMs,
        "shard %d has %d in escrow for claims of %d",
        shard,
        escrowMs,
        allowedMs);
    long rootMs = balances.getOrDefault(Account.root(shard), 0L);
    CONSERVATION.require(rootMs >= owedMs, "shard %d owes %d, and has %d", shard, owedMs, rootMs);
  }

  private void raise(Flow flow, long total) {
    long units = total - requireNonNullElse(totals.put(flow, total), 0L);
    CONSERVATION.require(units >= 0, "the counter of %s fell", flow);
    balances.merge(flow.from(), -units, Long::sum);
    balances.merge(flow.to(), units, Long::sum);
    spentMs += flow.to().kind() == Account.Kind.SPENT ? units : 0;
  }

  private static Map<Flow, Long> slotTimeIn(ShardRecord state) {
    Map<Flow, Long> found = new HashMap<>();
    slotTimeCounters(state)
        .forEach(counter -> found.put(new Flow(counter.from(), counter.to()), counter.total()));
    return found;
  }

  static List<Counter> slotTimeCounters(ShardRecord state) {
    for (ShardRecord.Book book : state.books()) {
      if (book.currency().equals(Currency.SLOT_TIME)) {
        return book.counters();
      }
    }
    return List.of();
  }
}
