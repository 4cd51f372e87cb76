package dev.allot.shard;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.env.SharedSpace;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Currency;
import dev.allot.ledger.Purse;
import dev.allot.task.TaskRef;
import dev.allot.view.Charter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a shard keeps in memory, and which of it the next journal record must carry. */
final class ShardState {
  /** Claim numbers restart above this many bits of the term, so no two terms share one. */
  private static final int CLAIM_BITS_IN_TERM = 32;

  /** This also bounds a snapshot, and so the time to write one or to take the shard over. */
  private static final int MAX_BYTES_OF_QUEUES = 16 << 20;

  final int shard;
  final TaskCache cache;
  final SharedSpace queueSpace = new SharedSpace(MAX_BYTES_OF_QUEUES);
  final Books books;
  final Map<Integer, Holder> holders = new LinkedHashMap<>();
  final Map<Long, TaskQueue> queues = new LinkedHashMap<>();
  final Map<QueueKey, TaskQueue> queuesByKey = new HashMap<>();
  final Map<TaskRef, Claim> claims = new LinkedHashMap<>();

  LaneTree lanes;
  long ageMs;
  long fencedEpoch;
  long nextClaim;
  long nextQueue;
  long firstBlock = 1;
  long nextBlock = 1;

  // Only for monitoring, and never stored.
  long acceptedInTerm;
  long resultsInTerm;
  long reclaimedInTerm;

  private final Set<TaskQueue> changedQueues = new LinkedHashSet<>();
  private final Set<TaskRef> changedClaims = new LinkedHashSet<>();
  private final Set<Holder> changedHolders = new LinkedHashSet<>();
  private final List<Long> shelvedQueues = new ArrayList<>();
  private final Set<PeerId> suspects = new HashSet<>();

  ShardState(int shard, long term, LaneTree lanes, TaskCache cache, List<ShardRecord> journal) {
    this.shard = shard;
    this.cache = cache;
    this.lanes = lanes;
    books = new Books(shard);
    restore(journal);
    nextClaim = Math.max(nextClaim, term << CLAIM_BITS_IN_TERM);
  }

  void follow(Charter charter) {
    books.follow(charter);
    if (charter.lanes().version() != lanes.version()) {
      lanes = charter.lanes();
      holders.values().forEach(holder -> holder.purse().follow(lanes.lineage(holder.lane())));
    }
  }

  /** Notes which of the claims' workers do not answer. */
  void suspectAllBut(Predicate<PeerId> answers) {
    claims.values().forEach(claim -> countDoubt(claim, -1));
    suspects.clear();
    for (Claim claim : claims.values()) {
      if (claim.worker() != null && !answers.test(claim.worker())) {
        suspects.add(claim.worker());
        countDoubt(claim, 1);
      }
    }
  }

  Holder holder(int lane) {
    return holders.computeIfAbsent(
        lane,
        _ -> {
          Purse purse = new Purse(books.ledger(Currency.SLOT_TIME), shard, lane);
          purse.follow(lanes.lineage(lane));
          return new Holder(lane, purse);
        });
  }

  TaskQueue queueOf(TaskRef task) {
    return requireNonNull(queues.get(task.queue()), "a queue with open tasks is in memory");
  }

  TaskQueue addQueue(QueueRow row) {
    TaskQueue queue = new TaskQueue(row, holder(row.key().lane()), cache);
    queues.put(queue.id, queue);
    queuesByKey.put(row.key(), queue);
    queue.holder.waiting().add(queue);
    queueSpace.add(row.key().heapBytes());
    cache.countQueues(1);
    changed(queue);
    return queue;
  }

  void removeQueue(TaskQueue queue) {
    queues.remove(queue.id);
    queuesByKey.remove(queue.key());
    queue.holder.waiting().remove(queue);
    queueSpace.add(-queue.key().heapBytes());
    cache.countQueues(-1);
    changedQueues.remove(queue);
    shelvedQueues.add(queue.id);
  }

  /** The one place where a claim changes. Null closes it. */
  void setClaim(TaskRef task, @Nullable Claim next) {
    TaskQueue queue = queueOf(task);
    Claim previous = next == null ? claims.remove(task) : claims.put(task, next);
    if (previous != null) {
      count(queue, previous, -1);
    }
    if (next != null) {
      count(queue, next, 1);
    }
    changedClaims.add(task);
    changed(queue);
  }

  void changed(TaskQueue queue) {
    queue.usedAtMs = ageMs;
    changedQueues.add(queue);
    queue.holder.waiting().update(queue);
  }

  /** Keeps a queue's tasks from starting, or with -1 takes that back. A new term holds none. */
  void hold(TaskQueue queue, int sign) {
    queue.holds += sign;
    queue.holder.waiting().update(queue);
  }

  void changed(Holder holder) {
    changedHolders.add(holder);
  }

  boolean hasChanges() {
    return !changedQueues.isEmpty()
        || !changedHolders.isEmpty()
        || !shelvedQueues.isEmpty()
        || books.hasChanges();
  }

  ShardRecord takeChanges(long sequence) {
    List<Claim> open = new ArrayList<>();
    List<TaskRef> closed = new ArrayList<>();
    for (TaskRef task : changedClaims) {
      Claim claim = claims.get(task);
      if (claim == null) {
        closed.add(task);
      } else {
        open.add(claim);
      }
    }
    ShardRecord changes =
        toRecord(sequence, changedQueues, open, closed, changedHolders, books.takeChanges());
    changedQueues.clear();
    changedClaims.clear();
    changedHolders.clear();
    shelvedQueues.clear();
    return changes;
  }

  ShardRecord snapshot(long sequence) {
    return toRecord(
        sequence,
        queues.values(),
        List.copyOf(claims.values()),
        List.of(),
        holders.values(),
        books.all());
  }

  private ShardRecord toRecord(
      long sequence,
      Collection<TaskQueue> someQueues,
      List<Claim> open,
      List<TaskRef> closed,
      Collection<Holder> someHolders,
      List<ShardRecord.Book> counters) {
    return new ShardRecord(
        sequence,
        ageMs,
        fencedEpoch,
        nextClaim,
        nextQueue,
        firstBlock,
        nextBlock,
        someQueues.stream().map(TaskQueue::row).toList(),
        List.copyOf(shelvedQueues),
        open,
        closed,
        someHolders.stream().map(Holder::row).toList(),
        counters);
  }

  private void count(TaskQueue queue, Claim claim, int sign) {
    queue.claims += sign;
    if (claim.worker() != null) {
      queue.holder.runningSlots += (long) sign * queue.key().shape().slots();
      queue.running += claim.stopping() ? 0 : sign;
      countDoubt(claim, sign);
    } else if (sign > 0) {
      queue.returned.add(claim.task());
    } else {
      queue.returned.remove(claim.task());
    }
  }

  private void countDoubt(Claim claim, long sign) {
    if (!suspects.isEmpty() && suspects.contains(claim.worker())) {
      TaskQueue queue = queueOf(claim.task());
      queue.holder.doubt(claim, sign * queue.key().shape().slots());
    }
  }

  private void restore(List<ShardRecord> journal) {
    Map<Long, QueueRow> queueRows = new LinkedHashMap<>();
    Map<TaskRef, Claim> openClaims = new LinkedHashMap<>();
    for (ShardRecord entry : journal) {
      entry.shelvedQueues().forEach(queueRows::remove);
      entry.queues().forEach(row -> queueRows.put(row.id(), row));
      entry.closedClaims().forEach(openClaims::remove);
      entry.claims().forEach(claim -> openClaims.put(claim.task(), claim));
      entry.books().forEach(books::merge);
      for (ShardRecord.HolderRow row : entry.holders()) {
        holder(row.lane()).meterMs = row.meterMs();
        holder(row.lane()).dueMs = (double) row.dueMs();
      }
      ageMs = entry.ageMs();
      fencedEpoch = entry.fencedEpoch();
      nextClaim = entry.nextClaim();
      nextQueue = entry.nextQueue();
      firstBlock = entry.firstBlock();
      nextBlock = entry.nextBlock();
    }
    queueRows.values().forEach(this::addQueue);
    openClaims.forEach(this::setClaim);
  }
}
