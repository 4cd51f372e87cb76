package dev.allot.scheduler.decider;

import dev.allot.scheduler.LaneSettings;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.Shares;
import dev.allot.task.Shape;

/** Divides what a lane may start without asking among its shards. */
public final class Budgets {
  /** A lane that starts tasks this often would only wait for its decider. */
  private static final double BUSY_STARTS_A_MS = 0.02;

  /** A lane is short by chance by the square root of its due, this many times over. */
  private static final double CHANCE = 2;

  /** So much of a busy lane's budget follows its waiting tasks, and the rest what it holds. */
  private static final double DRIFT = 0.1;

  /** A lane keeps to its sure share for this long, in case other lanes woke with it. */
  public static final long WAKING_MS = 10;

  private static final double NOTICEABLE = 0.1;

  private Budgets() {}

  /** Whether a budget can cover such tasks. The others are granted one at a time. */
  public static boolean cover(Shape shape, Ring.Fit fit, LaneSettings settings) {
    return fit.width() == 1 && shape.slowable() && !settings.capped();
  }

  /** A shard's part of what a lane may start at once, beyond the tasks that it has now. */
  public static long spare(double laneSlots, LaneSettings settings) {
    int shards = Math.max(1, settings.shards().size());
    return laneSlots + Shares.ROUNDING < 1 ? 0 : Math.max(1, (long) (laneSlots / shards));
  }

  /** The slots that the shard may fill from offers, and those that it may fill by calling. */
  record Slots(long taken, long called) {
    static final Slots NONE = new Slots(0, 0);
  }

  /** A lane within its share may start all that it has, and its part of what is left. */
  static Slots ofModest(PartState part, double laneSpare, LaneSettings settings) {
    long slots = part.report.demand() + spare(laneSpare, settings);
    return new Slots(slots, slots);
  }

  /** Calls stop short of the due, so that steady lanes seldom slow each other. */
  static Slots ofBacklog(PartState part, LaneTally tally, ShapeQueue queue, LaneAccount account) {
    double waiting = 0;
    for (PartState each : tally.parts.values()) {
      waiting += firstTasks(each, queue);
    }
    double ofWaiting = firstTasks(part, queue) / Math.max(1, waiting);
    double calls = Math.min(account.target(), account.due) - CHANCE * Math.sqrt(account.due);
    long called = (long) piece(calls, part, tally, ofWaiting);
    if (queue.usualMs == 0 || account.due / queue.usualMs < BUSY_STARTS_A_MS) {
      return new Slots(called, called);
    }
    // Its queues run dry between clients' batches, and the next batch must not wait for a budget.
    if (part.report.waitingTasks() == 0) {
      return new Slots(
          Math.round(
              Math.min(
                  account.target() / tally.parts.size(),
                  account.target() - tally.held + part.heldSlots())),
          0);
    }
    double taken =
        (1 - DRIFT) * piece(account.target(), part, tally, ofWaiting)
            + DRIFT * account.target() * ofWaiting;
    // A congested shard gets no grants, so it may take all that its lane is short of.
    double unused = part.report.congested() ? account.target() - tally.held + part.heldSlots() : 0;
    return new Slots(Math.max(called, Math.round(Math.max(taken, unused))), called);
  }

  /** Whether a shard should hear of a new budget before its next is due. */
  static boolean differ(PartState part, PartOrder.Budget now, PartOrder.Budget told) {
    double held = part.heldSlots();
    boolean opens =
        part.report.waitingTasks() > 0
            && now.callSlots() >= held + 1
            && now.callSlots() > told.callSlots();
    return opens
        || (part.report.congested() && paceDiffers(now.pacedSlots(), told.pacedSlots()))
        || Math.abs(now.slots() - told.slots()) > 1 + NOTICEABLE * told.slots()
        || (now.slots() == 0 && told.slots() > 0)
        || now.standing().guaranteed() != told.standing().guaranteed()
        || now.standing().modest() != told.standing().modest()
        || (now.rest() == null && told.rest() != null)
        || ((part.report.slowed() > 0 || now.standing().weight() < 1)
            && Math.abs(now.standing().weight() - told.standing().weight())
                > NOTICEABLE * told.standing().weight());
  }

  private static boolean paceDiffers(float now, float told) {
    return Math.min(now, told) < (1 - NOTICEABLE) * Math.max(now, told);
  }

  private static double piece(double slots, PartState part, LaneTally tally, double ofWaiting) {
    if (slots <= 0 || ofWaiting == 0) {
      return 0;
    }
    return slots >= tally.held
        ? part.heldSlots() + (slots - tally.held) * ofWaiting
        : part.heldSlots() * slots / tally.held;
  }

  /** A shard counts only if its next task has the lane's highest priority. */
  private static double firstTasks(PartState part, ShapeQueue queue) {
    PartReport.OfShape told = part.of(queue.shape);
    return told == null || told.priority() < queue.priority ? 0 : (double) part.tasks(queue.shape);
  }
}
