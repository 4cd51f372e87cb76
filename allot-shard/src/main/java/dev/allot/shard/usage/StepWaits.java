package dev.allot.shard.usage;

import dev.allot.shard.model.WaitCounts;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The waits of the tasks that one shard started in one step of a {@link WaitGrain}. */
public record StepWaits(long step, long storedAtAgeMs, List<OfLane> lanes) {
  public record OfLane(long serial, WaitCounts waits) {
    OfLane plus(OfLane other) {
      return new OfLane(serial, waits.plus(other.waits));
    }
  }

  StepWaits plus(List<OfLane> more, long ageMs) {
    Map<Long, OfLane> sums = new TreeMap<>();
    Stream.concat(lanes.stream(), more.stream())
        .forEach(lane -> sums.merge(lane.serial(), lane, OfLane::plus));
    return new StepWaits(step, ageMs, List.copyOf(sums.values()));
  }
}
