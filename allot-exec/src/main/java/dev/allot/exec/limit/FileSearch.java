package dev.allot.exec.limit;

import dev.allot.exec.linux.FileStatus;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** Visits the files below some folders. It sees a large tree only in part, from the top. */
final class FileSearch {
  private static final int MOST_ENTRIES = 200_000;
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Deque<Path> folders;
  private final Set<String> skipped;
  private final BiConsumer<Path, FileStatus> visitor;
  private final long deadlineNanos = System.nanoTime() + PATIENCE_NANOS;
  private int entries;

  private FileSearch(List<Path> tops, Set<String> skipped, BiConsumer<Path, FileStatus> visitor) {
    folders = new ArrayDeque<>(tops);
    this.skipped = skipped;
    this.visitor = visitor;
  }

  /**
   * @param skipped should hold all mount points, as even a look at one can hang
   */
  static void run(List<Path> tops, Set<String> skipped, BiConsumer<Path, FileStatus> visitor) {
    var search = new FileSearch(tops, skipped, visitor);
    while (!search.folders.isEmpty() && search.mayGoOn()) {
      search.list(search.folders.removeFirst());
    }
  }

  private boolean mayGoOn() {
    return entries < MOST_ENTRIES && System.nanoTime() - deadlineNanos < 0;
  }

  private void list(Path folder) {
    try (var all = Files.newDirectoryStream(folder)) {
      for (var rest = all.iterator(); rest.hasNext() && mayGoOn(); entries++) {
        visit(rest.next());
      }
    } catch (IOException | DirectoryIteratorException _) {
      // It is gone, or closed to the peer.
    }
  }

  private void visit(Path entry) throws IOException {
    FileStatus file =
        skipped.contains(entry.toString()) || Files.isSymbolicLink(entry)
            ? null
            : FileStatus.of(entry);
    if (file != null && file.isFolder()) {
      folders.add(entry);
    } else if (file != null) {
      visitor.accept(entry, file);
    }
  }
}
