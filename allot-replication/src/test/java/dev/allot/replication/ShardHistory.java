package dev.allot.replication;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Mutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The judge of one shard. Every batch ever appended is a node in a tree, under the state that its
 * owner saw. All that is acknowledged, or found in an opened log, must lie on one path.
 */
final class ShardHistory {
  private final int shard;
  private final List<Batch> batches = new ArrayList<>();
  private Batch tip;
  private long openedTerm;
  private Batch openedAt;

  /** A batch, and the machines on which it has become durable. */
  static final class Batch {
    final int id;
    final @Nullable Batch parent;
    final int depth;
    final List<Mutation> mutations = new ArrayList<>();
    final BitSet disks = new BitSet();

    Batch(int id, @Nullable Batch parent) {
      this.id = id;
      this.parent = parent;
      this.depth = parent == null ? 0 : parent.depth + 1;
    }

    /** A patch writes many batches at once, and names only the last. */
    void durableOn(int disk) {
      for (Batch step = this; step != null && !step.disks.get(disk); step = step.parent) {
        step.disks.set(disk);
      }
    }

    boolean descendsFrom(Batch other) {
      Batch step = this;
      while (step.depth > other.depth) {
        step = requireNonNull(step.parent);
      }
      return step.id == other.id;
    }
  }

  ShardHistory(int shard) {
    this.shard = shard;
    tip = new Batch(0, null);
    openedAt = tip;
    batches.add(tip);
  }

  int shard() {
    return shard;
  }

  int committedDepth() {
    return tip.depth;
  }

  long openedTerm() {
    return openedTerm;
  }

  Batch batch(int id) {
    return batches.get(id);
  }

  Batch extend(Batch parent) {
    batches.add(new Batch(batches.size(), parent));
    return batches.getLast();
  }

  void opened(long term, Batch head) {
    require(term != openedTerm, "term " + term + " opened twice");
    if (term > openedTerm) {
      require(head.descendsFrom(tip), "term " + term + " lost committed batches");
      openedTerm = term;
      openedAt = head;
    }
    committed(term, head);
  }

  void acknowledged(long term, Batch batch) {
    require(batch.disks.cardinality() >= 3, "acknowledged on the disks " + batch.disks);
    committed(term, batch);
  }

  /** An operator has accepted a loss, so the path may start again anywhere. */
  void forgive() {
    tip = batches.getFirst();
  }

  NavigableMap<byte[], byte[]> rowsAt(Batch head) {
    Deque<Batch> path = new ArrayDeque<>();
    for (Batch step = head; step != null; step = step.parent) {
      path.addFirst(step);
    }
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    for (Batch step : path) {
      for (Mutation mutation : step.mutations) {
        if (mutation.value() == null) {
          rows.remove(mutation.key());
        } else {
          rows.put(mutation.key(), mutation.value());
        }
      }
    }
    return rows;
  }

  void require(boolean condition, String violation) {
    if (!condition) {
      throw new AssertionError("shard " + shard + ": " + violation);
    }
  }

  private void committed(long term, Batch batch) {
    if (term < openedTerm) {
      require(openedAt.descendsFrom(batch), "term " + term + " committed after it was sealed");
    } else {
      require(batch.descendsFrom(tip), "term " + term + " forked");
      tip = batch;
    }
  }
}
