package dev.allot.shard.state;

import dev.allot.shard.model.Claim;
import dev.allot.shard.model.QueueKey;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.model.ShardRecord;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.store.ClaimPages;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.TaskRef;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * A snapshot that is written a page at a time, while the shard goes on. What changes after its page
 * is written again in a later one, and what ends is struck out by the record after the snapshot.
 */
final class PagedSnapshot {
  private static final int HEAP_BYTES_OF_AN_ENTRY = 4 << 10;

  private final ShardState state;
  private final ClaimPages pages;
  private final boolean pagesQueues;
  private final SequencedSet<Long> queuesLeft = new LinkedHashSet<>();
  private final SequencedSet<TaskRef> claimsLeft;
  private final Set<Long> shelved = new LinkedHashSet<>();
  private final Set<TaskRef> closed = new LinkedHashSet<>();

  PagedSnapshot(ShardState state, ShardBatch batch) {
    this.state = state;
    pages = new ClaimPages(batch);
    pagesQueues = state.level >= 8;
    queuesLeft.addAll(pagesQueues ? state.queues.keySet() : Set.of());
    claimsLeft = new LinkedHashSet<>(state.claims.keySet());
  }

  /** Writes a page more than the changes undo, or all that is left. Answers whether it is whole. */
  boolean goOn(ShardRecord changes, boolean toTheEnd) {
    closed.addAll(changes.closedClaims());
    changes.claims().forEach(claim -> claimsLeft.add(claim.task()));
    if (pagesQueues) {
      shelved.addAll(changes.shelvedQueues());
      changes.queues().forEach(row -> queuesLeft.add(row.id()));
    }
    int weight =
        changes.claims().size()
            + changes.queues().stream().mapToInt(row -> weightOf(row.key())).sum();
    for (; left() > 0 && (toTheEnd || weight > -ClaimPages.ENTRIES); weight -= ClaimPages.ENTRIES) {
      writePage();
    }
    return left() == 0;
  }

  static boolean isNeededFor(ShardState state) {
    return state.claims.size()
            + state.queues.values().stream().mapToLong(queue -> weightOf(queue.key())).sum()
        > ClaimPages.ENTRIES;
  }

  /** In entries of a page. A queue's hosts or waits may be long. */
  private static int weightOf(QueueKey queue) {
    return 1 + queue.heapBytes() / HEAP_BYTES_OF_AN_ENTRY;
  }

  private int left() {
    return queuesLeft.size() + claimsLeft.size();
  }

  private void writePage() {
    List<QueueRow> queues = new ArrayList<>();
    List<Claim> claims = new ArrayList<>();
    for (int entry = 0; entry < ClaimPages.ENTRIES && left() > 0; entry++) {
      TaskQueue queue = queuesLeft.isEmpty() ? null : state.queues.get(queuesLeft.removeFirst());
      if (queue != null) {
        queues.add(queue.row());
        entry += weightOf(queue.key()) - 1;
      } else if (!claimsLeft.isEmpty()) {
        Claim claim = state.claims.get(claimsLeft.removeFirst());
        if (claim != null) {
          claims.add(claim);
        }
      }
    }
    pages.write(new ClaimPages.Page(claims, pagesQueues ? queues : null));
  }

  long bytes() {
    return pages.bytes();
  }

  /** Makes the pages count, and gives the two records with which the journal starts over. */
  List<ShardRecord> finish(long sequence) {
    pages.finish(sequence);
    shelved.removeIf(state.queues::containsKey);
    closed.removeIf(state.claims::containsKey);
    ShardRecord head = state.snapshot(sequence, pagesQueues ? List.of() : state.queues.values());
    return List.of(head, head.thenRemoving(List.copyOf(shelved), List.copyOf(closed)));
  }
}
