package dev.allot.replication.term;

import dev.allot.env.Loop;
import java.util.HashMap;
import java.util.Map;

/**
 * How long a shard stays closed after an internal error. Loading it again cures an error that was
 * only in memory, so the first pause is short. Each relapse doubles it.
 */
public final class Quarantines {
  private static final long FIRST_PAUSE_MS = 1_000;
  private static final long LONGEST_PAUSE_MS = 300_000;

  private final Loop loop;
  private final Map<Integer, Pause> latest = new HashMap<>();

  private record Pause(long lengthMs, long untilMs) {}

  public Quarantines(Loop loop) {
    this.loop = loop;
  }

  /** Returns the time at which the shard is to be tried again. */
  public long begin(int shard) {
    Pause last = latest.get(shard);
    long lengthMs =
        last != null && loop.nowMs() < last.untilMs() + LONGEST_PAUSE_MS
            ? Math.min(2 * last.lengthMs(), LONGEST_PAUSE_MS)
            : FIRST_PAUSE_MS;
    latest.put(shard, new Pause(lengthMs, loop.nowMs() + lengthMs));
    return loop.nowMs() + lengthMs;
  }
}
