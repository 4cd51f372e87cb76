package dev.allot.workload.judge;

import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import dev.allot.workload.report.LaneShare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** Walks the window step by step, and sums what each lane was due and what it got. */
final class Shares {
  /** A closed loop's refills leave short gaps, which must not excuse its lane from the check. */
  private static final double BACKLOGGED_PART_OF_WINDOW = 0.95;

  private static final double AT_SHARE = 0.9;

  /** One lane: the step at hand, and the sums so far, in slot-microseconds. */
  private static final class Tally {
    final Meter.Lane meter;
    final int node;
    final Deque<Span> wakes = new ArrayDeque<>();
    double demandNow;
    double confinedNow;
    double serviceNow;
    double due;
    double service;
    int backloggedSteps;

    Tally(Meter.Lane meter, int node) {
      this.meter = meter;
      this.node = node;
    }
  }

  private final Span window;
  private final WeightTree tree;
  private final List<Tally> tallies = new ArrayList<>();
  private final Sample timesToShare = new Sample();
  private double capacity;
  private double service;

  Shares(
      Workload workload,
      List<Meter.Lane> lanes,
      List<History.Capacity> capacities,
      List<History.Weights> reweights) {
    window = workload.window();
    tree = new WeightTree(workload);
    for (Meter.Lane lane : lanes) {
      Tally tally = new Tally(lane, tree.numberOf(lane.path));
      tally.wakes.addAll(wakes(workload, lane.path));
      tallies.add(tally);
    }
    StepSeries liveSlots = liveSlots(workload, capacities);
    Deque<History.Weights> changes = new ArrayDeque<>(reweights);
    double capacityNow = 0;
    for (int step = 0; step < StepSeries.steps(window); step++) {
      long from = window.fromMicros() + step * StepSeries.STEP_MICROS;
      while (!changes.isEmpty() && changes.getFirst().atMicros() <= from) {
        tree.reweight(changes.removeFirst().lanes());
      }
      capacityNow += liveSlots.rise(step);
      takeStep(
          step,
          new Span(from, Math.min(from + StepSeries.STEP_MICROS, window.toMicros())),
          capacityNow);
    }
  }

  List<LaneShare> lanes() {
    double credited = tallies.stream().mapToDouble(tally -> tally.meter.creditedAtFinish).sum();
    double creditPerService = service == 0 ? 0 : credited / service;
    return tallies.stream()
        .map(
            tally ->
                new LaneShare(
                    tally.meter.path,
                    tally.due / window.lengthMicros(),
                    tally.service / window.lengthMicros(),
                    error(tally.service, tally.due),
                    error(tally.meter.creditedAtFinish, tally.due * creditPerService),
                    tally.backloggedSteps >= BACKLOGGED_PART_OF_WINDOW * StepSeries.steps(window)))
        .toList();
  }

  double utilisation() {
    return capacity == 0 ? 0 : service / capacity;
  }

  Sample timesToShare() {
    return timesToShare;
  }

  private void takeStep(int step, Span span, double capacityNow) {
    double[] demand = new double[tree.size()];
    double serviceNow = 0;
    for (Tally tally : tallies) {
      tally.demandNow += tally.meter.demand.rise(step);
      tally.serviceNow += tally.meter.service.rise(step);
      tally.confinedNow += tally.meter.confinedDemand.rise(step);
      demand[tally.node] = tally.demandNow;
      serviceNow += tally.serviceNow;
    }
    confine(demand, capacityNow);
    double part = (double) span.lengthMicros() / StepSeries.STEP_MICROS;
    capacity += part * capacityNow;
    service += part * serviceNow;

    double[] due = tree.dues(demand, serviceNow);
    double halfASlot = StepSeries.STEP_MICROS / 2.0;
    for (Tally tally : tallies) {
      tally.due += part * due[tally.node];
      tally.service += part * tally.serviceNow;
      // Either test alone would let off a lane: one given too little, or one given all it asks.
      if (tally.demandNow > Math.min(due[tally.node], tally.serviceNow) + halfASlot) {
        tally.backloggedSteps++;
      }
    }
    if (tallies.stream().anyMatch(tally -> !tally.wakes.isEmpty())) {
      // Of the live slots, not of the service: a pool that starts little must not look quick.
      double[] dueOfPool = tree.dues(demand, capacityNow);
      tallies.forEach(tally -> timeWake(tally, span, dueOfPool[tally.node]));
    }
  }

  /** Tasks that are never suspended ask for no more than their lane's sure share. */
  private void confine(double[] demand, double capacityNow) {
    if (tallies.stream().anyMatch(tally -> tally.confinedNow > 0)) {
      double[] sure = tree.sureShares(capacityNow);
      for (Tally tally : tallies) {
        demand[tally.node] -= Math.max(0, tally.confinedNow - sure[tally.node]);
      }
    }
  }

  /** A lane that falls silent again before it has its share counts its whole time awake. */
  private void timeWake(Tally tally, Span step, double due) {
    Span awake = tally.wakes.peekFirst();
    if (awake == null || awake.fromMicros() >= step.toMicros()) {
      return;
    }
    boolean atShare = due > 0 && tally.serviceNow >= AT_SHARE * due;
    if (atShare || step.toMicros() >= Math.min(awake.toMicros(), window.toMicros())) {
      timesToShare.add(step.toMicros() - awake.fromMicros());
      tally.wakes.removeFirst();
    }
  }

  private List<Span> wakes(Workload workload, String lane) {
    return workload.streams().stream()
        .filter(stream -> stream.lane().equals(lane))
        .filter(stream -> stream.onS() != null || stream.fromS() > 0)
        .flatMap(stream -> stream.activeSpans(workload.runS()).stream())
        .filter(span -> window.contains(span.fromMicros()))
        .sorted(Comparator.comparingLong(Span::fromMicros))
        .toList();
  }

  private StepSeries liveSlots(Workload workload, List<History.Capacity> capacities) {
    StepSeries series = new StepSeries(window);
    long slots = workload.initialSlots();
    series.change(0, (double) slots);
    for (History.Capacity change : capacities) {
      series.change(change.atMicros(), (double) (change.slots() - slots));
      slots = change.slots();
    }
    return series;
  }

  private static double error(double got, double due) {
    return due == 0 ? 0 : got / due - 1;
  }
}
