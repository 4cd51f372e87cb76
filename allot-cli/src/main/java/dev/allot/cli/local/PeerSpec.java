package dev.allot.cli.local;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one peer of a local pool offers.
 *
 * @param arguments more arguments of {@code allot peer}, for this peer alone
 * @param jvmFlags for this peer alone, after those of the pool
 */
public record PeerSpec(
    int slots,
    List<String> labels,
    @Nullable String zone,
    List<String> arguments,
    @Nullable List<String> jvmFlags) {
  public static final String WORKER_ONLY = "--worker-only";

  public PeerSpec(int slots, List<String> labels, @Nullable String zone, List<String> arguments) {
    this(slots, labels, zone, arguments, null);
  }

  public static PeerSpec withSlots(int slots) {
    return new PeerSpec(slots, List.of(), null, List.of());
  }

  public boolean workerOnly() {
    return arguments.contains(WORKER_ONLY);
  }

  /** Its slots, labels and zone, as arguments of {@code allot peer}. */
  List<String> offer() {
    var offer = new ArrayList<>(List.of("--slots", Integer.toString(slots)));
    labels.forEach(label -> offer.add("--label=" + label));
    if (zone != null) {
      offer.add("--zone=" + zone);
    }
    return offer;
  }
}
