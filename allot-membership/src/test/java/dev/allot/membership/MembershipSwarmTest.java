package dev.allot.membership;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Seeded storms of faults. {@link Agreement} checks safety throughout, and after each storm the
 * healed pool must settle. {@code -Dswarm.from=N -Dswarm.seeds=M} runs other seeds.
 */
class MembershipSwarmTest {
  @Test
  @Tag("sweep")
  void viewsStayAgreedAndThePoolSettles() {
    seeds(100).forEach(seed -> run(seed, Storms::run));
  }

  @Test
  @Tag("sweep")
  void alsoWhenDisksMoveToOtherAddresses() {
    seeds(49).forEach(seed -> run(seed, Storms::runWithMoves));
  }

  @Test
  void seedsThatOnceFailed() {
    LongStream.of(847).forEach(seed -> run(seed, Storms::run));
    run(102, Storms::runWithMoves);
  }

  private static LongStream seeds(long usualCount) {
    long from = Long.getLong("swarm.from", 0);
    return LongStream.range(from, from + Long.getLong("swarm.seeds", usualCount));
  }

  private static void run(long seed, Consumer<Storms> storms) {
    try {
      storms.accept(new Storms(seed));
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("replay with -Dswarm.from=" + seed + " -Dswarm.seeds=1", e);
    }
  }
}
