package dev.allot.node.disk;

import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Store;
import dev.allot.node.log.Log;
import dev.allot.node.loop.NettyLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One opening of the database, with the writes and syncs that are on their way to it. */
final class Session {
  private final Database database;
  private final WriteBehind behind;
  private final NettyLoop loop;
  private final Executor syncer;
  private final Log log;
  private final Consumer<DiskException> onFailure;
  private final Scrub scrub;

  private volatile @Nullable DiskException failure;
  private boolean closed;
  private boolean handOverDue;
  private List<Runnable> askedThisTurn = new ArrayList<>();

  // Shared with the sync thread, under this object's lock.
  private List<Runnable> handedOver = new ArrayList<>();
  private boolean syncerDue;

  Session(
      Database database,
      NettyLoop loop,
      Executor syncer,
      Log log,
      Consumer<DiskException> onFailure) {
    this.database = database;
    this.behind = new WriteBehind(database::write);
    this.loop = loop;
    this.syncer = syncer;
    this.log = log;
    this.onFailure = onFailure;
    scrub = new Scrub(database, loop, this::failInBackground);
    scrub.start();
  }

  /** After a failed write RocksDB takes no other, and after a failed sync a success is a lie. */
  @Nullable DiskException failure() {
    return failure;
  }

  byte @Nullable [] get(byte[] key) {
    Mutation pending = behind.latest(key);
    return pending == null ? database.get(key) : pending.value();
  }

  List<Store.Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
    if (behind.touches(from, to)) {
      try {
        behind.apply();
      } catch (DiskException e) {
        failure = e;
        throw e;
      }
    }
    return database.scan(from, to, maxRows, maxBytes);
  }

  void write(List<Mutation> mutations) {
    behind.add(mutations);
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
    behind.discard();
    database.close();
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
    if (failure != null) {
      return;
    }
    try {
      behind.apply();
      if (!callbacks.isEmpty() && database.sync()) {
        loop.execute(() -> callBack(callbacks));
      }
    } catch (DiskException e) {
      log.say("a write or sync failed: " + e.getMessage());
      failInBackground(e);
    }
  }

  private void failInBackground(DiskException cause) {
    failure = cause;
    loop.execute(
        () -> {
          if (!closed) {
            onFailure.accept(cause);
          }
        });
  }

  private void callBack(List<Runnable> callbacks) {
    for (Runnable callback : callbacks) {
      if (!closed) {
        callback.run();
      }
    }
  }
}
