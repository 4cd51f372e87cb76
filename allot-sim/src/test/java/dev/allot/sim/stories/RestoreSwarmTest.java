package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.sim.patch.Patch;
import dev.allot.sim.patch.PatchedPeer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A restore makes a second pool, which the fault swarm's checks cannot follow. */
@Tag("sweep")
@Execution(ExecutionMode.CONCURRENT)
class RestoreSwarmTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(
        Integer.getInteger("restore.from", 1), Integer.getInteger("restore.to", 60));
  }

  static List<Patch> plantedBugs() {
    String checks = "shard/record/RestoreChecks";
    return List.of(
        new Patch(checks, "page.jobs().forEach(job -> repair.adopt(job, shard));", ""),
        new Patch(checks, "repair.correct(record,", "List.of(record,"));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoredPoolKeepsItsPromises(int seed) {
    assertThat(RestoreTrial.run(seed)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("plantedBugs")
  void theFirstSeedsCatch(Patch bug, @TempDir Path folder) throws IOException {
    try (PatchedPeer peer = new PatchedPeer(List.of(bug), folder)) {
      assertThat(
              IntStream.rangeClosed(1, 60)
                  .filter(seed -> !peer.call(RestoreTrial.class, "run", int.class, seed).isEmpty())
                  .findFirst())
          .isPresent();
    }
  }
}
