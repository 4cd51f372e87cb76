package dev.allot.node.disk;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Store;
import dev.allot.exec.linux.Libc;
import dev.allot.node.log.Failures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Holder;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.rocksdb.util.Environment;

/** An open RocksDB. One thread at a time writes it, while others may read it. */
final class Database implements AutoCloseable {
  /** RocksDB's own lock keeps out only writers, and a reader beside a writer is undefined. */
  private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

  private static final Overlay NOTHING_NEWER = new Overlay(List.of());

  private final Path folder;
  private final RocksSettings settings;
  private final WriteOptions unsynced = new WriteOptions();
  private final CompactRangeOptions everyLevel = RocksSettings.fullCompaction();
  private final RocksDB db;
  private final Set<Snapshot> snapshots = ConcurrentHashMap.newKeySet();

  /** Held by whoever uses {@link #db} and does not know it to be open; closing takes it alone. */
  private final ReadWriteLock inUse = new ReentrantReadWriteLock();

  /** Null if it is open only to be read. */
  private final @Nullable SyncMark synced;

  private int mostNewTables = RocksSettings.MOST_NEW_TABLES;
  private boolean closed;

  /**
   * Loads the library from {@code java.library.path}. If it is not there, RocksDB unpacks it under
   * one fixed name in the given folder, rather than leak a temporary copy at every SIGKILL.
   */
  static void loadLibrary(Path unpackInto) {
    // A full disk and a missing file are known by their words.
    Libc.wordErrorsInEnglish();
    try {
      NativeLibraryLoader.getInstance().loadLibrary(unpackInto.toString());
      RocksDB.loadLibrary();
    } catch (IOException e) {
      throw new DiskException(
          "cannot unpack RocksDB into " + unpackInto + ": " + Failures.reason(e), false, e);
    } catch (RuntimeException | UnsatisfiedLinkError e) {
      throw new DiskException(
          "cannot load RocksDB, which needs libstdc++: " + linkError(e), false, e);
    }
  }

  /** RocksDB's loader hides why the library would not link, and says that it found none. */
  @SuppressWarnings("restricted")
  private static String linkError(Throwable reported) {
    try {
      System.loadLibrary(Environment.getJniLibraryName("rocksdb"));
      return Failures.reason(reported);
    } catch (UnsatisfiedLinkError e) {
      return Failures.reason(e);
    }
  }

  /** Changes no file, and so needs no room and destroys no evidence. */
  static Database openToRead(Path folder, long diskBytes) {
    return new Database(folder, diskBytes, false);
  }

  /** Makes the database if there is none. It drops for good all that follows a tear in the log. */
  static Database openToWrite(Path folder, long diskBytes) {
    return new Database(folder, diskBytes, true);
  }

  private Database(Path folder, long diskBytes, boolean toWrite) {
    checkState(OPEN.add(folder), "%s is open already", folder);
    this.folder = folder;
    settings = new RocksSettings(diskBytes);
    SyncMark mark = null;
    try {
      if (toWrite) {
        DurableFiles.makePrivateFolder(folder);
        DurableFiles.syncParent(folder);
        mark = new SyncMark(folder);
      }
      db =
          toWrite
              ? RocksDB.open(settings.options(), folder.toString())
              : RocksDB.openReadOnly(settings.options(), folder.toString());
    } catch (IOException | RocksDBException e) {
      release(mark);
      throw failure(e);
    }
    synced = mark;
  }

  /** The number of the last write that it holds. */
  long sequence() {
    return db.getLatestSequenceNumber();
  }

  byte @Nullable [] get(byte[] key) {
    try {
      // A miss in get costs a native exception, and nearly every lookup is for a new key.
      return db.keyMayExist(key, null) ? db.get(key) : null;
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Null if it would have to read a file. */
  @Nullable List<Store.Row> peek(byte[] key) {
    var cached = new Holder<byte[]>();
    // Nearly every key is new, and asking for a value costs a quarter more, though there is none.
    if (!db.keyMayExist(key, null) || !db.keyMayExist(key, cached)) {
      return List.of();
    }
    byte[] value = cached.getValue();
    if (value != null && value.length == 0) {
      // RocksDB also gives that when it lacks the part of the index that would lead to the key.
      return peek(new Store.Read(key, Arrays.copyOf(key, key.length + 1), 1, 1), NOTHING_NEWER);
    }
    return value == null ? null : List.of(new Store.Row(key, value));
  }

  /** The same for a scan. */
  @Nullable List<Store.Row> peek(Store.Read scan, Overlay newer) {
    try (var options = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER)) {
      return scan(scan, newer, options);
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
        return null;
      }
      throw failure(e);
    }
  }

  Snapshot takeSnapshot() {
    Snapshot snapshot = db.getSnapshot();
    snapshots.add(snapshot);
    return snapshot;
  }

  boolean has(Snapshot snapshot) {
    return snapshots.contains(snapshot);
  }

  /** False if it is not one of this database's. */
  boolean releaseSnapshot(Snapshot snapshot) {
    boolean own = snapshots.remove(snapshot);
    if (own) {
      db.releaseSnapshot(snapshot);
    }
    return own;
  }

  /** It takes out of {@code newer} the writes that it has passed. */
  List<Store.Row> scan(
      byte[] from, byte[] to, int maxRows, int maxBytes, Overlay newer, @Nullable Snapshot asOf) {
    // A snapshot is read once through, and would push the live rows out of the cache.
    try (var options = new ReadOptions().setSnapshot(asOf).setFillCache(asOf == null)) {
      return scan(new Store.Read(from, to, maxRows, maxBytes), newer, options);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  private List<Store.Row> scan(Store.Read scan, Overlay newer, ReadOptions options)
      throws RocksDBException {
    List<Store.Row> rows = new ArrayList<>();
    try (var end = new Slice(requireNonNull(scan.to()));
        RocksIterator cursor = db.newIterator(options.setIterateUpperBound(end))) {
      long bytes = 0;
      cursor.seek(scan.from());
      while (rows.size() < scan.maxRows()) {
        byte[] stored = keyAt(cursor, newer);
        Mutation written = newer.takeUpTo(stored);
        byte[] key = written == null ? stored : written.key();
        if (key == null) {
          break;
        }
        byte[] value = written == null ? cursor.value() : written.value();
        if (value != null) {
          rows.add(new Store.Row(key, value));
          bytes += key.length + value.length;
          if (rows.size() == scan.maxRows() || bytes >= scan.maxBytes()) {
            break; // One step more could cross a long run of deleted rows for nothing.
          }
        }
        if (Arrays.equals(key, stored)) {
          cursor.next();
        }
      }
      cursor.status();
    }
    return rows;
  }

  /** Moves the cursor past the ranges that newer writes delete. Null at the end. */
  private static byte @Nullable [] keyAt(RocksIterator cursor, Overlay newer)
      throws RocksDBException {
    while (cursor.isValid()) {
      byte[] key = cursor.key();
      byte[] until = newer.deletedUntil(key);
      if (until == null) {
        return key;
      }
      cursor.seek(until);
    }
    cursor.status();
    return null;
  }

  /** Atomic, and durable when it returns. */
  void write(List<Mutation> mutations) {
    insert(EncodedWrites.encode(mutations));
    sync();
    markDurable(sequence());
  }

  /** Atomic, but not durable yet. After a failure the database can only be read. */
  void insert(byte[] encoded) {
    try (var batch = new WriteBatch(encoded)) {
      db.write(unsynced, batch);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  void sync() {
    try {
      db.flushWal(true);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Notes that the writes up to this number are on the disk, here or in the {@link RedoLog}. */
  void markDurable(long sequence) {
    try {
      requireNonNull(synced).set(sequence);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Ends all work on its files. It can still be read. */
  void halt() {
    inUse.readLock().lock();
    try {
      if (!closed) {
        everyLevel.setCanceled(true);
        db.cancelAllBackgroundWork(true);
      }
    } finally {
      inUse.readLock().unlock();
    }
  }

  /**
   * Writes the log out, and rewrites every table without the rows that were deleted.
   *
   * @return the last write that this covered, or nothing if it was halted
   */
  OptionalLong compact() {
    inUse.readLock().lock();
    try {
      if (closed) {
        return OptionalLong.empty();
      }
      long sequence = sequence();
      db.compactRange(db.getDefaultColumnFamily(), null, null, everyLevel);
      return OptionalLong.of(sequence);
    } catch (RocksDBException e) {
      if (everyLevel.canceled()) {
        return OptionalLong.empty();
      }
      throw failure(e);
    } finally {
      inUse.readLock().unlock();
    }
  }

  /** Holds writes back before the new tables, which are all merged at once, outgrow this room. */
  void fitInto(long freeBytes) {
    int tables = settings.newTablesThatFit(freeBytes);
    if (tables != mostNewTables) {
      try {
        db.setOptions(RocksSettings.newTablesUpTo(tables));
      } catch (RocksDBException e) {
        throw failure(e);
      }
      mostNewTables = tables;
    }
  }

  long tableBytes() {
    try {
      return db.getLongProperty("rocksdb.live-sst-files-size");
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** The files of rows that are in use. There are none once it is closed. */
  List<Path> tables() {
    inUse.readLock().lock();
    try {
      List<LiveFileMetaData> files = closed ? List.of() : db.getLiveFilesMetaData();
      return files.stream().map(file -> Path.of(file.path(), file.fileName())).toList();
    } finally {
      inUse.readLock().unlock();
    }
  }

  /** Checks a whole table against its checksums. It uses nothing that closing frees. */
  void verify(Path table) {
    try (var plain = new Options();
        var reader = new SstFileReader(plain)) {
      reader.open(table.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      DiskException failure = failure(e);
      // A table may have been merged away meanwhile, and a passing error is not damage.
      if (failure.damaged() && tables().contains(table)) {
        throw failure;
      }
    }
  }

  /** Whether a failure is for lack of room. */
  static boolean full(DiskException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.contains("No space left") || message.contains("quota exceeded");
  }

  private DiskException failure(Exception e) {
    boolean damaged =
        e instanceof RocksDBException rocks
            && ((rocks.getStatus() != null && rocks.getStatus().getCode() == Status.Code.Corruption)
                || String.valueOf(e.getMessage()).contains("No such file")
                || BadSectors.explain(String.valueOf(e.getMessage()), folder));
    String verdict = damaged ? " is damaged: " : " cannot be used: ";
    return new DiskException(folder + verdict + Failures.reason(e), damaged, e);
  }

  @Override
  public void close() {
    halt();
    inUse.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        snapshots.forEach(this::releaseSnapshot);
        db.close();
        release(synced);
      }
    } finally {
      inUse.writeLock().unlock();
    }
  }

  private void release(@Nullable SyncMark mark) {
    if (mark != null) {
      mark.close();
    }
    unsynced.close();
    everyLevel.close();
    settings.close();
    OPEN.remove(folder);
  }
}
