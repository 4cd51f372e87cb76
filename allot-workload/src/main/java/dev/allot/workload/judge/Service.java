package dev.allot.workload.judge;

import dev.allot.workload.format.Span;
import dev.allot.workload.history.History;
import dev.allot.workload.history.Members;
import dev.allot.workload.history.TaskLog;
import dev.allot.workload.judge.TaskRuns.Attempt;
import dev.allot.workload.report.Figures;
import dev.allot.workload.report.Report;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the evidence about each accepted task into its lane's demand and service. */
final class Service {
  private final History history;
  private final TaskLog tasks;
  private final Removals removals;
  private final Meter meter;

  /** The same, but a run also counts if its peer was lost only after the window. */
  private final Meter lenientMeter;

  private long runsLostLater;

  Service(History history, Removals removals, Meter meter) {
    this.history = history;
    this.tasks = history.tasks();
    this.removals = removals;
    this.meter = meter;
    this.lenientMeter = new Meter(history.workload());
  }

  /**
   * Meters a task that has asked for slots since that time.
   *
   * @param recorded the attempt that its result names, if that is on record
   */
  void add(int task, long sinceMicros, List<Attempt> attempts, @Nullable Attempt recorded) {
    addRecorded(meter, task, sinceMicros, recorded);
    addRecorded(lenientMeter, task, sinceMicros, recorded);
    for (Attempt attempt : attempts) {
      if (!attempt.equals(recorded)) {
        addIfLostLater(task, attempt);
      }
    }
  }

  /** Null if no fault after the window threw a run of the window away. */
  Report.@Nullable WithRunsLostLater withRunsLostLater() {
    if (runsLostLater == 0) {
      return null;
    }
    Figures lenient =
        lenientMeter.figures(lenientMeter.shares(history.capacities(), history.weights()));
    return new Report.WithRunsLostLater(
        runsLostLater,
        lenient.worstShareError(),
        lenient.worstShareError20(),
        lenient.utilisation());
  }

  private void addRecorded(Meter into, int task, long sinceMicros, @Nullable Attempt recorded) {
    int stream = tasks.stream(task);
    int slots = history.workload().streams().get(stream).slotsOrDefault();
    long endedAt = tasks.resultAt(task);
    if (recorded != null) {
      endedAt = endOf(task, recorded);
      into.served(stream, recorded.legsUntil(endedAt), endedAt, slots);
    }
    into.changeDemand(stream, sinceMicros, slots);
    into.changeDemand(stream, endedAt, -slots);
    if (!history.workload().streams().get(stream).maySuspend()) {
      into.confineDemand(stream, sinceMicros, slots);
      into.confineDemand(stream, endedAt, -slots);
    }
  }

  private void addIfLostLater(int task, Attempt discarded) {
    Span window = history.workload().window();
    Members.Life life = history.members().life(discarded.peer());
    boolean lostLater = life != null && life.removed() && life.lastSeenAt() >= window.toMicros();
    long endedAt = endOf(task, discarded);
    if (lostLater && window.overlaps(new Span(discarded.startedAt(), endedAt))) {
      runsLostLater++;
      lenientMeter.served(
          tasks.stream(task), discarded.legsUntil(endedAt), endedAt, discarded.slots());
    }
  }

  /** An end is not on record if the run's peer crashed, or had yet to hear of the cancel. */
  long endOf(int task, Attempt attempt) {
    if (attempt.endedAt() != TaskLog.NEVER) {
      return attempt.endedAt();
    }
    long endedAt = Math.min(tasks.resultAt(task), history.endedAt());
    double leftMicros = 1e3 * tasks.durationMs(task);
    for (Leg leg : attempt.legsUntil(endedAt)) {
      if (leg.ranMicros() > leftMicros) {
        endedAt = leg.fromMicros() + Math.round(leftMicros / leg.speed());
        break;
      }
      leftMicros -= leg.ranMicros();
    }
    History.Strike strike = removals.fatalStrike(attempt.peer());
    if (strike != null && strike.kind().crashes()) {
      endedAt = Math.min(endedAt, strike.span().fromMicros());
    }
    return Math.max(endedAt, attempt.startedAt());
  }
}
