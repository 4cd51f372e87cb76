package dev.allot.exec.limit;

import com.sun.management.OperatingSystemMXBean;
import dev.allot.exec.linux.Kernel;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.mount.HiddenPaths;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** How much of the host's memory, CPU and processes is for tasks. The rest keeps the peer alive. */
public final class Capacity {
  private static final long LEAST_SLOT_MB = 64;
  private static final long LEAST_MARGIN_MB = 128;
  private static final int MOST_OVERDRAFT = 4;
  private static final long PEER_MB_OUTSIDE_HEAP = 512;
  private static final long MOST_SLOT_PROCESSES = 4096;
  private static final long LEAST_SLOT_PROCESSES = 64;

  /** Its own threads, and up to two processes for each idle cell. */
  private static final int PEER_PROCESSES = 384;

  private static final int PEER_PROCESSES_PER_SLOT = 4;
  private static final long MOST_PIDS = 1 << 22;

  private Capacity() {}

  public static long memoryMb(int slots) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return memoryMb(
        system.getTotalMemorySize() >> 20, Runtime.getRuntime().maxMemory() >> 20, slots);
  }

  /** A tenth is for the system. On a small host, the peer's heap stays far below its bound. */
  static long memoryMb(long totalMb, long heapMb, int slots) {
    long peerMb = Math.min(heapMb + PEER_MB_OUTSIDE_HEAP, totalMb / 2);
    return Math.max(LEAST_SLOT_MB * Math.max(1, slots), totalMb - Math.max(totalMb / 10, peerMb));
  }

  /**
   * Where the kernel stops all tasks together, by killing the largest. The worker keeps them within
   * {@code givenMb}, but they pass their ceilings a little, and by more while the peer is stopped.
   * Nobody must die of that as long as the host has room.
   */
  public static long lastResortMb(long givenMb, long hostMb) {
    long mostMb = Math.max(givenMb, Math.min(hostMb, MOST_OVERDRAFT * givenMb));
    return mostMb + Math.max(LEAST_MARGIN_MB, mostMb / 32);
  }

  public static double coresPerSlot(int slots) {
    return Math.min(1, (double) Runtime.getRuntime().availableProcessors() / slots);
  }

  /** What the slots divide: three quarters of the host's. */
  public static long processes(long hostProcesses) {
    return hostProcesses * 3 / 4;
  }

  /**
   * Where the kernel stops all tasks together. They get there only if their limits promise more
   * than {@link #processes}, and none should be evicted for that while the host has room.
   */
  public static long lastResortProcesses(long hostProcesses, int slots) {
    long peers = PEER_PROCESSES + (long) PEER_PROCESSES_PER_SLOT * slots;
    return Math.max(processes(hostProcesses), hostProcesses - Math.max(peers, hostProcesses / 8));
  }

  /** The tightest limit that the peer is under. */
  public static long hostProcesses() throws IOException {
    List<Path> limits = new ArrayList<>();
    limits.add(Path.of("/proc/sys/kernel/pid_max"));
    limits.add(Path.of("/proc/sys/kernel/threads-max"));
    HiddenPaths.ancestors(Cgroup.ofPeer("pids").folder().resolve("pids.max"))
        .forEach(group -> limits.add(group.resolve("pids.max")));
    long least = Math.min(MOST_PIDS, Kernel.softLimit(Linux.RLIMIT_NPROC));
    for (Path file : limits) {
      String limit = Files.exists(file) ? Files.readAllLines(file).getFirst() : "max";
      least = limit.equals("max") ? least : Math.min(least, Long.parseLong(limit));
    }
    return least;
  }

  /** A slot's part, and more where that is tiny, but never so much that one task could take all. */
  public static long slotProcesses(long processes, int slots) {
    long part =
        Math.clamp(processes / Math.max(1, slots), LEAST_SLOT_PROCESSES, MOST_SLOT_PROCESSES);
    return Math.max(1, Math.min(part, processes / 2));
  }

  /** A task that leaks processes must meet its own limit before that of all tasks. */
  public static long taskProcesses(long wanted, long processes) {
    return Math.min(wanted, processes - processes / 8);
  }
}
