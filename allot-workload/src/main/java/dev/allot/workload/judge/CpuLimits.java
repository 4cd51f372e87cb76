package dev.allot.workload.judge;

import dev.allot.workload.dues.Layout;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The lanes that the peers' CPU limited: those that were short, with brief tasks, in seconds when a
 * peer's CPU was full. Such lanes must share the starts by weight.
 */
final class CpuLimits {
  static final double LIMIT = 0.03;

  /**
   * Tasks are brief unless a slot full of them makes this many times fewer starts than the mean.
   */
  private static final double FEWER_STARTS = 10;

  /**
   * One lane in those seconds.
   *
   * @param shortfall in slot-seconds
   * @param error its starts over its part of them, less one
   */
  record Limited(double shortfall, double error) {}

  private record Claim(int lane, double due, double got, double starts) {
    double wanted() {
      return got > 0 ? starts * due / got : Double.POSITIVE_INFINITY;
    }
  }

  private final Layout layout;
  private final ShareWalk shares;
  private final BitSet fullSeconds;
  private final double[] slotSecondsOfTask;
  private final double[] startsPerSlot;
  private final Map<Integer, List<Totals>> sums = new TreeMap<>();

  /** {@code slotSecondsOfTask} is the mean for each kind. */
  CpuLimits(Layout layout, ShareWalk shares, BitSet fullSeconds, double[] slotSecondsOfTask) {
    this.layout = layout;
    this.shares = shares;
    this.fullSeconds = fullSeconds;
    this.slotSecondsOfTask = slotSecondsOfTask;
    startsPerSlot = new double[layout.seconds];
    fullSeconds.stream().forEach(this::take);
  }

  static CpuLimits none(Layout layout, ShareWalk shares) {
    return new CpuLimits(layout, shares, new BitSet(), new double[0]);
  }

  private void take(int second) {
    Span span = new Span(Workload.micros(second), Workload.micros(second + 1));
    double starts = shares.tallies().stream().mapToDouble(t -> t.meter.starts.over(span)).sum();
    startsPerSlot[second] = starts / Math.max(1, shares.capacity(span));
    for (ShareWalk.Tally tally : shares.tallies()) {
      if (Arrays.stream(layout.kindsOf(tally.meter.node)).anyMatch(kind -> limit(kind, second))) {
        List<Totals> sources = List.of(tally.due, tally.got, tally.meter.starts);
        List<Totals> lane =
            sums.computeIfAbsent(
                tally.meter.node,
                _ -> sources.stream().map(_ -> new Totals(layout.seconds)).toList());
        for (int i = 0; i < sources.size(); i++) {
          lane.get(i).add(second, sources.get(i).over(span));
        }
      }
    }
  }

  /** Whether the CPU may have kept tasks of the kind from starting. */
  boolean limit(int kind, int second) {
    return fullSeconds.get(second)
        && slotSecondsOfTask[kind] * startsPerSlot[second] <= FEWER_STARTS;
  }

  /** By lane. None is due more starts than would have filled its share of the slots. */
  Map<Integer, Limited> over(Span span) {
    List<Claim> claims = new ArrayList<>();
    sums.forEach(
        (lane, sum) ->
            claims.add(
                new Claim(
                    lane, sum.get(0).over(span), sum.get(1).over(span), sum.get(2).over(span))));
    claims.removeIf(claim -> claim.got() >= (1 - LIMIT) * claim.due());
    claims.sort(Comparator.comparingDouble(claim -> claim.wanted() / claim.due()));
    double starts = claims.stream().mapToDouble(Claim::starts).sum();
    double weight = claims.stream().mapToDouble(Claim::due).sum();
    Map<Integer, Limited> limited = new HashMap<>();
    for (Claim claim : claims) {
      double part = Math.min(claim.wanted(), starts * claim.due() / weight);
      starts -= part;
      weight -= claim.due();
      limited.put(
          claim.lane(),
          new Limited(claim.due() - claim.got(), part > 0 ? claim.starts() / part - 1 : -1));
    }
    return limited;
  }
}
