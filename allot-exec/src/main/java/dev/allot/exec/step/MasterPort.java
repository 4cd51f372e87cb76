package dev.allot.exec.step;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A TCP port for one task's rendezvous. The task binds it when it likes, so the peer reserves the
 * number by holding the UDP port, which all peers on the machine can see.
 */
final class MasterPort {
  /** Between Lightning's own ports and those of torchrun, and below the ephemeral ones. */
  private static final int FIRST = 25_000;

  private static final int COUNT = 4_000;

  /** Ports go out in turn, so a rank of an ended attempt does not find the next one. */
  private static final AtomicInteger NEXT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(COUNT));

  private MasterPort() {}

  static int findFree() throws IOException {
    for (int tries = 0; tries < COUNT; tries++) {
      int port = FIRST + NEXT.getAndUpdate(last -> (last + 1) % COUNT);
      try (var _ = reserve(port);
          var probe = new ServerSocket()) {
        // So it also fails for a socket that is bound and does not listen yet.
        probe.setReuseAddress(false);
        probe.bind(new InetSocketAddress(port));
        return port;
      } catch (BindException _) {
        // Another task or program has it.
      }
    }
    throw new IOException(
        "no port from %d to %d is free for MASTER_PORT".formatted(FIRST, FIRST + COUNT - 1));
  }

  /** The one that Lightning takes in a Slurm job that names none. Another job may have it too. */
  static int ofLightning(long jobId) {
    return 15_000 + Math.floorMod(jobId, 10_000);
  }

  /** Fails if another task has reserved it. */
  static DatagramSocket reserve(int port) throws IOException {
    return new DatagramSocket(port, InetAddress.getLoopbackAddress());
  }
}
