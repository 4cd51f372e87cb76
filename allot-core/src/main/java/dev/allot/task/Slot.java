package dev.allot.task;

import dev.allot.env.PeerId;

/**
 * The loan of one of a worker's slots. It is soft state: a loan that is lost lapses, and the worker
 * alone decides what starts.
 *
 * @param ahead the slot is still busy, but the worker's tasks are so short that it will hold the
 *     next
 * @param hops how often owners have passed it on
 */
public record Slot(PeerId worker, long serial, boolean ahead, int hops) {
  public Slot rested() {
    return new Slot(worker, serial, ahead, 0);
  }

  public Slot passedOn() {
    return new Slot(worker, serial, ahead, hops + 1);
  }
}
