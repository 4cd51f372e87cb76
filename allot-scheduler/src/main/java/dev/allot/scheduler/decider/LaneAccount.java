package dev.allot.scheduler.decider;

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

  /** Lag beyond the bound fades by this much of the due. */
  private static final double EXCESS_FADES = 0.1;

  private static final double IDLE_FADES_MS = 60_000;

  /** A lane's weight grows by the exponential of this, from no lag to its bound. */
  private static final double WEIGHT_BY_LAG = 2.5;

  /** A lane at its due is no borrower, and a small lag does not make it one. */
  private static final double WEIGHT_AT_DUE = 1.3;

  private static final double MOST_WEIGHT = 16;
  private static final double LEAST_DUE = 1e-3;

  /** Workers tell of small differences late, so a tiny lane's lag counts as if it were due more. */
  private static final double COARSE_SLOTS = 0.12;

  /** Lag that all lanes have in common is taken out in this time. */
  static final double DRIFT_FADES_MS = 10_000;

  /** Its weighted max-min share. */
  double due;

  /** Its due when every lane is busy. */
  double sure;

  /** It asks for no more than its share. */
  boolean modest = true;

  private double served;
  private double held;
  private double lagMs;
  private double undelegatedMs;
  private double unreportedDueMs;
  private long countedAtMs;
  private boolean opened;

  /**
   * Counts the time since the last call at the old due.
   *
   * @param driftMs how far all lanes are behind, which gives none of them a claim on another
   * @param rounds the lane is within one rigid task of its due, and has more waiting
   */
  void advance(LaneTally tally, double driftMs, boolean rounds, long nowMs) {
    double elapsedMs = opened ? (double) (nowMs - countedAtMs) : 0;
    opened = true;
    countedAtMs = nowMs;
    unreportedDueMs += due * elapsedMs;
    double inLedgersMs = tally.lagMs(nowMs);
    double nextMs = inLedgersMs + undelegatedMs + due * elapsedMs * (1 - driftMs / DRIFT_FADES_MS);
    if (modest) {
      // Its tasks may begin and end between two reports, and it was due all that they used.
      double waited = Math.max(0, due - served);
      double usedMs = lagMs + waited * elapsedMs - nextMs;
      unreportedDueMs += usedMs;
      nextMs = (nextMs + usedMs) * Math.max(0, 1 - elapsedMs / IDLE_FADES_MS);
    }
    double boundMs =
        Math.max(BOUND_MS * (due + COARSE_SLOTS), Math.abs(lagMs) - EXCESS_FADES * due * elapsedMs);
    boundMs = rounds ? ROUNDING_BOUND_MS * due : boundMs;
    lagMs = Math.clamp(nextMs, -boundMs, boundMs);
    undelegatedMs = lagMs - inLedgersMs;
  }

  void set(LaneTally tally, double newDue, boolean nowModest) {
    // A lag is worth a time at the lane's due, so it shrinks with that.
    if (!modest && !nowModest && newDue < due) {
      double keptMs = lagMs * (newDue + COARSE_SLOTS) / (due + COARSE_SLOTS);
      undelegatedMs += keptMs - lagMs;
      lagMs = keptMs;
    }
    due = newDue;
    modest = nowModest;
    served = tally.served;
    held = tally.held;
  }

  /** For how long the lane has earned to run at its due; negative if it is ahead. */
  double behindMs() {
    return lagMs / (due + COARSE_SLOTS);
  }

  double lagMs() {
    return lagMs;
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
    return fill(more, behindMs());
  }

  double fill(double more, double behindMs) {
    return (used(behindMs) + more) / Math.max(due, LEAST_DUE) - behindMs / REPAID_MS;
  }

  /** The same by what it is given now, which is all that others could take from it. */
  double givenFill() {
    return served / Math.max(due, LEAST_DUE) - behindMs() / REPAID_MS;
  }

  /** The slots that it can pay for. */
  double target() {
    return due * (1 + Math.clamp(behindMs(), -BOUND_MS, BOUND_MS) / REPAID_MS);
  }

  /** The weight of its tasks on a crowded peer, were it to start so many more slots. */
  float weight(double more) {
    if (modest) {
      return Standing.OWED_IN_FULL;
    }
    double credit = StrictMath.exp(WEIGHT_BY_LAG * Math.clamp(behindMs() / BOUND_MS, -1, 1));
    double paid = Math.min(1, due / Math.max(held + more, LEAST_DUE));
    return (float) Math.clamp(WEIGHT_AT_DUE * paid * credit, Standing.LEAST_WEIGHT, MOST_WEIGHT);
  }

  /** What to delegate to a shard, so that it holds an equal part of the lag. */
  long delegate(double partLagMs, int parts) {
    long ms = Math.round(lagMs / parts - partLagMs);
    undelegatedMs -= (double) ms;
    return ms;
  }

  long takeDueMs() {
    long ms = Math.max(0, (long) unreportedDueMs);
    unreportedDueMs -= (double) ms;
    return ms;
  }
}
