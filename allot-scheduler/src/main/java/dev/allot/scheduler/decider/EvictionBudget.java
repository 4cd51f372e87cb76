package dev.allot.scheduler.decider;

import dev.allot.meter.EvictionMeter;
import dev.allot.scheduler.Shares;
import dev.allot.task.Victim;
import org.jspecify.annotations.Nullable;

/** How much a lane may lose to evictions. Its shards store what it has lost. */
final class EvictionBudget {

  /** An evicted run is no service, so a lane that kept less would miss its own share. */
  private static final double KEPT = 0.9;

  /** Overdrawing a lane for less only leaves the next wide task no budget. */
  private static final double WELL_OVER = 1.05;

  /** The budget of this long can be saved up. */
  private static final double SAVED_MS = 600_000;

  /** Taking a share back needs several rounds of evictions, and the first may spend the budget. */
  private static final long OVERDRAFT_OPEN_MS = 20_000;

  private long overdraftUntilMs = Long.MIN_VALUE;

  /** How far an eviction may go. */
  enum Need {
    /**
     * For a lane that has most of its due. Its victims keep all of theirs, or two lanes that are
     * both short would evict each other in turn.
     */
    ORDINARY,
    /** For a lane that is far under its share. */
    PRESSING,
    /**
     * The same, when no peer can be cleared within the budgets. It overdraws lanes that are well
     * over their dues.
     */
    TAKE_BACK,
    /** Waiting has not helped, so it overdraws any lane that is over its due. */
    LAST_RESORT
  }

  /** Call it once in each tick. */
  @Nullable Evictable report(LaneTally tally, double due, long nowMs) {
    double budgetMs = EvictionMeter.BUDGET * SAVED_MS * due;
    long wastedMs = 0;
    long leaving = 0;
    boolean any = false;
    for (PartState part : tally.parts.values()) {
      EvictionMeter.Reading reading = part.report.evictions();
      if (reading != null) {
        any = true;
        wastedMs += reading.wastedMs();
        leaving += reading.leavingSlots();
      }
    }
    if (!any) {
      return null;
    }
    overdraftUntilMs = wastedMs < budgetMs ? nowMs + OVERDRAFT_OPEN_MS : overdraftUntilMs;
    // Claims that were slow to reach their workers make a lane seem to have less than it has.
    double inTransit = (double) tally.claimed - tally.held;
    return new Evictable(
        (float) (tally.claimed - leaving),
        (float) (tally.served + inTransit - (double) leaving),
        (float) wastedMs,
        (float) budgetMs,
        nowMs < overdraftUntilMs);
  }

  /** Whether a lane that stands so may lose this run. */
  static boolean allows(Evictable lane, Victim victim, Need need, PoolPicture pool) {
    double due = pool.due(victim.lane());
    boolean borrows =
        lane.held() > Math.min(due, pool.sureShares().of(victim.lane())) + Shares.ROUNDING;
    boolean overdraws =
        need == Need.LAST_RESORT
            || (need == Need.TAKE_BACK && pool.of(victim.lane()).claimed() > WELL_OVER * due);
    Evictable after = lane.less(victim);
    boolean beyondDue = after.held() + victim.slots() / 2.0 >= due;
    return borrows
        && after.serving() >= (need == Need.ORDINARY ? 1 : KEPT) * due - Shares.ROUNDING
        && (after.wastedMs() <= after.budgetMs() || (overdraws && lane.mayOverdraw() && beyondDue));
  }
}
