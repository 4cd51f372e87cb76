package dev.allot.fair;

/**
 * A lane's due minus its service, in slot-milliseconds, as one of its holders reckons it.
 *
 * <p>Service comes from cumulative counters, so late news of it delays a correction and loses none.
 */
public final class Lag {
  /**
   * Credit and debt are each at most this much of a lane's share. Settling more, long after it
   * arose, would itself take a later ten minutes more than 2.5% off.
   */
  private static final double MAX_LAG_MS = 15_000;

  /** Bounds are at least those of a lane this large, as each holder starts only whole tasks. */
  private static final double MIN_SLOTS = 6;

  private static final double IDLE_CREDIT_FADES_MS = 120_000;
  private static final double HOLDERS_AGREE_MS = 5_000;

  private static final double STARVED_PART = 0.9;

  private double ms;

  public Lag(double ms) {
    this.ms = ms;
  }

  public double ms() {
    return ms;
  }

  /**
   * Accounts for a stretch of time.
   *
   * @param backlogged whether the lane asked for more than its rate; if not, it may work off a debt
   *     but gains no credit
   */
  public void advance(
      long elapsedMs, double dueMs, double serviceMs, double rate, boolean backlogged) {

    double ceiling =
        backlogged
            ? boundMs(rate)
            : Math.max(0, ms) * StrictMath.exp(-elapsedMs / IDLE_CREDIT_FADES_MS);
    ms = Math.clamp(ms + dueMs - serviceMs, -boundMs(rate), ceiling);
  }

  /** Tasks that wait are owed their time, even in a lane that asks for less than its rate. */
  public void creditWaiting(long elapsedMs, long waitingSlots, double rate) {
    ms = Math.min(ms + (double) (waitingSlots * elapsedMs), boundMs(rate));
  }

  public void forgiveDebt() {
    ms = Math.max(0, ms);
  }

  /** Moves toward the other holders' reckoning, so that rounding never drives them apart. */
  public void approach(double othersMs, long elapsedMs) {
    ms += (othersMs - ms) * Math.min(1, elapsedMs / HOLDERS_AGREE_MS);
  }

  /** Whether the lane has long been unable to use its rate: it may need a scarce label, say. */
  public boolean starved(double rate) {
    return ms >= STARVED_PART * boundMs(rate);
  }

  /** A lag in a measure that compares across lanes, and has the same bounds for all. */
  public static double perSlotMs(double lagMs, double rate) {
    return lagMs / Math.max(rate, MIN_SLOTS);
  }

  private static double boundMs(double rate) {
    return MAX_LAG_MS * Math.max(rate, MIN_SLOTS);
  }
}
