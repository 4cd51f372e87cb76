package dev.allot.sim.shares;

import java.util.Locale;

/** The sorts of workload that a seed can draw. */
public enum Family {
  /** A few peers, with a few hard things at a time. */
  SMALL,
  /** 200 peers of 8 slots. */
  LARGE_POOL,
  /** Some dozens of machines of up to 128 slots, whose GPUs are counted. */
  LARGE_MACHINES,
  /** Sixty similar teams with plain tasks, and no warm-up. */
  MANY_TEAMS,
  /** A few teams, each with tasks of many sizes and priorities. */
  MANY_SIZES;

  public String json(long seed) {
    return switch (this) {
      case SMALL -> RandomWorkload.json(seed);
      case LARGE_POOL -> RandomMix.onLargePool(seed);
      case LARGE_MACHINES -> RandomMix.onLargeMachines(seed);
      case MANY_TEAMS -> RandomTeams.json(seed);
      case MANY_SIZES -> RandomSizes.json(seed);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
