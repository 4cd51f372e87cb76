package dev.allot.shard;

import java.util.List;

/** Each lane's cumulative due and service on one shard, at one moment. */
public record UsageSample(List<Total> lanes) {
  /** Slot-milliseconds since the lane first used the shard. */
  public record Total(int lane, long dueMs, long serviceMs) {}
}
