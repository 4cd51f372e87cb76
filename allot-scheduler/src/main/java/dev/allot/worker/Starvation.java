package dev.allot.worker;

/**
 * Guaranteed tasks may fill a peer, but the tasks beside them must not stand still for good. Those
 * earn a small part of the peer's slot-time, which they are given between one guaranteed task and
 * the next.
 */
final class Starvation {
  /** With what is carried over, that costs the guaranteed lanes less than 5% of any ten minutes. */
  private static final double EARNED_PART = 0.03;

  private static final long CARRIED_MS = 300_000;

  /** Lenders that fill a peer for less than this owe nothing. */
  private static final long GRACE_MS = 30_000;

  private final int slots;
  private double owedMs;
  private long countedAtMs;

  /** The slots that guaranteed tasks leave to the others; negative if there are no others. */
  private int leftSlots = -1;

  Starvation(int slots) {
    this.slots = slots;
  }

  /** Call it whenever the guaranteed tasks, or the others, have changed. */
  void update(int guaranteedSlots, boolean anyOthers, long nowMs) {
    owedMs = anyOthers ? owedMs(nowMs) : 0;
    countedAtMs = nowMs;
    leftSlots = anyOthers ? slots - guaranteedSlots : -1;
  }

  /** Whether the next slot that a guaranteed task frees must be left to the others. */
  boolean due(long nowMs) {
    return owedMs(nowMs) > EARNED_PART * slots * GRACE_MS;
  }

  private double owedMs(long nowMs) {
    double rate = leftSlots < 0 ? 0 : EARNED_PART * slots - leftSlots;
    return Math.clamp(owedMs + rate * (nowMs - countedAtMs), 0, EARNED_PART * slots * CARRIED_MS);
  }
}
