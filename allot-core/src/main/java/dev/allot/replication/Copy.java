package dev.allot.replication;

import com.google.common.collect.Comparators;
import dev.allot.codec.Codec;
import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Store;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard on this disk: its rows, and the footprints of its recent batches.
 *
 * <p>An exact copy holds the true value of every key before its cursor, and of every key in its
 * footprints, and no false row. A copy with no cursor is whole. A disk that holds nothing is a
 * whole copy of the empty shard.
 */
final class Copy {
  /** A copy that is no further behind than this is patched, and not copied again. */
  private static final int KEPT_FOOTPRINTS = 256;

  /** Footprints go in bulk, because many small range deletions slow a store's reads. */
  private static final int TRIMMED_AT_ONCE = 1024;

  private static final int KEPT_TERMS = 16;

  private final GroupCommit disk;
  private final Keys keys;
  private List<Position> starts = List.of(Position.ZERO);
  private long last;
  private long committed;
  private Position horizon = Position.ZERO;
  private Position vouched = Position.ZERO;
  private byte @Nullable [] cursor;
  private boolean stored;

  /** Stored only when it changes. The last index is that of the newest footprint. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Header(
      List<Position> starts, Position horizon, Position vouched, byte @Nullable [] cursor) {}

  Copy(GroupCommit disk, Keys keys) {
    this.disk = disk;
    this.keys = keys;
    byte[] bytes = disk.exists() ? disk.get(keys.header()) : null;
    if (bytes != null) {
      load(decode(bytes, Header.class));
    }
  }

  private void load(Header header) {
    stored = true;
    starts = header.starts();
    horizon = header.horizon();
    vouched = header.vouched();
    cursor = header.cursor();
    last = starts.getFirst().index();
    for (Store.Row newest : disk.scan(keys.footprint(Long.MAX_VALUE), keys.end(), 1, 1)) {
      last = Keys.indexOfFootprint(newest.key());
      committed = decode(newest.value(), Footprint.class).committed();
    }
  }

  Keys keys() {
    return keys;
  }

  long term() {
    return starts.getLast().term();
  }

  long last() {
    return last;
  }

  Position position() {
    return new Position(term(), last);
  }

  boolean whole() {
    return cursor == null;
  }

  /** The first key of the history that it still lacks. */
  byte @Nullable [] cursor() {
    return cursor;
  }

  CopyState state() {
    Position position = position();
    return new CopyState(
        new Lineage(starts, last),
        Comparators.max(horizon, position),
        Comparators.max(vouched, position),
        Math.clamp(committed, starts.getFirst().index(), last),
        whole());
  }

  Footprint footprint(long index) {
    byte[] bytes = disk.get(keys.footprint(index));
    if (bytes == null) {
      throw new DiskException("the store has lost the footprint of batch " + index, true, null);
    }
    return decode(bytes, Footprint.class);
  }

  /** Writes the next batch. */
  void append(long term, long ownersCommitted, List<Change> batch) {
    last++;
    if (term != term()) {
      starts = Stream.concat(starts.stream(), Stream.of(position(term))).toList();
      storeHeader();
    }
    List<Mutation> overwritten = new ArrayList<>(batch.size());
    for (Change change : batch) {
      disk.add(change.forwards());
      overwritten.add(change.backwards());
    }
    storeFootprint(last, new Footprint(ownersCommitted, overwritten));
  }

  /** Forgets old footprints. Call it only while no earlier set's disk could need them. */
  void trim() {
    long floor = starts.getFirst().index();
    if (starts.size() > 2 * KEPT_TERMS) {
      trimUpTo(starts.get(starts.size() - KEPT_TERMS).index());
    } else if (committed - floor > KEPT_FOOTPRINTS + TRIMMED_AT_ONCE) {
      trimUpTo(committed - KEPT_FOOTPRINTS);
    }
  }

  /** As {@link #trim}, for those of the committed batches up to an index. */
  void trimUpTo(long index) {
    long floor = starts.getFirst().index();
    long keepFrom = Math.min(committed, index);
    if (keepFrom > floor) {
      starts = new Lineage(starts, last).from(keepFrom).starts();
      disk.add(Mutation.deleteRange(keys.footprint(keepFrom), keys.footprint(floor)));
      storeHeader();
    }
  }

  /** Discards everything, to follow a source from this state on and fetch its history later. */
  void restartAt(Position floor) {
    Position before = state().vouched();
    drop();
    vouched = before;
    starts = List.of(floor);
    last = floor.index();
    cursor = floor.index() == 0 ? null : keys.start();
  }

  /**
   * Goes back to the state at {@code fork}, and from there along the source's lineage. It reads
   * only before it writes, so the two steps are atomic.
   */
  void patch(long fork, CopyState source, ShardMessage.Patch patch) {
    vouched = state().vouched();
    if (fork < last) {
      undoAfter(fork);
    }
    long index = fork;
    for (Footprint footprint : patch.footprints()) {
      storeFootprint(++index, footprint);
    }
    disk.addAll(patch.rows());
    starts = new Lineage(starts, last).joining(source.lineage(), fork, index).starts();
    last = index;
    horizon = source.position();
    if (horizon.equals(position())) {
      vouched = horizon;
    }
    storeHeader();
  }

  private void undoAfter(long fork) {
    List<Mutation> undo = new ArrayList<>();
    for (long index = last; index > fork; index--) {
      undo.addAll(footprint(index).overwritten().reversed());
    }
    disk.addAll(undo);
    disk.add(Mutation.deleteRange(keys.footprint(last), keys.footprint(fork)));
  }

  void addHistory(List<Mutation> rows, byte @Nullable [] next) {
    disk.addAll(rows);
    cursor = next;
    storeHeader();
  }

  /** Returns whether there was anything to delete. */
  boolean drop() {
    boolean dropped = stored;
    if (stored) {
      disk.add(Mutation.deleteRange(keys.start(), keys.end()));
    }
    stored = false;
    starts = List.of(Position.ZERO);
    horizon = Position.ZERO;
    vouched = Position.ZERO;
    last = 0;
    committed = 0;
    cursor = null;
    return dropped;
  }

  private Position position(long term) {
    return new Position(term, last);
  }

  private void storeFootprint(long index, Footprint footprint) {
    committed = footprint.committed();
    disk.add(Mutation.put(keys.footprint(index), Codec.PLAIN.encode(footprint)));
  }

  private void storeHeader() {
    stored = true;
    disk.add(
        Mutation.put(
            keys.header(), Codec.PLAIN.encode(new Header(starts, horizon, vouched, cursor))));
  }

  private static <T> T decode(byte[] bytes, Class<T> type) {
    try {
      return Codec.PLAIN.decode(bytes, type);
    } catch (UncheckedIOException e) {
      throw new DiskException("the store holds an unreadable " + type.getSimpleName(), true, e);
    }
  }
}
