package dev.allot.exec.limit;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Splitter;
import dev.allot.exec.linux.FileStatus;
import java.util.List;

/**
 * What is known of a task's {@link Leftovers} apart from their cgroup, which a restart removes.
 *
 * @param fromMs when the task began, by the date that files get
 */
record LeftoverNote(int laneId, int uid, long fromMs, long untilMs, long megabytes) {
  /** A file's times come from a clock that lags. */
  private static final long TICK_MS = 20;

  static LeftoverNote parse(String line) {
    List<Long> words = Splitter.on(' ').splitToStream(line).map(Long::valueOf).toList();
    return new LeftoverNote(
        words.get(0).intValue(), words.get(1).intValue(), words.get(2), words.get(3), words.get(4));
  }

  String line() {
    return laneId + " " + uid + " " + fromMs + " " + untilMs + " " + megabytes + "\n";
  }

  LeftoverNote withBytes(long bytes) {
    return new LeftoverNote(laneId, uid, fromMs, untilMs, Math.ceilDiv(bytes, 1 << 20));
  }

  /** Whether the task could have been the last to write the file. */
  boolean fits(FileStatus file) {
    long changedMs = NANOSECONDS.toMillis(file.changedNanos());
    return file.uid() == uid && changedMs >= fromMs - TICK_MS && changedMs <= untilMs;
  }
}
