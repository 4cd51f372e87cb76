package dev.allot.scheduler.classic;

import dev.allot.ledger.Purse;
import dev.allot.meter.Meter;
import dev.allot.scheduler.Shares;
import dev.allot.task.Standing;
import java.util.List;

/**
 * A lane part's income and what it buys. There is no account but the ledger's:
 *
 * <pre>
 * funds  = the lane's balance here + what its workers still hold
 * lag    = funds - float,  where the float is a deposit for each slot of its rate
 * target = rate + lag / deposit,  the slots that it can pay for
 * </pre>
 *
 * A lane's parts pool their lags, each by what it has heard of the others.
 */
final class Allowance {
  /** Lag is bounded at this much of the lane's share. More would spoil a later ten minutes. */
  private static final double LAG_BOUND_MS = 6_000;

  /** A small lane may have up to this much more, as whole tasks are large beside its share. */
  private static final double WHOLE_TASKS_MS = 40_000;

  /** Shares are promised over this time. */
  private static final double WINDOW_MS = 600_000;

  /** A due that is this near to a whole number of tasks counts as that. */
  private static final double NEARLY = 0.05;

  /** A lane's weight grows by the exponential of this, from no lag to its bound. */
  private static final double WEIGHT_BY_LAG = 1.5;

  /** Lag beyond the bound, and differences between lane parts, fade in about this time. */
  private static final double EXCESS_FADES_MS = 3_000;

  private static final double IDLE_LAG_FADES_MS = 30_000;

  /** A lane's tasks fall on its shards by chance; this many standard deviations are not excess. */
  private static final double SPREAD = 3;

  /** Each sibling in turn is the first to round up, for this long. */
  private static final long ROUNDING_PERIOD_MS = 30_000;

  /** A lag this small is not worth gossiping about. */
  private static final long NO_LAG_MS = 1_000;

  private final Purse purse;
  private final Meter meter;

  // From gossip.
  private double part;
  private double laneShare;
  private double laneDue;
  private double entitlement;

  /** Its due with what it has inherited under a cap; 0 if that is nothing. */
  private double dueInCap;

  private double laneServing;

  private double sure;
  private double boundMs;
  private double deepestMs;
  private double commonLagMs;
  private double echoLagMs;
  private double siblingsLagMs;
  private double siblingsHeld;
  private long siblingsDemand;
  private boolean laneBacklogged;
  private boolean backlogged;
  private boolean anyOverDue;
  private boolean overdrawn;
  private double waivedPart;
  private int siblings = 1;
  private double rounding = 0.5;
  private boolean roundsUpFirst = true;
  private int rank;

  // From the lane part's own demand.
  private long demand;
  private double width = 1;
  private double rate;
  private double target;
  private double laneLagMs;
  private boolean content = true;

  private long delegatedAtMs;
  private long servedMs;
  private double earnedMs;
  private double fractionMs;

  /** How far its lane is behind {@link #dueInCap}, for which the ledger has no account. */
  private double lagInCapMs;

  Allowance(Purse purse, Meter meter, long nowMs) {
    this.purse = purse;
    this.meter = meter;
    delegatedAtMs = nowMs;
    servedMs = purse.spentMs() + meter.usedMs();
  }

  /** Whether a lane's credit is near its bound, so that more of a share would be lost on it. */
  static boolean nearBound(double laneLagMs, double due) {
    return laneLagMs > boundMs(due) * (1 - Deadlines.PATIENCE);
  }

  static double boundMs(double due) {
    return LAG_BOUND_MS * due + Math.min(WHOLE_TASKS_MS, 2 * LAG_BOUND_MS * due) + NO_LAG_MS;
  }

  /** A lane's share, and its lag, are split among its parts by their demand. */
  void follow(
      PoolLoad load, int shard, int lane, List<Integer> shards, double sureShare, long wallMs) {
    LanePartLoad echo = load.of(shard, lane);
    LaneLoad total = load.of(lane);
    long heard = echo == null ? 0 : echo.demand();
    part = heard == 0 ? 0 : (double) heard / total.demand;
    laneShare = load.share(lane);
    laneDue = load.due(lane);
    laneBacklogged = load.backlogged(lane);
    backlogged = laneBacklogged && heard > 0;
    entitlement = laneBacklogged ? laneShare : Math.max(sureShare, load.entitlement(lane));
    dueInCap = load.inherited(lane) > 0 ? load.due(lane) + load.inherited(lane) : 0;
    laneServing = total.serving + total.gained;
    anyOverDue = load.anyOverDue();
    sure = sureShare;
    boundMs = boundMs(Math.max(load.due(lane), backlogged ? 0 : entitlement));
    commonLagMs = load.commonLagMs() * load.due(lane);
    double marginMs = Deadlines.MARGIN_MS * laneShare;
    overdrawn = (total.gained > 0 || total.overdrawn) && -total.lagMs > marginMs + NO_LAG_MS;
    // Arrears are repaid by going without loans, and must not be repaid from its share as well.
    deepestMs = load.stuck(lane) || load.barred(lane) ? marginMs : boundMs;
    waivedPart = 0;
    if (overdrawn) {
      // Only by resting between tasks can a lane keep to a due that is no whole number of them.
      double roundedUp = Math.max(1, Math.ceil(laneDue / width - NEARLY)) * width;
      double over = Math.max(0, roundedUp - laneDue);
      deepestMs = marginMs + (laneBacklogged ? over * WINDOW_MS : 0);
      // To repay more than that would spoil a later ten minutes.
      double beyond = total.serving + total.gained - Math.max(laneShare, roundedUp);
      waivedPart = Math.clamp(beyond / (total.gained + Shares.ROUNDING), 0, 1);
    }
    echoLagMs = echo == null || total.demand == 0 ? Double.NaN : (double) echo.lagMs();
    siblingsLagMs = (double) (total.lagMs - (echo == null ? 0 : echo.lagMs()));
    siblingsHeld = Math.max(0, total.held - (echo == null ? 0 : echo.held()));
    siblingsDemand = total.demand - heard;
    siblings = Math.max(1, shards.size());
    if (heard > 0) {
      round(load, shard, lane, shards, wallMs);
    }
  }

  /**
   * Whole slots cannot be split, so each sibling that has work rounds at a different fraction. By
   * Hermite's identity the sum is then the lane's own target, rounded.
   */
  private void round(PoolLoad load, int shard, int lane, List<Integer> shards, long wallMs) {
    int index = 0;
    int busy = 0;
    for (int sibling : shards) {
      LanePartLoad heard = load.of(sibling, lane);
      index = sibling == shard ? busy : index;
      busy += sibling == shard || (heard != null && heard.waitingTasks() > 0) ? 1 : 0;
    }
    rank = index;
    busy = Math.max(1, busy);
    int place = Math.floorMod(index + wallMs / ROUNDING_PERIOD_MS, busy);
    rounding = (place + 0.5) / busy;
    roundsUpFirst = place == busy - 1;
  }

  /** Sets the float for this demand, of tasks that are about this wide, and reads the target. */
  void meet(long slots, double width, long nowMs, boolean shrink) {
    demand = slots;
    this.width = Math.max(width, meter.width());
    double usual = spread(entitlement, width);
    content = demand <= usual && demand + siblingsDemand <= Math.ceil(entitlement);
    if (backlogged) {
      rate = part * laneShare;
    } else if (content) {
      rate = Math.max(sure / siblings, Math.min(usual, 2.0 * demand));
    } else {
      rate = Math.min((double) demand, entitlement / siblings);
    }
    // Lanes that wake together each take the pool for their own, and must not empty the root.
    long mostMs = (purse.rootMs() + purse.floatMs()) / 2;
    long floatMs = Math.min((long) (rate * Purse.DEPOSIT_MS), mostMs);
    if (shrink || floatMs > purse.floatMs()) {
      purse.holdFloat(floatMs);
    }
    double ownLagMs = lagMs() + (satisfied() ? 0 : part * laneShare * (nowMs - delegatedAtMs));
    laneLagMs = siblingsLagMs + ownLagMs;
    // An overdraft holds back only the tasks that would add to it.
    if (overdrawn && (content || withinDue(width))) {
      ownLagMs = Math.max(0, ownLagMs);
      laneLagMs = Math.max(0, laneLagMs);
    }
    double pooledMs = backlogged ? part * laneLagMs : ownLagMs;
    target = (purse.floatMs() + pooledMs) / Purse.DEPOSIT_MS + rounding;
  }

  /** Delegates what the lane part has earned since the last call. */
  void delegate(long nowMs) {
    long elapsedMs = nowMs - delegatedAtMs;
    delegatedAtMs = nowMs;
    long lagMs = lagMs();
    long serviceMs = purse.spentMs() + meter.usedMs();
    // A lane that gets all that it asks for earns just that, which gossip only samples.
    earnedMs = satisfied() ? (double) (serviceMs - servedMs) : part * laneShare * elapsedMs;
    servedMs = serviceMs;
    double mostMs = dueInCap == 0 ? 0 : boundMs(dueInCap);
    lagInCapMs = Math.clamp(lagInCapMs + (dueInCap - laneServing) * elapsedMs, -mostMs, mostMs);
    double nextMs = lagMs + fractionMs + earnedMs + waivedPart * meter.gainingSlots() * elapsedMs;
    if (!Double.isNaN(echoLagMs)) {
      double keptMs = part * Math.clamp(siblingsLagMs + echoLagMs, -deepestMs, boundMs);
      nextMs += (keptMs - echoLagMs) * Math.min(1, elapsedMs / EXCESS_FADES_MS);
    }
    if (satisfied()) {
      // Idleness pays a debt off no faster than the share that it gives up.
      double fadeMs =
          nextMs * Math.min(1, elapsedMs / (overdrawn ? EXCESS_FADES_MS : IDLE_LAG_FADES_MS));
      nextMs -= Math.max(fadeMs, -entitlement / siblings * elapsedMs);
    }
    fractionMs = nextMs - Math.rint(nextMs);
    purse.delegate((long) Math.rint(nextMs) - lagMs);
  }

  /** Whether there is nothing to delegate, to level or to tell. */
  boolean settled() {
    return part == 0 && Math.abs(lagMs()) < NO_LAG_MS;
  }

  void rest(long nowMs) {
    delegatedAtMs = nowMs;
  }

  long lagMs() {
    return purse.balanceMs() + meter.unspentMs() - purse.floatMs();
  }

  /**
   * What it was due over the last delegation, for usage reports. A lane that waits for nothing is
   * due what it got.
   */
  double dueMs(double due, long elapsedMs, boolean waits) {
    return satisfied() && !waits ? earnedMs : part * due * elapsedMs;
  }

  /** Whether its lane is in debt for commands that slowing did not hold back. */
  boolean overdrawn() {
    return overdrawn;
  }

  /**
   * Whether its lane runs nothing, and can save no more. One that is due a part of a task would
   * otherwise never outweigh the tasks that fill its peers.
   */
  boolean starved() {
    return siblingsHeld + meter.heldSlots() == 0 && nearBound(laneLagMs, laneDue);
  }

  /** The slots that it can pay for. */
  double target() {
    return target;
  }

  /** Its place among the siblings that have tasks waiting. */
  int rank() {
    return rank;
  }

  /** That of its lane's next task, on whichever shard. */
  float laneDeadlineMs() {
    if (!backlogged) {
      return deadlineMs();
    }
    double unpaidMs = (siblingsHeld + meter.heldSlots() + 1 - laneShare) * Purse.DEPOSIT_MS;
    return (float) ((unpaidMs - laneLagMs) / (laneShare + Shares.ROUNDING));
  }

  /** What its lane would be given if it asked for everything. */
  double entitlement() {
    return entitlement;
  }

  boolean modest() {
    return content || !backlogged;
  }

  /** That of its next task. */
  float deadlineMs() {
    double held = meter.heldSlots();
    double deadlineMs = (held + 1 - target) * Purse.DEPOSIT_MS / (rate + Shares.ROUNDING);
    // A lane that is due part of a slot would never earn a whole deposit.
    boolean rests = held == 0 && (siblingsHeld == 0 || laneLagMs > boundMs);
    if (rests && (backlogged ? laneLagMs >= 0 && roundsUpFirst : lagMs() >= 0)) {
      deadlineMs = Math.min(deadlineMs, -Deadlines.MARGIN_MS);
    } else if (!modest() && !(laneOverdue(held) && gainsByCalling())) {
      deadlineMs = Math.max(deadlineMs, 1 - Deadlines.MARGIN_MS);
    }
    return (float)
        (deadlineMs <= 0 && modest() ? deadlineMs - Deadlines.HEAD_START_MS : deadlineMs);
  }

  /** The part of its tasks' slots that its lane pays for, were it to start this many more. */
  float weight(double more) {
    if (!laneBacklogged) {
      return Standing.OWED_IN_FULL;
    }
    double held = Math.max(Shares.ROUNDING, siblingsHeld + meter.heldSlots() + more);
    double credit = credit(laneLagMs, boundMs);
    double creditInCap = credit(lagInCapMs, boundMs(dueInCap));
    double weight =
        (1 + Deadlines.PATIENCE) * Math.max(credit * laneShare, creditInCap * dueInCap) / held;
    if (overdrawn) {
      // A lower weight would not win such a debt back.
      weight =
          Math.max(
              weight,
              withinDue(more)
                  ? 1 + Deadlines.PATIENCE
                  : Math.min(Standing.FLOOR, laneShare / held));
    }
    return (float) Math.clamp(weight, Standing.LEAST_WEIGHT, Standing.MOST_WEIGHT);
  }

  /** A bound shrinks at once with its due, and the lag only later. The factor must stay finite. */
  private static double credit(double lagMs, double boundMs) {
    return StrictMath.exp(WEIGHT_BY_LAG * Math.min(lagMs / boundMs, 100));
  }

  /** Until gossip tells what its siblings run, it takes them to have as much work as it has. */
  double mostOfSureShare(double width) {
    if (backlogged) {
      return sure;
    }
    return demand <= spread(sure, width) ? sure : sure / siblings + rounding;
  }

  /** The most that one lane part is likely to have of a lane's slots. */
  private double spread(double laneSlots, double width) {
    double mean = laneSlots / siblings;
    return Math.min(Math.ceil(laneSlots), mean + SPREAD * Math.sqrt(mean * width) + width);
  }

  /**
   * When its claims queue inside the peers, more of them help only if they take slots from a
   * borrower. They are then held to its target, so that such lanes share the queues by weight.
   */
  private boolean gainsByCalling() {
    return !meter.congested() || (anyOverDue && meter.claimedSlots() + 1 <= target);
  }

  /**
   * One lane part may be behind while its lane is not. And after a crash every lane is credited
   * with its lost runs, which gives none of them a claim on another's slots.
   */
  private boolean laneOverdue(double held) {
    double ownMs = Math.min(laneLagMs, boundMs) - Math.min(commonLagMs, boundMs);
    double laneTarget = entitlement + ownMs / Purse.DEPOSIT_MS;
    return siblingsHeld + held + 0.5 <= laneTarget - Deadlines.PATIENCE * laneShare;
  }

  private boolean withinDue(double more) {
    return siblingsHeld + meter.heldSlots() + more <= laneDue + NEARLY;
  }

  private boolean satisfied() {
    return content && !backlogged;
  }
}
