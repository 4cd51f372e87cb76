package dev.allot.node.disk;

import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.log.Log;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;

/**
 * Where a store's rows are: in the database, and while the disk is full in memory and in the {@link
 * Reserve}. The {@link RedoLog} repeats what the database has not synced. The synchronized methods
 * wait for the disk, and are the sync thread's. A read waits for them only while the database is
 * opened again.
 */
final class Backend {
  private static final long RETRY_NANOS = Duration.ofSeconds(2).toNanos();

  /** So that reads wait for openings that fail a tenth of the time at most. */
  private static final int RESTS_PER_TRY = 9;

  /** So that a quiet store's redo log does not keep rows that were deleted long ago. */
  private static final long REDO_LIFE_NANOS = Duration.ofMinutes(30).toNanos();

  private final Path folder;
  private final Space.Gauge gauge;
  private final long diskBytes;
  private final Log log;
  private final Reserve reserve;
  private final RedoLog redo;
  private final long sequenceFound;
  private final long sequenceSynced;
  private final WriteBehind behind = new WriteBehind();
  private final Compactor compactor;

  /** Keeps a reader's database open. It is taken alone only to close that. */
  private final ReadWriteLock reading = new ReentrantReadWriteLock();

  private volatile Database database;
  private volatile Room room = Room.AMPLE;

  /** Why the database is closed for good, if it is. */
  private volatile @Nullable DiskException closed;

  private boolean writable;

  /** Until a new write is stored with what was found, a restart must find the tear again. */
  private boolean torn;

  private long retryAtNanos = System.nanoTime();
  private long redoMadeAtNanos = System.nanoTime();

  /** An existing store is only read until the first {@link #tend}, so damage is seen untouched. */
  Backend(Path folder, Space.Gauge gauge, Log log) {
    this.folder = folder;
    this.gauge = gauge;
    diskBytes = gauge.read().totalBytes();
    this.log = log;
    compactor = new Compactor(gauge, log);
    reserve = new Reserve(folder);
    redo = new RedoLog(folder);
    List<Mutation> reserved = reserve.read();
    RedoLog.Lap lap = redo.read();
    sequenceSynced = SyncMark.read(folder);
    boolean fresh = reserved.isEmpty() && lap.writes().isEmpty() && sequenceSynced == 0;
    database =
        fresh ? Database.openToWrite(folder, diskBytes) : Database.openToRead(folder, diskBytes);
    writable = fresh;
    if (lap.continues(database.sequence())) {
      behind.add(lap.writes());
      sequenceFound = lap.to();
    } else {
      sequenceFound = database.sequence();
    }
    behind.add(reserved);
    behind.take();
    torn = tear() != null;
  }

  /** Says how its log ends early, or is null if it holds every write that was synced. */
  @Nullable String tear() {
    return sequenceFound < sequenceSynced
        ? "its log ends at write %d, but %d were synced".formatted(sequenceFound, sequenceSynced)
        : null;
  }

  /** It may be closed at any time. */
  Database database() {
    return database;
  }

  Room room() {
    return room;
  }

  byte @Nullable [] get(byte[] key) {
    Mutation pending = behind.latest(key);
    return pending == null ? read(rows -> rows.get(key)) : pending.value();
  }

  List<Store.Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
    Overlay newer = behind.within(from, to);
    return read(rows -> rows.scan(from, to, maxRows, maxBytes, newer, null));
  }

  @Nullable List<Store.Row> peek(Store.Read read) {
    if (read.to() == null && behind.latest(read.from()) != null) {
      return read.with(this::get, this::scan);
    }
    Overlay newer = read.to() == null ? null : behind.within(read.from(), read.to());
    return this.<@Nullable List<Store.Row>>read(
        rows -> newer == null ? rows.peek(read.from()) : rows.peek(read, newer));
  }

  /**
   * Call it from the thread that writes. The database may have some of the newer writes already.
   */
  Frozen freeze(byte[] from, byte[] to) {
    Overlay newer = behind.within(from, to);
    return read(rows -> new Frozen(rows.takeSnapshot(), newer, from, to));
  }

  /**
   * A range of rows as it was, to be read once through. It ends with that opening of the database.
   */
  final class Frozen {
    private final Snapshot snapshot;
    private final Overlay newer;
    private final byte[] to;
    private byte[] from;

    private Frozen(Snapshot snapshot, Overlay newer, byte[] from, byte[] to) {
      this.snapshot = snapshot;
      this.newer = newer;
      this.from = from;
      this.to = to;
    }

    synchronized @Nullable List<Store.Row> next(int maxBytes) {
      List<Store.Row> found =
          Backend.this.<@Nullable List<Store.Row>>read(
              rows ->
                  rows.has(snapshot)
                      ? rows.scan(from, to, Integer.MAX_VALUE, maxBytes, newer, snapshot)
                      : null);
      if (found != null && !found.isEmpty()) {
        from = Arrays.copyOf(found.getLast().key(), found.getLast().key().length + 1);
      }
      return found;
    }

    synchronized void release() {
      var _ = read(rows -> rows.releaseSnapshot(snapshot));
    }
  }

  void write(List<Mutation> mutations) {
    behind.add(mutations);
  }

  /** Makes every earlier write durable, and says so before the database takes its time over it. */
  synchronized void persist(Runnable onDurable) {
    checkOpen();
    List<Mutation> added = behind.take();
    if (added.isEmpty()) {
      onDurable.run();
      return;
    }
    byte[] encoded = EncodedWrites.encode(added);
    if (writable && !redo.fits(encoded)) {
      unlessFull(this::endLap);
    }
    if (writable && redo.fits(encoded) && unlessFull(() -> log(encoded))) {
      onDurable.run();
      unlessFull(() -> insertTaken(encoded));
      return;
    }
    if (writable) {
      unlessFull(this::writeTaken);
    }
    if (!writable) {
      appendToReserve(added);
    }
    onDurable.run();
  }

  private void log(byte[] encoded) {
    long sequence = database.sequence();
    redo.append(sequence, encoded);
    database.markDurable(sequence + EncodedWrites.count(encoded));
  }

  private void insertTaken(byte[] encoded) {
    database.insert(encoded);
    behind.forgetTaken();
  }

  private void endLap() {
    if (!redo.isEmpty()) {
      database.sync();
      redo.rewind();
    }
  }

  private void appendToReserve(List<Mutation> added) {
    reserve.append(added);
    if (reserve.worthCompacting(added)) {
      compactReserve();
    }
    setRoom(reserve.room(), gauge.read());
  }

  /** A running task writes for as long as it runs, but each write outdates an earlier one. */
  private void compactReserve() {
    List<Mutation> net = new Overlay(behind.taken()).netEffect();
    if (reserve.replace(net)) {
      behind.replaceTaken(net);
    }
  }

  /** Measures the disk, and does whatever there is room for. */
  synchronized void tend() {
    checkOpen();
    Space space = gauge.read();
    if (!writable && space.fitsATable() && System.nanoTime() - retryAtNanos >= 0) {
      long startNanos = System.nanoTime();
      if (!unlessFull(this::resume)) {
        retryAtNanos += RESTS_PER_TRY * (System.nanoTime() - startNanos);
      }
      checkOpen();
    }
    if (writable) {
      unlessFull(() -> database.fitInto(space.freeBytes()));
    }
    if (writable && !torn) {
      unlessFull(this::tendRedo);
    }
    setRoom(
        writable
            ? space.room(room, database.tableBytes(), compactor.freeBytesAfter())
            : reserve.room(),
        space);
    if (writable) {
      reserve.grow();
      compactor.runIfDue(database, room);
    }
  }

  private void tendRedo() {
    if (System.nanoTime() - redoMadeAtNanos > REDO_LIFE_NANOS) {
      endLap();
      redo.discard();
      redoMadeAtNanos = System.nanoTime();
    }
    redo.grow();
  }

  /**
   * The writes of the logs may be in the database already. Repeating them in order does no harm.
   */
  private void resume() {
    withoutReaders(this::openToWrite);
    if (redo.read().from() > database.sequence()) {
      redo.discard(); // It follows a tear, and new writes would close the gap.
    }
    if (!torn) {
      writeTaken();
    }
    if (reserve.isEmpty()) {
      // If its last clearing failed to sync, a power cut would bring back outdated writes.
      reserve.clear();
    }
    redo.close();
    writable = true;
  }

  /** If that fails, it is opened to be read. */
  private void openToWrite() {
    checkOpen();
    database.close();
    try {
      database = Database.openToWrite(folder, diskBytes);
    } catch (DiskException unwritable) {
      try {
        database = Database.openToRead(folder, diskBytes);
      } catch (DiskException unreadable) {
        closed = unreadable;
      }
      throw unwritable;
    }
  }

  private void writeTaken() {
    if (!behind.taken().isEmpty()) {
      database.write(behind.taken());
      torn = false;
      if (!reserve.isEmpty()) {
        // The reserve may have stood for the lap with fewer writes, so that the lap still
        // continues.
        redo.discard();
        reserve.clear();
      }
      behind.forgetTaken();
    }
  }

  /** False if the disk was full. */
  private boolean unlessFull(Runnable action) {
    try {
      action.run();
      return true;
    } catch (DiskException e) {
      if (!Database.full(e)) {
        throw e;
      }
      if (writable && !redo.isEmpty()) {
        // The database is opened again before it takes more, and loses what it has not synced.
        behind.replaceTaken(
            Stream.concat(redo.read().writes().stream(), behind.taken().stream()).toList());
      }
      writable = false;
      retryAtNanos = System.nanoTime() + RETRY_NANOS;
      database.halt();
      return false;
    }
  }

  private void setRoom(Room now, Space space) {
    if (now != room) {
      room = now;
      String state =
          switch (now) {
            case AMPLE -> "has room again";
            case LOW -> "is nearly full";
            case SHORT -> "is full";
            case SCARCE -> "is full, and expiry waits for a compaction";
            case RESERVE -> "is full, and the store lives on its reserve";
            case LAST_OF_RESERVE, NONE -> "is full, and little of the store's reserve is left";
          };
      log.say("the disk of " + folder + " " + state + " (" + space + ")");
    }
  }

  private <T extends @Nullable Object> T read(Function<Database, T> reader) {
    reading.readLock().lock();
    try {
      checkOpen();
      return reader.apply(database);
    } finally {
      reading.readLock().unlock();
    }
  }

  private void checkOpen() {
    DiskException reason = closed;
    if (reason != null) {
      throw reason;
    }
  }

  private void withoutReaders(Runnable change) {
    reading.writeLock().lock();
    try {
      change.run();
    } finally {
      reading.writeLock().unlock();
    }
  }

  /** Unsynced writes may be lost, as in a crash. */
  void close() {
    withoutReaders(
        () -> {
          closed = new DiskException(folder + " is closed", false, null);
          database.halt(); // It ends a stalled write, which holds this object's lock.
        });
    synchronized (this) {
      redo.close();
      database.close();
    }
  }
}
