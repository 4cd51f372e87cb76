package dev.allot.workload.judge;

import dev.allot.workload.dues.Dues;
import dev.allot.workload.dues.Layout;
import dev.allot.workload.dues.LivePool;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** Walks the run step by step, and sums for each second what each lane was due and what it got. */
final class ShareWalk {
  /** A closed loop's refills leave short gaps, which must not excuse its lane from the check. */
  private static final double BACKLOGGED_PART_OF_WINDOW = 0.95;

  private static final double AT_SHARE = 0.9;
  private static final double STEP_S = 1.0 / StepSeries.STEPS_A_SECOND;

  /** One lane's sums, in slot-seconds and seconds. */
  static final class Tally {
    final ServiceMeter.Lane meter;
    final Totals due;
    final Totals got;

    /** The time for which it was due anything. */
    final Totals active;

    private final Totals backlogged;
    private final Deque<Span> wakes = new ArrayDeque<>();

    private Tally(ServiceMeter.Lane meter, int seconds) {
      this.meter = meter;
      due = new Totals(seconds);
      got = new Totals(seconds);
      active = new Totals(seconds);
      backlogged = new Totals(seconds);
    }

    boolean backlogged(Span span) {
      return backlogged.over(span) >= BACKLOGGED_PART_OF_WINDOW * span.lengthS();
    }
  }

  private final Layout layout;
  private final Span window;
  private final List<Tally> tallies = new ArrayList<>();
  private final Sample timesToShare = new Sample();
  private final Totals capacity;

  /** Reads the meter's series, which can be done only once. */
  ShareWalk(ServiceMeter meter) {
    layout = meter.layout;
    window = layout.workload.window();
    capacity = new Totals(layout.seconds);
    for (ServiceMeter.Lane lane : meter.lanes()) {
      Tally tally = new Tally(lane, layout.seconds);
      tally.wakes.addAll(wakes(layout.workload, layout.tree.path(lane.node)));
      tallies.add(tally);
    }
    LivePool pool = layout.livePool();
    for (int step = 0; step < layout.seconds * StepSeries.STEPS_A_SECOND; step++) {
      long from = step * StepSeries.STEP_MICROS;
      pool.advanceTo(from + StepSeries.STEP_MICROS / 2);
      double[] demand = meter.demandByKind.stream().mapToDouble(StepSeries::next).toArray();
      takeStep(new Span(from, from + StepSeries.STEP_MICROS), pool.dues(), demand);
    }
  }

  List<Tally> tallies() {
    return tallies;
  }

  double capacity(Span span) {
    return capacity.over(span);
  }

  double service(Span span) {
    return tallies.stream().mapToDouble(tally -> tally.got.over(span)).sum();
  }

  /** The slots that the lane was short of its due, on average over that second. */
  double shortfall(int lane, int second) {
    Tally tally = tallies.get(Arrays.binarySearch(layout.leaves, lane));
    Span span = new Span(Workload.micros(second), Workload.micros(second + 1));
    return tally.due.over(span) - tally.got.over(span);
  }

  double utilisation(Span span) {
    return capacity(span) == 0 ? 0 : service(span) / capacity(span);
  }

  Sample timesToShare() {
    return timesToShare;
  }

  private void takeStep(Span step, Dues dues, double[] kindDemand) {
    int second = (int) (step.fromMicros() / 1_000_000);
    double[] dueByLane = dues.of(kindDemand);
    capacity.add(second, STEP_S * dues.slots());
    for (Tally tally : tallies) {
      double due = dueByLane[tally.meter.node];
      double got = tally.meter.service.next();
      double demand = 0;
      for (int kind : layout.kindsOf(tally.meter.node)) {
        demand += kindDemand[kind];
      }
      tally.due.add(second, STEP_S * due);
      tally.got.add(second, STEP_S * got);
      tally.active.add(second, due > 0 ? STEP_S : 0);
      // Either test alone would let off a lane: one given too little, or one given all it asks.
      tally.backlogged.add(second, demand > Math.min(due, got) + 0.5 ? STEP_S : 0);
      timeWake(tally, step, due > 0 && got >= AT_SHARE * due);
    }
  }

  /** A lane that falls silent again before it has its share counts its whole time awake. */
  private void timeWake(Tally tally, Span step, boolean atShare) {
    Span awake = tally.wakes.peekFirst();
    if (awake == null || awake.fromMicros() >= step.toMicros()) {
      return;
    }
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
}
