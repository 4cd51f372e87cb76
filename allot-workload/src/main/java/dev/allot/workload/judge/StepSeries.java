package dev.allot.workload.judge;

/** A count of slots through a run, in short steps. Changes may come in any order. */
final class StepSeries {
  static final long STEP_MICROS = 100_000;
  static final int STEPS_A_SECOND = 10;

  /** Each step's mean, less that of the step before. */
  private final double[] rises;

  private int step;
  private double mean;

  StepSeries(int seconds) {
    rises = new double[seconds * STEPS_A_SECOND + 1];
  }

  /** A time after the end of the run is in the step that follows its last. */
  static int stepOf(long micros, int seconds) {
    return Math.clamp(micros / STEP_MICROS, 0, seconds * STEPS_A_SECOND);
  }

  void add(long fromMicros, long toMicros, double slots) {
    change(fromMicros, slots);
    change(toMicros, -slots);
  }

  void change(long atMicros, double slots) {
    long at = Math.max(0, atMicros);
    if (at / STEP_MICROS < rises.length - 1) {
      double before = (double) (at % STEP_MICROS) / STEP_MICROS;
      rises[(int) (at / STEP_MICROS)] += slots * (1 - before);
      rises[(int) (at / STEP_MICROS) + 1] += slots * before;
    }
  }

  /** The mean over each step in turn, from the first. */
  double next() {
    mean += rises[step++];
    return mean < 1e-7 ? 0 : mean;
  }
}
