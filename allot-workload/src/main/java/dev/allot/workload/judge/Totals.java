package dev.allot.workload.judge;

import static com.google.common.base.Preconditions.checkState;

import dev.allot.workload.dues.Layout;
import dev.allot.workload.format.Span;
import java.util.List;
import java.util.stream.Stream;

/** An amount for each second of a run, which can then be summed over any span. */
final class Totals {
  private final double[] sums;
  private boolean summed;

  Totals(int seconds) {
    sums = new double[seconds + 2];
  }

  /** One for each node of the tree. */
  static List<Totals> byLane(Layout layout) {
    return Stream.generate(() -> new Totals(layout.seconds)).limit(layout.tree.size()).toList();
  }

  void add(int second, double amount) {
    checkState(!summed);
    sums[second + 1] += amount;
  }

  double over(Span span) {
    if (!summed) {
      for (int i = 1; i < sums.length; i++) {
        sums[i] += sums[i - 1];
      }
      summed = true;
    }
    return until(span.toMicros()) - until(span.fromMicros());
  }

  private double until(long micros) {
    int second = (int) (micros / 1_000_000);
    return sums[second] + (sums[second + 1] - sums[second]) * (double) (micros % 1_000_000) / 1e6;
  }
}
