package dev.allot.workload.judge;

import dev.allot.workload.format.Span;

/** A count of slots over the window, summed in short steps. Changes may come in any order. */
final class StepSeries {
  static final long STEP_MICROS = 100_000;

  private final Span window;

  /** Each step's slot-microseconds, less those of the step before. */
  private final double[] rises;

  StepSeries(Span window) {
    this.window = window;
    this.rises = new double[steps(window) + 1];
  }

  static int steps(Span window) {
    return Math.toIntExact(Math.ceilDiv(window.lengthMicros(), STEP_MICROS));
  }

  void change(long atMicros, double slots) {
    if (atMicros < window.toMicros()) {
      long offset = Math.max(atMicros, window.fromMicros()) - window.fromMicros();
      int step = (int) (offset / STEP_MICROS);
      long before = offset % STEP_MICROS;
      rises[step] += slots * (double) (STEP_MICROS - before);
      rises[step + 1] += slots * (double) before;
    }
  }

  /** How much the mean over this step is above the mean over the last, in slot-microseconds. */
  double rise(int step) {
    return rises[step];
  }
}
