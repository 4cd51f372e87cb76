package dev.allot.sim.swarm;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The kinds of draw that a trial makes. */
record Dice(SplittableRandom random) {
  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** Both ends are included. */
  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** Each order of magnitude is as likely as the next. Both ends are included. */
  int logBetween(int least, int most) {
    return (int) (least * StrictMath.pow((most + 1.0) / least, random.nextDouble()));
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  <T> List<T> someOf(List<T> choices, int count) {
    List<T> shuffled = new ArrayList<>(choices);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(count, shuffled.size()));
  }
}
