package dev.allot.exec.staging;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.allot.api.ApiException;
import dev.allot.env.Runner;
import dev.allot.exec.Folders;
import dev.allot.exec.account.TaskUser;
import dev.allot.exec.cell.Cell;
import dev.allot.exec.linux.UnixAccount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One attempt's files, from before it has a cell until what it collects is stored. */
public final class Staging implements AutoCloseable {
  private static final long LOOK_MS = 20;

  /** Up to these, a copy is quicker than a mount. */
  private static final int FEW_ENTRIES = 4;

  private static final int FEW_BYTES = 256 << 10;

  private final FileSupply supply;
  private final Runner.Launch launch;
  private final UnixAccount owner;
  private final BooleanSupplier stopWanted;
  private final FileSupply.Fetch fetch;
  private List<FileSupply.Layer> layers = List.of();
  private @Nullable ScratchOverlay overlay;
  private volatile boolean awaitsStore;
  private volatile @Nullable String collected;

  public Staging(
      FileSupply supply, Runner.Launch launch, UnixAccount owner, BooleanSupplier stopWanted) {
    this.supply = supply;
    this.launch = launch;
    this.owner = owner;
    this.stopWanted = stopWanted;
    fetch = supply.fetch(launch, requireNonNull(launch.process().files()), owner);
  }

  /**
   * Returns false if the task was told to stop first.
   *
   * @throws FileSupply.Away as soon as the store is, so that the task waits in its queue and not in
   *     a slot
   */
  public boolean awaitInputs() throws IOException, InterruptedException {
    if (!launch.process().needsFileStore()) {
      return !stopWanted.getAsBoolean();
    }
    List<FileSupply.Layer> ready = await(fetch, supply, stopWanted);
    layers = ready == null ? List.of() : ready;
    return ready != null;
  }

  /** As {@link #awaitInputs}, with null for false. */
  public static @Nullable List<FileSupply.Layer> await(
      FileSupply.Fetch fetch, FileSupply supply, BooleanSupplier stopWanted)
      throws IOException, InterruptedException {
    while (!stopWanted.getAsBoolean()) {
      List<FileSupply.Layer> ready = look(fetch.layers());
      if (ready != null) {
        return ready;
      }
      if (!supply.reachable()) {
        throw new FileSupply.Away("");
      }
    }
    return null;
  }

  public void placeIn(Cell cell) throws IOException {
    boolean many =
        layers.stream().mapToLong(FileSupply.Layer::entries).sum() > FEW_ENTRIES
            || layers.stream().mapToLong(FileSupply.Layer::bytes).sum() > FEW_BYTES;
    boolean hasOwnMounts = !cell.files().inside().equals(cell.files().onHost());
    if (many && hasOwnMounts && TaskUser.PEER_IS_ROOT) {
      overlay = ScratchOverlay.mount(cell, layers, owner);
    }
    if (overlay == null) {
      for (FileSupply.Layer layer : layers) {
        copy(layer.folder(), cell.files().scratchOnHost());
      }
    }
  }

  private void copy(Path from, Path to) throws IOException {
    for (Path entry : Folders.list(from)) {
      Path copy = to.resolve(entry.getFileName());
      boolean folder = Files.isDirectory(entry, NOFOLLOW_LINKS);
      if (!folder || !Files.isDirectory(copy, NOFOLLOW_LINKS)) {
        give(Files.copy(entry, copy, NOFOLLOW_LINKS, StandardCopyOption.COPY_ATTRIBUTES), owner);
      }
      if (folder) {
        copy(entry, copy);
      }
    }
  }

  /** Follows no link. Under any peer but root's, the task has the peer's account anyway. */
  public static void give(Path path, UnixAccount owner) throws IOException {
    if (TaskUser.PEER_IS_ROOT) {
      Files.setAttribute(path, "unix:uid", owner.uid(), NOFOLLOW_LINKS);
      Files.setAttribute(path, "unix:gid", owner.gid(), NOFOLLOW_LINKS);
    }
  }

  public boolean collects() {
    return !requireNonNull(launch.process().files()).globs().isEmpty();
  }

  /**
   * Call it once no process of the task can run. Returns why the files were not stored, or null.
   */
  public @Nullable String collectFrom(Cell cell) throws InterruptedException {
    var storing =
        supply.collect(launch, overlay == null ? cell.files().scratchOnHost() : overlay.merged());
    try {
      while (!stopWanted.getAsBoolean()) {
        Optional<String> set = look(storing);
        if (set != null) {
          collected = set.orElse(null);
          return null;
        }
        if (!supply.reachable()) {
          awaitsStore = true;
        }
      }
      return "it was stopped before its files were stored";
    } catch (IOException | ApiException e) {
      return "its files could not be stored: " + e.getMessage();
    } finally {
      storing.cancel(true);
    }
  }

  /** Null if it is not done yet. */
  private static <T> @Nullable T look(Future<T> work) throws IOException, InterruptedException {
    try {
      return work.get(LOOK_MS, TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      return null;
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(e);
    }
  }

  /** See {@link Runner.Run#awaitsFileStore}. */
  public boolean awaitsStore() {
    return awaitsStore;
  }

  public @Nullable String collected() {
    return collected;
  }

  /** Returns whether the cell is as it was, and so may serve another task. */
  public boolean leaveCell() {
    try {
      if (overlay != null) {
        overlay.unmount();
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void close() {
    fetch.close();
  }
}
