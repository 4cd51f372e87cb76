package dev.allot.bench.pool;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one peer of a local pool offers.
 *
 * @param arguments more arguments of {@code allot peer}, for this peer alone
 */
public record PeerSpec(
    int slots, List<String> labels, @Nullable String zone, List<String> arguments) {

  public static PeerSpec withSlots(int slots) {
    return new PeerSpec(slots, List.of(), null, List.of());
  }
}
