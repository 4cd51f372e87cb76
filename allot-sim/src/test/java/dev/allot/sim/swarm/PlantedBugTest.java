package dev.allot.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.sim.patch.PatchedPeer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("sweep")
class PlantedBugTest {
  private static final int MOST_SEEDS = 2000;

  /** A bug that only a late seed catches would otherwise keep the whole run waiting on one core. */
  private static final int MOST_AT_ONCE = 32;

  @ParameterizedTest
  @EnumSource
  @Execution(ExecutionMode.CONCURRENT)
  void theSwarmCatches(PlantedBug bug, @TempDir Path folder) throws IOException {
    try (PatchedPeer peer = new PatchedPeer(bug.patches, folder)) {
      LongPredicate catches =
          seed ->
              bug.mayShowIn(seed)
                  && peer.call(Trial.class, "run", long.class, seed)
                      .contains("BrokenPromise: " + bug.breaks);
      OptionalLong caughtBy = LongStream.of(lastCaughtBy(bug)).filter(catches).findFirst();
      long last = 0;
      for (long first = 1; first <= MOST_SEEDS && caughtBy.isEmpty(); first = last + 1) {
        last = Math.min(MOST_SEEDS, first + Math.min(first / 2, MOST_AT_ONCE - 1));
        caughtBy =
            LongStream.rangeClosed(first, last)
                .map(seed -> bug.seedsFrom() + seed)
                .parallel()
                .filter(catches)
                .findFirst();
      }
      System.out.println(bug + " is caught by " + caughtBy);
      assertThat(caughtBy).as("a seed that catches %s", bug).isPresent();
      assertThat(Trial.run(caughtBy.getAsLong()).failure()).as("the same seed unpatched").isNull();
    }
  }

  private static long[] lastCaughtBy(PlantedBug bug) throws IOException {
    Properties seeds = new Properties();
    try (InputStream file = PlantedBugTest.class.getResourceAsStream("/caught-by.properties")) {
      seeds.load(file);
    }
    return Stream.ofNullable(seeds.getProperty(bug.name())).mapToLong(Long::parseLong).toArray();
  }
}
