package dev.allot.gateway.call;

import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import java.util.HashMap;
import java.util.Map;

/** A {@link FairGate} for each owner, so that a silent one holds up no questions to the others. */
public final class OwnerGates {
  private static final long BYTES_FOR_ALL = 256 << 20;

  /** The answers share a link with replication, and one asker gets half of this. */
  private static final long MAX_BYTES_EACH = 24 << 20;

  private final Router router;
  private final Map<PeerId, FairGate> gates = new HashMap<>();
  private int owners;

  public OwnerGates(Router router) {
    this.router = router;
  }

  /** A gate that is dropped still lets through what waits at it. */
  public FairGate of(PeerId owner) {
    if (owners != router.owners().size()) {
      owners = router.owners().size();
      gates.clear();
    } else if (gates.size() > owners) {
      gates.keySet().retainAll(router.owners());
    }
    return gates.computeIfAbsent(
        owner, _ -> new FairGate(Math.min(MAX_BYTES_EACH, BYTES_FOR_ALL / owners)));
  }
}
