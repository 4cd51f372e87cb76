package dev.allot.exec.cell;

import dev.allot.exec.host.Counters;
import dev.allot.exec.host.ProcessTree;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts a task's memory where no cgroup does. A task is killed by this count, so it errs on the
 * low side. See journal/memory-without-cgroups.md.
 */
final class MemoryCount {
  private Map<Long, Long> lastKb = Map.of();

  /**
   * What these processes surely hold together. Parts of shared pages shift as processes come and go
   * during a count, so each adds only what it had at the last count too.
   */
  long sureKb(List<Long> parentsFirst) {
    Map<Long, Counters> statuses = new HashMap<>();
    Map<Long, Long> nowKb = new HashMap<>();
    long sumKb = 0;
    long largestKb = 0;
    for (long pid : parentsFirst) {
      Counters status = ProcessTree.status(pid);
      statuses.put(pid, status);
      largestKb = Math.max(largestKb, status.sum("RssAnon:", "RssShmem:"));
      Counters parent = statuses.get(status.sum("PPid:"));
      if (parent == null || !sameMemory(status, parent)) {
        long kb = ProcessTree.proportionalKb(pid, status);
        nowKb.put(pid, kb);
        sumKb += Math.min(kb, lastKb.getOrDefault(pid, 0L));
      }
    }
    lastKb = nowKb;
    return Math.max(sumKb, largestKb);
  }

  void forget() {
    lastKb = Map.of();
  }

  /** Until its exec, a child of vfork shows all of its parent's memory as its own. */
  private static boolean sameMemory(Counters child, Counters parent) {
    return child.sum("RssAnon:") == parent.sum("RssAnon:")
        && child.sum("RssFile:") == parent.sum("RssFile:");
  }
}
