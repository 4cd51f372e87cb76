package dev.allot.shard.usage;

import java.time.Duration;

/** The length of a step in the history of waits. Steps are numbered from the start of 1970. */
public enum WaitGrain {
  MINUTE(Duration.ofMinutes(1), Duration.ofHours(2)),
  HOUR(Duration.ofHours(1), Duration.ofDays(7));

  public final long stepMs;
  public final long keptMs;

  WaitGrain(Duration step, Duration kept) {
    stepMs = step.toMillis();
    keptMs = kept.toMillis();
  }

  public long stepAt(long wallMs) {
    return Math.floorDiv(wallMs, stepMs);
  }
}
