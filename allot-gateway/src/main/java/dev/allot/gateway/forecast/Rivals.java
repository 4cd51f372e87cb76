package dev.allot.gateway.forecast;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Others who each hold some slots until their work is done. */
final class Rivals {
  record Rival(double slots, double work) {
    double workWithin(double ms) {
      return Math.min(work, slots * ms);
    }
  }

  // In the order in which they end: when each does, the work of those before, the slots from it on.
  private final double[] endMs;
  private final double[] workBefore;
  private final double[] slotsFrom;

  Rivals(List<Rival> all) {
    List<Rival> sorted =
        all.stream()
            .filter(rival -> rival.slots > 0)
            .sorted(Comparator.comparingDouble(rival -> rival.work / rival.slots))
            .toList();
    endMs = sorted.stream().mapToDouble(rival -> rival.work / rival.slots).toArray();
    workBefore = new double[sorted.size() + 1];
    slotsFrom = new double[sorted.size() + 1];
    for (int i = 0, j = sorted.size() - 1; j >= 0; i++, j--) {
      workBefore[i + 1] = workBefore[i] + sorted.get(i).work;
      slotsFrom[j] = slotsFrom[j + 1] + sorted.get(j).slots;
    }
  }

  double workWithin(double ms) {
    int found = Arrays.binarySearch(endMs, ms);
    int ended = found < 0 ? -found - 1 : found;
    return workBefore[ended] + slotsFrom[ended] * ms;
  }
}
