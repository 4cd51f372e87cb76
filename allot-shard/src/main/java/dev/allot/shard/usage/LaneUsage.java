package dev.allot.shard.usage;

import dev.allot.api.Since;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The slot-time that a lane was due, received and lost to evictions, in each of some steps of time.
 * The lane goes by its serial.
 *
 * @param lostMs what runs had used that then ended with no charge; null if there were none
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record LaneUsage(
    long lane,
    long[] dueMs,
    long[] serviceMs,
    long[] evictedMs,
    @Since(6) long @Nullable [] lostMs) {
  public static LaneUsage none(long lane, int steps) {
    return onlyLost(lane, steps, new long[steps]);
  }

  private static LaneUsage onlyLost(long lane, int steps, long @Nullable [] lostMs) {
    return new LaneUsage(lane, new long[steps], new long[steps], new long[steps], lostMs);
  }

  /** The rises from each sample to the next, of the lanes that have any. */
  static List<LaneUsage> between(List<UsageSample> samples, Map<Long, long[]> lostMs) {
    int steps = samples.size() - 1;
    Map<Long, LaneUsage> byLane = new LinkedHashMap<>();
    // A lane that the last sample lacks has been retired, and its totals have not fallen.
    for (UsageSample.Total total : samples.getLast().lanes()) {
      byLane.put(total.lane(), onlyLost(total.lane(), steps, lostMs.get(total.lane())));
    }
    for (int time = 0; time <= steps; time++) {
      for (UsageSample.Total total : samples.get(time).lanes()) {
        LaneUsage usage = byLane.get(total.lane());
        if (usage != null && time > 0) {
          usage.add(time - 1, total.dueMs(), total.serviceMs(), total.evictedMs());
        }
        if (usage != null && time < steps) {
          usage.add(time, -total.dueMs(), -total.serviceMs(), -total.evictedMs());
        }
      }
    }
    return byLane.values().stream().filter(LaneUsage::any).toList();
  }

  public void add(int firstStep, LaneUsage part) {
    for (int step = 0; step < part.dueMs.length; step++) {
      add(firstStep + step, part.dueMs[step], part.serviceMs[step], part.evictedMs[step]);
      if (lostMs != null && part.lostMs != null) {
        lostMs[firstStep + step] += part.lostMs[step];
      }
    }
  }

  /**
   * What open runs have used is an estimate, so a step may come out below zero when that is
   * corrected. The steps before it had the excess, and give it back.
   */
  public void settle() {
    for (long[] steps : List.of(dueMs, serviceMs, evictedMs)) {
      long excessMs = 0;
      for (int step = steps.length - 1; step >= 0; step--) {
        long netMs = steps[step] - excessMs;
        steps[step] = Math.max(0, netMs);
        excessMs = steps[step] - netMs;
      }
    }
  }

  private void add(int step, long moreDueMs, long moreServiceMs, long moreEvictedMs) {
    dueMs[step] += moreDueMs;
    serviceMs[step] += moreServiceMs;
    evictedMs[step] += moreEvictedMs;
  }

  private boolean any() {
    return IntStream.range(0, dueMs.length)
        .anyMatch(
            step ->
                dueMs[step] != 0
                    || serviceMs[step] != 0
                    || evictedMs[step] != 0
                    || (lostMs != null && lostMs[step] != 0));
  }
}
