package dev.allot.membership.consensus;

import dev.allot.membership.local.Self;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The date of the first view after a refound, by which fencing tokens leap. The pool has no date of
 * its own before that view, and one wrong clock must not set it.
 */
final class RefoundDate {
  private final Self self;

  /** By disk, each from this peer's monotonic clock. */
  private final Map<Long, Long> offsetsMs = new HashMap<>();

  RefoundDate(Self self) {
    this.self = self;
  }

  /** What this peer tells of its clock. Null unless its folder has just been refounded. */
  static @Nullable Long toTell(Self self) {
    return self.disk().justRefounded() ? Long.valueOf(self.wallMs()) : null;
  }

  void hear(long disk, @Nullable Long wallMs) {
    if (wallMs != null) {
      offsetsMs.put(disk, wallMs - self.nowMs());
    }
  }

  void forget() {
    offsetsMs.clear();
  }

  /** The middle one of the clocks. This peer's own decides between two, or if none was heard. */
  long wallMs() {
    long[] sorted =
        offsetsMs.values().stream().mapToLong(ms -> ms + self.nowMs()).sorted().toArray();
    return sorted.length == 0
        ? self.wallMs()
        : Math.clamp(self.wallMs(), sorted[(sorted.length - 1) / 2], sorted[sorted.length / 2]);
  }
}
