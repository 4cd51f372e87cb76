package dev.allot.shard;

import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.replication.Change;
import dev.allot.replication.ShardLog;
import dev.allot.testkit.CopiedRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts the rows that are read, as a measure of a step's time. */
public final class MemoryLog implements ShardLog {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final Deque<Runnable> uncommitted = new ArrayDeque<>();
  public Room room = Room.AMPLE;
  public int rowsRead;
  public int largestBatchBytes;

  public void commit() {
    while (!uncommitted.isEmpty()) {
      uncommitted.remove().run();
    }
  }

  @Override
  public long term() {
    return 1;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    rowsRead++;
    return rows.get(key);
  }

  @Override
  public List<Store.Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
    List<Store.Row> found = new ArrayList<>();
    long bytes = 0;
    for (Map.Entry<byte[], byte[]> row : rows.subMap(from, to).entrySet()) {
      if (found.size() >= maxRows || bytes >= maxBytes) {
        break;
      }
      found.add(new Store.Row(row.getKey(), row.getValue()));
      bytes += row.getValue().length;
    }
    rowsRead += found.size();
    return found;
  }

  @Override
  public void append(List<Change> changes, Runnable onCommitted) {
    changes.forEach(change -> rows.compute(change.key(), (_, _) -> change.after()));
    largestBatchBytes = Math.max(largestBatchBytes, changes.stream().mapToInt(Change::bytes).sum());
    uncommitted.add(onCommitted);
  }

  @Override
  public Store.Snapshot snapshot(byte[] from, byte[] to) {
    return new CopiedRows(scan(from, to, Integer.MAX_VALUE, Integer.MAX_VALUE), uncommitted::add);
  }

  @Override
  public @Nullable List<Store.Row> peek(Store.Read read) {
    return read.with(this::get, this::scan);
  }

  @Override
  public void warm(List<Store.Read> reads, Runnable then) {
    then.run();
  }

  @Override
  public void fetch(List<byte[]> keys, Consumer<List<Store.Row>> onFound) {
    List<Store.Row> found =
        keys.stream()
            .filter(rows::containsKey)
            .map(key -> new Store.Row(key, rows.get(key)))
            .toList();
    uncommitted.add(() -> onFound.accept(found));
  }

  @Override
  public boolean live() {
    return true;
  }

  @Override
  public Room room() {
    return room;
  }

  @Override
  public @Nullable String fullDisk() {
    return null;
  }

  @Override
  public void quarantine(RuntimeException error) {
    throw error;
  }

  @Override
  public boolean writable() {
    return true;
  }
}
