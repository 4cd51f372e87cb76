package dev.allot.scheduler.decider;

import dev.allot.task.X;

/** How many wide tasks of one shape a lane should have room for, going by those that it has sent. */
final class Standby {
  private static final double REMEMBERED_MS = 600_000;

  /** Room that is found sooner is not worth keeping. */
  private static final long HARD_TO_FIND_MS = 500;

  private double workMs;
  private double watchedMs;
  private double load;
  private boolean hardToFind;

  void tick(ShapeQueue queue, long elapsedMs, long nowMs) {
    double kept = Math.max(0, 1 - elapsedMs / REMEMBERED_MS);
    workMs = workMs * kept + (double) queue.claimed / queue.width() * elapsedMs;
    watchedMs = watchedMs * kept + elapsedMs;
    load = (workMs + queue.tasks * queue.usualMs) / Math.max(1, watchedMs);
    hardToFind |= queue.search.blockedForMs(nowMs) >= HARD_TO_FIND_MS;
    idleMs = queue.tasks + queue.claimed > 0 ? 0 : idleMs + elapsedMs;
  }
  long idleMs;

  long tasks() {
    return hardToFind && idleMs < 120_000 ? Math.round(load + X.v("hold", 1) * Math.sqrt(load)) : 0;
  }
}
