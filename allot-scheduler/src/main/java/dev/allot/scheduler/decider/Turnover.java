package dev.allot.scheduler.decider;

import dev.allot.task.Bid;

/**
 * Lets a lane out of a surge's hold while all its tasks end soon, as those leave nothing to take
 * back. Every mix looks brief at first, so it grows by steps, and stops once one task lasts.
 */
final class Turnover {
  private static final double SLOTS_FOR_AN_END = 2;

  private boolean held;
  private long heldSinceMs;
  private long firstEndAfterMs;
  private long countedFrom;

  double earnedSlots(LaneTally tally, boolean heldNow, long nowMs) {
    if (!held || !heldNow) {
      held = heldNow;
      heldSinceMs = nowMs;
      firstEndAfterMs = 0;
      countedFrom = tally.runs;
      return 0;
    }
    if (firstEndAfterMs == 0 && tally.runs > countedFrom) {
      firstEndAfterMs = nowMs - heldSinceMs;
    }
    // The usual length may still be that of its last job.
    long lengthMs = firstEndAfterMs;
    for (ShapeQueue queue : tally.queues) {
      lengthMs = Math.max(lengthMs, queue.brief() ? queue.usualMs : 0);
    }
    if (!Bid.brief(lengthMs) || tally.oldestMs(nowMs) >= 2 * lengthMs) {
      countedFrom = tally.runs;
    }
    return SLOTS_FOR_AN_END * (tally.runs - countedFrom);
  }
}
