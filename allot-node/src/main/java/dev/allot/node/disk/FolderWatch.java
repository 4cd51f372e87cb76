package dev.allot.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Notices that a running peer's data folder is no longer the one that it locked. The peer opens its
 * files by their paths, so it would write into the folder of the next peer there.
 */
public final class FolderWatch implements AutoCloseable {
  private static final long PERIOD_MS = 200;

  /** The folder is gone, through no defect of the peer. */
  public static final class Lost extends IOException {
    private static final long serialVersionUID = 1;

    private Lost(Path root) {
      super("its data folder " + root + " was deleted, moved or replaced");
    }
  }

  /** It has a thread of its own, as a look at a failing disk can hang. */
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("folder-watch").daemon().factory());

  private final DataFolder folder;
  private final Object locked;
  private final Consumer<? super Lost> onLost;

  public FolderWatch(DataFolder folder, Consumer<? super Lost> onLost) throws IOException {
    this.folder = folder;
    this.onLost = onLost;
    locked = lockFile();
    var _ = timer.scheduleWithFixedDelay(this::look, PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  private Object lockFile() throws IOException {
    Path lock = folder.root().resolve(DataFolder.LOCK);
    return Files.readAttributes(lock, BasicFileAttributes.class).fileKey();
  }

  private void look() {
    if (isLost() && !timer.isShutdown()) {
      timer.shutdown();
      onLost.accept(new Lost(folder.root()));
    }
  }

  private boolean isLost() {
    try {
      return !locked.equals(lockFile());
    } catch (IOException e) {
      // The store deals with a disk that fails.
      return e instanceof NoSuchFileException;
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
