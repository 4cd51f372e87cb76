package dev.allot.fair;

import dev.allot.ledger.Purse;

/**
 * Where a holder's next task stands in the fair order.
 *
 * @param deadline its virtual deadline, from now, in deposits
 */
public record Standing(Urgency urgency, double deadline) implements Comparable<Standing> {
  /** Deadlines closer than this count as equal between owners, whose news of each other is old. */
  public static final double MARGIN = 0.2;

  /** The part of a slot over its rate with which a lane can work off a lag. */
  private static final double LEAST_CATCH_UP = 0.1;

  /**
   * Each running task counts as a request of one deposit that has been served already.
   *
   * @param target the deposits that the holder's float and lag pay for
   * @param rate the holder's part of the lane's share, in slots
   * @param canPay whether the holder has a deposit in the ledger
   */
  public static Standing of(
      long running, double target, double rate, boolean canPay, boolean underShare) {
    double deadline = (running + 1 - target) / Math.max(rate, 1e-9);
    if (!canPay) {
      return new Standing(Urgency.BORROW, deadline);
    }
    if (underShare) {
      return new Standing(Urgency.PROMPT, deadline);
    }
    return new Standing(deadline <= 0 ? Urgency.OWED : Urgency.ELIGIBLE, deadline);
  }

  /**
   * The slots that a lane may hold: one for each slot of its rate, and one for each deposit of lag.
   * Going past its rate rounded up costs a deposit more, as that many slots repay it in time, and a
   * further task may run for minutes.
   */
  public static double target(double rate, double lagMs) {
    double paidFor = rate + lagMs / Purse.DEPOSIT_MS;
    double enough = Math.ceil(rate + LEAST_CATCH_UP);
    return paidFor <= enough ? paidFor : Math.max(enough, paidFor - 1);
  }

  /** Whether a slot is worth sending elsewhere, to this taker, when {@code local} could have it. */
  public boolean clearlyBefore(Standing local) {
    return urgency == local.urgency
        ? urgency != Urgency.PROMPT && deadline + MARGIN < local.deadline
        : urgency.compareTo(local.urgency) < 0;
  }

  @Override
  public int compareTo(Standing other) {
    int byUrgency = urgency.compareTo(other.urgency);
    return byUrgency != 0 ? byUrgency : Double.compare(deadline, other.deadline);
  }
}
