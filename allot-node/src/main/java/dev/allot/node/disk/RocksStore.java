package dev.allot.node.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Store;
import dev.allot.node.log.Failures;
import dev.allot.node.log.Log;
import dev.allot.node.loop.NettyLoop;
import dev.allot.node.loop.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The protocol's store. Reads run on the loop, mostly in memory. Writes and syncs run on a thread
 * of their own, and all that are asked for during one share the next.
 */
public final class RocksStore implements Store, AutoCloseable {
  private final Path folder;
  private final Path erased;
  private final NettyLoop loop;
  private final Log log;
  private final ExecutorService syncer = Threads.onDemand("sync", 1);
  private Consumer<DiskException> listener = _ -> {};
  private @Nullable Session session;
  private @Nullable DiskException openFailure;

  public RocksStore(Path folder, NettyLoop loop, Log log) {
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
      deleteErased();
      if (exists()) {
        session();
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
  public void erase() {
    closeSession();
    openFailure = null;
    if (!exists()) {
      return;
    }
    try {
      // One rename, so that a crash cannot leave half a store that looks whole.
      deleteErased();
      Files.move(folder, erased, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncParent(folder);
    } catch (IOException e) {
      throw new DiskException("cannot erase " + folder + ": " + Failures.reason(e), false, e);
    }
    deleteErased();
  }

  private void deleteErased() {
    try {
      if (Files.exists(erased)) {
        MoreFiles.deleteRecursively(erased, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new DiskException("cannot delete " + erased + ": " + Failures.reason(e), false, e);
    }
  }

  private Session session() {
    if (session == null) {
      if (openFailure != null && openFailure.damaged()) {
        throw openFailure;
      }
      Database.loadLibrary(requireNonNull(folder.getParent()));
      session = new Session(new Database(folder), loop, syncer, log, this::report);
    }
    DiskException failure = session.failure();
    if (failure != null) {
      throw failure;
    }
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
