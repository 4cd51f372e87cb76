package dev.allot.scheduler.decider;

import org.jspecify.annotations.Nullable;

/**
 * Keeps one lane to its part of the starts, while the peers' CPU limits those. Slots are then free,
 * so deadlines decide nothing. A lane that is ahead keeps fewer claims in the peers' queues, which
 * shortens them for the others.
 */
final class StartShare {
  /** A lane gives its lead back in about this time. */
  private static final double LEVELLED_MS = 2_000;

  /** A lag is bounded at this much of the lane's part. */
  private static final double MOST_BEHIND_MS = 3_000;

  /** A light lane gains that much in the few seconds for which its owner may have no queue. */
  private static final double MOST_AHEAD_MS = 15_000;

  /** Its other shards may keep it ahead, and the congested ones must not stand still for that. */
  private static final double LEAST_PACE = 0.05;

  /** Queues come and go, and a lane must not lose its lead or its place each time. */
  private static final long REMEMBERED_MS = 5_000;

  private static final double RATE_SMOOTHED_MS = 400;

  private long congestedUntilMs = Long.MIN_VALUE;
  private double perMs;
  private double usualPartPerMs;
  private double demand;
  private double taskMs = 1;
  private double lead;
  private double mostSlots = Double.POSITIVE_INFINITY;

  /** Both rates are as last gossiped, so that all lanes' leads add up to nothing. */
  void tick(LaneTally tally, double partPerMs, double hadPerMs, long nowMs, long elapsedMs) {
    congestedUntilMs = tally.congested() ? nowMs + REMEMBERED_MS : congestedUntilMs;
    perMs +=
        (tally.takeRuns() - perMs * elapsedMs) / Math.max(RATE_SMOOTHED_MS, (double) elapsedMs);
    // Much of a backlog is now and then with its client, or on the way in.
    demand =
        Math.max(tally.sum(PartReport::demand), demand * (1 - (double) elapsedMs / REMEMBERED_MS));
    taskMs =
        tally.queues.stream()
            .mapToDouble(queue -> (double) queue.usualMs)
            .filter(ms -> ms > 0)
            .min()
            .orElse(taskMs);

    // After a stall of the whole pool, the pace must not hold the lanes to what they had in it.
    usualPartPerMs += (partPerMs - usualPartPerMs) * Math.min(1, elapsedMs / LEVELLED_MS);
    double pace = partPerMs > 0 ? Math.max(partPerMs, usualPartPerMs) : 0;
    lead =
        Math.clamp(
            lead + (hadPerMs - partPerMs) * elapsedMs,
            -pace * MOST_BEHIND_MS,
            pace * MOST_AHEAD_MS);
    mostSlots =
        lead > 0
            ? Math.max(LEAST_PACE * pace, pace - lead / LEVELLED_MS) * taskMs
            : Double.POSITIVE_INFINITY;
  }

  /** Null unless the lane has lately been congested. */
  LaneReport.@Nullable Starts report(long nowMs) {
    return nowMs < congestedUntilMs
        ? new LaneReport.Starts((float) perMs, (float) (demand / taskMs), (float) lead)
        : null;
  }

  /** The most that each shard may hold while it is congested. Keys spread the tasks evenly. */
  float mostSlots(LaneTally tally) {
    return (float) (mostSlots / tally.parts.size());
  }
}
