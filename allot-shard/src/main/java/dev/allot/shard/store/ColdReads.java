package dev.allot.shard.store;

import dev.allot.env.Store;
import dev.allot.replication.Change;
import dev.allot.replication.ShardLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the loop from waiting for the disk. Reads are first rehearsed on what the store has in
 * memory. One that misses ends the rehearsal, which is repeated once other threads have read its
 * rows. Outside a rehearsal, a read waits. See journal/cold-reads.md.
 */
public final class ColdReads {
  /** The store may forget rows as fast as it reads them, so the try after this one waits. */
  private static final int MOST_REHEARSALS = 24;

  /** Beyond this a read waits, which slows the peer to the pace of its disk. */
  private static final int MOST_WAITING = 2_000;

  /** A shard's part of a thousand busy jobs, whose requests each read eight rows. */
  private static final int MOST_BYTES_KEPT = 256 << 10;

  private static final long BYTES_OF_AN_ENTRY = 200;

  private static final class Miss extends RuntimeException {
    Miss() {
      super(null, null, false, false);
    }
  }

  public final AbsentRows absent;

  private final ShardLog log;
  private final Consumer<Runnable> guard;

  /** What the latest rehearsals found, as it is now. The least recently used comes first. */
  private final SequencedMap<ByteBuffer, List<Store.Row>> found =
      new LinkedHashMap<>(16, 0.75f, true);

  private long foundBytes;

  /** Null outside a rehearsal. */
  private @Nullable List<Store.Read> missed;

  private int waiting;

  ColdReads(ShardLog log, Consumer<Runnable> guard) {
    this.log = log;
    this.guard = guard;
    absent = new AbsentRows(log);
  }

  /**
   * Gives {@code then} what {@code reads} has found: at once if that needs no disk, and else in a
   * later turn. {@code reads} may be cut short and repeated, so it must change nothing.
   */
  public <T extends @Nullable Object> void then(Supplier<T> reads, Consumer<T> then) {
    attempt(reads, then, MOST_REHEARSALS);
  }

  /** The same, for work that changes something, and then repeats those reads itself. */
  public void before(Runnable reads, Runnable work) {
    then(
        () -> {
          reads.run();
          return true;
        },
        _ -> work.run());
  }

  /**
   * For a chore that comes again anyway. If it answers false, it has begun to read the rows. It
   * keeps none.
   */
  public boolean inMemory(Runnable reads) {
    List<Store.Read> misses = rehearse(reads);
    found.clear();
    foundBytes = 0;
    readAhead(misses);
    return misses.isEmpty();
  }

  /** Has rows read that will soon be needed. */
  public void readAhead(List<Store.Read> reads) {
    if (!reads.isEmpty() && waiting < MOST_WAITING) {
      warm(reads, () -> {});
    }
  }

  /** Goes on after an item has missed, so that one trip to the disk serves them all. */
  public <T> void forEach(Iterable<T> items, Consumer<T> reads) {
    Miss last = null;
    for (T item : items) {
      try {
        reads.accept(item);
      } catch (Miss miss) {
        last = miss;
      }
    }
    if (last != null) {
      throw last;
    }
  }

  /** Runs work that must not be cut short, even within a rehearsal. */
  public void whole(Runnable work) {
    List<Store.Read> outer = missed;
    missed = null;
    try {
      work.run();
    } finally {
      missed = outer;
    }
  }

  private <T extends @Nullable Object> void attempt(
      Supplier<T> reads, Consumer<T> then, int tries) {
    guard.accept(
        () -> {
          List<T> result = new ArrayList<>(1);
          List<Store.Read> misses = List.of();
          if (tries > 0 && waiting < MOST_WAITING) {
            misses = rehearse(() -> result.add(reads.get()));
          } else {
            result.add(reads.get());
          }
          if (misses.isEmpty()) {
            then.accept(result.getFirst());
          } else {
            warm(misses, () -> attempt(reads, then, tries - 1));
          }
          trim();
        });
  }

  private List<Store.Read> rehearse(Runnable reads) {
    List<Store.Read> misses = new ArrayList<>();
    missed = misses;
    try {
      reads.run();
    } catch (Miss _) {
      // It is among the misses.
    } finally {
      missed = null;
    }
    return misses;
  }

  private void warm(List<Store.Read> reads, Runnable then) {
    waiting++;
    log.warm(
        reads,
        () -> {
          waiting--;
          then.run();
        });
  }

  boolean rehearsing() {
    return missed != null;
  }

  /** Call it whenever the log is written. */
  void written(List<Change> changes) {
    absent.written(changes);
    for (Change change : changes) {
      if (found.containsKey(ByteBuffer.wrap(change.key()))) {
        byte[] value = change.after();
        keep(change.key(), value == null ? List.of() : List.of(new Store.Row(change.key(), value)));
      }
    }
    trim();
  }

  private void keep(byte[] key, List<Store.Row> rows) {
    List<Store.Row> before = found.put(ByteBuffer.wrap(key), rows);
    foundBytes += bytesOf(rows) - (before == null ? 0 : bytesOf(before));
  }

  /** Not between a rehearsal and its work, which would read the rows again. */
  private void trim() {
    while (foundBytes > MOST_BYTES_KEPT) {
      foundBytes -= bytesOf(found.pollFirstEntry().getValue());
    }
  }

  private static long bytesOf(List<Store.Row> rows) {
    return BYTES_OF_AN_ENTRY + (rows.isEmpty() ? 0 : rows.getFirst().value().length);
  }

  byte @Nullable [] get(byte[] key) {
    if (absent.has(key)) {
      return null;
    }
    List<Store.Row> rows = found.get(ByteBuffer.wrap(key));
    if (rows == null && missed == null) {
      return log.get(key);
    } else if (rows == null) {
      rows = read(Store.Read.of(key));
      keep(key, rows);
    }
    return rows.isEmpty() ? null : rows.getFirst().value();
  }

  List<Store.Row> read(Store.Read read) {
    if (missed == null) {
      return read.with(log::get, log::scan);
    }
    List<Store.Row> rows = log.peek(read);
    if (rows == null) {
      missed.add(read);
      throw new Miss();
    }
    return rows;
  }
}
