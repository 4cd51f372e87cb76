package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.FileSet;
import dev.allot.exec.config.FileSupply;
import dev.allot.log.Log;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether the store serves this peer. It is away from a failed call until a probe has worked,
 * and while no call gets an answer. Calls then fail at once. A healthy, idle store is not asked
 * unbidden.
 */
final class WatchedStore implements ObjectStore {
  private static final String PROBE = "probe";
  static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
  static final long SILENT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ObjectStore store;
  private final Supplier<@Nullable String> pool;
  private final Log log;
  private final Silence ofCalls = new Silence();

  /** A store may hang for writes alone, as a frozen disk does. */
  private final Silence ofWrites = new Silence();

  /** The largest write that has failed since it last served. A smaller probe might fit. */
  private final AtomicInteger refusedBytes = new AtomicInteger();

  private volatile @Nullable String failure;
  private volatile long probeAtNanos;
  private volatile boolean marked;
  private final AtomicBoolean probeWanted = new AtomicBoolean();

  interface Call<T extends @Nullable Object> {
    T make() throws IOException;
  }

  /** For how long calls have been open, and none has been answered. */
  static final class Silence {
    private int open;
    private long heardAtNanos;

    <T extends @Nullable Object> T during(Call<T> call) throws IOException {
      synchronized (this) {
        if (open++ == 0) {
          heardAtNanos = System.nanoTime();
        }
      }
      try {
        T answer = call.make();
        synchronized (this) {
          heardAtNanos = System.nanoTime();
        }
        return answer;
      } finally {
        synchronized (this) {
          open--;
        }
      }
    }

    synchronized long nanos() {
      return open == 0 ? 0 : System.nanoTime() - heardAtNanos;
    }
  }

  WatchedStore(ObjectStore store, Supplier<@Nullable String> pool, Log log) {
    this.pool = pool;
    this.store = store;
    this.log = log;
  }

  /** The store itself, for a sweep, which must go on while the store is too full for others. */
  ObjectStore unwatched() {
    return store;
  }

  /** Null while it serves. */
  @Nullable String trouble() {
    return failure == null && quietNanos() > SILENT_NANOS ? "it does not answer" : failure;
  }

  long quietNanos() {
    return Math.max(ofCalls.nanos(), ofWrites.nanos());
  }

  /** For a peer that must know of an outage though it has no use for the store. */
  void probeSoon() {
    probeWanted.set(true);
  }

  /** Call it often, from one thread. A small probe also tells a slow store from a silent one. */
  void review() {
    boolean due =
        failure != null ? System.nanoTime() - probeAtNanos >= 0 : quietNanos() >= QUIET_NANOS;
    if (!probeWanted.getAndSet(false) && !due) {
      return;
    }
    try {
      watched(
          () -> {
            findMark();
            if (!due) {
              // A write would shut a full store, which can still be read.
              return true;
            }
            if (refusedBytes.get() > 1) {
              write(PROBE, Ballast.noise(refusedBytes.get()));
              refusedBytes.set(0);
            }
            write(PROBE, new byte[1]);
            return true;
          });
      if (due && failure != null) {
        log.sayRarely("file store back", "the file store serves again");
        failure = null;
      }
    } catch (IOException _) {
      // It is noted, and the next probe is due.
    }
  }

  /** As {@link #confirm}, but it asks even while the store is away. */
  void recognize() throws IOException {
    watched(this::findMark);
  }

  /** As {@link #recognize}, but takes a store that no pool has used. */
  void claim() throws IOException {
    watched(
        () -> {
          String self = pool.get();
          if (self != null && !marked && store.get(MARK) == null) {
            store.put(MARK, self.getBytes(UTF_8));
          }
          return findMark();
        });
  }

  /** Throws unless this is the pool's store, so that an object which it lacks is really gone. */
  @Override
  public void confirm() throws IOException {
    call(this::findMark);
  }

  /** As {@link #confirm}, but it asks only until that has worked once. */
  void confirmOnce() throws IOException {
    if (!marked) {
      confirm();
    }
  }

  boolean wasConfirmed() {
    return marked;
  }

  private boolean findMark() throws IOException {
    byte[] mark = store.get(MARK);
    if (mark == null) {
      throw new IOException(
          "it lacks the object `%s`, so it is new, not mounted, or not the one that the other peers have; to move the pool to it without its files, put %s in that object"
              .formatted(MARK, requireNonNullElse(pool.get(), "the pool's id")));
    }
    // The owner's sweeps would delete what another pool stores.
    String owner = new String(mark, UTF_8).strip();
    String self = pool.get();
    if (owner.equals(FILLING + self)) {
      throw new IOException(
          "a restore is filling it; if that was interrupted, or was run by an earlier release, run `allot restore --only-files` with this one");
    }
    if (self != null && !self.equals(owner)) {
      throw new IOException("it " + BackupStore.ofOther(owner, self));
    }
    if (self != null) {
      marked = true;
    }
    return true;
  }

  private <T extends @Nullable Object> T call(Call<T> call) throws IOException {
    String cause = trouble();
    if (cause != null) {
      throw new FileSupply.Away(cause);
    }
    if (!marked) {
      watched(this::findMark);
    }
    return watched(call);
  }

  private <T extends @Nullable Object> T watched(Call<T> call) throws IOException {
    try {
      return ofCalls.during(call);
    } catch (CheckedRead.Unreadable e) {
      log.sayRarely("unreadable object", String.valueOf(e.getMessage()));
      throw e;
    } catch (IOException | RuntimeException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException("interrupted");
      }
      // The message of a file system's exception is often only a path.
      String cause =
          e instanceof FileSystemException ? e.toString() : String.valueOf(e.getMessage());
      probeAtNanos = System.nanoTime() + QUIET_NANOS;
      failure = cause;
      var away = new FileSupply.Away(cause);
      log.sayRarely("file store", String.valueOf(away.getMessage()));
      throw away;
    }
  }

  private boolean write(String key, byte[] bytes) throws IOException {
    return ofWrites.during(
        () -> {
          store.put(key, bytes);
          return true;
        });
  }

  /** A write whose refusal does not count as an outage, as a full store can still be read. */
  void offer(String key, byte[] bytes) throws IOException {
    var _ = write(key, bytes);
  }

  @Override
  public void put(String key, byte[] bytes) throws IOException {
    call(
        () -> {
          try {
            write(key, bytes);
          } catch (IOException | RuntimeException e) {
            if (!Thread.currentThread().isInterrupted()) {
              refusedBytes.accumulateAndGet(Math.min(bytes.length, FileSet.PIECE_BYTES), Math::max);
            }
            throw e;
          }
          return true;
        });
  }

  @Override
  public byte @Nullable [] get(String key) throws IOException {
    Call<byte @Nullable []> get = () -> store.get(key);
    return key.contains("/pins/") ? readOrWait(key, get) : read(key, get);
  }

  @Override
  public @Nullable Long size(String key) throws IOException {
    return readOrWait(key, () -> store.size(key));
  }

  /** Its caller must wait as in an outage, but the store serves all others. */
  private <T> @Nullable T readOrWait(String key, Call<@Nullable T> read) throws IOException {
    try {
      return read(key, read);
    } catch (CheckedRead.Unreadable e) {
      throw new FileSupply.Away(String.valueOf(e.getMessage()));
    }
  }

  private <T> @Nullable T read(String key, Call<@Nullable T> read) throws IOException {
    return call(() ->
            Optional.ofNullable(
                isOfTasks(key) ? CheckedRead.apartFromOutage(store, key, read) : read.make()))
        .orElse(null);
  }

  private static boolean isOfTasks(String key) {
    return Stream.of("/pieces/", "/sets/", "/output/", "/pins/").anyMatch(key::contains);
  }

  @Override
  public boolean delete(String key) throws IOException {
    return call(() -> store.delete(key));
  }

  @Override
  public Pages pages(String prefix) {
    Pages pages = store.pages(prefix);
    return () -> call(() -> Optional.ofNullable(pages.next())).orElse(null);
  }

  @Override
  public List<String> folders(String prefix) throws IOException {
    return call(() -> store.folders(prefix));
  }
}
