package dev.allot.node.net;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Keeps callers from taking the file descriptors that the store and the tasks need. */
public final class OpenFiles {
  private static final int MOST_CONNECTIONS = 10_000;
  private static final UnixOperatingSystemMXBean SYSTEM =
      (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  private OpenFiles() {}

  public static int forClients() {
    return partOfLimit(2);
  }

  /** For callers on the peers' port that have yet to show the pool key. */
  static int forHandshakes() {
    return partOfLimit(8);
  }

  /** Read each time, as an operator can change it while the peer runs. */
  private static int partOfLimit(int divisor) {
    return Math.clamp(SYSTEM.getMaxFileDescriptorCount() / divisor, 1, MOST_CONNECTIONS);
  }
}
