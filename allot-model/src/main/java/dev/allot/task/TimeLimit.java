package dev.allot.task;

import dev.allot.api.Since;
import org.jspecify.annotations.Nullable;

/**
 * A time limit that was set on a job after it was sent.
 *
 * @param version that of the job's control, so that a late copy changes nothing
 * @param ms 0 for none
 */
@Since(7)
public record TimeLimit(long version, long ms) {
  public TimeLimit within(@Nullable Long lanesMs) {
    return lanesMs == null || (ms > 0 && ms <= lanesMs) ? this : new TimeLimit(version, lanesMs);
  }

  public boolean isNewerThan(@Nullable Long otherVersion) {
    return otherVersion == null || version > otherVersion;
  }
}
