package dev.allot.exec.limit;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps the weights of a peer's tasks in proportion while one would pass the kernel's largest. It
 * shrinks them no sooner, as the kernel takes whole numbers and a slowed task's weight is small.
 */
public final class WeightScale {
  /** For each running task that has asked for too much, how many times too much. */
  private final Map<CellGroups, Double> excess = new ConcurrentHashMap<>();

  double fit(CellGroups task, double shares, double mostShares) {
    if (shares > mostShares) {
      excess.merge(task, shares / mostShares, Math::max);
    }
    return excess.isEmpty() ? shares : shares / excess.values().stream().reduce(1.0, Math::max);
  }

  void release(CellGroups task) {
    excess.remove(task);
  }
}
