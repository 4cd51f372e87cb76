package dev.allot.sim.membership;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Seeded storms of faults. {@link Agreement} checks safety throughout, and after each storm the
 * healed pool must settle. {@code -Dswarm.from=N -Dswarm.seeds=M} runs other seeds.
 */
class MembershipSwarmTest {
  @Test
  void viewsStayAgreedAndThePoolSettles() {
    long from = Long.getLong("swarm.from", 0);
    for (long seed = from; seed < from + Long.getLong("swarm.seeds", 100); seed++) {
      run(seed);
    }
  }

  @Test
  void seedsThatOnceFailed() {
    LongStream.of(847).forEach(MembershipSwarmTest::run);
  }

  private static void run(long seed) {
    try {
      new Storms(seed).run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("replay with -Dswarm.from=" + seed + " -Dswarm.seeds=1", e);
    }
  }
}
