package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How far a lane's shards show in the order of its starts. */
class LaneOrderStoriesTest {
  private final Stage stage = new Stage(8, Map.of("a", lane(1)), peers(4, 4));

  @ParameterizedTest
  @CsvSource({"5000, 1", "5000, 10", "5000, 100", "100, 1", "100, 10", "100, 100"})
  void aHigherPriorityIsPassedOnlyInALaneOfBriefTasksAndByFew(int meanMs, int urgent) {
    Random random = new Random(1);
    stage.submit(
        Stream.generate(() -> sleep("a", 1 + random.nextInt(2 * meanMs))).limit(5_000).toList());
    stage.world.runForMs(10_000);

    stage.submit(urgent, sleep("a", meanMs, 1, 1));
    long sentAtMs = stage.world.nowMs();
    stage.world.runForMs(12L * meanMs);

    List<Stage.Run> first = stage.runs(run -> run.request().priority() != null);
    long lastMs = first.getLast().fromMs();
    assertThat(first).hasSize(urgent);
    assertThat(
            stage.runs(
                run ->
                    run.request().priority() == null
                        && run.fromMs() > sentAtMs
                        && run.fromMs() < lastMs))
        .as("starts of a lower priority, on 16 slots")
        .hasSizeLessThanOrEqualTo(meanMs < 1_000 ? 2 * 16 : 0);
  }
}
