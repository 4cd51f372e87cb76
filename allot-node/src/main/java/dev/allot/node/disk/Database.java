package dev.allot.node.disk;

import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Store;
import dev.allot.node.log.Failures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** An open RocksDB. One thread at a time writes it, while others may read and sync it. */
final class Database implements AutoCloseable {
  private final Path folder;
  private final SyncMark synced;
  private final RocksSettings settings = new RocksSettings();
  private final WriteOptions unsynced = new WriteOptions();
  private final RocksDB db;
  private boolean closed;

  /**
   * Loads the library from {@code java.library.path}. If it is not there, RocksDB unpacks it under
   * one fixed name in the given folder, rather than leak a temporary copy at every SIGKILL.
   */
  static void loadLibrary(Path unpackInto) {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(unpackInto.toString());
      RocksDB.loadLibrary();
    } catch (IOException e) {
      throw new DiskException(
          "cannot unpack RocksDB into " + unpackInto + ": " + Failures.reason(e), false, e);
    }
  }

  Database(Path folder) {
    this.folder = folder;
    try {
      DurableFiles.makePrivateFolder(folder);
      DurableFiles.syncParent(folder);
      synced = new SyncMark(folder.resolve("SYNCED"));
      db = RocksDB.open(settings.options(), folder.toString());
    } catch (IOException e) {
      closeSettings();
      throw new DiskException("cannot open " + folder + ": " + Failures.reason(e), false, e);
    } catch (RocksDBException e) {
      closeSettings();
      throw failure(e);
    }
    long found = db.getLatestSequenceNumber();
    if (found < synced.get()) {
      close();
      throw new DiskException(
          "%s is damaged: its log ends at write %d, but %d were synced"
              .formatted(folder, found, synced.get()),
          true,
          null);
    }
  }

  byte @Nullable [] get(byte[] key) {
    try {
      // A miss in get costs a native exception, and nearly every lookup is for a new key.
      return db.keyMayExist(key, null) ? db.get(key) : null;
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  List<Store.Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
    List<Store.Row> rows = new ArrayList<>();
    try (var end = new Slice(to);
        var bounds = new ReadOptions().setIterateUpperBound(end);
        RocksIterator cursor = db.newIterator(bounds)) {
      long bytes = 0;
      cursor.seek(from);
      while (rows.size() < maxRows && cursor.isValid()) {
        var row = new Store.Row(cursor.key(), cursor.value());
        rows.add(row);
        bytes += row.key().length + row.value().length;
        if (rows.size() == maxRows || bytes >= maxBytes) {
          break; // One step more could cross a long run of deleted rows for nothing.
        }
        cursor.next();
      }
      cursor.status();
    } catch (RocksDBException e) {
      throw failure(e);
    }
    return rows;
  }

  void write(List<Mutation> mutations) {
    try (var batch = new WriteBatch()) {
      for (Mutation mutation : mutations) {
        if (mutation.until() != null) {
          // RocksDB takes a range that ends before it starts as a fatal error.
          if (Arrays.compareUnsigned(mutation.key(), mutation.until()) < 0) {
            batch.deleteRange(mutation.key(), mutation.until());
          }
        } else if (mutation.value() != null) {
          batch.put(mutation.key(), mutation.value());
        } else {
          batch.delete(mutation.key());
        }
      }
      db.write(unsynced, batch);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Makes every finished write durable. Returns false if the database has been closed. */
  synchronized boolean sync() {
    if (closed) {
      return false;
    }
    long written = db.getLatestSequenceNumber();
    if (written > synced.get()) {
      try {
        db.flushWal(true);
      } catch (RocksDBException e) {
        throw failure(e);
      }
      synced.set(written);
    }
    return true;
  }

  /** The files of rows that are in use. There are none once it is closed. */
  synchronized List<Path> tables() {
    List<LiveFileMetaData> files = closed ? List.of() : db.getLiveFilesMetaData();
    return files.stream().map(file -> Path.of(file.path(), file.fileName())).toList();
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

  private DiskException failure(RocksDBException e) {
    Status status = e.getStatus();
    boolean damaged =
        (status != null && status.getCode() == Status.Code.Corruption)
            || String.valueOf(e.getMessage()).contains("No such file");
    String verdict = damaged ? " is damaged: " : " cannot be used: ";
    return new DiskException(folder + verdict + e.getMessage(), damaged, e);
  }

  @Override
  public synchronized void close() {
    closed = true;
    db.close();
    closeSettings();
  }

  private void closeSettings() {
    unsynced.close();
    settings.close();
  }
}
