package dev.allot.api;

import java.util.List;

/** The members of one agreed view. */
public record Peers(long epoch, List<Peer> peers) {

  /** One incarnation of a peer. Its state is up, suspect or draining. */
  public record Peer(
      String id, String address, int slots, String state, List<String> labels, String zone) {}
}
