package dev.allot.dispatch;

import dev.allot.lane.Lane;
import dev.allot.ledger.Currency;
import dev.allot.task.Shape;

/**
 * A bound on what runs under a lane, which permits enforce: its cap, or its sure share for tasks
 * that ask never to be slowed.
 *
 * <p>A sure share changes with every peer that joins, and minting anew each time would stop the
 * lane. So its permits are a fixed number of parts, and only their price for a slot changes.
 */
record Limit(Lane lane, Currency currency, long permits, long permitsForSlot) {
  static Limit capOf(Lane lane) {
    return new Limit(lane, Currency.permitsOf(lane), lane.cap(), 1);
  }

  static Limit pinnedOf(Lane lane, long slots) {
    long parts = Currency.PINNED_PARTS;
    return new Limit(lane, Currency.pinnedPermitsOf(lane), parts, Math.max(1, parts / slots));
  }

  boolean covers(Shape shape) {
    return !currency.pinned() || shape.pinned();
  }

  long usedBy(LimitedParts parts) {
    return currency.pinned() ? price(parts.pinnedSlots) : parts.claimedSlots;
  }

  /** A task that is wider than the whole sure share runs alone, or it never would. */
  long price(long slots) {
    return Math.min(permits, slots * permitsForSlot);
  }

  long slotsFor(long unused) {
    return currency.pinned() && unused == permits ? Long.MAX_VALUE : unused / permitsForSlot;
  }
}
