package dev.allot.fair;

/**
 * The time that one holder's claims spend on their way to a start and back from an end. It is next
 * to nothing, unless tasks are short and the peers too busy to keep up with them.
 */
public final class Transit {
  private static final double WINDOW_MS = 2_000;

  /** Any more is a failover, or a clock that was set. */
  private static final long MAX_MS_PER_RUN = 1_000;

  // Claims are congested if they are in transit for much of their time, and far longer than the
  // quickest of them, which shows what distance and disks alone take.
  private static final double CONGESTED_PART = 0.25;
  private static final double CONGESTED_TIMES_QUICKEST = 2;
  private static final double CONGESTED_EXTRA_MS = 25;

  /** A quick run is forgotten at a millisecond a minute, as the pool may have changed. */
  private static final double QUICKEST_RISE = 1.0 / 60_000;

  private static final long STALE_AFTER_MS = 500;
  private static final double LONGEST_MEAN_RUN_MS = 60_000;

  private double slots;
  private double claimedSlots;
  private double servedSlots;
  private double runsPerMs;
  private double quickestMs = MAX_MS_PER_RUN;
  private long sinceLastRunMs;
  private long newMs;
  private long newRuns;

  public void runEnded(long claimedMs, long ranMs) {
    long transitMs = Math.clamp(claimedMs - ranMs, 0, MAX_MS_PER_RUN);
    quickestMs = Math.min(quickestMs, (double) transitMs);
    newMs += transitMs;
    newRuns++;
  }

  public void advance(long elapsedMs, long runningSlots, long newServiceMs) {
    servedSlots = smooth(servedSlots, newServiceMs, elapsedMs);
    slots = smooth(slots, newMs, elapsedMs);
    runsPerMs = smooth(runsPerMs, newRuns, elapsedMs);
    claimedSlots = smooth(claimedSlots, runningSlots * elapsedMs, elapsedMs);
    quickestMs += QUICKEST_RISE * elapsedMs;
    sinceLastRunMs = newRuns > 0 ? 0 : sinceLastRunMs + elapsedMs;
    newMs = 0;
    newRuns = 0;
  }

  /** The mean of the slots that its claims have held lately. */
  public double claimedSlots() {
    return claimedSlots;
  }

  /** Of those, the mean that were in transit. A wide task counts as one slot. */
  public double slots() {
    return Math.min(slots, claimedSlots);
  }

  /** The same, but only if it is congested. */
  public double congestedSlots() {
    return congested() ? slots() : 0;
  }

  /** Of those, the mean that really ran. */
  public double servedSlots() {
    return servedSlots;
  }

  /** The slot-time served lately for each run that ended, or 0 if runs are too long to tell. */
  public long meanRunMs() {
    boolean known = servedSlots < LONGEST_MEAN_RUN_MS * runsPerMs;
    return known ? Math.max(1, Math.round(servedSlots / runsPerMs)) : 0;
  }

  /** Whether more claims would mostly lengthen the queues inside the peers. */
  public boolean congested() {
    double limitMs = CONGESTED_TIMES_QUICKEST * quickestMs + CONGESTED_EXTRA_MS;
    return sinceLastRunMs < STALE_AFTER_MS
        && slots > CONGESTED_PART * claimedSlots
        && slots > limitMs * runsPerMs;
  }

  private static double smooth(double perMs, long added, long elapsedMs) {
    return (perMs * WINDOW_MS + added) / (WINDOW_MS + elapsedMs);
  }
}
