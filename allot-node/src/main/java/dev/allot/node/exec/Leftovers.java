package dev.allot.node.exec;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The memory of files that ended tasks left in a tmpfs. It stays charged to their cgroups, which
 * are kept to measure it. It counts against the same lane's later tasks, and against no other's.
 */
final class Leftovers {
  /** Less than this is not worth a cgroup. */
  static final long LEAST_BYTES = 1 << 20;

  /** Enough to remove the files. */
  private static final long LEAST_LIMIT_BYTES = 16 << 20;

  /** The kernel frees what was private to a cell a moment after the cell's end. */
  private static final long SETTLING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Cgroups roots;
  private final long allTasksBytes;
  private final Map<Cgroup, Integer> lanes = new HashMap<>();
  private final Map<Integer, Long> borneBytes = new HashMap<>();
  private long rootLimitBytes = Long.MAX_VALUE;
  private volatile long totalBytes;

  Leftovers(Cgroups roots, long allTasksBytes) {
    this.roots = roots;
    this.allTasksBytes = allTasksBytes;
  }

  /** Takes over the memory group of a cell that has been destroyed. */
  void adopt(int laneId, Cgroup group) {
    long deadline = System.nanoTime() + SETTLING_NANOS;
    while (bytesOf(group) >= LEAST_BYTES && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(PAUSE_NANOS);
    }
    synchronized (this) {
      lanes.put(group, laneId);
      review();
    }
  }

  /** Returns what a task must count as its own, of what no other task of its lane already does. */
  synchronized long bear(int laneId, long limitBytes) {
    long leftBytes = 0;
    for (Map.Entry<Cgroup, Integer> left : lanes.entrySet()) {
      leftBytes += left.getValue() == laneId ? bytesOf(left.getKey()) : 0;
    }
    long unborneBytes = leftBytes - borneBytes.getOrDefault(laneId, 0L);
    long bytes = Math.max(0, Math.min(unborneBytes, limitBytes - LEAST_LIMIT_BYTES));
    changeBorne(laneId, bytes);
    return bytes;
  }

  synchronized void release(int laneId, long bytes) {
    changeBorne(laneId, -bytes);
  }

  private void changeBorne(int laneId, long bytes) {
    borneBytes.merge(laneId, bytes, Long::sum);
    borneBytes.remove(laneId, 0L);
  }

  /** Forgets files that are gone, and keeps the rest out of the limit for all tasks together. */
  synchronized void review() {
    long total = 0;
    for (Cgroup group : lanes.keySet().toArray(Cgroup[]::new)) {
      long bytes = bytesOf(group);
      total += bytes;
      if (bytes < LEAST_BYTES) {
        lanes.remove(group);
        Janitor.removeGroup(group.folder());
      }
    }
    totalBytes = total;
    Cgroup root = roots.memory();
    // The root's count has the scraps too.
    long limitBytes = allTasksBytes + (root == null ? 0 : Math.max(total, bytesOf(root)));
    try {
      if (limitBytes != rootLimitBytes) {
        roots.limitMemory(limitBytes, rootLimitBytes);
        rootLimitBytes = limitBytes;
      }
    } catch (IOException _) {
      // Version 1 refuses a limit below what is in use. The next review tries again.
    }
  }

  long totalMb() {
    return totalBytes >> 20;
  }

  private static long bytesOf(Cgroup group) {
    try {
      return new Counters(group.read("memory.stat")).sum(group.unified() ? "shmem" : "total_shmem");
    } catch (IOException _) {
      return 0;
    }
  }
}
