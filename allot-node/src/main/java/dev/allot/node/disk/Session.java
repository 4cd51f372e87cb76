package dev.allot.node.disk;

import dev.allot.env.DiskException;
import dev.allot.env.Loop;
import dev.allot.env.Mutation;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.log.Log;
import dev.allot.node.loop.NettyLoop;
import dev.allot.node.loop.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One opening of the store, with the syncs and reads that are on their way to it. */
final class Session {
  private static final long TEND_EVERY_MS = 250;
  private static final int FEW_READS = 8;

  private final Backend backend;
  private final NettyLoop loop;
  private final Executor syncer;
  private final Executor fetcher = Threads.onDemand("fetch", 4);
  private final Executor warmer = Threads.onDemand("warm", 4);

  /** So that a single task waits behind no large request. */
  private final Executor quickWarmer = Threads.onDemand("warm-few", 8);

  private final Log log;
  private final Consumer<DiskException> onFailure;
  private final Runnable onRoomChanged;
  private final Scrub scrub;

  private volatile @Nullable DiskException failure;
  private volatile boolean closed;
  private boolean handOverDue;
  private List<Runnable> askedThisTurn = new ArrayList<>();

  // Shared with the sync thread, under this object's lock.
  private List<Runnable> handedOver = new ArrayList<>();
  private boolean syncerDue;

  /** The sync thread's own. */
  private Room roomTold = Room.AMPLE;

  Session(
      Backend backend,
      NettyLoop loop,
      Executor syncer,
      Log log,
      Consumer<DiskException> onFailure,
      Runnable onRoomChanged) {
    this.backend = backend;
    this.onRoomChanged = onRoomChanged;
    this.loop = loop;
    this.syncer = syncer;
    this.log = log;
    this.onFailure = onFailure;
    scrub = new Scrub(backend::database, loop, this::failInBackground);
    syncer.execute(this::tend);
    // After that, as it swaps the database that the scrub would be reading.
    syncer.execute(() -> tellLoop(scrub::start));
  }

  /** After a failed write RocksDB takes no other, and after a failed sync a success is a lie. */
  @Nullable DiskException failure() {
    return failure;
  }

  Room room() {
    return backend.room();
  }

  byte @Nullable [] get(byte[] key) {
    return backend.get(key);
  }

  List<Store.Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
    return backend.scan(from, to, maxRows, maxBytes);
  }

  Store.Snapshot snapshot(byte[] from, byte[] to) {
    var snapshot = new OpenSnapshot(backend.freeze(from, to));
    snapshot.closeIfIdle();
    return snapshot;
  }

  private final class OpenSnapshot implements Store.Snapshot {
    private final Backend.Frozen rows;
    private long readAtMs = loop.nowMs();
    private Loop.@Nullable Timer idle;

    OpenSnapshot(Backend.Frozen rows) {
      this.rows = rows;
    }

    @Override
    public void next(int maxBytes, Consumer<@Nullable List<Store.Row>> onFound) {
      readAtMs = loop.nowMs();
      fetcher.execute(
          () ->
              inBackground(
                  () -> {
                    List<Store.Row> found = rows.next(maxBytes);
                    tellLoop(() -> onFound.accept(found));
                  }));
    }

    @Override
    public void close() {
      if (idle != null) {
        idle.cancel();
      }
      fetcher.execute(() -> inBackground(rows::release));
    }

    void closeIfIdle() {
      long leftMs = readAtMs + MOST_IDLE_MS - loop.nowMs();
      if (leftMs > 0) {
        idle = loop.afterMs(leftMs, this::closeIfIdle);
      } else {
        close();
      }
    }
  }

  @Nullable List<Store.Row> peek(Store.Read read) {
    return backend.peek(read);
  }

  void warm(List<Store.Read> reads, Runnable then) {
    Runnable work =
        () -> {
          reads.forEach(read -> read.with(backend::get, backend::scan));
          tellLoop(then);
        };
    (reads.size() <= FEW_READS ? quickWarmer : warmer).execute(() -> inBackground(work));
  }

  <T> void read(Function<Store.Reader, T> reading, Consumer<T> onRead) {
    fetcher.execute(
        () ->
            inBackground(
                () -> {
                  T found = reading.apply(backend::get);
                  tellLoop(() -> onRead.accept(found));
                }));
  }

  void write(List<Mutation> mutations) {
    backend.write(mutations);
    handOverAtEndOfTurn();
  }

  void sync(Runnable onDurable) {
    askedThisTurn.add(onDurable);
    handOverAtEndOfTurn();
  }

  /** Unsynced writes may be lost, as in a crash. */
  void close() {
    closed = true;
    scrub.stop();
    backend.close();
  }

  private void handOverAtEndOfTurn() {
    if (!handOverDue) {
      handOverDue = true;
      loop.atEndOfTurn(this::handOver);
    }
  }

  private synchronized void handOver() {
    handOverDue = false;
    handedOver.addAll(askedThisTurn);
    askedThisTurn = new ArrayList<>();
    if (!syncerDue) {
      syncerDue = true;
      syncer.execute(this::writeAndSync);
    }
  }

  private synchronized List<Runnable> takeHandedOver() {
    syncerDue = false;
    List<Runnable> callbacks = handedOver;
    handedOver = new ArrayList<>();
    return callbacks;
  }

  private void writeAndSync() {
    List<Runnable> callbacks = takeHandedOver();
    inBackground(
        () ->
            backend.persist(
                () -> {
                  tellOfRoom();
                  if (!callbacks.isEmpty()) {
                    loop.execute(() -> callBack(callbacks));
                  }
                }));
  }

  private void tend() {
    inBackground(
        () -> {
          backend.tend();
          tellOfRoom();
          tellLoop(() -> loop.afterMs(TEND_EVERY_MS, () -> syncer.execute(this::tend)));
        });
  }

  private void tellOfRoom() {
    if (backend.room() != roomTold) {
      roomTold = backend.room();
      tellLoop(onRoomChanged);
    }
  }

  private void inBackground(Runnable work) {
    try {
      if (failure == null && !closed) {
        work.run();
      }
    } catch (DiskException e) {
      failInBackground(e);
    }
  }

  private void failInBackground(DiskException cause) {
    if (!closed) {
      log.sayRarely("store", "the store has failed: " + cause.getMessage());
      failure = cause;
      tellLoop(() -> onFailure.accept(cause));
    }
  }

  private void tellLoop(Runnable news) {
    loop.execute(() -> callBack(List.of(news)));
  }

  private void callBack(List<Runnable> callbacks) {
    for (Runnable callback : callbacks) {
      if (!closed) {
        callback.run();
      }
    }
  }
}
