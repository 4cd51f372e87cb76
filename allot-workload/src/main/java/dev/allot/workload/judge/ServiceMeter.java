package dev.allot.workload.judge;

import static java.util.Objects.requireNonNull;

import dev.allot.workload.dues.Layout;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import dev.allot.workload.report.Figures;
import dev.allot.workload.report.LaneShare;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Gathers demand, service and waits. The pool and the ideal are measured by it alike. */
final class ServiceMeter {
  /** One leaf that has a stream. */
  static final class Lane {
    final int node;
    final StepSeries service;
    final Totals starts;
    final Sample waits = new Sample();
    final Sample slowdowns = new Sample();

    /** In slot-seconds, inside the window. */
    double creditedAtFinish;

    Lane(int node, int seconds) {
      this.node = node;
      service = new StepSeries(seconds);
      starts = new Totals(seconds);
    }
  }

  final Layout layout;
  final List<StepSeries> demandByKind;
  private final Span window;
  private final Map<Integer, Lane> lanes = new TreeMap<>();
  private final Sample waits = new Sample();

  ServiceMeter(Layout layout) {
    this.layout = layout;
    window = layout.workload.window();
    demandByKind = layout.kinds.stream().map(_ -> new StepSeries(layout.seconds)).toList();
    Arrays.stream(layout.leaves).forEach(node -> lanes.put(node, new Lane(node, layout.seconds)));
  }

  Collection<Lane> lanes() {
    return lanes.values();
  }

  private Lane laneOf(int stream) {
    return requireNonNull(lanes.get(layout.laneOf(stream)));
  }

  void changeDemand(int stream, long atMicros, double slots) {
    demandByKind.get(layout.kindOf(stream)).change(atMicros, slots);
  }

  /** One run, from its start to its end. */
  void served(int stream, List<Leg> legs, int slots) {
    if (legs.isEmpty()) {
      return;
    }
    Lane lane = laneOf(stream);
    Span run = new Span(legs.getFirst().fromMicros(), legs.getLast().toMicros());
    double ranMicros = 0;
    for (Leg leg : legs) {
      lane.service.add(leg.fromMicros(), leg.toMicros(), slots * leg.speed());
      ranMicros += leg.ranMicros();
    }
    if (run.fromMicros() < Workload.micros(layout.seconds)) {
      lane.starts.add((int) (Math.max(0, run.fromMicros()) / 1_000_000), 1);
    }
    if (window.contains(run.toMicros())) {
      lane.creditedAtFinish += slots * ranMicros / 1e6;
    }
    // One that is cancelled at the end counts for the part of its length that it has run.
    if (window.overlaps(run) && ranMicros > 0) {
      lane.slowdowns.addRatio((double) run.lengthMicros() / ranMicros);
    }
  }

  void started(int stream, long meantAt, long startedAt) {
    if (layout.workload.streams().get(stream).watchWait() && window.contains(meantAt)) {
      waits.add(startedAt - meantAt);
      laneOf(stream).waits.add(startedAt - meantAt);
    }
  }

  Figures figures(ShareWalk shares, List<LaneShare> all) {
    List<LaneShare> backlogged = all.stream().filter(LaneShare::backlogged).toList();
    List<LaneShare> large = backlogged.stream().filter(lane -> lane.dueSlots() >= 20).toList();
    return new Figures(
        waits.percentileMs(50),
        waits.percentileMs(99),
        waits.percentileMs(100),
        worstLaneWait(all),
        waits.size(),
        worst(backlogged, LaneShare::error),
        worst(large, LaneShare::error),
        worst(backlogged, LaneShare::errorAtFinish),
        backlogged.size(),
        shares.utilisation(window),
        shares.timesToShare().percentileS(100),
        shares.timesToShare().percentileS(50));
  }

  private static Figures.@Nullable LaneWait worstLaneWait(List<LaneShare> lanes) {
    return lanes.stream()
        .filter(lane -> lane.startWaitP99Ms() != null)
        .map(
            lane ->
                new Figures.LaneWait(
                    lane.lane(),
                    requireNonNull(lane.startWaitP50Ms()),
                    requireNonNull(lane.startWaitP99Ms())))
        .max(Comparator.comparingDouble(Figures.LaneWait::startWaitP99Ms))
        .orElse(null);
  }

  static <T> @Nullable Double worst(List<T> lanes, ToDoubleFunction<T> error) {
    return lanes.stream()
        .map(lane -> Math.abs(error.applyAsDouble(lane)))
        .max(Comparator.naturalOrder())
        .orElse(null);
  }
}
