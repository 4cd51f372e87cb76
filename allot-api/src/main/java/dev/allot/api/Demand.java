package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The work that the pool has no room for: tasks that wait, and what slowed tasks lack.
 *
 * @param unreachableShards shards whose tasks are left out, as they did not answer
 */
public record Demand(List<OfShape> shapes, List<Integer> unreachableShards) {
  /**
   * The tasks that each need this much of a peer.
   *
   * @param memoryMb 0 if they take what comes with their slots
   * @param tasks for how many the pool lacks room. Two that run at half speed count as one, unless
   *     there is idle room for it.
   * @param slowed how many run below full speed
   * @param fits whether some peer that takes tasks could run one, were it idle
   */
  public record OfShape(
      int slots,
      int memoryMb,
      List<String> needs,
      Map<String, Integer> devices,
      @Nullable String account,
      boolean exclusive,
      long tasks,
      boolean fits,
      long slowed) {
    public OfShape {
      needs = requireNonNullElse(needs, List.of());
      devices = requireNonNullElse(devices, Map.of());
    }
  }
}
