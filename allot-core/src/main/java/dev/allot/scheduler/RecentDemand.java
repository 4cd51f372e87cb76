package dev.allot.scheduler;

import java.util.HashMap;
import java.util.Map;

/** The demand of lanes that have lately had to wait. A debtor leaves room for their return. */
final class RecentDemand {
  private static final long REMEMBERED_MS = 120_000;

  private final Map<Integer, Peak> peaks = new HashMap<>();

  private record Peak(double slots, long atMs) {}

  void note(int lane, double slots, long nowMs) {
    if (slots >= of(lane, nowMs + REMEMBERED_MS / 2)) {
      peaks.put(lane, new Peak(slots, nowMs));
    }
  }

  double of(int lane, long nowMs) {
    Peak peak = peaks.get(lane);
    return peak == null || nowMs - peak.atMs > REMEMBERED_MS ? 0 : peak.slots;
  }
}
