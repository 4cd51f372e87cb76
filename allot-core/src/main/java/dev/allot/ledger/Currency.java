package dev.allot.ledger;

import dev.allot.lane.Lane;

/**
 * What a ledger counts: slot-time, or the permits to use one slot each under a capped lane. Permits
 * move between shards just as slot-time does, which is why a cap holds in a split.
 */
public record Currency(int cappedLane, long capVersion) {
  public static final Currency SLOT_TIME = new Currency(Lane.ROOT, 0);

  public static Currency permitsOf(Lane capped) {
    return new Currency(capped.id(), capped.capVersion());
  }
}
