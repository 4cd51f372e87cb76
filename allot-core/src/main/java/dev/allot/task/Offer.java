package dev.allot.task;

import dev.allot.env.PeerId;
import dev.allot.lane.Lane;

/**
 * A worker's invitation to send it tasks. An owner uses it, passes it on or declines it at once. It
 * binds nobody: one that is lost lapses, and the worker alone decides what runs.
 *
 * @param serial from 1
 * @param borrower the lane of a task that would run in these slots, and gives way only to another
 *     lane that can pay; or {@link #NOBODY}
 * @param hops how often owners have passed it on
 */
public record Offer(PeerId worker, long serial, int slots, int borrower, int hops) {
  /** The serial in a claim that answers no offer. */
  public static final long NONE = 0;

  /** The root of the tree has no tasks. */
  public static final int NOBODY = Lane.ROOT;

  public boolean free() {
    return borrower == NOBODY;
  }

  public Offer passedOn(int someSlots) {
    return new Offer(worker, serial, someSlots, borrower, hops + 1);
  }
}
