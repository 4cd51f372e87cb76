package dev.allot.meter;

/**
 * The time that a lane part's claims spend on the way to and from workers. With short tasks that is
 * much of their life, and with too little CPU it is spent in queues inside the peers.
 */
final class Transit {
  private static final double SMOOTHING_MS = 2_000;

  /** Keeps tasks that end at once from counting as no slots at all. */
  private static final double LEAST_EFFICIENCY = 0.02;

  private static final double CONGESTED_BELOW = 0.75;

  /** Distance alone makes the usual transit up to this many times the quickest, a local one. */
  private static final double DISTANCE = 3;

  private static final double MANY_ENDS_A_MS = 0.01;

  private static final double HICCUP_MS = 25;

  /** The window: claims in transit may be this many, and what ends in the time that is allowed. */
  private static final int FREE_TRANSIT_SLOTS = 8;

  // Sums that fade: slot-time claimed, the part of it that ended runs spent in transit, and their
  // slots.
  private double claimedMs;
  private double transitMs;
  private double endedSlots;

  private double efficiency = 1;
  private double endedSlotsPerMs;
  private double quickestMs = Double.POSITIVE_INFINITY;

  void claimed(double slotMs) {
    claimedMs += slotMs;
  }

  void ended(int slots, double slotMs) {
    quickestMs = slotMs > 0 ? Math.min(quickestMs, slotMs / slots) : quickestMs;
    transitMs += slotMs;
    endedSlots += slots;
  }

  void tick(long elapsedMs, boolean anyRuns) {
    efficiency =
        anyRuns || endedSlots >= 1
            ? Math.clamp(1 - transitMs / (claimedMs + 1), LEAST_EFFICIENCY, 1)
            : 1;
    endedSlotsPerMs = endedSlots / SMOOTHING_MS;
    double kept = Math.max(0, 1 - elapsedMs / SMOOTHING_MS);
    claimedMs *= kept;
    transitMs *= kept;
    endedSlots *= kept;
  }

  /** The part of a claim's life for which its task is at work. */
  double efficiency() {
    return efficiency;
  }

  boolean turnsOver() {
    return endedSlots > MANY_ENDS_A_MS * SMOOTHING_MS;
  }

  boolean much() {
    return efficiency < CONGESTED_BELOW;
  }

  /** Whether claims spend much of their time in queues inside the peers. Distance is no queue. */
  boolean congested() {
    return much() && transitMs > (DISTANCE * quickestMs + HICCUP_MS) * endedSlots;
  }

  /** Whether more claims would only lengthen those queues. */
  boolean windowFull(long runningSlots, double allowedMs) {
    return runningSlots * (1 - efficiency) > endedSlotsPerMs * allowedMs + FREE_TRANSIT_SLOTS;
  }
}
