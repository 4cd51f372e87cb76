package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The most that a worker may claim to be, if it joins with this token.
 *
 * @param slots null for any number
 * @param devices how many of each kind
 */
@Since(7)
public record WorkerBounds(
    List<String> labels, @Nullable Integer slots, Map<String, Integer> devices) {
  /** A claim of more would outweigh the rest of any pool in its shares. */
  public static final int MOST_SLOTS = 10_000;

  /** Null if a worker with these is within the bounds. */
  public @Nullable String excess(
      int ownSlots, List<String> ownLabels, Map<String, Integer> ownDevices) {
    int mostSlots = requireNonNullElse(slots, MOST_SLOTS);
    if (ownSlots < 0 || ownSlots > mostSlots) {
      return "it has %d slots, and its join token allows %d".formatted(ownSlots, mostSlots);
    }
    for (String label : ownLabels) {
      if (!labels.contains(label)) {
        return "it has the label %s, which its join token does not allow".formatted(label);
      }
    }
    for (Map.Entry<String, Integer> kind : ownDevices.entrySet()) {
      int most = devices.getOrDefault(kind.getKey(), 0);
      if (kind.getValue() < 0 || kind.getValue() > most) {
        return "it has %d devices of the kind %s, and its join token allows %d"
            .formatted(kind.getValue(), kind.getKey(), most);
      }
    }
    return null;
  }

  /** For people. */
  public String describe() {
    List<String> parts = new ArrayList<>(List.of("join a worker"));
    if (slots != null) {
      parts.add("slots " + slots);
    }
    labels.forEach(label -> parts.add("label " + label));
    devices.forEach((kind, count) -> parts.add("device " + kind + "=" + count));
    return String.join(", ", parts);
  }
}
