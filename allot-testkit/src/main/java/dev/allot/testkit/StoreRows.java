package dev.allot.testkit;

import dev.allot.env.Mutation;
import dev.allot.env.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store's rows, with what it takes to undo the writes that are not yet synced. */
final class StoreRows {
  private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  private final ArrayDeque<Write> unsynced = new ArrayDeque<>();

  private long writes;

  byte @Nullable [] get(byte[] key) {
    return rows.get(key);
  }

  List<Store.Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
    List<Store.Row> found = new ArrayList<>();
    long bytes = 0;
    for (Map.Entry<byte[], byte[]> row : range(from, to).entrySet()) {
      if (found.size() >= maxRows || bytes >= maxBytes) {
        break;
      }
      found.add(new Store.Row(row.getKey(), row.getValue()));
      bytes += row.getKey().length + row.getValue().length;
    }
    return found;
  }

  void write(List<Mutation> mutations) {
    List<Mutation> before = new ArrayList<>(mutations.size());
    for (Mutation mutation : mutations) {
      byte[] until = mutation.until();
      if (until == null) {
        before.add(new Mutation(mutation.key(), set(mutation), null));
      } else {
        Map<byte[], byte[]> doomed = range(mutation.key(), until);
        doomed.forEach((key, value) -> before.add(Mutation.put(key, value)));
        doomed.clear();
      }
    }
    unsynced.add(new Write(List.copyOf(mutations), before));
    writes++;
  }

  /** How many writes have been made. */
  long writes() {
    return writes;
  }

  int unsyncedWrites() {
    return unsynced.size();
  }

  void markSynced(long upToWrites, Consumer<List<Mutation>> onDurable) {
    while (writes - unsynced.size() < upToWrites) {
      onDurable.accept(unsynced.remove().mutations());
    }
  }

  /** Undoes the latest writes. */
  void lose(int latestWrites) {
    for (int i = 0; i < latestWrites; i++) {
      unsynced.removeLast().undo().reversed().forEach(this::set);
      writes--;
    }
  }

  /** The value that the worst crash would leave. */
  byte @Nullable [] getSynced(byte[] key) {
    for (Write write : unsynced) {
      for (Mutation old : write.undo()) {
        if (Arrays.equals(old.key(), key)) {
          return old.value();
        }
      }
    }
    return rows.get(key);
  }

  /** The rows that the worst crash would leave. */
  StoreRows copySynced() {
    StoreRows copy = new StoreRows();
    copy.rows.putAll(rows);
    copy.unsynced.addAll(unsynced);
    copy.writes = writes;
    copy.lose(unsynced.size());
    return copy;
  }

  private Map<byte[], byte[]> range(byte[] from, byte[] to) {
    return Arrays.compareUnsigned(from, to) < 0
        ? rows.subMap(from, to)
        : new TreeMap<>(Arrays::compareUnsigned);
  }

  private byte @Nullable [] set(Mutation mutation) {
    byte[] value = mutation.value();
    return value == null ? rows.remove(mutation.key()) : rows.put(mutation.key(), value);
  }

  private record Write(List<Mutation> mutations, List<Mutation> undo) {}
}
