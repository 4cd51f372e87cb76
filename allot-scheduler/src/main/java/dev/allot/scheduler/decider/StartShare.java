package dev.allot.scheduler.decider;

/**
 * Shares the starts by weight among lanes whose claims queue inside the peers. Slots are then free,
 * so deadlines decide nothing. A lane that is ahead keeps fewer claims in those queues, which
 * shortens them for the others.
 */
final class StartShare {
  /** A lane gives its lead back in about this time. */
  private static final double LEVELLED_MS = 4_000;

  private double leadMs;
  private double mostSlots = Double.POSITIVE_INFINITY;

  /** {@code share} is the lane's part of the slots that all such lanes fill. */
  void tick(double share, double serving, long elapsedMs) {
    double boundMs = share * LEVELLED_MS * 0.75;
    leadMs = Math.clamp(leadMs + (serving - share) * elapsedMs, -boundMs, boundMs);
    mostSlots = leadMs > 0 ? share - leadMs / LEVELLED_MS : Double.POSITIVE_INFINITY;
  }

  /**
   * The most that a shard may hold while it is congested. Its demand may have grown since it told.
   */
  float mostSlots(PartState part, LaneTally tally) {
    double ofDemand = part.report.demand() / Math.max(1, tally.sum(PartReport::demand));
    return (float) (mostSlots * Math.max(ofDemand, 1.0 / tally.parts.size()));
  }
}
