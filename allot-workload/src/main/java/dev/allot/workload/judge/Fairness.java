package dev.allot.workload.judge;

import dev.allot.workload.dues.JudgeRules;
import dev.allot.workload.dues.Layout;
import dev.allot.workload.format.Span;
import dev.allot.workload.history.Findings;
import dev.allot.workload.history.History;
import dev.allot.workload.history.RunLog;
import dev.allot.workload.history.TaskLog;
import dev.allot.workload.judge.TaskRuns.Attempt;
import dev.allot.workload.report.Figures;
import dev.allot.workload.report.LaneShare;
import dev.allot.workload.report.Report;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything about who got the slots: takes each accepted task, then gives figures and verdicts.
 */
final class Fairness {
  /** The part of a report that comes from here. */
  record Verdicts(
      Figures figures,
      Figures ideal,
      Report.@Nullable WithRunsLostLater withRunsLostLater,
      Report.IdleSlotSeconds idle,
      Report.Windows windows,
      List<LaneShare> lanes) {}

  /** An ideal that misses in three draws of ten passes all of these once in 35 times. */
  private static final int OTHER_DRAWS = 10;

  private final History history;
  private final Layout layout;
  private final ServiceMeter meter;
  private final Service service;
  private final Snapshots snapshots;
  private final SureShareCheck sureShares;
  private final PermitCheck permits;
  private final boolean undisturbed;

  Fairness(History history, ServiceMeter meter, Service service) {
    this.history = history;
    this.meter = meter;
    this.service = service;
    layout = meter.layout;
    snapshots = new Snapshots(history, layout);
    sureShares = new SureShareCheck(layout);
    permits = new PermitCheck(history, layout);
    undisturbed = history.undisturbed();
  }

  /** As {@link Service#add}. */
  void add(
      int task,
      long sinceMicros,
      List<Attempt> attempts,
      GangRuns members,
      @Nullable Attempt recorded) {
    service.add(task, sinceMicros, attempts, recorded);
    int stream = history.tasks().stream(task);
    int slots = layout.width(layout.kindOf(stream));
    // With no faults, only eviction stops a run, and its task is ready again at once.
    boolean readyAgain =
        layout.rules == JudgeRules.MENDED
            && undisturbed
            && layout.kinds.get(layout.kindOf(stream)).preemptible();
    long waitingSince = sinceMicros;
    for (Attempt attempt : attempts) {
      long endedAt = service.endOf(task, attempt);
      List<Leg> legs = attempt.legsUntil(endedAt);
      snapshots.waited(
          stream, waitingSince, attempt.startedAt(), readyAgain || waitingSince == sinceMicros);
      if (members.further().isEmpty()) {
        snapshots.ran(task, attempt, legs);
      } else {
        members
            .membersOf(members.firsts().get(attempts.indexOf(attempt)))
            .forEach(run -> snapshots.ran(task, run, legs));
      }
      permits.add(stream, attempt, endedAt);
      for (Leg leg : legs) {
        if (leg.paused() ? undisturbed : leg.speed() < 1) {
          sureShares.slowed(stream, leg);
        }
      }
      slots = Math.max(slots, attempt.slots());
      waitingSince = endedAt;
    }
    long resultAt = history.tasks().resultAt(task);
    if (recorded == null) {
      snapshots.waited(stream, waitingSince, resultAt, readyAgain || attempts.isEmpty());
    }
    sureShares.asked(stream, sinceMicros, resultAt, slots);
  }

  Verdicts judge(RunLog runs, Findings findings) {
    ShareWalk shares = new ShareWalk(meter);
    CpuLimits cpu = new CpuLimits(layout, shares, fullSeconds(runs), slotSecondsOfTask());
    Debts debts = new Debts(layout);
    Excuses excuses = new Excuses(layout, snapshots, debts, new Drains(snapshots, shares));
    IdleSlots idle = new IdleSlots(layout, debts, cpu);
    snapshots.replay(
        pool -> {
          idle.take(pool);
          excuses.take(pool);
        });

    Span window = layout.workload.window();
    List<Span> windows = FairnessCheck.windows(history);
    IdealScheduler.Outcome ideal =
        IdealScheduler.run(Layout.withoutFaults(layout.workload, history.weights(), layout.rules));
    Trickles trickles = new Trickles(layout, history.tasks(), ideal.shares(), windows);
    LaneWindow.Excused excused =
        layout.rules == JudgeRules.OLD
            ? excuses::of
            : (lane, span) ->
                Math.max(excuses.of(lane, span), trickles.mayWait(lane, span, excuses));
    List<LaneWindow> lanes = LaneWindow.all(shares, excused, cpu, window);
    Margin margin = new Margin();
    FairnessCheck check = new FairnessCheck(layout, excuses, trickles, findings, margin);
    List<Report.WorstWindow> worst =
        check.check(windows.stream().map(span -> LaneWindow.all(shares, excused, cpu, span)));
    // The ideal scheduler knows no tasks on several machines.
    if (!layout.workload.hasGangs()
        && windows.stream()
            .anyMatch(span -> span.fromMicros() / 1_000_000 == window.fromMicros() / 1_000_000)) {
      check.checkAtFinish(lanes, ideal.figures(), idealOnOtherDraws());
    }
    idle.check(windows, findings, margin);
    sureShares.check(findings);
    permits.check(findings);

    List<LaneShare> figures = LaneWindow.figures(layout, lanes);
    return new Verdicts(
        meter.figures(shares, figures),
        ideal.figures(),
        service.withRunsLostLater(shares),
        idle.figures(window),
        new Report.Windows(windows.size(), margin.closest(), worst),
        figures);
  }

  /** Each is run only when it is asked for. */
  private Stream<Figures> idealOnOtherDraws() {
    return new SplittableRandom(layout.workload.seed())
        .longs(OTHER_DRAWS)
        .mapToObj(layout.workload::withSeed)
        .map(drawn -> Layout.withoutFaults(drawn, history.weights(), layout.rules))
        .map(drawn -> IdealScheduler.run(drawn).figures());
  }

  /** A reading covers a second, which lies across two of the run's. */
  private BitSet fullSeconds(RunLog runs) {
    BitSet full = new BitSet();
    for (long micros : runs.cpuFullAt().toLongArray()) {
      long second = Math.floorDiv(micros - history.originMicros(), 1_000_000);
      full.set(
          Math.clamp(second - 1, 0, layout.seconds), Math.clamp(second + 1, 0, layout.seconds));
    }
    return full;
  }

  /** The mean for each kind. */
  private double[] slotSecondsOfTask() {
    TaskLog tasks = history.tasks();
    double[] mean = new double[layout.kinds.size()];
    long[] count = new long[mean.length];
    for (int task = 0; task < tasks.size(); task++) {
      int kind = layout.kindOf(tasks.stream(task));
      mean[kind] +=
          (layout.width(kind) * (tasks.durationMs(task) / 1e3) - mean[kind])
              / (double) ++count[kind];
    }
    return mean;
  }
}
