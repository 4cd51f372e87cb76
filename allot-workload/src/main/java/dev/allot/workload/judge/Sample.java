package dev.allot.workload.judge;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import org.jspecify.annotations.Nullable;

/** Durations in microseconds, or ratios, kept whole so that their percentiles are exact. */
final class Sample {
  private final DoubleArrayList values = new DoubleArrayList();
  private boolean sorted;

  void add(long durationMicros) {
    addRatio((double) Math.max(0, durationMicros));
  }

  void addRatio(double value) {
    values.add(value);
    sorted = false;
  }

  int size() {
    return values.size();
  }

  /** By nearest rank; null if the sample is empty. */
  @Nullable Double percentile(double percent) {
    if (values.isEmpty()) {
      return null;
    }
    if (!sorted) {
      DoubleArrays.unstableSort(values.elements(), 0, size());
      sorted = true;
    }
    return values.getDouble((int) Math.ceil(percent * size() / 100) - 1);
  }

  @Nullable Double percentileMs(double percent) {
    Double micros = percentile(percent);
    return micros == null ? null : micros / 1e3;
  }

  @Nullable Double percentileS(double percent) {
    Double ms = percentileMs(percent);
    return ms == null ? null : ms / 1e3;
  }
}
