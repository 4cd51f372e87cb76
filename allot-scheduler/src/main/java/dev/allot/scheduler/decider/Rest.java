package dev.allot.scheduler.decider;

import dev.allot.api.Since;

/**
 * How long a small lane is left alone while nothing happens to it. It grows with the number of
 * lanes for which a peer decides, so that their chores take about the same time however many there
 * are. See journal/resting-lanes.md.
 */
@Since(7)
public record Rest(int ticks) {
  public static final long TICK_MS = 250;
  public static final Rest NONE = new Rest(1);

  /** A peer looks at up to twice this many lanes in a tick, besides those with news. */
  static final int LANES_IN_TICK = 64;

  /** A new owner must hear of every lane before it takes its picture to be complete. */
  private static final int MOST_TICKS = 8;

  private static final long USUAL_RENEWAL_MS = 1_000;

  /** A new decider makes up for no more than 5 s in which nothing was delegated. */
  private static final long LONGEST_RENEWAL_MS = 4_000;

  static Rest among(int lanes) {
    int ticks = Integer.highestOneBit(lanes / LANES_IN_TICK);
    return new Rest(Math.clamp(ticks, 1, MOST_TICKS));
  }

  public boolean any() {
    return ticks > 1;
  }

  public long ms() {
    return ticks * TICK_MS;
  }

  /** The time between two reports of a shard, or two budgets, that have nothing new. */
  public long renewalMs() {
    return Math.min(LONGEST_RENEWAL_MS, ticks * USUAL_RENEWAL_MS);
  }

  /** By how much either may be later than that of a lane which does not rest. */
  public long slackMs() {
    return renewalMs() - USUAL_RENEWAL_MS + ms() - TICK_MS;
  }
}
