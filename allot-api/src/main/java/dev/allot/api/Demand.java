package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The waiting tasks that more machines would let start.
 *
 * @param unreachableShards shards whose tasks are left out, as they did not answer
 */
public record Demand(List<OfShape> shapes, List<Integer> unreachableShards) {
  /**
   * The tasks that each need this much of a peer.
   *
   * @param memoryMb 0 if they take what comes with their slots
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
      boolean fits) {
    public OfShape {
      needs = requireNonNullElse(needs, List.of());
      devices = requireNonNullElse(devices, Map.of());
    }
  }
}
