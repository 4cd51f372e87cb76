package dev.allot.scheduler;

import dev.allot.ledger.Purse;
import dev.allot.task.Standing;
import java.util.function.Function;

/** Keeps a lane part's workers in allowance, and tells them how each run stands. */
final class Renewals {
  /** A run is topped up when it has less than this left for each slot. */
  private static final long TOP_UP_BELOW_MS = 6_500;

  private static final long MAX_AHEAD_MS = 30_000;

  /** A run that may end before it could hear of a new standing is not told. */
  private static final long REGRADE_AFTER_MS = 200;

  /** A weight that has changed by less than this part is not worth a message. */
  private static final double NOTICEABLE = 0.1;

  private final Meter meter;
  private final Backlog backlog;

  Renewals(Meter meter, Backlog backlog) {
    this.meter = meter;
    this.backlog = backlog;
  }

  void renew(Function<Run, Standing> standingOf, boolean topUps, long nowMs) {
    for (Run run : meter.runs()) {
      // One that has no allowance has not started, and gets none until its worker asks.
      if (run.state == Run.State.SILENT || (run.allowanceMs == 0 && !run.missedTopUp)) {
        continue;
      }
      Standing standing = standingOf.apply(run);
      long usedMs = Math.round(run.usedMs(nowMs));
      long leftMs = run.allowanceMs - usedMs;
      boolean low = topUps && leftMs < run.slots * TOP_UP_BELOW_MS;
      if (low || run.missedTopUp || (matters(run, standing) && oldEnough(run, nowMs))) {
        run.told = standing;
        backlog.renew(run, standing, low ? aheadMs(run, usedMs) - leftMs : 0);
        run.missedTopUp = false;
      }
    }
  }

  /** A run that has been long will probably go on, and larger top-ups take fewer messages. */
  private static long aheadMs(Run run, long usedMs) {
    return Math.clamp(usedMs, run.slots * Purse.FIRST_ALLOWANCE_MS, run.slots * MAX_AHEAD_MS);
  }

  /** Weights over 1 differ in nothing until a run is slowed. */
  private static boolean matters(Run run, Standing now) {
    Standing told = run.told;
    if (!run.shape.slowable()) {
      return false;
    }
    if (told == null || told.firm() != now.firm()) {
      return true;
    }
    return Math.abs(now.weight() - told.weight()) > NOTICEABLE * told.weight()
        && (Math.min(now.weight(), told.weight()) < 1 || !run.atFullSpeed());
  }

  private boolean oldEnough(Run run, long nowMs) {
    return (nowMs - run.openedAtMs) * meter.efficiency() >= REGRADE_AFTER_MS;
  }
}
