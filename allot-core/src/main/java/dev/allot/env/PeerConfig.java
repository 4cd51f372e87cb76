package dev.allot.env;

import java.util.List;

/** What an operator says about a peer. {@code join} may include {@code listen}. */
public record PeerConfig(
    Address listen, List<Address> join, int slots, List<String> labels, String zone) {}
