package dev.allot.scheduler;

import dev.allot.env.PeerId;
import dev.allot.ledger.Purse;
import dev.allot.meter.Meter;
import dev.allot.meter.Run;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;

/** Keeps a lane part's workers in allowance, and tells them how each run stands. */
public final class Renewals {
  /** A run is topped up when it has less than this left for each slot. */
  private static final long TOP_UP_BELOW_MS = 6_500;

  private static final long MAX_AHEAD_MS = 30_000;

  /** A run that may end before it could hear of a new standing is not told. */
  private static final long REGRADE_AFTER_MS = 200;

  /** A weight that has changed by less than this part is not worth a message. */
  private static final double NOTICEABLE = 0.1;

  /**
   * Weights swing after a fault, and on a large pool each swing is a message for each run. So for
   * this long for each worker just told, only a weight that has doubled or halved is worth another.
   */
  private static final long REST_PER_WORKER_MS = 8;

  private final Meter meter;
  private final Backlog backlog;
  private long restUntilMs = Long.MIN_VALUE;
  private long nextDueMs;

  public Renewals(Meter meter, Backlog backlog) {
    this.meter = meter;
    this.backlog = backlog;
  }

  /** Runs of one shape must stand alike. */
  public void renew(Function<Run, Standing> standingOf, boolean topUps, long nowMs) {
    boolean resting = nowMs < restUntilMs;
    Set<PeerId> regraded = new HashSet<>();
    nextDueMs = resting ? restUntilMs : Long.MAX_VALUE;
    Shape shape = null;
    Standing standing = null;
    for (Run run : meter.runs()) {
      // One that has no allowance has not started, and gets none until its worker asks.
      if (run.silent() || (run.allowanceMs() == 0 && !run.missedTopUp())) {
        continue;
      }
      if (standing == null || !run.shape().equals(shape)) {
        shape = run.shape();
        standing = standingOf.apply(run);
      }
      long usedMs = Math.round(run.usedMs(nowMs));
      long leftMs = run.allowanceMs() - usedMs;
      boolean low = topUps && leftMs < run.slots() * TOP_UP_BELOW_MS;
      boolean matters = matters(run, standing, resting);
      boolean regrade = matters && oldEnough(run, nowMs);
      if (regrade) {
        regraded.add(run.worker());
      }
      if (low || run.missedTopUp() || regrade) {
        meter.told(run.claim(), standing);
        backlog.renew(run, standing, low ? aheadMs(run, usedMs) - leftMs : 0);
        run.renewed();
      }
      long plentyMs = (run.allowanceMs() - usedMs) / run.slots() - TOP_UP_BELOW_MS;
      nextDueMs = Math.min(nextDueMs, matters && !regrade ? nowMs : nowMs + plentyMs);
    }
    restUntilMs = Math.max(restUntilMs, nowMs + REST_PER_WORKER_MS * regraded.size());
  }

  /** Before this, {@link #renew} has nothing to do unless the runs or their standing change. */
  public long nextDueMs() {
    return nextDueMs;
  }

  /** A run that has been long will probably go on, and larger top-ups take fewer messages. */
  private static long aheadMs(Run run, long usedMs) {
    // A gang's members then all stand still before a silent one is removed.
    long mostMs = run.shape().isGang() ? Purse.FIRST_ALLOWANCE_MS : MAX_AHEAD_MS;
    return Math.clamp(usedMs, run.slots() * Purse.FIRST_ALLOWANCE_MS, run.slots() * mostMs);
  }

  /** Weights over 1 differ in nothing until a run is slowed. */
  private static boolean matters(Run run, Standing now, boolean resting) {
    Standing told = run.told();
    if (!run.shape().slowable()) {
      return false;
    }
    if (told == null || told.guaranteed() != now.guaranteed()) {
      return true;
    }
    if (!resting && told.paysFloor() != now.paysFloor()) {
      return true;
    }
    double least = resting ? Math.min(now.weight(), told.weight()) : NOTICEABLE * told.weight();
    return Math.abs(now.weight() - told.weight()) > least
        && (Math.min(now.weight(), told.weight()) < 1 || !run.atFullSpeed());
  }

  private boolean oldEnough(Run run, long nowMs) {
    return (nowMs - run.openedAtMs()) * meter.efficiency() >= REGRADE_AFTER_MS;
  }
}
