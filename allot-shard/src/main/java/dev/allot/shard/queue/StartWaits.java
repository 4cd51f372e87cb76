package dev.allot.shard.queue;

import dev.allot.api.SlowStart;
import dev.allot.shard.model.WaitCounts;
import dev.allot.task.Outcome;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts one lane part's waits from a task's arrival at its shard until it first starts. It is only
 * for people to read. It begins again under each owner, and {@code WaitHistory} keeps the past.
 */
public final class StartWaits {
  /** {@link #recent} covers between one and two of these. */
  public static final long PERIOD_MS = 300_000;

  private final long[] buckets = new long[WaitCounts.BUCKETS];
  private SlowStart slowSum = new SlowStart(0, 0, 0, 0, 0, 0, 0);
  private long sumMs;
  private WaitCounts beforeLastPeriod = WaitCounts.NONE;
  private WaitCounts beforeThisPeriod = WaitCounts.NONE;
  private WaitCounts stored = WaitCounts.NONE;

  /** The wait of a task whose claim is on its way, by the owner's monotonic clock. */
  public static final class Pending {
    private final long arrivedAtMs;
    private final long returnedAtMs;
    private final long grantedAtMs;
    private long committedAtMs;
    private @Nullable Long startedAtMs;

    /** {@code returnedAtMs} is when a worker last gave it back, if that was after its arrival. */
    public Pending(long arrivedAtMs, long returnedAtMs, long grantedAtMs) {
      this.arrivedAtMs = Math.min(arrivedAtMs, grantedAtMs);
      this.returnedAtMs = Math.clamp(returnedAtMs, this.arrivedAtMs, grantedAtMs);
      this.grantedAtMs = grantedAtMs;
      committedAtMs = grantedAtMs;
    }

    public void committed(long atMs) {
      committedAtMs = atMs;
    }
  }

  /** A worker's clock may be off, but no task starts before its commit, or after it has run. */
  public void started(Pending wait, long atMs, long latestMs) {
    if (wait.startedAtMs == null) {
      wait.startedAtMs = Math.max(wait.committedAtMs, Math.min(atMs, latestMs));
      record(wait.startedAtMs - wait.arrivedAtMs);
    }
  }

  /** Counts the stages of a start once its run has ended. Null if it was quick. */
  public @Nullable SlowStart explain(Pending wait, Outcome.Prelude atWorker) {
    if (wait.startedAtMs == null) {
      return null;
    }
    var start =
        new SlowStart(
            wait.returnedAtMs - wait.arrivedAtMs,
            wait.grantedAtMs - wait.returnedAtMs,
            wait.committedAtMs - wait.grantedAtMs,
            Math.max(0, wait.startedAtMs - atWorker.heldMs() - wait.committedAtMs),
            atWorker.heldMs(),
            atWorker.inLineMs(),
            atWorker.launchMs());
    if (start.total() < SlowStart.FROM_MS) {
      return null;
    }
    slowSum =
        new SlowStart(
            slowSum.refusedMs() + start.refusedMs(),
            slowSum.queuedMs() + start.queuedMs(),
            slowSum.commitMs() + start.commitMs(),
            slowSum.deliveryMs() + start.deliveryMs(),
            slowSum.heldMs() + start.heldMs(),
            slowSum.inLineMs() + start.inLineMs(),
            slowSum.launchMs() + start.launchMs());
    return start;
  }

  /** The time of all slow starts, by stage. */
  public Map<String, Long> slowStagesMs() {
    return new TreeMap<>(slowSum.stages());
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
