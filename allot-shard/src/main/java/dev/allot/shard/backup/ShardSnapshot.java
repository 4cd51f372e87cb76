package dev.allot.shard.backup;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard's rows as they were at one moment, read a page at a time while the shard goes on. */
final class ShardSnapshot {
  /** The loop copies a page a few times, and no start should wait long for that. */
  private static final int PAGE_BYTES = 256 << 10;

  /** A page must fit in a request, and a row may be larger than that. */
  static final int MOST_OF_A_VALUE = 4 << 20;

  private final Store.Snapshot source;
  private final int shard;
  private final long id;

  private final Deque<Store.Row> scanned = new ArrayDeque<>();
  private final List<Consumer<@Nullable Encoded>> readers = new ArrayList<>();

  private boolean ended;
  private int pages;
  private @Nullable Encoded latest;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Encoded(byte[] page, boolean last) {}

  ShardSnapshot(Store.Snapshot source, int shard, long id) {
    this.source = source;
    this.shard = shard;
    this.id = id;
  }

  void close() {
    source.close();
  }

  /** It has the next page, and the last one in case its answer was lost. */
  boolean has(int page) {
    return page == pages ? latest == null || !latest.last() : page == pages - 1;
  }

  /** Answers with null if the store has dropped the snapshot. */
  void read(int page, Consumer<@Nullable Encoded> reader) {
    if (page < pages) {
      reader.accept(requireNonNull(latest));
      return;
    }
    readers.add(reader);
    if (ended || !scanned.isEmpty()) {
      endPage();
    } else if (readers.size() == 1) {
      source.next(PAGE_BYTES, this::takeIn);
    }
  }

  private void takeIn(@Nullable List<Store.Row> rows) {
    if (rows == null) {
      answer(null);
      return;
    }
    ended = rows.isEmpty();
    if (ended) {
      close();
    }
    scanned.addAll(rows);
    endPage();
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
    boolean last = ended && scanned.isEmpty();
    Encoded page =
        new Encoded(BackupCodec.encode(new SnapshotPage(shard, id, pages++, last, rows)), last);
    latest = page;
    answer(page);
  }

  private void answer(@Nullable Encoded page) {
    List<Consumer<@Nullable Encoded>> due = List.copyOf(readers);
    readers.clear();
    due.forEach(reader -> reader.accept(page));
  }
}
