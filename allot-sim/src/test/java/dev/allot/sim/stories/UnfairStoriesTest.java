package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.api.PoolStatus;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.World;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ways in which a lane could get more or less than its share with nothing to excuse it. */
class UnfairStoriesTest {
  @Test
  void twoLanesAreNotEachSaidToBeSlowedForTheOther() {
    Stage stage = new Stage(8, Map.of("a", lane(3), "b", lane(1)), peers(5, 24));
    Random random = new Random(1);
    stage.submit(
        IntStream.range(0, 1_200)
            .mapToObj(
                i ->
                    sleep(i % 2 == 0 ? "a" : "b", random.nextLong(20_000, 600_000))
                        .withKey("k" + i))
            .toList());
    stage.world.runForMs(25_000);
    List<SimulatedHost> victims = stage.pool.hosts().subList(2, 5);
    victims.forEach(host -> host.machine().crash());
    stage.world.runForMs(35_000);
    victims.forEach(stage.pool::start);
    stage.world.runForMs(90_000);

    assertThat(stage.<PoolStatus>call(PoolApi::status).lanes())
        .filteredOn(lane -> lane.slowedFor() != null && !lane.slowedFor().isEmpty())
        .map(PoolStatus.Lane::lane)
        .containsExactly("b");
  }

  @Test
  void aLaneWhoseOnlyTaskIsOnAPeerThatGpuTasksFillGetsItsShare() {
    Map<String, Lanes.Node> lanes = Map.of("train", lane(80), "etl", lane(11), "eval", lane(1));
    Stage stage = new Stage(1, lanes, peers(3, 8, "cpu"), peers(1, 8, "gpu"));
    stage.submit(24, sleep("etl", 3_600_000, 0, 1, "cpu"));
    stage.world.runForMs(2_000);
    stage.submit(1, sleep("eval", 3_600_000));
    stage.world.runForMs(2_000);
    stage.submit(8, sleep("train", 3_600_000, 0, 1, "gpu"));
    stage.world.runForMs(620_000);

    assertThat(stage.slotsUsed(600_000, "eval")).isCloseTo(1, withinPercentage(5));
  }

  @Test
  void aTaskRunsAtFullSpeedOnceItsLaneIsBackWithinItsSureShare() {
    Map<String, Lanes.Node> lanes = Map.of("train", lane(7), "eval", lane(1));
    Stage stage = new Stage(1, lanes, peers(3, 8, "cpu"), peers(1, 8, "gpu"));
    stage.submit(24, sleep("eval", 20_000, 0, 1, "cpu"));
    stage.world.runForMs(2_000);
    stage.submit(1, sleep("eval", 3_600_000));
    stage.world.runForMs(2_000);
    stage.submit(8, sleep("train", 3_600_000, 0, 1, "gpu"));
    stage.world.runForMs(100_000);

    assertThat(stage.slotsUsed(60_000, "eval")).isCloseTo(1, withinPercentage(5));
  }

  @Test
  void aLaneThatIsDueUnderATenthOfAGpuTaskGetsIt() {
    Stage stage = new Stage(8, Map.of("main", lane(63), "small", lane(1)), peers(3, 8, "gpu"));
    stage.submit(3_000, sleep("main", 3_000));
    stage.world.runForMs(3_000);
    stage.submit(100, sleep("small", 2_000, 0, 4, "gpu"));
    stage.world.runForMs(300_000);

    assertThat(stage.slotsUsed(280_000, "small")).isCloseTo(0.375, withinPercentage(10));
  }

  @Test
  @ExpectedToFail("recheck-widths-1: one small task on each peer keeps a second GPU task out")
  void halfAGpuPeerDoesNotIdleForOneSmallTask() {
    Map<String, Lanes.Node> lanes = Map.of("gpu", lane(1), "small", lane(1), "idle", lane(30));
    Stage stage =
        new Stage(
            8, lanes, peers(1, 8, "gpu", "a"), peers(1, 8, "gpu", "b"), peers(1, 8, "gpu", "c"));
    List.of("a", "b", "c").forEach(peer -> stage.submit(1, sleep("small", 900_000, 0, 1, peer)));
    stage.world.runForMs(5_000);
    stage.submit(400, sleep("gpu", 3_000, 0, 4, "gpu"));
    stage.world.runForMs(55_000);

    assertThat(stage.slotsUsed(40_000, "gpu")).isGreaterThan(0.9 * 21);
  }

  @Test
  void aGpuLaneThatWakesLeavesTheLastSlotToALaneThatIsDueIt() {
    Map<String, Lanes.Node> lanes = Map.of("train", lane(11), "eval", lane(1));
    for (int seed = 1; seed <= 8; seed++) {
      Stage stage = new Stage(new World(seed), 8, lanes, _ -> {}, peers(3, 4, "gpu"));
      stage.submit(1_500, sleep("eval", 2_000));
      stage.world.runForMs(4_700);
      stage.submit(40, sleep("train", 900_000, 0, 1, "gpu"));
      stage.world.runForMs(200_000);

      assertThat(stage.slotsUsed(180_000, "eval")).isCloseTo(1, withinPercentage(5));
    }
  }

  @Test
  void briefTasksRunWhileAWideOneWaitsForALongOneToEnd() {
    Map<String, Lanes.Node> lanes = Map.of("long", lane(1), "wide", lane(1), "web", lane(1));
    Stage stage = new Stage(4, lanes, peers(3, 8), peers(1, 4, "gpu"));
    stage.submit(20, sleep("web", 500, 0, 1, "gpu"));
    stage.world.runForMs(10_000);
    stage.submit(1, sleep("long", 300_000, 0, 1, "gpu"));
    stage.world.runForMs(2_000);
    stage.submit(1, sleep("wide", 5_000, 0, 4, "gpu"));
    stage.world.runForMs(5_000);
    stage.submit(2_000, sleep("web", 500, 0, 1, "gpu"));
    stage.world.runForMs(100_000);

    assertThat(stage.slotsUsed(90_000, "web")).isGreaterThan(0.95 * 1.5);
    stage.world.runForMs(200_000);
    assertThat(stage.runs(run -> "wide".equals(run.request().lane()))).hasSize(1);
  }

  @Test
  @ExpectedToFail("K55: GPU tasks that came while a task's lane was over its share keep its slot")
  void aTaskRunsAtFullSpeedOnceItsLaneHasFallenFromOverItsShare() {
    Map<String, Lanes.Node> lanes = Map.of("train", lane(7), "eval", lane(1));
    Stage stage = new Stage(1, lanes, peers(3, 8, "cpu"), peers(1, 8, "gpu"));
    stage.submit(24, sleep("eval", 20_000, 0, 1, "cpu"));
    stage.world.runForMs(2_000);
    stage.submit(1, sleep("eval", 3_600_000));
    stage.world.runForMs(2_000);
    stage.submit(24, sleep("eval", 20_000, 0, 1, "cpu"));
    stage.submit(20, sleep("train", 3_600_000, 0, 1, "gpu"));
    stage.world.runForMs(160_000);

    assertThat(stage.slotsUsed(60_000, "eval")).isCloseTo(1, withinPercentage(5));
  }
}
