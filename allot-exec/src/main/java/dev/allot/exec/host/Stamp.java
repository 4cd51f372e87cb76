package dev.allot.exec.host;

import dev.allot.exec.linux.FileStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells by one {@code stat} that a file, or a folder's list of names, is as it was.
 *
 * @param status null if it could not be reached
 * @param settled false if the last change was so recent that another could get the same time
 */
public record Stamp(Path path, @Nullable FileStatus status, boolean settled) {
  private static final long CLOCK_TICK_MS = 20;

  /** Some file systems keep only whole seconds. */
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  public static Stamp of(Path path) {
    long nowMs = System.currentTimeMillis();
    FileStatus status = statusOf(path);
    return new Stamp(path, status, status == null || isSettled(status.changedNanos(), nowMs));
  }

  private static boolean isSettled(long changedNanos, long nowMs) {
    long tickMs = CLOCK_TICK_MS + (changedNanos % SECOND_NANOS == 0 ? 1000 : 0);
    return Math.abs(nowMs - TimeUnit.NANOSECONDS.toMillis(changedNanos)) > tickMs;
  }

  public boolean holds() {
    return settled && seemsToHold();
  }

  /** Until it is settled, this misses a change in the same tick of the clock as the last. */
  public boolean seemsToHold() {
    FileStatus now = statusOf(path);
    if (status == null) {
      return now == null;
    }
    return now != null && now.isUnchangedSince(status);
  }

  private static @Nullable FileStatus statusOf(Path path) {
    try {
      return FileStatus.of(path);
    } catch (IOException _) {
      return null;
    }
  }
}
