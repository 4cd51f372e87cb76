package dev.allot.scheduler.classic;

import dev.allot.scheduler.Ring;
import dev.allot.task.Shape;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** What an owner remembers of earlier gossip. */
final class LaneHistory {
  /** A debtor leaves room for the return of lanes that have had to wait in this time. */
  private static final long REMEMBERED_MS = 120_000;

  private final Map<Integer, Peak> peaks = new HashMap<>();

  private final Map<Blocked, Long> blockedAtMs = new HashMap<>();

  private record Blocked(int lane, Shape shape) {}

  private record Peak(double slots, long atMs) {}

  void waited(int lane, double slots, long nowMs) {
    if (slots >= recentDemand(lane, nowMs + REMEMBERED_MS / 2)) {
      peaks.put(lane, new Peak(slots, nowMs));
    }
  }

  void blocked(int lane, Shape shape, long nowMs) {
    blockedAtMs.put(new Blocked(lane, shape), nowMs);
  }

  void forgetOldBlocks(long nowMs) {
    blockedAtMs.values().removeIf(atMs -> nowMs - atMs > REMEMBERED_MS);
  }

  /** The peers on which other lanes have lately found no room. */
  BitSet wantedByOthers(int lane, Ring ring) {
    BitSet places = new BitSet();
    blockedAtMs.keySet().stream()
        .filter(each -> each.lane != lane)
        .forEach(each -> places.or(ring.fit(each.shape).places()));
    return places;
  }

  double recentDemand(int lane, long nowMs) {
    Peak peak = peaks.get(lane);
    return peak == null || nowMs - peak.atMs > REMEMBERED_MS ? 0 : peak.slots;
  }
}
