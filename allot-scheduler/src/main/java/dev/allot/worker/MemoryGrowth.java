package dev.allot.worker;

import dev.allot.env.Loop;
import java.util.HashMap;
import java.util.Map;

/** Tells which tasks have stopped growing, by what they held when they were last asked about. */
final class MemoryGrowth {
  private static final long STEADY_AFTER_MS = 200;

  /** A borrower that would reach its limit sooner than this would only be paused. */
  private static final long SLOW_GROWTH_MS = 20_000;

  private final Loop loop;
  private final MemoryPeaks earlier;
  private final Map<Tenant, Peak> peaks = new HashMap<>();

  private record Peak(long heldMb, long sinceMs) {}

  MemoryGrowth(Loop loop, MemoryPeaks earlier) {
    this.earlier = earlier;
    this.loop = loop;
  }

  /** Whether it should be able to do without the rest of its limit for a while. */
  boolean lendable(Tenant task) {
    if (task.guaranteed()) {
      return false;
    }
    long heldMb = task.heldMb();
    boolean slow = heldMb * SLOW_GROWTH_MS < (task.limitMb() - heldMb) * task.doneMs();
    return (task.borrows() && slow && !earlier.willGrow(task)) || steady(task);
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
