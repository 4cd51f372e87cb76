package dev.allot.node.disk;

import dev.allot.env.Mutation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes that the loop has made and the database has not yet taken. Inserting them would cost a
 * busy loop a fifth of its time, and nothing waits for them but a sync, so the sync thread does it.
 */
final class WriteBehind {
  private final Consumer<List<Mutation>> database;

  /** Held while the database takes writes, which keeps them in order. */
  private final Object applying = new Object();

  private Writes open = new Writes();
  private Writes taken = new Writes();

  WriteBehind(Consumer<List<Mutation>> database) {
    this.database = database;
  }

  synchronized void add(List<Mutation> mutations) {
    open.inOrder.addAll(mutations);
  }

  /** The last write to a key, which may be a range's deletion, or null if the database has it. */
  synchronized @Nullable Mutation latest(byte[] key) {
    Mutation newest = open.latest(key);
    return newest != null ? newest : taken.latest(key);
  }

  /** Whether the database lacks a write to some key from {@code from} up to {@code to}. */
  synchronized boolean touches(byte[] from, byte[] to) {
    return open.touches(from, to) || taken.touches(from, to);
  }

  /** Returns once the database has all that was added before. Any thread may call it. */
  void apply() {
    synchronized (applying) {
      List<Mutation> mutations = take();
      if (!mutations.isEmpty()) {
        database.accept(mutations);
        forgetTaken();
      }
    }
  }

  /** Drops what is left. When it returns, no thread is writing to the database. */
  void discard() {
    synchronized (applying) {
      take();
      forgetTaken();
    }
  }

  private synchronized List<Mutation> take() {
    // What a failed write left goes first, so that the database never gets writes after a gap.
    if (taken.inOrder.isEmpty()) {
      taken = open;
    } else {
      taken.inOrder.addAll(open.inOrder);
    }
    open = new Writes();
    return taken.inOrder;
  }

  private synchronized void forgetTaken() {
    taken = new Writes();
  }

  private static boolean overlaps(Mutation mutation, byte[] from, byte[] to) {
    boolean reachesFrom =
        mutation.until() == null
            ? Arrays.compareUnsigned(mutation.key(), from) >= 0
            : Arrays.compareUnsigned(mutation.until(), from) > 0;
    return reachesFrom && Arrays.compareUnsigned(mutation.key(), to) < 0;
  }

  /** Indexed only when read, as a replica that owns no shard reads nothing. */
  private static final class Writes {
    final List<Mutation> inOrder = new ArrayList<>();
    private final Map<ByteBuffer, Mutation> rows = new HashMap<>();
    private final List<Mutation> ranges = new ArrayList<>();
    private int indexed;

    @Nullable Mutation latest(byte[] key) {
      while (indexed < inOrder.size()) {
        index(inOrder.get(indexed++));
      }
      Mutation row = rows.isEmpty() ? null : rows.get(ByteBuffer.wrap(key));
      for (int i = 0; row == null && i < ranges.size(); i++) {
        row = deletes(ranges.get(i), key) ? ranges.get(i) : null;
      }
      return row;
    }

    boolean touches(byte[] from, byte[] to) {
      return inOrder.stream().anyMatch(mutation -> overlaps(mutation, from, to));
    }

    private void index(Mutation mutation) {
      if (mutation.until() == null) {
        rows.put(ByteBuffer.wrap(mutation.key()), mutation);
      } else {
        rows.values().removeIf(row -> deletes(mutation, row.key()));
        ranges.add(mutation);
      }
    }

    private static boolean deletes(Mutation range, byte[] key) {
      return Arrays.compareUnsigned(range.key(), key) <= 0
          && Arrays.compareUnsigned(key, range.until()) < 0;
    }
  }
}
