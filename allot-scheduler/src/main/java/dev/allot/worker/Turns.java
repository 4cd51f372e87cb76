package dev.allot.worker;

import dev.allot.task.Standing;

/**
 * Gives a slowed task what its lane pays for in turns of all and nothing, as threads in lock step
 * get on only while all have cores. It takes nothing from guaranteed tasks, and on average nothing
 * from others. See journal/time-limits-of-slowed-tasks.md.
 */
final class Turns {
  /** It saves up this much time at full speed before a turn. */
  private static final double SAVED_MS = 500;

  private long atMs;
  private long givenMs;
  private double savedMs;
  private boolean itsTurn;

  /** Times given are those of one slot. */
  Turns(long nowMs, long givenMs) {
    atMs = nowMs;
    this.givenMs = givenMs;
  }

  void follow(long nowMs, long nowGivenMs, Standing paid) {
    double gainMs = paid.paidPart() * (double) (nowMs - atMs) - (double) (nowGivenMs - givenMs);
    savedMs = Math.clamp(savedMs + gainMs, -SAVED_MS, 2 * SAVED_MS);
    itsTurn = savedMs >= (itsTurn ? 0 : SAVED_MS);
    atMs = nowMs;
    givenMs = nowGivenMs;
  }

  Standing standing(Standing paid) {
    float weight = itsTurn ? Standing.OWED_IN_FULL : Standing.LEAST_WEIGHT;
    return paid.guaranteed() ? paid : new Standing(weight, itsTurn, paid.modest());
  }
}
