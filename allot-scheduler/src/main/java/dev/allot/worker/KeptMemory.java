package dev.allot.worker;

import dev.allot.env.Loop;

/**
 * The memory that a peer keeps for lanes within their sure shares, as backlogs that take their
 * shares back would fill all of it. Those backlogs pay for it in share, so it is only as much as
 * one such task has lately asked for here. See journal/urgent-starts.md.
 */
final class KeptMemory {
  /** It is at most one part in so many of the memory. */
  private static final int PARTS = 4;

  private static final long REMEMBERED_MS = 600_000;

  private final Loop loop;
  private boolean kept;
  private long largestMb;
  private long untilMs = Long.MIN_VALUE;

  KeptMemory(Loop loop) {
    this.loop = loop;
  }

  void setKept(boolean keeps) {
    kept = keeps;
  }

  void askedFor(Tenant task) {
    if (task.standing().guaranteed() && task.limitMb() >= wantedMb()) {
      largestMb = task.limitMb();
      untilMs = loop.nowMs() + REMEMBERED_MS;
    }
  }

  /** What this task must leave, if it starts beyond the free slots. */
  long leftBy(Tenant task, long memoryMb) {
    return kept && !task.guaranteed() && !task.hardToPlace()
        ? Math.min(wantedMb(), memoryMb / PARTS)
        : 0;
  }

  private long wantedMb() {
    return loop.nowMs() < untilMs ? largestMb : 0;
  }
}
