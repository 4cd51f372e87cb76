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

@Tag("sweep")
@Execution(ExecutionMode.CONCURRENT)
class KeptResultsSwarmTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("kept.seeds", 40));
  }

  static List<Patch> plantedBugs() {
    String rows = "shard/cleanup/KeptRows";
    return List.of(
        new Patch(rows, "jobs.countsOf(job).isEmpty() &&", "jobs.tallyOf(job).expired() &&"),
        new Patch(rows, "batch.delete(row);", ""),
        new Patch(rows, "answer.asked().era() == era", "false"),
        new Patch("shard/record/JobHome", "unfollowed && question", "question"));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aWaitingFollowerFindsExactlyItsJobsSuccesses(int seed) {
    assertThat(KeptResultsTrial.run(seed)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("plantedBugs")
  void theFirstSeedCatches(Patch bug, @TempDir Path folder) throws IOException {
    try (PatchedPeer peer = new PatchedPeer(List.of(bug), folder)) {
      assertThat(peer.call(KeptResultsTrial.class, "run", int.class, 1)).isNotEmpty();
    }
  }
}
