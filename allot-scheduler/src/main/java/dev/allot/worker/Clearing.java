package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.task.Preemption;
import java.util.Collection;

/**
 * The lane for which a peer's runs are being evicted. If others could backfill or take over that
 * room, the runs would have been evicted for nothing.
 */
final class Clearing {
  /** The room waits this long for the task, once the last run has ended. */
  private static final long AWAITED_MS = 1_000;

  private final Loop loop;
  private int lane = -1;
  private long untilMs;

  Clearing(Loop loop) {
    this.loop = loop;
  }

  void begin(int lender) {
    lane = lender;
    untilMs = loop.nowMs() + AWAITED_MS;
  }

  void ended(Tenant task) {
    untilMs = leaves(task) ? loop.nowMs() + AWAITED_MS : untilMs;
  }

  boolean isFor(int lender, Collection<Tenant> tasks) {
    return lane == lender && (loop.nowMs() < untilMs || tasks.stream().anyMatch(Clearing::leaves));
  }

  private static boolean leaves(Tenant task) {
    return task.preemption() == Preemption.UNDER_WAY;
  }
}
