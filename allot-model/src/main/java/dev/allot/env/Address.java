package dev.allot.env;

import com.google.common.net.HostAndPort;

/** Where a peer listens for other peers. Peers with the same host share a machine. */
public record Address(String host, int port) {
  @Override
  public String toString() {
    return HostAndPort.fromParts(host, port).toString();
  }
}
