package dev.allot.workload.judge;

import dev.allot.workload.format.Span;
import dev.allot.workload.history.Findings;
import dev.allot.workload.history.History;
import dev.allot.workload.history.TaskLog;
import dev.allot.workload.judge.TaskRuns.Attempt;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Violation.Promise;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Counts the suspensions of the runs that reach into the window, wherever they fall. Holds every
 * suspension to the limit.
 */
final class Pauses {
  private static final long LONGEST_MICROS = 60_000_000;

  private final History history;
  private final Findings findings;
  private final Span window;
  private long tasks;
  private long suspendedTasks;
  private long slowedTasks;
  private long suspensions;
  private long longestMicros;

  Pauses(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    window = history.workload().window();
  }

  /** Takes the runs of one task. */
  void add(List<Attempt> attempts, ToLongFunction<Attempt> endOf) {
    boolean inWindow = false;
    long before = suspensions;
    for (Attempt attempt : attempts) {
      long endedAt = endOf.applyAsLong(attempt);
      attempt.pauses().forEach(pause -> check(attempt, pause, endedAt));
      if (window.overlaps(new Span(attempt.startedAt(), endedAt))) {
        inWindow = true;
        for (Span pause : attempt.pauses()) {
          suspensions++;
          longestMicros =
              Math.max(longestMicros, Math.min(pause.toMicros(), endedAt) - pause.fromMicros());
        }
      }
    }
    tasks += inWindow ? 1 : 0;
    slowedTasks += inWindow && attempts.stream().anyMatch(Attempt::slowed) ? 1 : 0;
    suspendedTasks += suspensions > before ? 1 : 0;
  }

  /** A pool on other machines may have had faults of which the load knows nothing. */
  private void check(Attempt attempt, Span pause, long endedAt) {
    Span lasted = new Span(pause.fromMicros(), Math.min(pause.toMicros(), endedAt));
    if (lasted.lengthMicros() > LONGEST_MICROS
        && history.clockUncertaintyMicros() == null
        && history.strikes().stream().noneMatch(strike -> explains(strike, lasted))) {
      findings.add(Promise.CAPACITY, "a task was suspended for over 60 s", attempt::toString);
    }
  }

  /** A worker that is cut off from the pool, or from its allowance, must keep its tasks still. */
  private static boolean explains(History.Strike strike, Span pause) {
    Span span = strike.span();
    long endedAt =
        switch (strike.kind()) {
          case KILL, WIPE, ROLLBACK, PAUSE ->
              span.toMicros() == TaskLog.NEVER ? span.fromMicros() : span.toMicros();
          case SPLIT, SLOW_DISK, SLOW_NETWORK -> span.toMicros();
          case LEAVE, JOIN, GOSSIP_LAG, CLOCK, REWEIGHT -> Long.MIN_VALUE;
        };
    return span.fromMicros() < pause.toMicros()
        && pause.fromMicros() - Snapshots.RECOVERY_MICROS < endedAt;
  }

  Report.Suspension figures() {
    return new Report.Suspension(
        (double) slowedTasks / Math.max(1, tasks),
        (double) suspendedTasks / Math.max(1, tasks),
        suspensions,
        longestMicros / 1e6);
  }
}
