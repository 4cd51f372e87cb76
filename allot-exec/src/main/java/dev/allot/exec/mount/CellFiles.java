package dev.allot.exec.mount;

import dev.allot.exec.host.Folders;
import dev.allot.exec.host.Stamp;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.UnixAccount;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A cell's folder. The peer changes it only while no task is in the cell. */
public final class CellFiles {
  public static final List<String> TEMPORARY_IN_IMAGE = List.of("/tmp", "/var/tmp");
  public static final String MODE = "rwx--x--x";
  private static final String SCRATCH = "scratch";
  private static final String SCRIPT = "script";
  private static final String IMAGE = "image";
  private static final String TEMPORARY = "tmp";

  private final Path onHost;
  private final Path inside;
  private final @Nullable Path image;

  /** Of the scratch folder when it was last seen empty, while there is one. */
  private @Nullable Stamp fresh;

  private boolean hasScript;
  private final List<String> added = new ArrayList<>();

  /**
   * @param inside where tasks see the folder
   * @param image the root of the image that all the cell's tasks run in
   */
  public CellFiles(Path onHost, Path inside, @Nullable Path image) {
    this.image = image;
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

  public @Nullable Path image() {
    return image;
  }

  /** Where the cell mounts its image. */
  public Path imageOnHost() {
    return onHost.resolve(IMAGE);
  }

  public Path imageInside() {
    return inside.resolve(IMAGE);
  }

  /** What a task in an image has for {@code /tmp}. */
  public Path temporaryInside() {
    return inside.resolve(TEMPORARY);
  }

  /** Whether a path, as a task sees it, lies in this folder. */
  public boolean contains(Path seen) {
    return seen.startsWith(inside)
        || (image != null && TEMPORARY_IN_IMAGE.stream().anyMatch(seen::startsWith));
  }

  /** False if someone has removed or changed the folder while the cell lay idle. */
  public boolean holds() {
    return fresh == null ? Files.isDirectory(onHost) : fresh.seemsToHold();
  }

  public void prepare(UnixAccount account, @Nullable String script) throws IOException {
    if (fresh == null) {
      give(Folders.create(onHost.resolve(SCRATCH), "rwx------"), account);
      fresh = Stamp.of(onHost.resolve(SCRATCH));
    }
    if (image != null) {
      Files.setAttribute(Files.createDirectory(onHost.resolve(TEMPORARY)), "unix:mode", 01777);
    }
    if (script != null) {
      wipe(SCRIPT);
      hasScript = true;
      give(Folders.replace(onHost.resolve(SCRIPT), Script.of(script).text(), "r-x------"), account);
    }
  }

  /** It lasts for one task, and so does a file of that name with {@code .socket}. */
  public void addProgram(String name, byte[] content, UnixAccount account) throws IOException {
    added.addAll(List.of(name, name + ".socket"));
    Path file = Folders.replace(onHost.resolve(name), "", "rw-------");
    reserve(
        Files.write(file, content, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS), account);
  }

  /** The folder and its scripts last for one task. */
  public void addScripts(String folder, Map<String, String> byName) throws IOException {
    wipe(folder);
    added.add(folder);
    Path made = Folders.create(onHost.resolve(folder), "rwxr-xr-x");
    for (Map.Entry<String, String> script : byName.entrySet()) {
      var _ = Folders.replace(made.resolve(script.getKey()), script.getValue(), "r-xr-xr-x");
    }
  }

  /** Keeps the file from all other accounts. */
  public static void reserve(Path file, UnixAccount account) throws IOException {
    give(
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------")), account);
  }

  private static void give(Path path, UnixAccount account) throws IOException {
    if (TaskUser.PEER_IS_ROOT) {
      Files.setAttribute(path, "unix:uid", account.uid());
      Files.setAttribute(path, "unix:gid", account.gid());
    }
  }

  /** A scratch folder that the task left alone serves the next. */
  public void clear() throws IOException {
    if (image != null) {
      wipe(TEMPORARY);
    }
    while (!added.isEmpty()) {
      wipe(added.removeLast());
    }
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
