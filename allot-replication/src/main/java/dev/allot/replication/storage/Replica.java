package dev.allot.replication.storage;

import com.google.common.collect.Comparators;
import dev.allot.codec.Codec;
import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Store;
import dev.allot.replication.Change;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.state.Lineage;
import dev.allot.replication.state.Position;
import dev.allot.replication.state.ReplicaState;
import dev.allot.replication.state.UndoRecord;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard on this disk: its rows, and the undo records of its recent batches.
 *
 * <p>An exact replica holds the true value of every key before its cursor, and of every key in its
 * undo records, and no false row. A replica with no cursor is whole. A disk that holds nothing is a
 * whole copy of the empty shard.
 */
public final class Replica {
  /** A copy that is no further behind than this is patched, and not copied again. */
  private static final int KEPT_UNDO_RECORDS = 256;

  /** Undo records go in bulk, because many small range deletions slow a store's reads. */
  private static final int TRIMMED_AT_ONCE = 1024;

  private static final int KEPT_TERMS = 16;

  private final GroupCommit disk;
  private final StoreKeys keys;
  private List<Position> starts = List.of(Position.ZERO);
  private long last;
  private long committed;
  private Position horizon = Position.ZERO;
  private Position vouched = Position.ZERO;
  private byte @Nullable [] cursor;
  private boolean stored;
  private long undoBytesWritten;

  /** Stored only when it changes. The last index is that of the newest undo record. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Header(
      List<Position> starts, Position horizon, Position vouched, byte @Nullable [] cursor) {}

  public Replica(GroupCommit disk, StoreKeys keys) {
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
    for (Store.Row newest : disk.scan(keys.undoRecord(Long.MAX_VALUE), keys.end(), 1, 1)) {
      last = StoreKeys.indexOfUndoRecord(newest.key());
      committed = decode(newest.value(), UndoRecord.class).committed();
    }
  }

  public StoreKeys keys() {
    return keys;
  }

  public long term() {
    return starts.getLast().term();
  }

  public long last() {
    return last;
  }

  public Position position() {
    return new Position(term(), last);
  }

  public boolean whole() {
    return cursor == null;
  }

  /** The first key of the history that it still lacks. */
  public byte @Nullable [] cursor() {
    return cursor;
  }

  public ReplicaState state() {
    Position position = position();
    return new ReplicaState(
        new Lineage(starts, last),
        Comparators.max(horizon, position),
        Comparators.max(vouched, position),
        Math.clamp(committed, starts.getFirst().index(), last),
        whole());
  }

  /** Since it was loaded. */
  public long undoBytesWritten() {
    return undoBytesWritten;
  }

  public UndoRecord undoRecord(long index) {
    UndoRecord found = undoRecord(disk::get, index);
    if (found == null) {
      throw new DiskException("the store has lost the undo record of batch " + index, true, null);
    }
    return found;
  }

  /** It may be called beside the loop, where the record may just have been trimmed. */
  public @Nullable UndoRecord undoRecord(Store.Reader rows, long index) {
    byte[] bytes = rows.get(keys.undoRecord(index));
    return bytes == null ? null : decode(bytes, UndoRecord.class);
  }

  /** Writes the next batch. */
  public void append(long term, long ownersCommitted, List<Change> batch) {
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
    storeUndoRecord(last, new UndoRecord(ownersCommitted, overwritten));
  }

  /** Forgets old undo records. Call it only while no earlier set's disk could need them. */
  public void trim() {
    long floor = starts.getFirst().index();
    if (starts.size() > 2 * KEPT_TERMS) {
      trimUpTo(starts.get(starts.size() - KEPT_TERMS).index());
    } else if (committed - floor > KEPT_UNDO_RECORDS + TRIMMED_AT_ONCE) {
      trimUpTo(committed - KEPT_UNDO_RECORDS);
    }
  }

  /** As {@link #trim}, for those of the committed batches up to an index. */
  public void trimUpTo(long index) {
    long floor = starts.getFirst().index();
    long keepFrom = Math.min(committed, index);
    if (keepFrom > floor) {
      starts = new Lineage(starts, last).from(keepFrom).starts();
      disk.add(Mutation.deleteRange(keys.undoRecord(keepFrom), keys.undoRecord(floor)));
      storeHeader();
    }
  }

  /** Discards everything, to follow a source from this state on and fetch its history later. */
  public void restartAt(Position floor) {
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
  public void patch(long fork, ReplicaState source, ShardMessage.Patch patch) {
    vouched = state().vouched();
    if (fork < last) {
      undoAfter(fork);
    }
    long index = fork;
    for (UndoRecord undoRecord : patch.undoRecords()) {
      storeUndoRecord(++index, undoRecord);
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
      undo.addAll(undoRecord(index).overwritten().reversed());
    }
    disk.addAll(undo);
    disk.add(Mutation.deleteRange(keys.undoRecord(last), keys.undoRecord(fork)));
  }

  /** Takes rows as they were at an index of its lineage, but for those that have changed since. */
  public void addHistory(long at, List<Mutation> rows, byte @Nullable [] next) {
    Set<byte[]> changed = new TreeSet<>(Arrays::compareUnsigned);
    for (long index = at + 1; index <= last; index++) {
      undoRecord(index).overwritten().forEach(row -> changed.add(row.key()));
    }
    disk.addAll(
        changed.isEmpty()
            ? rows
            : rows.stream().filter(row -> !changed.contains(row.key())).toList());
    cursor = next;
    storeHeader();
  }

  /** Returns whether there was anything to delete. */
  public boolean drop() {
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

  private void storeUndoRecord(long index, UndoRecord undoRecord) {
    committed = undoRecord.committed();
    byte[] bytes = Codec.PLAIN.encode(undoRecord);
    undoBytesWritten += bytes.length;
    disk.add(Mutation.put(keys.undoRecord(index), bytes));
  }

  private void storeHeader() {
    stored = true;
    disk.add(
        Mutation.put(
            keys.header(), Codec.PLAIN.encode(new Header(starts, horizon, vouched, cursor))));
  }

  static <T> T decode(byte[] bytes, Class<T> type) {
    try {
      return Codec.PLAIN.decode(bytes, type);
    } catch (UncheckedIOException e) {
      throw new DiskException(
          "the store holds an unreadable " + type.getSimpleName(), !Codec.isOfALaterLevel(e), e);
    }
  }
}
