package dev.allot.node.exec;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells by one {@code stat} that a file, or a folder's list of names, is as it was.
 *
 * @param settled false if the last change was so recent that another could get the same time
 */
record Stamp(Path path, @Nullable Version version, boolean settled) {
  private static final long CLOCK_TICK_MS = 20;

  record Version(Object file, FileTime changed) {}

  static Stamp of(Path path) {
    Version version = versionOf(path);
    boolean settled =
        version == null
            || Math.abs(System.currentTimeMillis() - version.changed().toMillis()) > CLOCK_TICK_MS;
    return new Stamp(path, version, settled);
  }

  boolean holds() {
    return settled && Objects.equals(version, versionOf(path));
  }

  /** Null if it cannot be reached. */
  private static @Nullable Version versionOf(Path path) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      return new Version(attributes.fileKey(), attributes.lastModifiedTime());
    } catch (IOException _) {
      return null;
    }
  }
}
