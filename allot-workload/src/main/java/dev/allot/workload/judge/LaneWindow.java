package dev.allot.workload.judge;

import static java.util.Objects.requireNonNull;

import dev.allot.workload.dues.Layout;
import dev.allot.workload.format.Span;
import dev.allot.workload.report.LaneShare;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One lane over one span, in slot-seconds.
 *
 * @param excused the shortfall that physics forced on it
 * @param lent what all lanes were excused, which others were free to take
 * @param startsError set if the peers' CPU limited it: its starts over its part of them, less one
 * @param lentForCpu what the lanes that the CPU limited could not use
 */
record LaneWindow(
    ShareWalk.Tally tally,
    Span span,
    double due,
    double got,
    double excused,
    double lent,
    @Nullable Double startsError,
    double lentForCpu) {

  /** What each lane was excused, by its node. */
  interface Excused {
    double of(int lane, Span span);
  }

  static List<LaneWindow> all(ShareWalk shares, Excused excuses, CpuLimits cpu, Span span) {
    Map<Integer, CpuLimits.Limited> limited = cpu.over(span);
    List<ShareWalk.Tally> tallies = shares.tallies();
    double[] excused = new double[tallies.size()];
    double allDue = 0;
    double tolerated = 0;
    for (int i = 0; i < excused.length; i++) {
      CpuLimits.Limited limit = limited.get(tallies.get(i).meter.node);
      excused[i] =
          Math.max(
              excuses.of(tallies.get(i).meter.node, span),
              limit != null && limit.error() >= -CpuLimits.LIMIT ? limit.shortfall() : 0);
      double due = tallies.get(i).due.over(span);
      double unexcused = due - tallies.get(i).got.over(span) - excused[i];
      // A lane that is held up may be 5% short beyond its excuse, and the borrower has those slots.
      tolerated +=
          Math.max(0, Math.min(unexcused, Math.min(excused[i], FairnessCheck.LIMIT * due)));
      allDue += due;
    }
    // Tasks of mixed widths may pack better than the due allows for, and that costs nobody.
    double lent =
        Arrays.stream(excused).sum() + tolerated + Math.max(0, shares.service(span) - allDue);
    double lentForCpu = limited.values().stream().mapToDouble(CpuLimits.Limited::shortfall).sum();
    List<LaneWindow> lanes = new ArrayList<>();
    for (ShareWalk.Tally tally : tallies) {
      CpuLimits.Limited limit = limited.get(tally.meter.node);
      // Only a lane that the CPU limited for most of its shortfall has its error in starts.
      double due = tally.due.over(span);
      double got = tally.got.over(span);
      boolean inStarts =
          limit != null && limit.shortfall() > Math.max((due - got) / 2, CpuLimits.LIMIT * due);
      lanes.add(
          new LaneWindow(
              tally,
              span,
              due,
              got,
              excused[lanes.size()],
              lent,
              inStarts ? requireNonNull(limit).error() : null,
              lentForCpu));
    }
    return lanes;
  }

  int node() {
    return tally.meter.node;
  }

  boolean backlogged() {
    return tally.backlogged(span);
  }

  /** The figure, which makes allowance only for the peers' CPU. */
  double error() {
    return startsError != null ? startsError : errorBeyond(got, 0, lentForCpu);
  }

  /** How far that service is from the due, beyond all that is excused, as a part of the due. */
  double unexcusedError(double service) {
    return errorBeyond(service, excused, lent);
  }

  private double errorBeyond(double service, double below, double above) {
    return due == 0 ? 0 : (service - Math.clamp(service, due - below, due + above)) / due;
  }

  static List<LaneShare> figures(Layout layout, List<LaneWindow> lanes) {
    double creditPerService = creditPerService(lanes);
    return lanes.stream().map(lane -> lane.figures(layout, creditPerService)).toList();
  }

  /** Tasks that end in a window began before it, so in all they are credited more or less. */
  static double creditPerService(List<LaneWindow> lanes) {
    double credited = lanes.stream().mapToDouble(lane -> lane.tally.meter.creditedAtFinish).sum();
    return credited == 0 ? 1 : credited / lanes.stream().mapToDouble(LaneWindow::got).sum();
  }

  private LaneShare figures(Layout layout, double creditPerService) {
    ServiceMeter.Lane meter = tally.meter;
    return new LaneShare(
        layout.tree.path(meter.node),
        due / span.lengthS(),
        got / span.lengthS(),
        Math.clamp(due - got, 0, Math.max(0, excused)) / span.lengthS(),
        error(),
        startsError != null
            ? startsError
            : errorBeyond(meter.creditedAtFinish / creditPerService, 0, lentForCpu),
        tally.backlogged(span),
        startsError != null,
        meter.slowdowns.percentile(50),
        meter.slowdowns.percentile(99),
        meter.waits.percentileMs(50),
        meter.waits.percentileMs(99),
        meter.waits.percentileMs(100));
  }
}
