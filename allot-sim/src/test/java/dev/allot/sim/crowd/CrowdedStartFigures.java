package dev.allot.sim.crowd;

import org.junit.jupiter.api.Test;

/** Prints how large crowds start. It takes minutes, so its name keeps it out of the suite. */
class CrowdedStartFigures {
  @Test
  void printCrowdedStarts() {
    for (long seed = 1; seed <= 3; seed++) {
      System.out.println("4,000 at ten a core: " + CrowdedStart.run(seed, 4000, 10, 90_000));
    }
  }
}
