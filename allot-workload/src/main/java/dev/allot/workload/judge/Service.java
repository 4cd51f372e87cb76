package dev.allot.workload.judge;

import dev.allot.workload.dues.Layout;
import dev.allot.workload.format.Span;
import dev.allot.workload.history.History;
import dev.allot.workload.history.Members;
import dev.allot.workload.history.TaskLog;
import dev.allot.workload.judge.TaskRuns.Attempt;
import dev.allot.workload.report.Report;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Turns the evidence about each accepted task into its lane's demand and service. */
final class Service {
  private final History history;
  private final TaskLog tasks;
  private final Removals removals;
  private final ServiceMeter meter;
  private final Layout layout;
  private final Span window;

  /** By lane, the slot-seconds in the window of runs whose peer was lost only after it. */
  private final double[] lostLater;

  private long runsLostLater;

  Service(History history, Removals removals, ServiceMeter meter) {
    this.history = history;
    this.tasks = history.tasks();
    this.removals = removals;
    this.meter = meter;
    layout = meter.layout;
    window = history.workload().window();
    lostLater = new double[layout.tree.size()];
  }

  /**
   * Meters a task that has asked for slots since that time.
   *
   * @param recorded the attempt that its result names, if that is on record
   */
  void add(int task, long sinceMicros, List<Attempt> attempts, @Nullable Attempt recorded) {
    int stream = tasks.stream(task);
    int width =
        layout.width(layout.kindOf(stream))
            * history.workload().streams().get(stream).machinesOrDefault();
    meter.changeDemand(stream, sinceMicros, width);
    if (recorded == null) {
      meter.changeDemand(stream, tasks.resultAt(task), -width);
    } else {
      long endedAt = endOf(task, recorded);
      meter.changeDemand(stream, recorded.startedAt(), recorded.slots() - width);
      meter.changeDemand(stream, endedAt, -recorded.slots());
      meter.served(stream, recorded.legsUntil(endedAt), recorded.slots());
    }
    for (Attempt attempt : attempts) {
      if (!attempt.equals(recorded)) {
        addIfLostLater(task, attempt);
      }
    }
  }

  /** Null if no fault after the window threw a run of the window away. */
  Report.@Nullable WithRunsLostLater withRunsLostLater(ShareWalk shares) {
    if (runsLostLater == 0) {
      return null;
    }
    List<ShareWalk.Tally> backlogged =
        shares.tallies().stream().filter(lane -> lane.backlogged(window)).toList();
    List<ShareWalk.Tally> large =
        backlogged.stream().filter(lane -> lane.due.over(window) >= 20 * window.lengthS()).toList();
    ToDoubleFunction<ShareWalk.Tally> error =
        lane -> (lane.got.over(window) + lostLater[lane.meter.node]) / lane.due.over(window) - 1;
    return new Report.WithRunsLostLater(
        runsLostLater,
        ServiceMeter.worst(backlogged, error),
        ServiceMeter.worst(large, error),
        shares.utilisation(window) + Arrays.stream(lostLater).sum() / shares.capacity(window));
  }

  private void addIfLostLater(int task, Attempt discarded) {
    Members.Life life = history.members().life(discarded.peer());
    boolean lostAfter = life != null && life.removed() && life.lastSeenAt() >= window.toMicros();
    long endedAt = endOf(task, discarded);
    if (lostAfter && window.overlaps(new Span(discarded.startedAt(), endedAt))) {
      runsLostLater++;
      double ranMicros =
          discarded.ranMicrosBy(Math.min(endedAt, window.toMicros()))
              - discarded.ranMicrosBy(window.fromMicros());
      lostLater[layout.laneOf(tasks.stream(task))] += discarded.slots() * ranMicros / 1e6;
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
