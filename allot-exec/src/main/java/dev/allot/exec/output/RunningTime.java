package dev.allot.exec.output;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;

/**
 * A clock that runs only while the peer does, so that neither a stop nor a wrong date ages its
 * output. It is stored as the time of an empty folder, which takes no room on a full disk.
 */
final class RunningTime {
  /** A longer gap between two advances is a pause, or a jump of the monotonic clock. */
  static final Duration LONGEST_STEP = Duration.ofMinutes(2);

  private final Path mark;
  private final InstantSource monotonic;
  private long advancedAtMs;
  private long nowMs;

  /** It goes on from {@code otherwiseMs} if no earlier start has stored it. */
  RunningTime(Path mark, InstantSource monotonic, long otherwiseMs) throws IOException {
    this.mark = mark;
    this.monotonic = monotonic;
    advancedAtMs = monotonic.millis();
    nowMs = Files.exists(mark) ? Files.getLastModifiedTime(mark).toMillis() : otherwiseMs;
  }

  long nowMs() {
    return nowMs;
  }

  void advance() {
    long fromMs = advancedAtMs;
    advancedAtMs = monotonic.millis();
    nowMs += Math.clamp(advancedAtMs - fromMs, 0, LONGEST_STEP.toMillis());
    // If this fails, the next start only keeps the files for longer.
    var _ = mark.toFile().mkdir();
    stamp(mark);
  }

  void stamp(Path file) {
    var _ = file.toFile().setLastModified(nowMs);
  }
}
