package dev.allot.exec.isolation;

import dev.allot.exec.linux.Descriptor;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The pids that one cell's task counts through. Programs name files after their pids, so those of
 * tasks that run together must differ, though each has a PID namespace of its own.
 *
 * <p>A range is held as a lock on those bytes of the root folder, which every peer on the host can
 * see, whatever its account, and which the kernel drops with the peer.
 */
public final class PidRange implements AutoCloseable {
  /** The last pid given out in the namespace of the process that opens it. */
  public static final Path CURSOR = Path.of("/proc/sys/kernel/ns_last_pid");

  public static final Path LIMIT = Path.of("/proc/sys/kernel/pid_max");

  /** A range is this part of all pids, and narrows as it gets harder to find a free one. */
  private static final int PARTS = Math.max(128, 8 * Runtime.getRuntime().availableProcessors());

  private static final int TRIES = 64;
  private static final int TRIES_PER_WIDTH = 8;
  private static final double GOLDEN_SECTION = 0.618034;
  private static final int FIRST_USUAL_PID = 300;

  private static long hostPids;

  private final Descriptor locks;
  private final Descriptor load;
  private final long hostLimit;
  private final long lowest;
  private final long widest;

  /** The number of starts. It is prime, so any stride visits them all before it repeats one. */
  private final long starts;

  /**
   * @param limit the namespace's {@code pid_max}, which can be above the host's
   */
  public PidRange(long limit) throws IOException {
    try (Descriptor file = Descriptor.open(LIMIT)) {
      hostLimit = Long.parseLong(file.reread().strip());
    }
    lowest = hostLimit <= limit / 2 ? hostLimit : FIRST_USUAL_PID;
    widest = (limit - lowest) / PARTS;
    starts = BigInteger.valueOf(limit - lowest - 2 * widest).nextProbablePrime().longValue();
    locks = Descriptor.open(Path.of("/"));
    try {
      load = Descriptor.open(Path.of("/proc/loadavg"));
    } catch (IOException e) {
      locks.close();
      throw e;
    }
  }

  /**
   * Returns the first pid of a range that nobody else holds. It follows from the host's last pid,
   * so a task meets the pid of an earlier one, and its files, no sooner than a host's process does.
   */
  public long take() throws IOException {
    long hostPid = countHostPids(load, hostLimit);
    long first = lowest;
    for (int tried = 0; tried < TRIES; tried++) {
      // Launches that come together all see one pid of the host, so they soon need other places.
      long step =
          tried < TRIES_PER_WIDTH
              ? hostPid * TRIES_PER_WIDTH + tried
              : ThreadLocalRandom.current().nextLong(starts);
      first = lowest + step % starts * (long) (starts * GOLDEN_SECTION) % starts;
      if (locks.lockAlone(first, Math.max(1, widest >> (tried / TRIES_PER_WIDTH)))) {
        break;
      }
    }
    // Anyone can lock the whole folder. That must not stop tasks, and the pids still lie far apart.
    return first;
  }

  /** The host's last pid, counted on past its wraps, as a cell may have far more pids than it. */
  private static synchronized long countHostPids(Descriptor load, long hostLimit)
      throws IOException {
    String figures = load.reread().strip();
    long last = Long.parseLong(figures.substring(figures.lastIndexOf(' ') + 1));
    hostPids += Math.floorMod(last - hostPids, hostLimit);
    return hostPids;
  }

  Descriptor locks() {
    return locks;
  }

  public void release() {
    locks.unlockBytes();
  }

  @Override
  public void close() {
    locks.close();
    load.close();
  }
}
