package dev.allot.cli.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Picks one pool's free loopback addresses. The ports lie below the range that the kernel gives to
 * outgoing connections, so that none is taken while its peer is down.
 */
final class Addresses {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int HOSTS_A_SUBNET = 250;
  private static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 32_768;
  private static final int MAX_TRIES = 1_000;

  private final boolean ownHosts;
  private final Set<Integer> picked = new HashSet<>();

  /** A port is free until its peer starts, so two pools on one host could both pick it. */
  private final String ownNetwork = "127." + ThreadLocalRandom.current().nextInt(1, 255) + ".";

  Addresses(boolean ownHosts) {
    this.ownHosts = ownHosts;
  }

  String forPeers(int index) {
    String ownHost = ownNetwork + index / HOSTS_A_SUBNET + "." + (1 + index % HOSTS_A_SUBNET);
    return pick(ownHosts ? ownHost : LOOPBACK);
  }

  /** Never on a peer's own host, so that a firewall between the peers lets clients through. */
  String forClients() {
    return pick(ownHosts ? ownNetwork + "255.1" : LOOPBACK);
  }

  private synchronized String pick(String host) {
    for (int tries = 0; tries < MAX_TRIES; tries++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
      if (picked.add(port) && isFree(host, port)) {
        return host + ":" + port;
      }
    }
    throw new LocalPoolException("found no free port from " + FIRST_PORT + " to " + END_PORT);
  }

  private static boolean isFree(String host, int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getByName(host))) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
