package dev.allot.replication.log;

import dev.allot.replication.Term;
import dev.allot.view.ShardTable;

/**
 * How long this peer bears a silent or slow replica before it asks for a swap. A swap copies all
 * that the replica holds, and where everything is slow it only adds load. So patience grows with
 * the hiccups that this peer has lately seen pass, its own among them, and begins high while the
 * process warms.
 */
public final class Patience {
  /** Longer than membership takes to suspect a peer that is really gone. */
  static final int MOST_TICKS = 100;

  private static final int LEAST_TICKS = ReplicaWatch.UNWRITABLE_TICKS;

  /** A hiccup is counted in whole ticks, so one of a single tick may have been next to nothing. */
  private static final int HICCUP_FACTOR = 8;

  private static final int TICKS_TO_FORGET_ONE = 4;

  private static final int SLOW_TICKS = 20;
  private static final int SLOW_TICKS_UNDER_STRAIN = 400;

  /** A peer whose ticks are this late on average is short of CPU. */
  private static final double BUSY_LATE_MS = 4;

  private static final int LATENESS_WINDOW_TICKS = 100;

  private int ticks = MOST_TICKS;
  private double meanLateMs;
  private long clock;

  /** Copying history slows both ends, and swapping them for that would call for more copying. */
  int silentTicks(ShardTable shards) {
    return shards.copying() ? MOST_TICKS : ticks;
  }

  /** Where CPU is short, some replica's writing always falls behind, though no disk is slow. */
  int slowTicks(ShardTable shards) {
    return meanLateMs > BUSY_LATE_MS || shards.copying() ? SLOW_TICKS_UNDER_STRAIN : SLOW_TICKS;
  }

  public void tick(long lateMs) {
    if (++clock % TICKS_TO_FORGET_ONE == 0 && ticks > LEAST_TICKS) {
      ticks--;
    }
    meanLateMs += (lateMs - meanLateMs) / LATENESS_WINDOW_TICKS;
    noteHiccup(Math.ceilDiv(lateMs, Term.TICK_MS));
  }

  void noteHiccup(long hiccupTicks) {
    ticks = Math.clamp(HICCUP_FACTOR * hiccupTicks, ticks, MOST_TICKS);
  }
}
