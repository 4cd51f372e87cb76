package dev.allot.shard.usage;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Each lane's cumulative due and service on one shard, at one moment.
 *
 * @param storedAtAgeMs the shard's age; null unless it is stored, and before data format 4
 * @param atMs the time of these totals; null likewise
 */
public record UsageSample(List<Total> lanes, @Nullable Long storedAtAgeMs, @Nullable Long atMs) {
  UsageSample(List<Total> lanes) {
    this(lanes, null, null);
  }

  /** Slot-milliseconds since the lane first used the shard. It goes by its serial, not its id. */
  public record Total(long lane, long dueMs, long serviceMs, long evictedMs) {}

  Total totalOf(long lane) {
    return lanes.stream()
        .filter(total -> total.lane == lane)
        .findFirst()
        .orElse(new Total(lane, 0, 0, 0));
  }

  /** With this much less service, by lane. */
  UsageSample less(Map<Long, Long> serviceMs) {
    return new UsageSample(
        lanes.stream()
            .map(
                each ->
                    new Total(
                        each.lane,
                        each.dueMs,
                        each.serviceMs - serviceMs.getOrDefault(each.lane, 0L),
                        each.evictedMs))
            .toList());
  }

  /** The totals this far along a straight line to a later sample, which may have more lanes. */
  UsageSample towards(UsageSample later, long elapsedMs, long betweenMs) {
    if (elapsedMs <= 0) {
      return this;
    }
    double part = (double) elapsedMs / Math.max(elapsedMs, betweenMs);
    Map<Long, Total> earlier = Maps.uniqueIndex(lanes, Total::lane);
    return new UsageSample(
        later.lanes.stream()
            .map(
                to -> {
                  Total from = earlier.getOrDefault(to.lane, new Total(to.lane, 0, 0, 0));
                  return new Total(
                      to.lane,
                      from.dueMs + Math.round(part * (double) (to.dueMs - from.dueMs)),
                      from.serviceMs + Math.round(part * (double) (to.serviceMs - from.serviceMs)),
                      from.evictedMs + Math.round(part * (double) (to.evictedMs - from.evictedMs)));
                })
            .toList());
  }
}
