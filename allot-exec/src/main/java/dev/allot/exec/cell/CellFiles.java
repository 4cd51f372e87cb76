package dev.allot.exec.cell;

import dev.allot.exec.Folders;
import dev.allot.exec.Stamp;
import dev.allot.exec.account.TaskUser;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.exec.run.Script;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;

/** A cell's folder. The peer changes it only while no task is in the cell. */
public final class CellFiles {
  static final String MODE = "rwx--x--x";
  private static final String SCRATCH = "scratch";
  private static final String SCRIPT = "script";

  private final Path onHost;
  private final Path inside;

  /** Of the scratch folder when it was last seen empty, while there is one. */
  private @Nullable Stamp fresh;

  private boolean hasScript;

  /**
   * @param inside where tasks see the folder
   */
  CellFiles(Path onHost, Path inside) {
    this.onHost = onHost;
    this.inside = inside;
  }

  public Path onHost() {
    return onHost;
  }

  public Path inside() {
    return inside;
  }

  public Path scratchOnHost() {
    return onHost.resolve(SCRATCH);
  }

  public Path scratchInside() {
    return inside.resolve(SCRATCH);
  }

  public Path scriptInside() {
    return inside.resolve(SCRIPT);
  }

  /** False if someone has removed or changed the folder while the cell lay idle. */
  boolean holds() {
    return fresh == null ? Files.isDirectory(onHost) : fresh.seemsToHold();
  }

  public void prepare(UnixAccount account, @Nullable String script) throws IOException {
    if (fresh == null) {
      give(Folders.create(onHost.resolve(SCRATCH), "rwx------"), account);
      fresh = Stamp.of(onHost.resolve(SCRATCH));
    }
    if (script != null) {
      wipe(SCRIPT);
      hasScript = true;
      give(Folders.replace(onHost.resolve(SCRIPT), Script.of(script).text(), "r-x------"), account);
    }
  }

  private static void give(Path path, UnixAccount account) throws IOException {
    if (TaskUser.PEER_IS_ROOT) {
      Files.setAttribute(path, "unix:uid", account.uid());
      Files.setAttribute(path, "unix:gid", account.gid());
    }
  }

  /** A scratch folder that the task left alone serves the next. */
  public void clear() throws IOException {
    if (hasScript) {
      wipe(SCRIPT);
      hasScript = false;
    }
    if (!scratchIsFresh()) {
      wipe(SCRATCH);
      fresh = null;
    }
  }

  private boolean scratchIsFresh() {
    if (fresh == null || fresh.status() == null || !fresh.seemsToHold()) {
      return false;
    }
    if (fresh.settled()) {
      return true;
    }
    fresh = Stamp.of(fresh.path());
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(fresh.path())) {
      return !entries.iterator().hasNext();
    } catch (IOException _) {
      return false;
    }
  }

  /** A task under the peer's own account can change the folder itself too. */
  private void wipe(String name) throws IOException {
    Files.setPosixFilePermissions(onHost, PosixFilePermissions.fromString(MODE));
    Folders.wipe(onHost.resolve(name));
  }
}
