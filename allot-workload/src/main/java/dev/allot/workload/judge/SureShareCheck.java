package dev.allot.workload.judge;

import static java.util.Objects.requireNonNull;

import dev.allot.workload.dues.Layout;
import dev.allot.workload.dues.LivePool;
import dev.allot.workload.history.Findings;
import dev.allot.workload.report.Violation.Promise;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Checks that no task is slowed or paused while its lane stays within its sure share. */
final class SureShareCheck {
  /** The time for which it must have stayed there, so that the news has reached every peer. */
  private static final int SETTLED_STEPS = 10 * StepSeries.STEPS_A_SECOND;

  private final Layout layout;

  /** By lane. A task counts for the whole of each step that it touches, so no peak is missed. */
  private final Map<Integer, StepSeries> mostDemand = new TreeMap<>();

  private final Map<Integer, BitSet> slowedSteps = new HashMap<>();

  SureShareCheck(Layout layout) {
    this.layout = layout;
  }

  void asked(int stream, long fromMicros, long toMicros, int slots) {
    mostDemand
        .computeIfAbsent(layout.laneOf(stream), _ -> new StepSeries(layout.seconds))
        .add(
            stepOf(fromMicros) * StepSeries.STEP_MICROS,
            (stepOf(toMicros) + 1L) * StepSeries.STEP_MICROS,
            slots);
  }

  void slowed(int stream, Leg leg) {
    slowedSteps
        .computeIfAbsent(layout.laneOf(stream), _ -> new BitSet())
        .set(stepOf(leg.fromMicros()), stepOf(leg.toMicros()) + 1);
  }

  private int stepOf(long micros) {
    return StepSeries.stepOf(micros, layout.seconds);
  }

  void check(Findings findings) {
    mostDemand.keySet().retainAll(slowedSteps.keySet());
    LivePool pool = layout.livePool();
    int[] settledFrom = new int[layout.tree.size()];
    for (int step = 0; step < layout.seconds * StepSeries.STEPS_A_SECOND; step++) {
      long now = step * StepSeries.STEP_MICROS;
      pool.advanceTo(now + StepSeries.STEP_MICROS);
      for (Map.Entry<Integer, StepSeries> each : mostDemand.entrySet()) {
        int lane = each.getKey();
        double demand = each.getValue().next();
        double sure = pool.dues().sureShare(lane);
        if (demand > sure + 1e-6) {
          settledFrom[lane] = step + SETTLED_STEPS;
        } else if (step >= settledFrom[lane] && requireNonNull(slowedSteps.get(lane)).get(step)) {
          settledFrom[lane] = step + SETTLED_STEPS;
          findings.add(
              Promise.FAIRNESS,
              "a task was slowed while its lane stayed within its sure share",
              () ->
                  String.format(
                      Locale.ROOT,
                      "at %.1f s, %s asked for %.0f slots at most, and was sure of %.2f",
                      now / 1e6,
                      layout.tree.path(lane),
                      demand,
                      sure));
        }
      }
    }
  }
}
