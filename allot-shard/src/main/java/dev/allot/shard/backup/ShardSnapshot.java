package dev.allot.shard.backup;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Mutation;
import dev.allot.env.Store;
import dev.allot.replication.Change;
import dev.allot.replication.ShardLog;
import dev.allot.shard.store.RowKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's rows as they were at one moment, read a page at a time while the shard goes on. It
 * scans the present rows, and keeps the old value of each that changes before the scan has passed
 * it.
 */
final class ShardSnapshot {
  /** The loop copies a page a few times, and no start should wait long for that. */
  private static final int PAGE_BYTES = 256 << 10;

  /** A page must fit in a request, and a row may be larger than that. */
  private static final int MOST_OF_A_VALUE = 4 << 20;

  private static final int BYTES_PER_ENTRY = 100;

  private final ShardLog log;
  private final int shard;
  private final long id;

  /** What each row that has changed held at that moment. */
  private final NavigableMap<byte[], Mutation> overwritten = new TreeMap<>(Arrays::compareUnsigned);

  private final Deque<Store.Row> scanned = new ArrayDeque<>();
  private final List<Consumer<Encoded>> readers = new ArrayList<>();

  /** Null once the scan has ended. */
  private byte @Nullable [] from = RowKeys.beforeAll();

  private long heldBytes;
  private int pages;
  private @Nullable Encoded latest;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Encoded(byte[] page, boolean last) {}

  ShardSnapshot(ShardLog log, int shard, long id) {
    this.log = log;
    this.shard = shard;
    this.id = id;
  }

  /** Call it before the log takes the changes. */
  void preserve(List<Change> changes) {
    for (Change change : changes) {
      if (from != null
          && Arrays.compareUnsigned(change.key(), from) >= 0
          && overwritten.putIfAbsent(change.key(), change.backwards()) == null) {
        heldBytes += bytesOf(change.backwards());
      }
    }
  }

  long heldBytes() {
    return heldBytes;
  }

  /** It has the next page, and the last one in case its answer was lost. */
  boolean has(int page) {
    return page == pages ? latest == null || !latest.last() : page == pages - 1;
  }

  void read(int page, Consumer<Encoded> reader) {
    if (page < pages) {
      reader.accept(requireNonNull(latest));
      return;
    }
    readers.add(reader);
    if (from == null || !scanned.isEmpty()) {
      endPage();
    } else if (readers.size() == 1) {
      log.fetchRange(
          from,
          RowKeys.afterAll(),
          PAGE_BYTES,
          rows -> {
            takeIn(rows);
            endPage();
          });
    }
  }

  private void takeIn(List<Store.Row> present) {
    for (Store.Row row : present) {
      if (!takeOverwrittenUpTo(row.key())) {
        scanned.add(row);
      }
    }
    if (present.isEmpty()) {
      takeOverwrittenUpTo(RowKeys.afterAll());
    }
    from = present.isEmpty() ? null : RowKeys.justAfter(present.getLast().key());
  }

  /** Answers whether that very key was among them. */
  private boolean takeOverwrittenUpTo(byte[] key) {
    boolean found = false;
    while (!overwritten.isEmpty() && Arrays.compareUnsigned(overwritten.firstKey(), key) <= 0) {
      Mutation old = overwritten.pollFirstEntry().getValue();
      heldBytes -= bytesOf(old);
      found = Arrays.equals(old.key(), key);
      if (old.value() != null) {
        scanned.add(new Store.Row(old.key(), old.value()));
      }
    }
    return found;
  }

  private void endPage() {
    List<Store.Row> rows = new ArrayList<>();
    for (int bytes = 0; bytes < PAGE_BYTES && !scanned.isEmpty(); ) {
      Store.Row row = scanned.remove();
      byte[] value = row.value();
      if (value.length > MOST_OF_A_VALUE) {
        scanned.addFirst(
            new Store.Row(row.key(), Arrays.copyOfRange(value, MOST_OF_A_VALUE, value.length)));
        row = new Store.Row(row.key(), Arrays.copyOf(value, MOST_OF_A_VALUE));
      }
      rows.add(row);
      bytes += row.key().length + value.length;
    }
    boolean last = from == null && scanned.isEmpty();
    Encoded page =
        new Encoded(BackupCodec.encode(new SnapshotPage(shard, id, pages++, last, rows)), last);
    latest = page;
    List<Consumer<Encoded>> due = List.copyOf(readers);
    readers.clear();
    due.forEach(reader -> reader.accept(page));
  }

  private static int bytesOf(Mutation old) {
    return BYTES_PER_ENTRY + old.key().length + (old.value() == null ? 0 : old.value().length);
  }
}
