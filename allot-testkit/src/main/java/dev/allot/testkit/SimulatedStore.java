package dev.allot.testkit;

import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Room;
import dev.allot.env.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process's handle on the store of its disk, with group commit. */
final class SimulatedStore implements Store {
  /** How long an open store takes to find damage in rows that nobody reads. */
  private static final long SCRUB_MS = 500;

  private static final long FETCH_MICROS = 500;

  private final Disk disk;
  private final ProcessLoop loop;
  private List<Runnable> waiting = new ArrayList<>();
  private Consumer<DiskException> listener = _ -> {};
  private boolean syncing;
  private boolean syncFailed;
  private int erasures;

  SimulatedStore(Disk disk, ProcessLoop loop) {
    this.disk = disk;
    this.loop = loop;
    disk.onDamage = () -> loop.afterMs(SCRUB_MS, this::reportFailure);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = open().get(key);
    touch(key, value);
    disk.cache.await(value == null ? List.of() : List.of(new Row(key, value)));
    return value;
  }

  @Override
  public List<Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
    List<Row> rows = open().scan(from, to, maxRows, maxBytes);
    rows.forEach(row -> touch(row.key(), row.value()));
    disk.cache.await(rows);
    return rows;
  }

  @Override
  public Snapshot snapshot(byte[] from, byte[] to) {
    return new CopiedRows(
        open().scan(from, to, Integer.MAX_VALUE, Integer.MAX_VALUE),
        answer ->
            loop.afterMicros(
                FETCH_MICROS,
                () -> {
                  if (failure() == null) {
                    answer.run();
                  }
                }));
  }

  @Override
  public @Nullable List<Row> peek(Read read) {
    List<Row> rows = read.with(open()::get, open()::scan);
    rows.forEach(row -> touch(row.key(), row.value()));
    return disk.cache.misses(read, rows) ? null : rows;
  }

  @Override
  public void warm(List<Read> reads, Runnable then) {
    loop.afterMicros(
        disk.cache.readMicros(),
        () -> {
          if (failure() == null) {
            reads.forEach(read -> disk.cache.warm(read, read.with(open()::get, open()::scan)));
            then.run();
          }
        });
  }

  @Override
  public <T> void read(Function<Reader, T> reading, Consumer<T> onRead) {
    T found = reading.apply(open()::get);
    loop.afterMicros(FETCH_MICROS, () -> onRead.accept(found));
  }

  @Override
  public void write(List<Mutation> mutations) {
    StoreRows rows = open();
    if (disk.full) {
      throw new DiskException("store: no space left on device", false, null);
    }
    // An observer may have crashed the process in the middle of this turn.
    if (loop.alive()) {
      rows.write(mutations);
      mutations.forEach(change -> touch(change.key(), change.value()));
      disk.cache.written(mutations);
    }
  }

  private void touch(byte[] key, byte @Nullable [] value) {
    disk.rowsTouched++;
    disk.bytesTouched += key.length + (value == null ? 0 : value.length);
  }

  @Override
  public void sync(Runnable onDurable) {
    open();
    waiting.add(onDurable);
    if (!syncing) {
      syncing = true;
      loop.inBackground(0, this::beginSync);
    }
  }

  private void beginSync() {
    StoreRows rows = disk.rows;
    if (rows == null || waiting.isEmpty() || syncFailed) {
      syncing = false;
      return;
    }
    List<Runnable> callbacks = waiting;
    waiting = new ArrayList<>();
    long writes = rows.writes();
    int erasuresAtStart = erasures;
    loop.inBackground(
        Math.max(0, disk.hungUntilMicros - loop.nowMicros()) + disk.beginSync(),
        () -> {
          if (erasures == erasuresAtStart) {
            finishSync(rows, writes, callbacks);
          }
          beginSync();
        });
  }

  private void finishSync(StoreRows rows, long writes, List<Runnable> callbacks) {
    if (disk.storeDamaged || (disk.full && rows.unsyncedWrites() > 0)) {
      syncFailed = true;
      loop.execute(this::reportFailure);
      return;
    }
    rows.markSynced(writes, disk.onDurable);
    int erasuresAtEnd = erasures;
    loop.execute(
        () -> {
          for (int i = 0; i < callbacks.size() && erasures == erasuresAtEnd && loop.alive(); i++) {
            callbacks.get(i).run();
          }
        });
  }

  @Override
  public void onFailure(Consumer<DiskException> listener) {
    this.listener = listener;
  }

  private void reportFailure() {
    DiskException failure = failure();
    if (failure != null) {
      listener.accept(failure);
    }
  }

  @Override
  public boolean reopen() {
    if (!syncFailed || !loop.alive()) {
      return false;
    }
    if (disk.rows != null) {
      disk.rows.lose(disk.rows.unsyncedWrites());
    }
    syncFailed = false;
    waiting.clear();
    erasures++;
    return true;
  }

  @Override
  public boolean exists() {
    return disk.hasStore();
  }

  @Override
  public long marginBytes() {
    return disk.marginBytes;
  }

  @Override
  public Room room() {
    return disk.hasStore() ? disk.room : Room.AMPLE;
  }

  @Override
  public void onRoomChanged(Runnable listener) {
    disk.onRoomChanged = () -> loop.execute(listener);
  }

  @Override
  public void salvage() {
    if (loop.alive()) {
      StoreRows sound = disk.logTorn && !disk.storeDamaged ? disk.rows : null;
      erase();
      disk.rows = sound;
      disk.keepsDamagedStore = true;
    }
  }

  @Override
  public void discardDamaged() {
    disk.keepsDamagedStore &= !loop.alive();
  }

  @Override
  public void erase() {
    if (loop.alive()) {
      disk.rows = null;
      disk.storeDamaged = false;
      disk.logTorn = false;
      syncFailed = false;
      waiting.clear();
      erasures++;
    }
  }

  private @Nullable DiskException failure() {
    if (disk.storeDamaged) {
      return new DiskException("store: checksum mismatch", true, null);
    }
    if (disk.logTorn) {
      return new DiskException("store: its log ends early", true, null);
    }
    return syncFailed ? new DiskException("store: an earlier sync failed", false, null) : null;
  }

  private StoreRows open() {
    DiskException failure = failure();
    if (failure != null) {
      throw failure;
    }
    if (disk.rows == null) {
      disk.rows = new StoreRows();
    }
    return disk.rows;
  }
}
