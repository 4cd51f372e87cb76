package dev.allot.scheduler.classic;

/**
 * The slot-time that a lane has had beyond its due, on loans that could not be called. It repays by
 * the loans that it goes without. Each of its parts keeps this count of the whole lane.
 */
final class Arrears {
  /** Arrears that nobody comes to collect are forgotten in about this time. */
  private static final double FADES_MS = 3_600_000;

  private double slotMs;

  void tick(PoolLoad load, int lane, long elapsedMs) {
    double overMs = (load.of(lane).serving - load.due(lane)) * elapsedMs;
    slotMs += load.stuck(lane) || (load.barred(lane) && overMs < 0) ? overMs : 0;
    slotMs = Math.max(0, slotMs * (1 - Math.min(1, elapsedMs / FADES_MS)));
  }

  /** Less than this is the lane's lag, which it repays in the usual way. */
  boolean owed(double sureShare) {
    return slotMs > Allowance.boundMs(sureShare);
  }
}
