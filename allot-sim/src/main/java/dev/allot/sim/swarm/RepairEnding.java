package dev.allot.sim.swarm;

import java.util.SplittableRandom;

/** What a seed may end with. The seed alone decides, so a search can skip those that lack one. */
enum RepairEnding {
  STOP_BEHIND_A_SPLIT(0.05),
  TWO_REFOUNDS(0.05),
  ABSENCE(0.1),
  WEARING_DOWN(0.1);

  private final double chance;

  RepairEnding(double chance) {
    this.chance = chance;
  }

  boolean drawnBy(long seed) {
    return new Dice(new SplittableRandom(seed * name().hashCode())).chance(chance);
  }
}
