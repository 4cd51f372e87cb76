package dev.allot.workload.format;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rule for {@code devices}, which groups and streams share. */
final class DeviceCounts {
  private static final int MOST = 1024;

  private DeviceCounts() {}

  /** In order of kind. */
  static Map<String, Integer> checked(@Nullable Map<String, Integer> given) {
    Map<String, Integer> counts = new TreeMap<>(requireNonNullElse(given, Map.of()));
    counts.forEach(
        (kind, count) -> {
          checkArgument(
              kind.matches("[a-z][a-z0-9_]{0,31}"),
              "devices: \"%s\" is not a kind such as gpu",
              kind);
          checkArgument(count > 0 && count <= MOST, "devices: %s must be from 1 to %s", kind, MOST);
        });
    return Collections.unmodifiableMap(counts);
  }
}
