package dev.allot.scheduler;

import dev.allot.ledger.Purse;
import dev.allot.task.Standing;
import dev.allot.task.Standing.Grade;

/**
 * A partition's income and what it buys. There is no account but the ledger's:
 *
 * <pre>
 * funds  = the lane's balance here + what its workers still hold
 * lag    = funds - float,  where the float is a deposit for each slot of its rate
 * target = funds / deposit,  the slots that it can pay for
 * </pre>
 */
final class Allowance {
  /** Tasks are suspended only for a lane that is off its target by this part, a slot and a task. */
  private static final double PATIENCE = 0.3;

  /** Lag is bounded at this many times that margin. More would spoil a later ten minutes. */
  private static final double LAG_BOUND = 4;

  private static final double REPAY_WITHIN_MS = 600_000;
  private static final double SIBLINGS_LEVEL_MS = 5_000;
  private static final double IDLE_LAG_FADES_MS = 30_000;

  /** A lane's tasks fall on its shards by chance; this many standard deviations are not excess. */
  private static final double SPREAD = 3;

  /** Each sibling in turn is the first to round up, for this long. */
  private static final long ROUNDING_TURN_MS = 30_000;

  /** A lag this small is not worth gossiping about. */
  private static final long NO_LAG_MS = 1_000;

  /** A smaller lane has a smaller deposit, or one slot's worth of lag would be much of its due. */
  private static final double SMALL_LANE_SLOTS = 4;

  private static final double LEAST_DEPOSIT = 0.02;

  private final Purse purse;
  private final Meter meter;

  // From gossip.
  private double share;
  private double levellingMs;
  private double entitlement;
  private double depositMs = Purse.DEPOSIT_MS;
  private double sure;
  private long siblingsDemand;
  private boolean backlogged;
  private boolean laneRests;
  private int siblings = 1;

  // From the partition's own demand.
  private double rate;
  private double sureSlots;
  private double taskWidth = 1;
  private double target;
  private boolean content = true;

  private double rounding;
  private long delegatedAtMs;
  private long servedMs;
  private double fractionMs;

  /** Debt for slots that could not be taken back is not forgiven at the bound. */
  private double deepestMs;

  Allowance(Purse purse, Meter meter, long nowMs) {
    this.purse = purse;
    this.meter = meter;
    delegatedAtMs = nowMs;
    servedMs = purse.spentMs() + meter.usedMs();
  }

  /** A lane's share, and its lag, are split among its partitions by their demand. */
  void follow(
      PoolLoad load, int shard, int lane, int partitions, double sureShare, boolean rationed) {
    PartitionLoad echo = load.of(shard, lane);
    PoolLoad.Total total = load.total(lane);
    long demand = echo == null ? 0 : echo.demand();
    double part = demand == 0 ? 0 : (double) demand / total.demand;
    share = part * load.share(lane);
    levellingMs = echo == null || total.demand == 0 ? 0 : part * total.lagMs - echo.lagMs();
    entitlement = Math.max(rationed ? 0 : sureShare, load.entitlement(lane));
    depositMs = Purse.DEPOSIT_MS * Math.clamp(entitlement / SMALL_LANE_SLOTS, LEAST_DEPOSIT, 1);
    sure = sureShare;
    siblingsDemand = total.demand - demand;
    backlogged = load.backlogged(lane) && demand > 0;
    laneRests = total.serving == 0 && total.suspended == 0;
    siblings = partitions;
  }

  /**
   * Whole slots cannot be split, so each sibling rounds at a different fraction. By Hermite's
   * identity the sum is then the lane's own target, rounded.
   */
  void round(int index, long wallMs) {
    rounding = (Math.floorMod(index + wallMs / ROUNDING_TURN_MS, siblings) + 0.5) / siblings;
  }

  /** Sets the float for this demand, of tasks that are about this wide, and reads the target. */
  void meet(long demand, double width, long nowMs, boolean shrink) {
    taskWidth = width;
    double usual = spread(entitlement, width);
    content = demand <= usual && demand + siblingsDemand <= Math.ceil(entitlement);
    boolean modest = content && demand + siblingsDemand <= Math.ceil(sure);
    sureSlots = modest ? spread(sure, width) : sure / siblings + rounding;
    if (content) {
      rate = Math.max(sure / siblings, Math.min(usual, 2.0 * demand));
    } else {
      rate = backlogged ? share : Math.min((double) demand, entitlement / siblings);
    }
    // Lanes that wake together each take the pool for their own, and must not empty the root.
    long mostMs = (purse.rootMs() + purse.floatMs()) / 2;
    long floatMs = Math.min((long) (rate * depositMs), mostMs);
    if (shrink || floatMs > purse.floatMs()) {
      purse.holdFloat(floatMs);
    }
    target = (fundsMs() + share * (nowMs - delegatedAtMs)) / depositMs + rounding;
    // A lane that is due only part of a slot would take minutes to earn a whole deposit.
    if (rests() && lagMs() >= 0) {
      target = Math.max(1 + (double) lagMs() / depositMs, target);
    }
  }

  /** Delegates what the partition has been due since the last call, and answers how much. */
  double delegate(long nowMs) {
    long elapsedMs = nowMs - delegatedAtMs;
    delegatedAtMs = nowMs;
    long lagMs = lagMs();
    long serviceMs = purse.spentMs() + meter.usedMs();
    // A lane that gets all that it asks for is due just that, which gossip only samples.
    double dueMs = satisfied() ? (double) (serviceMs - servedMs) : share * elapsedMs;
    servedMs = serviceMs;
    double nextMs =
        lagMs + fractionMs + dueMs + levellingMs * Math.min(1, elapsedMs / SIBLINGS_LEVEL_MS);
    if (satisfied()) {
      // Idleness pays a debt off no faster than the share that it gives up.
      double fadeMs = nextMs * Math.min(1, elapsedMs / IDLE_LAG_FADES_MS);
      nextMs -= Math.max(fadeMs, -entitlement / siblings * elapsedMs);
    }
    deepestMs =
        meter.stuck()
            ? Math.max(-REPAY_WITHIN_MS * share, Math.min(nextMs, deepestMs))
            : Math.min(0, Math.max(nextMs, deepestMs));
    nextMs = Math.clamp(nextMs, Math.min(deepestMs, -boundMs()), boundMs());
    fractionMs = nextMs - Math.rint(nextMs);
    purse.delegate((long) Math.rint(nextMs) - lagMs);
    return dueMs;
  }

  /** Whether there is nothing to delegate, to level or to tell. */
  boolean settled() {
    return share == 0 && Math.abs(lagMs()) < NO_LAG_MS;
  }

  void rest(long nowMs) {
    delegatedAtMs = nowMs;
  }

  long boundedLagMs() {
    return Math.max(lagMs(), Math.round(-boundMs()));
  }

  long lagMs() {
    return fundsMs() - purse.floatMs();
  }

  /** Whether its credit has reached the bound, so that more of a share would be lost on it. */
  boolean starved() {
    return lagMs() > boundMs() - margin(rate) * Purse.DEPOSIT_MS / 2;
  }

  /**
   * The standing of the claim whose first slot is the partition's {@code position}th.
   *
   * @param pressing whether, if it can pay, it should take a slot back
   */
  Standing standing(double position, boolean pressing, boolean rationed) {
    Grade grade;
    if (position > target + margin(rate)) {
      grade = rationed ? Grade.STOPPED : Grade.CALLED;
    } else if (position > target) {
      grade = Grade.BORROWED;
    } else if (content && position <= sureSlots) {
      grade = Grade.SURE;
    } else {
      grade = pressing ? Grade.OWED : Grade.PAID;
    }
    return new Standing(grade, (float) ((position - target) * depositMs / (rate + 1e-6)));
  }

  /** Whether it is under its share, or has woken since the last gossip, and so should not wait. */
  boolean prompt() {
    return content || !backlogged;
  }

  /** Whether a partition that ran only up to here would be too far behind to wait. */
  boolean overdue(double position) {
    return position <= target - margin(rate);
  }

  /** Whether its whole lane runs nothing. */
  boolean rests() {
    return laneRests && meter.activeSlots() == 0;
  }

  boolean withinSureShare(double position) {
    return position <= Math.max(1, sureSlots);
  }

  double target() {
    return target;
  }

  double sureShare() {
    return sure;
  }

  private boolean satisfied() {
    return content && !backlogged;
  }

  private long fundsMs() {
    return purse.balanceMs() + meter.unspentMs();
  }

  private double boundMs() {
    return LAG_BOUND * margin(Math.max(rate, entitlement / siblings)) * Purse.DEPOSIT_MS;
  }

  private double margin(double slots) {
    return PATIENCE * slots + 1 + taskWidth;
  }

  /** The most that one partition is likely to have of a lane's slots. */
  private double spread(double laneSlots, double width) {
    double mean = laneSlots / siblings;
    return Math.min(Math.ceil(laneSlots), mean + SPREAD * Math.sqrt(mean * width) + width);
  }
}
