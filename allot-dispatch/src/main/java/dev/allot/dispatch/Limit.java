package dev.allot.dispatch;

import dev.allot.lane.Lane;
import dev.allot.ledger.Currency;

/**
 * A bound on what runs under a lane, which permits enforce: its cap, or its sure share for tasks
 * that ask never to be slowed.
 *
 * <p>A limit is a fixed number of permits, and only their price for a slot changes with it. So a
 * change needs no shard to be in reach, and one that has not heard of it keeps to its part of the
 * old limit.
 */
record Limit(Lane lane, Currency currency, long permits, long permitsForSlot) {
  static Limit capOf(Lane lane) {
    long cap = lane.cap();
    long parts = Currency.CAP_PARTS;
    // Rounding must not leave enough for one more slot.
    long price = Math.max(parts / Math.max(1, cap), parts / (cap + 1) + 1);
    return new Limit(lane, Currency.permitsOf(lane), price * Math.min(cap, parts / price), price);
  }

  static Limit sureShareOf(Lane lane, long slots) {
    long parts = Currency.SURE_SHARE_PARTS;
    return new Limit(lane, Currency.sureSharePermitsOf(lane), parts, Math.max(1, parts / slots));
  }

  long usedBy(long claimedSlots, long neverSlowedSlots) {
    return currency.neverSlowed() ? price(neverSlowedSlots) : claimedSlots * permitsForSlot;
  }

  /** A task that is wider than the whole sure share runs alone, or it never would. */
  long price(long slots) {
    return Math.min(permits, slots * permitsForSlot);
  }

  /** A run that is wider than the whole limit, as after that was lowered, goes on alone. */
  boolean coversAdoption(long unused, long slots) {
    return unused >= price(slots);
  }

  long slotsFor(long unused) {
    return currency.neverSlowed() && unused == permits ? Long.MAX_VALUE : unused / permitsForSlot;
  }
}
