package dev.allot.api;

import java.util.List;

/** The members of one agreed view. */
public record Peers(long epoch, List<Peer> peers) {

  /**
   * One incarnation of a peer.
   *
   * @param address where it listens for other peers
   * @param state up, suspect or draining
   * @param host its machine's name
   * @param url where it serves clients, or empty if that is not known
   */
  public record Peer(
      String id,
      String address,
      int slots,
      String state,
      List<String> labels,
      String zone,
      String host,
      String url) {

    /** For a peer that has no machine of its own. */
    public Peer(
        String id, String address, int slots, String state, List<String> labels, String zone) {
      this(id, address, slots, state, labels, zone, "", "");
    }
  }
}
