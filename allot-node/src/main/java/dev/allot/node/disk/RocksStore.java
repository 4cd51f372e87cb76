package dev.allot.node.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.log.Log;
import dev.allot.node.log.Failures;
import dev.allot.node.loop.NettyLoop;
import dev.allot.node.loop.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The protocol's store. Reads run on the loop, mostly in memory. Writes and syncs run on a thread
 * of their own, and all that are asked for during one share the next.
 */
public final class RocksStore implements Store, AutoCloseable {
  private final Path folder;
  private final Path erased;
  private final DamagedStores damaged;
  private final Space.Gauge gauge;
  private final long marginBytes;
  private final NettyLoop loop;
  private final Log log;
  private final ExecutorService syncer = Threads.onDemand("sync", 1);
  private Consumer<DiskException> listener = _ -> {};
  private Runnable roomListener = () -> {};
  private @Nullable Session session;
  private @Nullable DiskException openFailure;

  /** Whether {@link #openFailure} is a torn log, before which all is sound. */
  private boolean torn;

  public RocksStore(Path folder, NettyLoop loop, Log log) {
    this(folder, Space.of(requireNonNull(folder.toAbsolutePath().getParent())), loop, log);
  }

  RocksStore(Path folder, Space.Gauge gauge, NettyLoop loop, Log log) {
    this.gauge = gauge;
    marginBytes = gauge.read().marginBytes(0);
    this.damaged = new DamagedStores(folder.toAbsolutePath());
    this.folder = folder.toAbsolutePath();
    this.erased = this.folder.resolveSibling("erased");
    this.loop = loop;
    this.log = log;
  }

  /**
   * Opens a store that is already there before the loop has duties, as replaying its log can take
   * seconds. Damage is kept for the first use. A peer with no store does not load RocksDB at all.
   */
  public void prepare() {
    try {
      delete(erased);
      if (exists()) {
        session();
        // The session's first step opens it to write, and reads would wait for that.
        CompletableFuture.runAsync(() -> {}, syncer).join();
      }
    } catch (DiskException e) {
      openFailure = e;
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return session().get(key);
  }

  @Override
  public List<Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
    return session().scan(from, to, maxRows, maxBytes);
  }

  @Override
  public Snapshot snapshot(byte[] from, byte[] to) {
    return session().snapshot(from, to);
  }

  @Override
  public @Nullable List<Row> peek(Read read) {
    return session().peek(read);
  }

  @Override
  public void warm(List<Read> reads, Runnable then) {
    session().warm(reads, then);
  }

  @Override
  public <T> void read(Function<Reader, T> reading, Consumer<T> onRead) {
    session().read(reading, onRead);
  }

  @Override
  public void write(List<Mutation> mutations) {
    session().write(mutations);
  }

  @Override
  public void sync(Runnable onDurable) {
    session().sync(onDurable);
  }

  @Override
  public void onFailure(Consumer<DiskException> listener) {
    this.listener = listener;
  }

  private void report(DiskException failure) {
    listener.accept(failure);
  }

  @Override
  public boolean reopen() {
    if (session == null || session.failure() == null) {
      return false;
    }
    closeSession();
    return true;
  }

  @Override
  public boolean exists() {
    return Files.isDirectory(folder);
  }

  @Override
  public long marginBytes() {
    return marginBytes;
  }

  @Override
  public Room room() {
    return session == null ? Room.AMPLE : session.room();
  }

  @Override
  public void onRoomChanged(Runnable listener) {
    roomListener = listener;
  }

  @Override
  public void salvage() {
    closeSession();
    if (!exists()) {
      return;
    }
    Path kept = torn ? damaged.linkStore() : damaged.moveStore();
    log.say("the damaged store is kept as " + kept + " until every shard is whole");
    openFailure = null;
    if (torn) {
      torn = false;
      // The first sync lowers the mark, so until then a restart finds the tear again.
      begin(new Backend(folder, gauge, log));
    }
  }

  @Override
  public void discardDamaged() {
    discard(damaged.folder());
  }

  @Override
  public void erase() {
    closeSession();
    openFailure = null;
    torn = false;
    discard(folder);
  }

  /** One rename, so that a crash cannot leave half of it. */
  private void discard(Path doomed) {
    if (!Files.exists(doomed)) {
      return;
    }
    try {
      delete(erased);
      Files.move(doomed, erased, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncParent(doomed);
    } catch (IOException e) {
      throw new DiskException("cannot erase " + doomed + ": " + Failures.reason(e), false, e);
    }
    delete(erased);
  }

  private static void delete(Path tree) {
    try {
      if (Files.exists(tree)) {
        MoreFiles.deleteRecursively(tree, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new DiskException("cannot delete " + tree + ": " + Failures.reason(e), false, e);
    }
  }

  private Session session() {
    Session open = session == null ? open() : session;
    DiskException failure = open.failure();
    if (failure != null) {
      throw failure;
    }
    return open;
  }

  private Session open() {
    if (openFailure != null && openFailure.damaged()) {
      throw openFailure;
    }
    Database.loadLibrary(requireNonNull(folder.getParent()));
    var backend = new Backend(folder, gauge, log);
    String tear = backend.tear();
    if (tear != null) {
      backend.close();
      torn = true;
      openFailure = new DiskException(folder + " is damaged: " + tear, true, null);
      throw openFailure;
    }
    return begin(backend);
  }

  private Session begin(Backend backend) {
    session = new Session(backend, loop, syncer, log, this::report, () -> roomListener.run());
    return session;
  }

  private void closeSession() {
    if (session != null) {
      session.close();
      session = null;
    }
  }

  /** Call it once the loop has stopped. */
  @Override
  public void close() {
    closeSession();
    syncer.close();
  }
}
