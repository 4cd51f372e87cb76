package dev.allot.exec.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.exec.linux.Descriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Files and folders whose modes must not depend on the peer's umask. */
public final class Folders {
  private static final Set<PosixFilePermission> OPEN_TO_OWNER =
      PosixFilePermissions.fromString("rwx------");

  private Folders() {}

  public static Path create(Path folder, String mode) throws IOException {
    var permissions = PosixFilePermissions.fromString(mode);
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(permissions));
    return Files.setPosixFilePermissions(folder, permissions);
  }

  /** As {@link #create}, in a place where another account could have come first. */
  public static Path claim(Path folder, String mode) throws IOException {
    var permissions = PosixFilePermissions.fromString(mode);
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(permissions));
    if ((int) Files.getAttribute(folder, "unix:uid", LinkOption.NOFOLLOW_LINKS)
        != TaskUser.PEER_UID) {
      throw new IOException(folder + " belongs to another account");
    }
    return Files.setPosixFilePermissions(folder, permissions);
  }

  /** Keeps systemd-tmpfiles from ageing the folder out, for as long as the result is open. */
  public static Descriptor keep(Path folder) throws IOException {
    Descriptor lock = Descriptor.open(folder);
    lock.lockShared();
    return lock;
  }

  /** Makes a new file, so that a link that a task left in its place is never followed. */
  public static Path replace(Path file, String text, String mode) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(file, PosixFilePermissions.asFileAttribute(OPEN_TO_OWNER));
    Files.write(file, text.getBytes(UTF_8), StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
  }

  /**
   * Removes a tree that a task made, however deep or unreadable, and follows no link that is put in
   * it meanwhile. Each folder is first moved to the top, so the depth costs nothing.
   */
  public static void wipe(Path tree) throws IOException {
    while (!deleteIfEmpty(tree)) {
      try (var entries =
          Files.newDirectoryStream(Files.setPosixFilePermissions(tree, OPEN_TO_OWNER))) {
        var top = (SecureDirectoryStream<Path>) entries;
        for (Path entry : top) {
          if (!delete(top, entry)) {
            raiseEntries(top, entry);
          }
        }
      } catch (NoSuchFileException _) {
        // Another thread is removing it too.
      } catch (DirectoryIteratorException e) {
        throw e.getCause();
      }
    }
  }

  private static boolean deleteIfEmpty(Path tree) throws IOException {
    try {
      Files.deleteIfExists(tree);
      return true;
    } catch (DirectoryNotEmptyException _) {
      return false;
    }
  }

  private static void raiseEntries(SecureDirectoryStream<Path> top, Path folder)
      throws IOException {
    try (var inner = top.newDirectoryStream(folder.getFileName(), LinkOption.NOFOLLOW_LINKS)) {
      for (Path entry : inner) {
        if (!delete(inner, entry)) {
          inner.move(entry.getFileName(), top, Path.of(UUID.randomUUID().toString()));
        }
      }
    }
  }

  /** Returns false for a folder that is not empty, after opening it to its owner. */
  private static boolean delete(SecureDirectoryStream<Path> parent, Path entry) throws IOException {
    Path name = entry.getFileName();
    var view =
        parent.getFileAttributeView(name, BasicFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
    if (!view.readAttributes().isDirectory()) {
      parent.deleteFile(name);
      return true;
    }
    try {
      parent.deleteDirectory(name);
      return true;
    } catch (DirectoryNotEmptyException _) {
      // This would follow a link, but root has every right and never gets here.
      if (!TaskUser.PEER_IS_ROOT) {
        Files.setPosixFilePermissions(entry, OPEN_TO_OWNER);
      }
      return false;
    }
  }

  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
