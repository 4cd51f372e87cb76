package dev.allot.node.disk;

import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.log.Log;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where a store's rows are: in the database, and while the disk is full in memory and in the {@link
 * Reserve}. The synchronized methods wait for the disk, and are the sync thread's. No read waits
 * for them.
 */
final class Backend {
  private static final long RETRY_NANOS = Duration.ofSeconds(2).toNanos();

  private final Path folder;
  private final Space.Gauge gauge;
  private final long diskBytes;
  private final Log log;
  private final Reserve reserve;
  private final WriteBehind behind = new WriteBehind();
  private final Compactor compactor;

  /** Keeps a reader's database open. It is taken alone only to swap the reference. */
  private final ReadWriteLock reading = new ReentrantReadWriteLock();

  private volatile Database database;
  private volatile Room room = Room.AMPLE;
  private volatile boolean closed;
  private boolean writable;
  private long retryAtNanos = System.nanoTime();

  /** An existing store is only read until the first {@link #tend}, so damage is seen untouched. */
  Backend(Path folder, Space.Gauge gauge, Log log) {
    this.folder = folder;
    this.gauge = gauge;
    diskBytes = gauge.read().totalBytes();
    this.log = log;
    compactor = new Compactor(gauge);
    reserve = new Reserve(folder);
    behind.add(reserve.read());
    boolean fresh = behind.take().isEmpty() && SyncMark.read(folder) == 0;
    database =
        fresh ? Database.openToWrite(folder, diskBytes) : Database.openToRead(folder, diskBytes);
    writable = fresh;
  }

  /** Says how its log ends early, or is null if it holds every write that was synced. */
  @Nullable String tear() {
    long found = read(Database::sequence);
    long synced = SyncMark.read(folder);
    return found < synced
        ? "its log ends at write %d, but %d were synced".formatted(found, synced)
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
    return read(rows -> rows.scan(from, to, maxRows, maxBytes, newer));
  }

  void write(List<Mutation> mutations) {
    behind.add(mutations);
  }

  /** Makes every earlier write durable. */
  synchronized void persist() {
    checkOpen();
    List<Mutation> added = behind.take();
    if (added.isEmpty()) {
      return;
    }
    if (writable) {
      unlessFull(this::writeTaken);
    }
    if (!writable) {
      reserve.append(added);
      if (reserve.worthCompacting(added)) {
        compactReserve();
      }
      setRoom(reserve.room(), gauge.read());
    }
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
      unlessFull(this::resume);
    }
    if (writable) {
      unlessFull(() -> database.fitInto(space.freeBytes()));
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

  /** The reserve's writes may be in the database already. Repeating them in order does no harm. */
  private void resume() {
    if (database.openedToWrite()) {
      swapFor(Database.openToRead(folder, diskBytes));
    }
    swapFor(Database.openToWrite(folder, diskBytes));
    writeTaken();
    writable = true;
  }

  private void writeTaken() {
    if (!behind.taken().isEmpty()) {
      database.write(behind.taken());
      reserve.clear();
      behind.forgetTaken();
    }
  }

  private void unlessFull(Runnable action) {
    try {
      action.run();
    } catch (DiskException e) {
      if (!Database.full(e)) {
        throw e;
      }
      writable = false;
      retryAtNanos = System.nanoTime() + RETRY_NANOS;
      database.halt();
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
    if (closed) {
      throw new DiskException(folder + " is closed", false, null);
    }
  }

  private void swapFor(Database next) {
    Database old = database;
    withoutReaders(() -> database = next);
    old.close();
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
          closed = true;
          database.halt(); // It ends a stalled write, which holds this object's lock.
        });
    synchronized (this) {
      database.close();
    }
  }
}
