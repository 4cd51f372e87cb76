package dev.allot.scheduler;

import dev.allot.ledger.Purse;
import dev.allot.task.Standing;
import dev.allot.task.Standing.Grade;

/** Keeps a partition's workers in allowance, and tells them how each run stands. */
final class Renewals {
  /** A run is topped up when it has less than this left for each slot. */
  private static final long TOP_UP_BELOW_MS = 6_500;

  private static final long MAX_AHEAD_MS = 30_000;

  /** A run that may end before it could hear of a new standing is not told. */
  private static final long REGRADE_AFTER_MS = 200;

  private final Meter meter;
  private final Allowance allowance;
  private final Backlog backlog;

  Renewals(Meter meter, Allowance allowance, Backlog backlog) {
    this.meter = meter;
    this.allowance = allowance;
    this.backlog = backlog;
  }

  /** The oldest runs are paid for first, so a lane finishes tasks rather than begins more. */
  void renew(long demand, boolean rationed, boolean topUps, long nowMs) {
    // A lane that seems to be under its share may not have heard of one that has just woken.
    boolean behind = !allowance.prompt() && demand > meter.servingSlots() + 1;
    double wouldRun = meter.servingSlots() + 1;
    double position = 1;
    for (Run run : meter.runs()) {
      if (run.state == Run.State.SILENT) {
        continue;
      }
      boolean suspended = run.state == Run.State.SUSPENDED;
      boolean pressing = behind && allowance.overdue(wouldRun);
      wouldRun += (suspended && pressing) ? run.slots : 0;
      Standing standing = allowance.standing(position, pressing, rationed);
      position += run.slots * (suspended ? 1 : meter.efficiency());
      long leftMs = run.allowanceMs - run.usedMs(nowMs);
      boolean low = topUps && leftMs < run.slots * TOP_UP_BELOW_MS;
      if (low || run.stale || (matters(run, standing.grade()) && oldEnough(run, nowMs))) {
        run.stale = false;
        run.told = standing.grade();
        backlog.renew(run, standing, low ? aheadMs(run, nowMs) - leftMs : 0);
        run.missedTopUp = false;
      }
    }
  }

  /** A run that has been long will probably go on, and larger top-ups take fewer messages. */
  private static long aheadMs(Run run, long nowMs) {
    return Math.clamp(
        run.usedMs(nowMs), run.slots * Purse.FIRST_ALLOWANCE_MS, run.slots * MAX_AHEAD_MS);
  }

  /** A run that goes on and can pay gains little from a better grade, which can wait. */
  private static boolean matters(Run run, Grade grade) {
    return run.told.before(grade)
        || (grade.before(run.told) && (run.state == Run.State.SUSPENDED || !run.told.pays()));
  }

  private boolean oldEnough(Run run, long nowMs) {
    return (nowMs - run.openedAtMs) * meter.efficiency() >= REGRADE_AFTER_MS;
  }
}
