package dev.allot.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.sim.patch.PatchedPeer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlantedBugTest {
  private static final int MOST_SEEDS = 2000;

  /** A bug that only a late seed catches would otherwise keep the whole run waiting on one core. */
  private static final int SEEDS_AT_ONCE = 20;

  @ParameterizedTest
  @EnumSource
  @Execution(ExecutionMode.CONCURRENT)
  void theSwarmCatches(PlantedBug bug, @TempDir Path folder) throws IOException {
    try (PatchedPeer peer = new PatchedPeer(bug.patches, folder)) {
      OptionalLong caughtBy = OptionalLong.empty();
      for (long first = 1; first <= MOST_SEEDS && caughtBy.isEmpty(); first += SEEDS_AT_ONCE) {
        caughtBy =
            LongStream.range(first, first + SEEDS_AT_ONCE)
                .parallel()
                .filter(
                    seed ->
                        peer.call(Trial.class, "run", long.class, seed)
                            .contains("BrokenPromise: " + bug.breaks))
                .findFirst();
      }
      System.out.println(bug + " is caught by " + caughtBy);
      assertThat(caughtBy).as("a seed that catches %s", bug).isPresent();
      assertThat(Trial.run(caughtBy.getAsLong()).failure()).as("the same seed unpatched").isNull();
    }
  }
}
