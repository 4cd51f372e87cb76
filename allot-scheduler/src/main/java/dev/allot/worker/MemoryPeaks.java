package dev.allot.worker;

import dev.allot.env.Loop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The most memory that each lane's wide tasks have lately held on this peer. */
final class MemoryPeaks {
  private static final int MOST_KINDS = 16;
  private static final long REMEMBERED_MS = 600_000;

  /** A peak is raised by one part in so many for a margin, and fades by as much with each task. */
  private static final int PARTS = 32;

  private final Loop loop;
  private final SequencedMap<Kind, Peak> peaks = new LinkedHashMap<>();

  private record Kind(int lane, long limitMb) {}

  private record Peak(long mb, long atMs) {}

  MemoryPeaks(Loop loop) {
    this.loop = loop;
  }

  /** Call it for a task that ran to its end. A peak of 0 was not measured. */
  void ended(Tenant task, long peakMb) {
    if (task.slots() > 1 && peakMb > 0) {
      Peak old = latest(task);
      long mb = Math.max(peakMb, old == null ? 0 : old.mb - old.mb / PARTS);
      peaks.putLast(new Kind(task.lane(), task.limitMb()), new Peak(mb, loop.nowMs()));
      if (peaks.size() > MOST_KINDS) {
        peaks.pollFirstEntry();
      }
    }
  }

  /** What the task will probably need. It is its limit, unless its like have run here. */
  long expectedMb(Tenant task) {
    Peak peak = task.slots() > 1 ? latest(task) : null;
    return peak == null ? task.limitMb() : Math.min(task.limitMb(), peak.mb + peak.mb / PARTS);
  }

  private @Nullable Peak latest(Tenant task) {
    Peak peak = peaks.get(new Kind(task.lane(), task.limitMb()));
    return peak != null && loop.nowMs() - peak.atMs < REMEMBERED_MS ? peak : null;
  }
}
