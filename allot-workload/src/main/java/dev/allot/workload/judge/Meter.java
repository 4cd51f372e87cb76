package dev.allot.workload.judge;

import static java.util.Objects.requireNonNull;

import dev.allot.workload.format.Span;
import dev.allot.workload.format.TaskStream;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import dev.allot.workload.report.Figures;
import dev.allot.workload.report.LaneShare;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gathers demand, service and waits, by stream. The pool and the ideal are measured by it alike.
 */
final class Meter {
  /** One leaf that has a stream. */
  static final class Lane {
    final String path;
    final StepSeries demand;

    /** The part of the demand that may not borrow, as it could not give the slots back. */
    final StepSeries confinedDemand;

    final StepSeries service;
    final Sample waits = new Sample();
    double creditedAtFinish;

    Lane(String path, Span window) {
      this.path = path;
      this.demand = new StepSeries(window);
      this.confinedDemand = new StepSeries(window);
      this.service = new StepSeries(window);
    }
  }

  private final Workload workload;
  private final Span window;
  private final Map<String, Lane> lanes = new TreeMap<>();
  private final List<Lane> byStream = new ArrayList<>();
  private final Sample waits = new Sample();

  Meter(Workload workload) {
    this.workload = workload;
    this.window = workload.window();
    for (TaskStream stream : workload.streams()) {
      byStream.add(lanes.computeIfAbsent(stream.lane(), path -> new Lane(path, window)));
    }
  }

  void changeDemand(int stream, long atMicros, long slots) {
    byStream.get(stream).demand.change(atMicros, (double) slots);
  }

  /** Says of a change in demand that it counts only up to the lane's sure share. */
  void confineDemand(int stream, long atMicros, long slots) {
    byStream.get(stream).confinedDemand.change(atMicros, (double) slots);
  }

  /** One run, which ran in these legs and ended at that time. */
  void served(int stream, List<Leg> legs, long endedAt, int slots) {
    Lane lane = byStream.get(stream);
    for (Leg leg : legs) {
      lane.service.change(leg.fromMicros(), slots * leg.speed());
      lane.service.change(leg.toMicros(), -slots * leg.speed());
      if (window.contains(endedAt)) {
        lane.creditedAtFinish += slots * leg.ranMicros();
      }
    }
  }

  void started(int stream, long meantAt, long startedAt) {
    if (workload.streams().get(stream).watchWait() && window.contains(meantAt)) {
      waits.add(startedAt - meantAt);
      byStream.get(stream).waits.add(startedAt - meantAt);
    }
  }

  Shares shares(List<History.Capacity> capacities, List<History.Weights> reweights) {
    return new Shares(workload, List.copyOf(lanes.values()), capacities, reweights);
  }

  Figures figures(Shares shares) {
    List<LaneShare> backlogged = shares.lanes().stream().filter(LaneShare::backlogged).toList();
    List<LaneShare> large = backlogged.stream().filter(lane -> lane.dueSlots() >= 20).toList();
    return new Figures(
        waits.percentileMs(50),
        waits.percentileMs(99),
        worstLaneWait(),
        waits.size(),
        worst(backlogged, LaneShare::error),
        worst(large, LaneShare::error),
        worst(backlogged, LaneShare::errorAtFinish),
        backlogged.size(),
        shares.utilisation(),
        shares.timesToShare().percentileS(100),
        shares.timesToShare().percentileS(50));
  }

  private Figures.@Nullable LaneWait worstLaneWait() {
    return lanes.values().stream()
        .filter(lane -> lane.waits.size() > 0)
        .map(
            lane ->
                new Figures.LaneWait(
                    lane.path,
                    requireNonNull(lane.waits.percentileMs(50)),
                    requireNonNull(lane.waits.percentileMs(99))))
        .max(Comparator.comparingDouble(Figures.LaneWait::startWaitP99Ms))
        .orElse(null);
  }

  private static @Nullable Double worst(List<LaneShare> lanes, ToDoubleFunction<LaneShare> error) {
    return lanes.stream()
        .map(lane -> Math.abs(error.applyAsDouble(lane)))
        .max(Comparator.naturalOrder())
        .orElse(null);
  }
}
