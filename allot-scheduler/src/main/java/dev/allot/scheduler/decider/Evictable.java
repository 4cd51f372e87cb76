package dev.allot.scheduler.decider;

import dev.allot.task.Victim;

/**
 * What a lane gossips so that others can tell how much of it they may evict. Runs that are being
 * evicted count as gone.
 *
 * @param held the slots that its tasks take at full speed
 * @param serving those that it is charged for
 * @param wastedMs the slot-time that it has lost, and that counts against its budget
 * @param budgetMs the most that this may be, but for an overdraft
 * @param mayOverdraw what it has beyond its due may be evicted whatever that costs
 */
public record Evictable(
    float held, float serving, float wastedMs, float budgetMs, boolean mayOverdraw) {
  Evictable less(Victim victim) {
    return new Evictable(
        held - victim.slots(),
        serving - victim.serving(),
        wastedMs + (float) victim.workMs(),
        budgetMs,
        mayOverdraw);
  }
}
