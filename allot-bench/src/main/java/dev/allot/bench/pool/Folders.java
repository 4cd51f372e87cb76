package dev.allot.bench.pool;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** File chores of a local pool. */
final class Folders {
  private Folders() {}

  /** Deletes a file or a whole folder, if it exists, and follows no link. */
  static void delete(Path path) {
    try {
      if (Files.exists(path)) {
        MoreFiles.deleteRecursively(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
