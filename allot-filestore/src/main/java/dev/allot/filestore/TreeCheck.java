package dev.allot.filestore;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.allot.api.FileSet;
import dev.allot.files.FileSets;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/**
 * Compares an unpacked set with its digests as tasks use it. A small one is read before each use. A
 * larger one would delay starts, so it is read beside them, for a fiftieth of the time at most.
 */
final class TreeCheck {
  private static final int SMALL_ENTRIES = 100;
  private static final int SMALL_BYTES = 1 << 20;
  private static final int REST_FACTOR = 50;

  private final Path tree;
  private boolean running;
  private long dueNanos = System.nanoTime();

  TreeCheck(Path tree) {
    this.tree = tree;
  }

  /** Calls {@code onDamage} now or later, if it finds any. */
  void beforeUse(FileSet set, Executor background, Runnable onDamage) {
    Runnable check =
        () -> {
          if (!set.entries().stream().allMatch(this::isSound)) {
            onDamage.run();
          }
        };
    if (set.entries().size() <= SMALL_ENTRIES && set.bytes() <= SMALL_BYTES) {
      check.run();
    } else if (begin()) {
      background.execute(
          () -> {
            long beganNanos = System.nanoTime();
            check.run();
            rest((System.nanoTime() - beganNanos) * REST_FACTOR);
          });
    }
  }

  private synchronized boolean begin() {
    if (running || System.nanoTime() - dueNanos < 0) {
      return false;
    }
    running = true;
    return true;
  }

  private synchronized void rest(long nanos) {
    running = false;
    dueNanos = System.nanoTime() + nanos;
  }

  private boolean isSound(FileSet.Entry entry) {
    Path path = tree.resolve(entry.path());
    try {
      if (entry.link() != null) {
        return Files.readSymbolicLink(path).equals(Path.of(entry.link()));
      }
      return entry.size() == null ? Files.isDirectory(path, NOFOLLOW_LINKS) : holds(path, entry);
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean holds(Path file, FileSet.Entry entry) throws IOException {
    try (InputStream in = Files.newInputStream(file, NOFOLLOW_LINKS)) {
      for (int i = 0; i < entry.digests().size(); i++) {
        if (!FileSets.digest(in.readNBytes(entry.bytesOfPiece(i))).equals(entry.digests().get(i))) {
          return false;
        }
      }
      return in.read() < 0;
    }
  }
}
