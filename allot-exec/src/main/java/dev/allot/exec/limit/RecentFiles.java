package dev.allot.exec.limit;

import dev.allot.exec.linux.FileStatus;
import dev.allot.exec.mount.HiddenPaths;
import dev.allot.exec.mount.Mounts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Whose files on a disk have changed lately, and how much they hold. Nothing else tells who filled
 * it, as {@code fallocate} counts as no writing.
 */
final class RecentFiles {
  private static final int GROUP_OR_OTHERS_WRITE = 0022;

  /** A file's times come from a clock that lags. */
  private static final long TICK_MS = 20;

  private final List<FileStatus> files = new ArrayList<>();

  /** Of the disk that this folder is on, outside the folder. */
  RecentFiles(Path folder, long sinceMs) throws IOException {
    Set<String> skipped = new HashSet<>(Mounts.points());
    List<Path> top =
        HiddenPaths.ancestors(folder)
            .filter(above -> skipped.contains(above.toString()))
            .limit(1)
            .toList();
    skipped.add(folder.toString());
    FileSearch.run(
        top,
        skipped,
        (_, file) -> {
          if (isSince(file.changedNanos(), sinceMs)) {
            files.add(file);
          }
        });
  }

  /** What this account could have written since then. */
  long mayBeOwnBytes(int uid, long sinceMs) {
    return bytes(file -> mayBeOwn(file, uid) && isSince(file.changedNanos(), sinceMs));
  }

  /** What others have surely written since then. An older file may have grown by only a line. */
  long othersNewBytes(int uid, long sinceMs) {
    return bytes(file -> !mayBeOwn(file, uid) && isSince(file.bornNanos(), sinceMs));
  }

  private long bytes(Predicate<FileStatus> counts) {
    return files.stream().filter(counts).mapToLong(FileStatus::allocatedBytes).sum();
  }

  private static boolean mayBeOwn(FileStatus file, int uid) {
    return file.uid() == uid || (file.mode() & GROUP_OR_OTHERS_WRITE) != 0;
  }

  private static boolean isSince(long nanos, long sinceMs) {
    return TimeUnit.NANOSECONDS.toMillis(nanos) >= sinceMs - TICK_MS;
  }
}
