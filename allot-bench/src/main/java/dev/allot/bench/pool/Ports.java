package dev.allot.bench.pool;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Picks free loopback ports. They lie below the range that the kernel gives to outgoing
 * connections, so that none is taken while its peer is down.
 */
final class Ports {
  private static final int FIRST = 10_000;
  private static final int END = 32_768;
  private static final int MAX_TRIES = 1_000;

  private final Set<Integer> picked = new HashSet<>();

  int pick(String host) {
    for (int tries = 0; tries < MAX_TRIES; tries++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST, END);
      if (picked.add(port) && isFree(host, port)) {
        return port;
      }
    }
    throw new LocalPoolException("found no free port from " + FIRST + " to " + END);
  }

  private static boolean isFree(String host, int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getByName(host))) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
