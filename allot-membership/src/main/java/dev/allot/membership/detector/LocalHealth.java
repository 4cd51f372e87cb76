package dev.allot.membership.detector;

/**
 * How slow this peer has lately been, judged by how late its own timer fires. A slow peer doubts
 * itself first: it gives others longer, and asks them to give it longer. It also grows wary of
 * accusing when others turn out to have been only slow.
 */
public final class LocalHealth {
  /** An ordinary garbage collection should not slow the detection of a real failure. */
  private static final long IGNORED_LATENESS_MS = 100;

  private static final long STALL_MS = 300;
  private static final long MAX_ALLOWANCE_MS = 4000;

  /** Halves the allowance in about 5 s. */
  private static final double DECAY_PER_TICK = 0.965;

  private static final long IGNORED_ROUND_TRIP_MS = 400;
  private static final long WARINESS_PER_RESTORED_MS = 300;
  private static final long MAX_WARINESS_MS = 4000;

  /** Halves the wariness in about 20 s. */
  private static final double WARINESS_DECAY_PER_TICK = 0.9914;

  /** Long enough to span the gaps between a starved peer's stalls. */
  private static final long STARVED_MEMORY_MS = 20_000;

  private double allowanceMs;
  private double warinessMs;
  private long awakeSinceMs;
  private long starvedUntilMs;

  public void ticked(long nowMs, long latenessMs) {
    long earned = Math.min(3 * (latenessMs - IGNORED_LATENESS_MS), MAX_ALLOWANCE_MS);
    allowanceMs = Math.max(allowanceMs * DECAY_PER_TICK, (double) earned);
    warinessMs *= WARINESS_DECAY_PER_TICK;
    if (latenessMs > STALL_MS) {
      awakeSinceMs = nowMs;
      starvedUntilMs = nowMs + STARVED_MEMORY_MS;
    }
  }

  public long allowanceMs() {
    return (long) allowanceMs;
  }

  /** An answer that came, but late, shows a starved peer or path that no own timer shows. */
  void answerTookMs(long tookMs, long nowMs) {
    if (tookMs > IGNORED_ROUND_TRIP_MS) {
      starvedUntilMs = nowMs + STARVED_MEMORY_MS;
    }
    if (tookMs < MAX_ALLOWANCE_MS) {
      warinessMs =
          Math.max(warinessMs, Math.min(2.0 * (tookMs - IGNORED_ROUND_TRIP_MS), MAX_WARINESS_MS));
    }
  }

  /** Each false suspicion moves shards, and that work would cause the next. */
  void suspectRestored() {
    warinessMs = Math.min(warinessMs + WARINESS_PER_RESTORED_MS, MAX_WARINESS_MS);
  }

  /** How much longer this peer waits before it accuses anyone. */
  long patienceMs() {
    return (long) (allowanceMs + warinessMs);
  }

  /** Whether this peer has lately stalled, or been answered late. A cut causes neither. */
  public boolean starved(long nowMs) {
    return nowMs < starvedUntilMs;
  }

  boolean wary() {
    return warinessMs > MAX_WARINESS_MS / 4.0;
  }

  /** Silence from before this moment may be this peer's own doing. */
  long awakeSinceMs() {
    return awakeSinceMs;
  }
}
