package dev.allot.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.SchedulerKind;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The safety promises hold under the scheduler that is on trial, caps included. */
class DeciderSwarmTest {
  private static final int SEEDS = 100;

  @Test
  void everyPromiseHoldsOnTheFirstSeeds() {
    List<Verdict> verdicts =
        LongStream.rangeClosed(1, SEEDS).parallel().mapToObj(DeciderSwarmTest::run).toList();

    assertThat(verdicts).filteredOn(verdict -> !verdict.passed()).isEmpty();
    assertThat(verdicts.stream().mapToLong(verdict -> verdict.tally().results()).sum())
        .isGreaterThan(20L * SEEDS);
  }

  @Test
  void aSeedRepeatsExactly() {
    for (long seed = 2; seed < 6; seed++) {
      assertThat(run(seed)).isEqualTo(run(seed));
    }
  }

  private static Verdict run(long seed) {
    return Trial.run(seed, SchedulerKind.DECIDER, Trial.Detail.NOTHING, _ -> {});
  }
}
