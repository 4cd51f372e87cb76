package dev.allot.workload.judge;

import dev.allot.workload.format.Span;
import dev.allot.workload.judge.TaskRuns.Attempt;
import dev.allot.workload.report.Report;
import java.util.List;
import java.util.function.ToLongFunction;

/** Counts the suspensions of the runs that reach into the window, wherever they fall. */
final class Pauses {
  private final Span window;
  private long tasks;
  private long suspendedTasks;
  private long suspensions;
  private long longestMicros;

  Pauses(Span window) {
    this.window = window;
  }

  /** Takes the runs of one task. */
  void add(List<Attempt> attempts, ToLongFunction<Attempt> endOf) {
    boolean inWindow = false;
    long before = suspensions;
    for (Attempt attempt : attempts) {
      long endedAt = endOf.applyAsLong(attempt);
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
    suspendedTasks += suspensions > before ? 1 : 0;
  }

  Report.Suspension figures() {
    return new Report.Suspension(
        tasks == 0 ? 0 : (double) suspendedTasks / tasks, suspensions, longestMicros / 1e6);
  }
}
