package dev.allot.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import dev.allot.api.FileSet;
import dev.allot.api.Globs;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lists what matches in a local folder, as entries. It follows no link. Pipes, sockets and devices
 * have no content, and are left out.
 */
final class FolderWalk extends SimpleFileVisitor<Path> {
  /** Either method may throw, which ends the walk. */
  interface Listener {
    /** The entry has no digests yet. Returns whether to go on into a folder. */
    boolean found(SeenFile file, FileSet.Entry entry) throws IOException;

    void missed(ApiException why);
  }

  private final @Nullable Path fence;
  private final Path start;
  private final String nameOfStart;
  private final Globs globs;
  private final Listener listener;

  /** See {@link SeenFile} for the fence. A start with an empty name is no entry itself. */
  FolderWalk(@Nullable Path fence, Path start, String name, Globs globs, Listener listener) {
    this.fence = fence;
    this.start = start;
    this.nameOfStart = name;
    this.globs = globs;
    this.listener = listener;
  }

  void run() throws IOException {
    Files.walkFileTree(start, Set.of(), SetLimits.MAX_DEPTH + 1, this);
  }

  private String nameOf(Path file) {
    String below = start.relativize(file).toString();
    return nameOfStart + (nameOfStart.isEmpty() || below.isEmpty() ? "" : "/") + below;
  }

  @Override
  public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes kind)
      throws IOException {
    Parallel.checkInterrupt();
    String name = nameOf(folder);
    boolean enter =
        (!name.isEmpty() && globs.match(name))
            ? listener.found(SeenFile.of(fence, folder, kind), FileSet.Entry.folder(name))
            : globs.mayMatchIn(name);
    return enter ? FileVisitResult.CONTINUE : FileVisitResult.SKIP_SUBTREE;
  }

  @Override
  public FileVisitResult visitFile(Path file, BasicFileAttributes kind) throws IOException {
    Parallel.checkInterrupt();
    String name = nameOf(file);
    if (kind.isDirectory()) {
      miss(name, SetLimits.TOO_DEEP);
    } else if (!kind.isOther() && globs.match(name)) {
      var _ = listener.found(SeenFile.of(fence, file, kind), entryOf(file, name, kind));
    }
    return FileVisitResult.CONTINUE;
  }

  private static FileSet.Entry entryOf(Path file, String name, BasicFileAttributes kind)
      throws IOException {
    if (kind.isSymbolicLink()) {
      return FileSet.Entry.link(name, Files.readSymbolicLink(file).toString());
    }
    var mode = Files.getPosixFilePermissions(file, NOFOLLOW_LINKS);
    return FileSet.Entry.file(
            name, kind.size(), mode.contains(PosixFilePermission.OWNER_EXECUTE), List.of())
        .changedAt(kind.lastModifiedTime().toMillis());
  }

  @Override
  public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
    if (fence == null || file.equals(fence) || !(failure instanceof FileSystemException known)) {
      throw failure;
    }
    // Its own message has the whole path, which on a peer is none of a user's business.
    miss(nameOf(file), requireNonNullElse(known.getReason(), "it cannot be read"));
    return FileVisitResult.CONTINUE;
  }

  private void miss(String name, String why) {
    if (globs.mayMatchIn(name)) {
      listener.missed(ApiException.invalid(name + ": " + why));
    }
  }
}
