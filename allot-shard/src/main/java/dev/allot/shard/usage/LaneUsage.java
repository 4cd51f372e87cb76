package dev.allot.shard.usage;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The slot-time that a lane was due, received and lost to evictions, in each of some steps of time.
 * The lane goes by its serial.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record LaneUsage(long lane, long[] dueMs, long[] serviceMs, long[] evictedMs) {
  public static LaneUsage none(long lane, int steps) {
    return new LaneUsage(lane, new long[steps], new long[steps], new long[steps]);
  }

  /** The rises from each sample to the next, of the lanes that have any. */
  static List<LaneUsage> between(List<UsageSample> samples) {
    int steps = samples.size() - 1;
    Map<Long, LaneUsage> byLane = new LinkedHashMap<>();
    // A lane that the last sample lacks has been retired, and its totals have not fallen.
    samples.getLast().lanes().forEach(total -> byLane.put(total.lane(), none(total.lane(), steps)));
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
        .anyMatch(step -> dueMs[step] != 0 || serviceMs[step] != 0 || evictedMs[step] != 0);
  }
}
