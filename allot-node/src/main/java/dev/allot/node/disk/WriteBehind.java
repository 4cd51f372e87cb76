package dev.allot.node.disk;

import dev.allot.env.Mutation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes that the loop has made and the database has not yet synced. Inserting them would cost a
 * busy loop a fifth of its time, and may stall, so the sync thread does it and reads look here too.
 */
final class WriteBehind {
  private Writes open = new Writes();
  private Writes taken = new Writes();

  synchronized void add(List<Mutation> mutations) {
    open.inOrder.addAll(mutations);
  }

  /** The last write to a key, which may be a range's deletion, or null if the database has it. */
  synchronized @Nullable Mutation latest(byte[] key) {
    Mutation newest = open.latest(key);
    return newest != null ? newest : taken.latest(key);
  }

  /** The writes to keys from {@code from} up to {@code to}. */
  synchronized Overlay within(byte[] from, byte[] to) {
    return new Overlay(
        Stream.concat(taken.inOrder.stream(), open.inOrder.stream())
            .filter(mutation -> overlaps(mutation, from, to))
            .toList());
  }

  /** What was added since the last call. It can be read here until {@link #forgetTaken}. */
  synchronized List<Mutation> take() {
    List<Mutation> added = open.inOrder;
    if (taken.inOrder.isEmpty()) {
      taken = open;
    } else {
      taken.inOrder.addAll(added);
    }
    open = new Writes();
    return added;
  }

  /** All that was taken and not forgotten, for the thread that takes. */
  synchronized List<Mutation> taken() {
    return taken.inOrder;
  }

  /** The new writes must have the same effect. */
  synchronized void replaceTaken(List<Mutation> mutations) {
    taken = new Writes();
    taken.inOrder.addAll(mutations);
  }

  synchronized void forgetTaken() {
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
        row = Overlay.deletes(ranges.get(i), key) ? ranges.get(i) : null;
      }
      return row;
    }

    private void index(Mutation mutation) {
      if (mutation.until() == null) {
        rows.put(ByteBuffer.wrap(mutation.key()), mutation);
      } else {
        rows.values().removeIf(row -> Overlay.deletes(mutation, row.key()));
        ranges.add(mutation);
      }
    }
  }
}
