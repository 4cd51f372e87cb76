package dev.allot.node.disk;

import static java.util.Objects.requireNonNull;

import dev.allot.env.DiskException;
import dev.allot.log.Log;
import dev.allot.membership.local.FolderState;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;

/** A used data folder on which no peer runs, opened so that an operator can say what it is. */
public final class StoppedFolder implements Closeable {
  private final DataFolder folder;
  private final FolderState state;
  private final Log log;

  private StoppedFolder(DataFolder folder, FolderState state, Log log) {
    this.folder = folder;
    this.state = state;
    this.log = log;
  }

  public static StoppedFolder open(Path root, Log log) throws IOException {
    if (!Files.exists(root.resolve(DataFolder.STATE).resolve(FolderState.FILE))) {
      throw new IOException(
          root + " is not a data folder that a peer has used, or this account may not read it");
    }
    DataFolder folder = DataFolder.open(root, log);
    try (var files = new StateFiles(folder.state(), Runnable::run, log)) {
      return new StoppedFolder(
          folder, FolderState.decode(requireNonNull(files.read(FolderState.FILE))), log);
    } catch (DiskException | UncheckedIOException e) {
      folder.close();
      throw new IOException("cannot use the data folder " + root + ": " + e.getMessage(), e);
    }
  }

  /** For a test that stands a copy in for a snapshot of the whole disk, which leaves no sign. */
  public static void passForOriginal(Path root) throws IOException {
    new BirthMark(root.resolve(DataFolder.STATE)).renew();
  }

  public FolderState state() {
    return state;
  }

  /** Whether a release before level 6 could open it too. */
  public boolean predatesLevel6() throws IOException {
    return requireNonNull(DataFolder.stampOf(folder.root())) < 6;
  }

  public void store(FolderState next) throws IOException {
    if (next.node() == null) {
      Files.deleteIfExists(folder.root().resolve(NodeIdFile.NOTE));
    }
    var durable = new AtomicBoolean();
    try (var files = new StateFiles(folder.state(), Runnable::run, log)) {
      files.write(FolderState.FILE, next.encode(), () -> durable.set(true));
    }
    if (!durable.get()) {
      throw new IOException("cannot write to the data folder " + folder.root());
    }
  }

  @Override
  public void close() throws IOException {
    folder.close();
  }
}
