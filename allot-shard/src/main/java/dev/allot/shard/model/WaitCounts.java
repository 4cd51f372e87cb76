package dev.allot.shard.model;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;

/**
 * A histogram of start waits.
 *
 * @param buckets each counts the waits up to its {@link #boundMs}, and above the bound before
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and made by the thousand.
public record WaitCounts(long[] buckets, long sumMs) {
  /** The last bound is 25 days, and its bucket takes anything longer too. */
  public static final int BUCKETS = 32;

  public static final WaitCounts NONE = new WaitCounts(new long[BUCKETS], 0);

  public static long boundMs(int bucket) {
    return 1L << bucket;
  }

  public static int bucketOf(long waitMs) {
    return waitMs <= 1 ? 0 : Math.min(BUCKETS - 1, LongMath.log2(waitMs, RoundingMode.CEILING));
  }

  public long count() {
    return Arrays.stream(buckets).sum();
  }

  /** The lowest bound that this percentage of the waits kept to. */
  public long percentileMs(int percent) {
    long rank = Math.ceilDiv(count() * percent, 100);
    int bucket = 0;
    for (long seen = buckets[0]; seen < rank; seen += buckets[bucket]) {
      bucket++;
    }
    return boundMs(bucket);
  }

  public WaitCounts plus(WaitCounts other) {
    return combine(other, Long::sum);
  }

  public WaitCounts minus(WaitCounts other) {
    return combine(other, (mine, theirs) -> mine - theirs);
  }

  private WaitCounts combine(WaitCounts other, LongBinaryOperator operator) {
    long[] combined = new long[BUCKETS];
    Arrays.setAll(combined, i -> operator.applyAsLong(buckets[i], other.buckets[i]));
    return new WaitCounts(combined, operator.applyAsLong(sumMs, other.sumMs));
  }
}
