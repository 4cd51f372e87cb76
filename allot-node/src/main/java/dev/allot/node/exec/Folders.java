package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** Files and folders whose modes must not depend on the peer's umask. */
final class Folders {
  private Folders() {}

  static Path create(Path folder, String mode) throws IOException {
    var permissions = PosixFilePermissions.fromString(mode);
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(permissions));
    return Files.setPosixFilePermissions(folder, permissions);
  }

  /** As {@link #create}, in a place where another account could have come first. */
  static Path claim(Path folder, String mode) throws IOException {
    var permissions = PosixFilePermissions.fromString(mode);
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(permissions));
    if ((int) Files.getAttribute(folder, "unix:uid", LinkOption.NOFOLLOW_LINKS)
        != TaskUser.peerUid()) {
      throw new IOException(folder + " belongs to another account");
    }
    return Files.setPosixFilePermissions(folder, permissions);
  }

  /** Makes a new file, so that a link that a task left in its place is never followed. */
  static Path replace(Path file, String text, String mode) throws IOException {
    Files.deleteIfExists(file);
    Files.write(file, text.getBytes(UTF_8), StandardOpenOption.CREATE_NEW);
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
  }

  /** Removes a tree that a task made, however deep or unreadable. */
  static void wipe(Path tree) throws IOException {
    try {
      Files.deleteIfExists(tree);
    } catch (DirectoryNotEmptyException _) {
      Shell.run(Shell.WIPE_FUNCTION + "wipe \"$1\"", List.of(tree.toString()));
    }
  }

  static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    }
  }
}
