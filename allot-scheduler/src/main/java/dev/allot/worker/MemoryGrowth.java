package dev.allot.worker;

import dev.allot.env.Loop;
import java.util.HashMap;
import java.util.Map;

/** Tells which tasks have stopped growing, by what they held when they were last asked about. */
final class MemoryGrowth {
  private static final long STEADY_AFTER_MS = 200;

  private final Loop loop;
  private final Map<Tenant, Peak> peaks = new HashMap<>();

  private record Peak(long heldMb, long sinceMs) {}

  MemoryGrowth(Loop loop) {
    this.loop = loop;
  }

  boolean steady(Tenant task) {
    Peak peak = peaks.get(task);
    long heldMb = task.heldMb();
    if (peak == null || heldMb > peak.heldMb) {
      peaks.put(task, new Peak(heldMb, loop.nowMs()));
      return false;
    }
    return loop.nowMs() - peak.sinceMs >= STEADY_AFTER_MS;
  }

  void forget(Tenant task) {
    peaks.remove(task);
  }
}
