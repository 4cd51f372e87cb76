package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;

/** The members of one agreed view. */
public record Peers(long epoch, List<Peer> peers) {

  /**
   * One incarnation of a peer.
   *
   * @param address where it listens for other peers
   * @param state up, suspect or draining
   * @param host its machine's name
   * @param url where it serves clients, or empty if that is not known
   * @param devices how many it has of each kind
   */
  public record Peer(
      String id,
      String address,
      int slots,
      String state,
      List<String> labels,
      String zone,
      String host,
      String url,
      Map<String, Integer> devices) {

    public Peer {
      devices = requireNonNullElse(devices, Map.of());
    }

    /** For a peer that has no machine of its own. */
    public Peer(
        String id, String address, int slots, String state, List<String> labels, String zone) {
      this(id, address, slots, state, labels, zone, "", "", Map.of());
    }
  }
}
