package dev.allot.replication;

/**
 * How long this peer bears a silent replica before it asks for a swap. A swap copies all that the
 * replica holds, and where everything is slow it only adds load. So patience grows with the hiccups
 * that this peer has lately seen pass, its own among them, and begins high while the process warms.
 */
final class Patience {
  /** Longer than membership takes to suspect a peer that is really gone. */
  static final int MOST_TICKS = 100;

  private static final int LEAST_TICKS = ReplicaWatch.UNWRITABLE_TICKS;

  /** A hiccup is counted in whole ticks, so one of a single tick may have been next to nothing. */
  private static final int HICCUP_FACTOR = 8;

  private static final int TICKS_TO_FORGET_ONE = 4;

  private int ticks = MOST_TICKS;
  private long clock;

  int ticks() {
    return ticks;
  }

  void tick(long lateMs) {
    if (++clock % TICKS_TO_FORGET_ONE == 0 && ticks > LEAST_TICKS) {
      ticks--;
    }
    noteHiccup(Math.ceilDiv(lateMs, Term.TICK_MS));
  }

  void noteHiccup(long hiccupTicks) {
    ticks = Math.clamp(HICCUP_FACTOR * hiccupTicks, ticks, MOST_TICKS);
  }
}
