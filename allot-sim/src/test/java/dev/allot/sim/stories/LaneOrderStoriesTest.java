package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.testkit.World;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 7, 8, 9, 11})
  void otherShardsStopRefillingTheirSlotsAsSoonAsAHigherPriorityIsAccepted(int seed) {
    Stage pool = new Stage(new World(seed), 8, Map.of("a", lane(1)), _ -> {}, peers(4, 4));
    Random random = new Random(1);
    pool.submit(
        Stream.generate(() -> sleep("a", 1 + random.nextInt(10_000))).limit(5_000).toList());
    pool.world.runForMs(10_000);
    pool.submit(1, sleep("a", 5_000, 1, 1));
    long sentAtMs = pool.world.nowMs();
    pool.world.runForMs(5_000);

    assertThat(pool.runs(run -> run.fromMs() > sentAtMs).getFirst().request().priority()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"200, 20000, 1", "2000, 60000, 1", "200, 20000, 3", "1000, 20000, 15"})
  void jobsShareTheLanesSlotTimeWhateverTheLengthOfTheirTasks(
      long shortMs, long longMs, int longJobs) {
    Random random = new Random(1);
    for (int job = 0; job < longJobs; job++) {
      stage.submit(tasksOf("long" + job, 1_000, longMs, random));
    }
    stage.submit(tasksOf("short", (int) (5_000_000 / shortMs / 3), shortMs, random));
    stage.submit(tasksOf("short", (int) (5_000_000 / shortMs / 3), shortMs, random));
    stage.world.runForMs(360_000);

    double even = 16.0 / (1 + longJobs);
    assertThat(stage.slotsUsed(280_000, task -> "short".equals(task.job())))
        .isBetween(0.8 * even, 1.2 * even);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aShortJobKeepsSlotsWhenOnlySomeShardsHaveTasksOfItLeft(int seed) {
    Stage pool = new Stage(new World(seed), 8, Map.of("a", lane(1)), _ -> {}, peers(3, 4));
    long sentAtMs = pool.world.nowMs();
    pool.submit(300, TaskRequest.builder("a").job("long").sleepMs(20_000L).build());
    pool.submit(tasksOf("short", 300, 200, new Random(seed)));
    pool.world.runForMs(200_000);

    assertThat(pool.runs(run -> "short".equals(run.request().job())))
        .as("60 slot-seconds, which take 10 s on half of the slots, after the first long tasks")
        .hasSize(300)
        .allMatch(run -> run.toMs() < sentAtMs + 40_000);
  }

  private static List<TaskRequest> tasksOf(String job, int count, long meanMs, Random random) {
    return Stream.generate(
            () -> TaskRequest.builder("a").job(job).sleepMs(meanMs / 2 + random.nextLong(meanMs)))
        .map(TaskRequest.Builder::build)
        .limit(count)
        .toList();
  }
}
