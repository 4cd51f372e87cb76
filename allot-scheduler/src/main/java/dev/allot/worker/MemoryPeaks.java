package dev.allot.worker;

import dev.allot.env.Loop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The most memory that each lane's wide tasks have lately held. */
final class MemoryPeaks {
  private static final int MOST_KINDS = 16;
  private static final long REMEMBERED_MS = 600_000;

  /** A peak is raised by one part in so many for a margin, and fades by as much with each task. */
  private static final int PARTS = 32;

  private final Loop loop;
  private final SequencedMap<Kind, Peak> peaks = new LinkedHashMap<>();

  private record Kind(int lane, long limitMb) {
    static Kind of(Tenant task) {
      return new Kind(task.lane(), task.limitMb());
    }
  }

  private record Peak(long mb, long atMs) {}

  MemoryPeaks(Loop loop) {
    this.loop = loop;
  }

  /** Call it for a task that has succeeded. A peak of 0 was not measured. */
  void add(Tenant task, long peakMb) {
    if (task.slots() > 1 && peakMb > 0) {
      long oldMb = peakMb(task);
      peaks.putLast(Kind.of(task), new Peak(Math.max(peakMb, oldMb - oldMb / PARTS), loop.nowMs()));
      if (peaks.size() > MOST_KINDS) {
        peaks.pollFirstEntry();
      }
    }
  }

  /** Takes what the task's like have held on other peers. */
  void learn(Tenant task, long peakMb) {
    if (peakMb > peakMb(task)) {
      add(task, peakMb);
    }
  }

  /** It is 0 if none is known. */
  long peakMb(Tenant task) {
    Peak peak = task.slots() > 1 ? peaks.get(Kind.of(task)) : null;
    return peak != null && loop.nowMs() - peak.atMs < REMEMBERED_MS ? peak.mb : 0;
  }

  /** What the task will probably need. It is its limit, unless its like have run. */
  long expectedMb(Tenant task) {
    long peakMb = peakMb(task);
    return peakMb == 0 ? task.limitMb() : Math.min(task.limitMb(), peakMb + peakMb / PARTS);
  }

  /** Whether its like have grown well beyond what it holds. */
  boolean willGrow(Tenant task) {
    return task.heldMb() < peakMb(task) - task.limitMb() / PARTS;
  }
}
