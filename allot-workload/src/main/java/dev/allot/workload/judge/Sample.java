package dev.allot.workload.judge;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/** Durations, kept whole so that their percentiles are exact. */
final class Sample {
  private final LongArrayList micros = new LongArrayList();
  private boolean sorted;

  void add(long durationMicros) {
    micros.add(Math.max(0, durationMicros));
    sorted = false;
  }

  int size() {
    return micros.size();
  }

  /** By nearest rank; null if the sample is empty. */
  @Nullable Double percentileMs(double percent) {
    if (micros.isEmpty()) {
      return null;
    }
    if (!sorted) {
      LongArrays.unstableSort(micros.elements(), 0, size());
      sorted = true;
    }
    return micros.getLong((int) Math.ceil(percent * size() / 100) - 1) / 1e3;
  }

  @Nullable Double percentileS(double percent) {
    Double ms = percentileMs(percent);
    return ms == null ? null : ms / 1e3;
  }
}
