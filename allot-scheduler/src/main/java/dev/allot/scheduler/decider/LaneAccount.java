package dev.allot.scheduler.decider;

import dev.allot.scheduler.Shares;
import dev.allot.task.Standing;

/**
 * A lane's one virtual time. The lane earns allowance at the rate of its due, and spends it as its
 * tasks run. Its <em>lag</em> is the difference: the sum of its balances in its shards' ledgers,
 * with what it has earned and has not been delegated yet. So a new decider finds the lag there.
 */
final class LaneAccount {
  /** Lag is repaid in about this time. It is EEVDF's request, and the unit of deadlines. */
  static final double REPAID_MS = 10_000;

  /** Lag is bounded at this much of the lane's due. More would spoil a later ten minutes. */
  static final double BOUND_MS = 8_000;

  /** What comes of rounding its due to whole tasks that cannot be slowed is kept for longer. */
  private static final double ROUNDING_BOUND_MS = 300_000;

  private static final double GANGS_AHEAD_MS = 86_400_000;

  /** A lane that is due fewer slots passes its bound whenever a task beside its own ends. */
  private static final double SMALL_DUE = 2;

  /** So does one that cannot be slowed, or holds this many times its due before it is. */
  private static final double MANY_DUES = 8;

  /**
   * Such lanes may be this far ahead, which is 4% of ten minutes, and as far behind if due under a
   * slot.
   */
  private static final double SMALL_AHEAD_MS = 24_000;

  /**
   * Tasks that cannot be slowed may use up the share that pays for the others' floors. Those hold
   * until the lane is this far ahead, which it remembers, and which spoils no ten minutes.
   */
  private static final double FLOORS_AHEAD_MS = 16_000;

  /** Lag beyond the bound fades by this much of the due. */
  private static final double EXCESS_FADES = 0.1;

  private static final double IDLE_FADES_MS = 60_000;

  /** Work that was taken back, and does not count again within this time, is lost. */
  private static final long COMES_BACK_MS = 60_000;

  /** A silent decider is replaced within this time of its last delegation. */
  private static final double LONGEST_GAP_MS = 5_000;

  /** A lane's weight grows by the exponential of this, from no lag to its bound. */
  private static final double WEIGHT_BY_LAG = 5;

  /** A lane at its due is no borrower, and a small lag does not make it one. */
  private static final double WEIGHT_AT_DUE = 1.3;

  private static final double LEAST_DUE = 1e-3;

  /** Workers tell of small differences late, so a tiny lane's lag counts as if it were due more. */
  private static final double COARSE_SLOTS = 0.03;

  /** Lag that all lanes have in common is taken out in this time. */
  static final double DRIFT_FADES_MS = 10_000;

  /** What a lane has gone without counts in the order of lanes for about this long. */
  private static final double LATELY_MS = 300_000;

  /** What it had beyond its due is set against that only up to this part. */
  private static final double MOST_LATELY_OVER = 0.2;

  /** A lane that has lately had this part too much counts as overserved sooner. */
  private static final double OVERSERVED = 0.03;

  /** How much of its lag a lane keeps. */
  enum Memory {
    SHORT,

    /**
     * A surge holds it back. It would spend lag on tasks that outlast it, and its due will fall.
     */
    IN_SURGE,

    /** One task too many may last long, and nothing may be able to slow it. */
    LONG_IF_AHEAD,

    /** Its tasks come whole, so it meets its due only by turns of more and fewer. */
    LONG,
    /** One task may be many times its due, for hours, and the others must have that back. */
    OF_GANGS
  }

  /** Its weighted max-min share, and its part of what the pool serves beyond all shares. */
  double due;

  /** The part of that which is others' under a full cap. Usage shows it as theirs. */
  double inherited;

  /** Its due when every lane is busy. */
  double sure;

  /** It asks for no more than its share. */
  boolean modest = true;

  /** The part of its due that it has lately gone without; negative if it has had more. */
  double latelyShort;

  /** Dues flicker as trickles come and go. Lag is measured against their mean. */
  private double usualDue;

  private double wasBehindMs;
  private double stretched;
  private double reportedSurplus;
  private double chargedSurplus;
  private double served;
  private double held;
  private double heldFast;
  private double lagMs;
  private double undelegatedMs;
  private double unreportedDueMs;
  private double earlierTakenBackMs;
  private double takenBackMs;
  private long takenBackUntilMs;
  private long countedAtMs;
  private boolean opened;

  /** Lag is bounded by the due, so a backlog's lag would be lost before its due is first set. */
  void takeOver(double heardDue) {
    due = heardDue;
    usualDue = heardDue;
    modest = false;
  }

  /**
   * Keeps the lag from leaping at a shard's first report since its owner or its decider changed.
   * For a few seconds, nobody may have delegated to it, or two deciders may each have earned.
   */
  void bridge(double expectedMs, PartReport first) {
    double leapMs = expectedMs - first.lagMs();
    double mostMs = first.serving() * LONGEST_GAP_MS;
    double gapMs = Math.clamp(leapMs, -mostMs, mostMs);
    // What is left counts as use, and so as a modest lane's due. That was lost for the gap too.
    undelegatedMs += modest ? leapMs - gapMs : gapMs;
  }

  /**
   * Counts the time since the last call at the old due.
   *
   * @param driftMs how far all lanes are behind, which gives none of them a claim on another
   */
  void advance(LaneTally tally, double driftMs, Memory memory, long nowMs) {
    double elapsedMs = opened ? (double) (nowMs - countedAtMs) : 0;
    countedAtMs = nowMs;
    unreportedDueMs += (due - inherited) * elapsedMs;
    opened = true;
    double inLedgersMs = tally.lagMs(nowMs);
    double nextMs = inLedgersMs + undelegatedMs + due * elapsedMs * (1 - driftMs / DRIFT_FADES_MS);
    average(lagMs - inLedgersMs - undelegatedMs, elapsedMs);
    if (modest) {
      // Its tasks may begin and end between two reports, and it was due all that they used.
      double waited = Math.max(0, due - served);
      double usedMs = lagMs + waited * elapsedMs - nextMs;
      unreportedDueMs += beyondTakenBackMs(usedMs, nowMs);
      nextMs = (nextMs + usedMs) * Math.max(0, 1 - elapsedMs / IDLE_FADES_MS);
    }
    double fadedMs = Math.max(BOUND_MS, Math.abs(wasBehindMs) - EXCESS_FADES * elapsedMs);
    boolean unchecked = due < SMALL_DUE || held > MANY_DUES * due || !tally.slowable();
    double smallMs = unchecked ? SMALL_AHEAD_MS * usualDue / scale() : 0;
    double aheadMs =
        switch (memory) {
          case IN_SURGE -> BOUND_MS * Math.min(1, sure / scale());
          case SHORT -> Math.max(fadedMs, smallMs);
          case LONG_IF_AHEAD, LONG -> ROUNDING_BOUND_MS;
          case OF_GANGS -> GANGS_AHEAD_MS;
        };
    double mostMs =
        switch (memory) {
          case IN_SURGE -> 0;
          case SHORT, LONG_IF_AHEAD -> due < 1 ? Math.max(fadedMs, smallMs) : fadedMs;
          case LONG, OF_GANGS -> ROUNDING_BOUND_MS;
        };
    lagMs = Math.clamp(nextMs, -aheadMs * scale(), mostMs * scale());
    wasBehindMs = behindMs();
    undelegatedMs = lagMs - inLedgersMs;
  }

  /**
   * Use is negative when a silent worker's runs stop counting. Their work was due all the same, and
   * is not due again if the worker comes back.
   */
  private double beyondTakenBackMs(double usedMs, long nowMs) {
    if (nowMs >= takenBackUntilMs) {
      // Each amount is kept for at least one period and at most two.
      earlierTakenBackMs = nowMs < takenBackUntilMs + COMES_BACK_MS ? takenBackMs : 0;
      takenBackMs = 0;
      takenBackUntilMs = nowMs + COMES_BACK_MS;
    }
    double netMs = usedMs - takenBackMs;
    takenBackMs = Math.max(0, -netMs);
    netMs = Math.max(0, netMs) - earlierTakenBackMs;
    earlierTakenBackMs = Math.max(0, -netMs);
    return Math.max(0, netMs);
  }

  private void average(double chargedMs, double elapsedMs) {
    double part = Math.min(1, elapsedMs / REPAID_MS);
    double share = due - stretched;
    usualDue += (due - usualDue) * part;
    reportedSurplus += (served - share - reportedSurplus) * part;
    chargedSurplus += (chargedMs - share * elapsedMs) / REPAID_MS - chargedSurplus * part;
    double lacking = due > LEAST_DUE ? 1 - served / due : 0;
    latelyShort += (lacking - latelyShort) * Math.min(1, elapsedMs / LATELY_MS);
    latelyShort = Math.max(-MOST_LATELY_OVER, latelyShort);
  }

  /** {@code beyondShare} is the part of the new due that comes of the pool's surplus. */
  void set(LaneTally tally, double newDue, double beyondShare, boolean nowModest) {
    stretched = beyondShare;
    // A new backlog has no mean yet, and a low one would cut short what it is owed for its wait.
    usualDue = modest && !nowModest ? Math.max(usualDue, newDue) : usualDue;
    usualDue =
        nowModest ? Math.max(usualDue, newDue / 2) : Math.clamp(usualDue, newDue / 2, newDue * 2);
    due = newDue;
    modest = nowModest;
    served = tally.served;
    held = tally.held;
    heldFast = tally.heldFast;
  }

  /** For how long the lane has earned to run at its due; negative if it is ahead. */
  double behindMs() {
    return lagMs / scale();
  }

  /** The part of that which it is repaid at once. */
  double boundedMs() {
    return Math.clamp(behindMs(), -BOUND_MS, BOUND_MS);
  }

  /** The same without the lag that all lanes have, which may itself be at the bound. */
  double beyondMs(double commonMs) {
    return Math.min(BOUND_MS, Math.max(-BOUND_MS, behindMs()) - commonMs);
  }

  private double scale() {
    return usualDue + COARSE_SLOTS;
  }

  /**
   * The slots that it has lately used beyond its share. Charges are exact, but leap when a shard is
   * first heard. So they count only as far as the reported speeds roughly agree.
   */
  double surplus() {
    return Math.min(chargedSurplus, reportedSurplus + Math.abs(reportedSurplus) / 2);
  }

  /**
   * The slots that it counts as having. A slowed task counts whole, so that a lane which is over
   * its share shrinks, unless the lane is falling behind all the same.
   */
  double used() {
    return used(behindMs());
  }

  private double used(double behindMs) {
    double behind = Math.clamp(behindMs / (BOUND_MS / 2), 0, 1);
    return served + Math.max(0, held - served) * (1 - behind);
  }

  /** Where it would stand with so many more slots: 1 is its due, and lower goes first. */
  double fill(double more) {
    return fill(more, boundedMs());
  }

  double fill(double more, double behindMs) {
    return (used(behindMs) + more) / Math.max(due, LEAST_DUE) - behindMs / REPAID_MS;
  }

  /** The same by what it is given now, which is all that others could take from it. */
  double givenFill() {
    return served / Math.max(due, LEAST_DUE)
        - boundedMs() / REPAID_MS
        - (behindMs() > BOUND_MS / 2 ? starved() : 0);
  }

  /** What comes off its fill where lanes must take turns. It is never repaid. */
  double starved() {
    return Math.max(0, latelyShort);
  }

  /** As {@link #latelyShort}, if so much of its service was thrown away by evictions. */
  double latelyShortWithout(double wastedMs) {
    return latelyShort + wastedMs / (LATELY_MS * Math.max(1, due));
  }

  boolean overserved() {
    return behindMs() < -BOUND_MS / (latelyShort < -OVERSERVED ? 4 : 2);
  }

  /** The slots that it can pay for. */
  double target() {
    return due * (1 + boundedMs() / REPAID_MS);
  }

  /** The weight of its tasks on a crowded peer, were it to start so many more slots. */
  float weight(double more) {
    if (modest) {
      return Standing.OWED_IN_FULL;
    }
    double credit = StrictMath.exp(WEIGHT_BY_LAG * boundedMs() / BOUND_MS);
    double paid = Math.min(1, due / Math.max(held + more, LEAST_DUE));
    return (float) Math.max(WEIGHT_AT_DUE * paid * credit, Standing.LEAST_WEIGHT);
  }

  boolean paysFloor(double more) {
    double paidFirst = behindMs() > -FLOORS_AHEAD_MS ? 0 : heldFast;
    return due - paidFirst >= Standing.FLOOR * (held - paidFirst + more) - Shares.ROUNDING;
  }

  /** What to delegate to a shard, so that it holds an equal part of the lag. */
  long delegate(double partLagMs, int parts) {
    long ms = Math.round(lagMs / parts - partLagMs);
    undelegatedMs -= (double) ms;
    return ms;
  }

  /** Takes slot-time off its lag that idled for its sake, so that other lanes lose none. */
  void forfeit(double slotMs) {
    undelegatedMs -= modest ? 0 : slotMs;
    lagMs -= modest ? 0 : slotMs;
  }

  long takeDueMs() {
    long ms = Math.max(0, (long) unreportedDueMs);
    unreportedDueMs -= (double) ms;
    return ms;
  }
}
