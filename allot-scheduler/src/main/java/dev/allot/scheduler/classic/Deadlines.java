package dev.allot.scheduler.classic;

import dev.allot.ledger.Purse;

/**
 * The fair order, which is EEVDF's. A task's virtual deadline is the time from now at which its
 * lane, at its share, will have earned the deposits of all that it runs and of this task. The
 * earliest deadline goes first.
 */
public final class Deadlines {
  /** Lanes that are within this part of their shares wait for tasks to end, and slow nobody. */
  static final double PATIENCE = 0.3;

  /** The same, as a difference of deadlines. */
  static final float MARGIN_MS = (float) (PATIENCE * Purse.DEPOSIT_MS);

  /** A lane that asks for no more than its share is this far ahead, which no credit can reach. */
  static final float HEAD_START_MS = 60_000;

  private Deadlines() {}

  /** Whether the lane has earned the task's deposit, and so need not borrow. */
  public static boolean pays(float deadlineMs) {
    return deadlineMs <= 0;
  }

  /** For a task that is beyond its lane's due, whatever the lane's credit. */
  static float borrowing(float deadlineMs) {
    return HEAD_START_MS + Math.max(deadlineMs, -HEAD_START_MS / 2);
  }

  /**
   * For a task to which another shard of its lane makes way. It goes before other loans, and before
   * other turns if its lane is due its {@code wholeCap}, as it is then no loan at all.
   */
  static float inTurn(float deadlineMs, boolean wholeCap) {
    return borrowing(deadlineMs) / (wholeCap ? 8 : 4);
  }

  /** Whether the task should start beside others, rather than wait for one to end. */
  public static boolean calls(float deadlineMs) {
    return deadlineMs <= -MARGIN_MS;
  }

  /**
   * A slot or a permit moves to another shard only for a deadline before this. Moving costs time,
   * and news of other shards is late.
   */
  public static float toBeat(float deadlineMs) {
    if (calls(deadlineMs)) {
      return deadlineMs - MARGIN_MS / 6;
    }
    return pays(deadlineMs) ? -MARGIN_MS : Math.max(Float.MIN_NORMAL, deadlineMs - MARGIN_MS);
  }
}
