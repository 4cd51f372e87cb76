package dev.allot.exec.staging;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiException;
import dev.allot.env.Runner;
import dev.allot.exec.cell.Cell;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.config.FileWaits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.UnixAccount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One attempt's files, from before it has a cell until what it collects is stored. */
public final class Staging implements AutoCloseable {

  /** Up to these, a copy is quicker than a mount. */
  private static final int FEW_ENTRIES = 4;

  private static final int FEW_BYTES = 256 << 10;

  private final FileSupply supply;
  private final Runner.Launch launch;
  private final UnixAccount owner;
  private final BooleanSupplier stopWanted;

  /** Null for a task that can start without the store. */
  private final FileSupply.@Nullable Fetch fetch;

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
    fetch =
        launch.process().needsFileStore()
            ? supply.fetch(launch, requireNonNull(launch.process().files()), owner)
            : null;
  }

  /**
   * Returns false if the task was told to stop first.
   *
   * @throws FileSupply.Away as soon as the store is, so that the task waits in its queue and not in
   *     a slot
   */
  public boolean awaitInputs() throws IOException, InterruptedException {
    if (fetch == null) {
      return !stopWanted.getAsBoolean();
    }
    List<FileSupply.Layer> ready = FileWaits.layers(fetch, supply, stopWanted);
    layers = ready == null ? List.of() : ready;
    return ready != null;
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
        Optional<String> set = FileWaits.look(storing);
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
    if (fetch != null) {
      fetch.close();
    }
  }
}
