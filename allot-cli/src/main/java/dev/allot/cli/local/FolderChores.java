package dev.allot.cli.local;

import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** File chores of a local pool. */
final class FolderChores {
  private FolderChores() {}

  /** Copies a whole folder as it is. The copy of a missing folder is an empty one. */
  static void copy(Path from, Path to) {
    Program.outputOf(List.of("mkdir", "-p", from.toString()));
    Program.outputOf(List.of("cp", "-a", "-T", from.toString(), to.toString()));
  }

  static void move(Path from, Path to) {
    try {
      Files.move(from, to);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes a file or a whole folder, if it exists, and follows no link. */
  static void delete(Path path) {
    try {
      Folders.wipe(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
