package dev.allot.shard.queue;

import dev.allot.shard.model.WaitCounts;
import java.util.Arrays;

/**
 * Counts one lane part's waits from a task's arrival at its shard until it first starts. It is only
 * for people to read. It begins again under each owner, and {@code WaitHistory} keeps the past.
 * Recording allocates nothing.
 */
public final class StartWaits {
  /** {@link #recent} covers between one and two of these. */
  public static final long PERIOD_MS = 300_000;

  private final long[] buckets = new long[WaitCounts.BUCKETS];
  private long sumMs;
  private WaitCounts beforeLastPeriod = WaitCounts.NONE;
  private WaitCounts beforeThisPeriod = WaitCounts.NONE;
  private WaitCounts stored = WaitCounts.NONE;

  /** The wait of a task whose claim is on its way, by the owner's monotonic clock. */
  public static final class Pending {
    private final long arrivedAtMs;
    private long committedAtMs;

    public Pending(long arrivedAtMs) {
      this.arrivedAtMs = arrivedAtMs;
    }

    public void committed(long atMs) {
      committedAtMs = atMs;
    }

    /** A worker's clock may be off, but no task starts before its commit, or after it has run. */
    public long untilMs(long startedAtMs, long latestMs) {
      return Math.max(committedAtMs, Math.min(startedAtMs, latestMs)) - arrivedAtMs;
    }
  }

  /** A wait can seem negative, as clocks jump and the task may be from an earlier owner. */
  public void record(long waitMs) {
    buckets[WaitCounts.bucketOf(waitMs)]++;
    sumMs += Math.max(0, waitMs);
  }

  public void beginPeriod() {
    beforeLastPeriod = beforeThisPeriod;
    beforeThisPeriod = total();
  }

  public WaitCounts total() {
    return new WaitCounts(buckets.clone(), sumMs);
  }

  public boolean hasUnstored() {
    return !Arrays.equals(buckets, stored.buckets());
  }

  public WaitCounts unstored() {
    return total().minus(stored);
  }

  public void markStored() {
    stored = total();
  }

  public WaitCounts recent() {
    return total().minus(beforeLastPeriod);
  }
}
