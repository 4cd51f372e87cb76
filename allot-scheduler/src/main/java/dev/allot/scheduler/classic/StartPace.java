package dev.allot.scheduler.classic;

import org.jspecify.annotations.Nullable;

/**
 * Shares the starts by weight among lanes whose claims queue inside the peers. Slots are then free,
 * so deadlines decide nothing. A lane that is ahead keeps fewer claims in those queues, which
 * shortens them for the others. Each of its parts keeps this count of the whole lane.
 */
final class StartPace {
  /** A lane gives its lead back in about this time. */
  private static final double LEVELLED_MS = 4_000;

  private double leadMs;
  private double mostSlots = Double.POSITIVE_INFINITY;

  void tick(PoolLoad load, int lane, @Nullable LanePartLoad echo, long elapsedMs) {
    double share = load.shareOfStarts(lane);
    double serving = load.of(lane).serving;
    double boundMs = share * LEVELLED_MS * 0.75;
    leadMs = Math.clamp(leadMs + (serving - share) * elapsedMs, -boundMs, boundMs);
    mostSlots =
        leadMs > 0 && echo != null
            ? (share - leadMs / LEVELLED_MS) * echo.demand() / Math.max(1, load.of(lane).demand)
            : Double.POSITIVE_INFINITY;
  }

  /** The most that this part may hold while its claims queue. */
  double mostSlots() {
    return mostSlots;
  }
}
