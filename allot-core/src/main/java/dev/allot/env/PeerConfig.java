package dev.allot.env;

import java.util.List;

/** What an operator says about a peer. {@code join} may include {@code listen}. */
public record PeerConfig(
    Address listen,
    List<Address> join,
    int slots,
    List<String> labels,
    String zone,
    String host,
    String url) {
  /** A peer whose machine goes by the name in its address. */
  public PeerConfig(
      Address listen, List<Address> join, int slots, List<String> labels, String zone) {
    this(listen, join, slots, labels, zone, listen.host(), "");
  }
}
