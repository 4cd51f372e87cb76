package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Explanation;
import dev.allot.api.Lanes;
import dev.allot.api.PoolStatus;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.PoolApi;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shares of what cannot be squeezed: devices and memory. */
class ScarcityStoriesTest {
  private static final Map<String, Lanes.Node> LANES =
      Map.of("train", lane(3), "eval", lane(1), "etl", lane(4));

  @Test
  void scarceDevicesFollowTheWeightsAndAreNeverShared() {
    Stage stage =
        new Stage(8, LANES, host -> host.setDevices(Map.of("gpu", List.of("0", "1"))), peers(4, 8));
    stage.submit(2_000, sleep("etl", 7_000));
    stage.submit(500, onGpu("train", "11"));
    stage.submit(500, onGpu("eval", "3"));
    stage.world.runForMs(300_000);

    assertThat(stage.slotsUsed(280_000, "train")).isCloseTo(6, withinPercentage(5));
    assertThat(stage.slotsUsed(280_000, "eval")).isCloseTo(2, withinPercentage(5));
    assertThat(stage.slotsUsed(280_000, "etl")).isCloseTo(24, withinPercentage(2));
    List<Stage.Run> runs = stage.runs(run -> run.request().devices() != null);
    for (Stage.Run run : runs) {
      assertThat(runs)
          .filteredOn(other -> other.machine().equals(run.machine()))
          .filteredOn(other -> other.fromMs() <= run.fromMs() && run.fromMs() < other.toMs())
          .map(other -> other.request().env().get("CUDA_VISIBLE_DEVICES"))
          .doesNotHaveDuplicates()
          .isSubsetOf("0", "1");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6, 8, 12})
  void plainTasksDoNotWaitBehindTheirLanesQueueForDevices(int shards) {
    Stage stage = new Stage(shards, LANES, peers(2, 4, "gpu"), peers(3, 4));
    stage.submit(400, sleep("etl", 3_600_000, 0, 1, "gpu"));
    stage.world.runForMs(2_000);
    stage.submit(100, sleep("train", 3_600_000));
    stage.world.runForMs(30_000);

    List<String> plain = stage.submit(16, sleep("etl", 10));
    stage.world.runForMs(6_000);

    assertThat(plain).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 8})
  void aLaneWhoseTasksAreStrandedBehindGpuTasksGetsItsShareOnOtherPeers(int shards) {
    Map<String, Lanes.Node> lanes = Map.of("train", lane(20), "etl", lane(11), "eval", lane(1));
    Stage stage = new Stage(shards, lanes, peers(3, 8), peers(2, 8, "gpu"));
    stage.submit(24, sleep("etl", 3_600_000));
    stage.world.runForMs(2_000);
    stage.submit(60, sleep("eval", 3_600_000));
    stage.world.runForMs(2_000);
    stage.submit(16, sleep("train", 3_600_000, 0, 1, "gpu"));
    stage.world.runForMs(620_000);

    assertThat(stage.slotsUsed(600_000, "train")).isCloseTo(16, withinPercentage(5));
    assertThat(stage.slotsUsed(600_000, "etl")).isCloseTo(22, withinPercentage(5));
    assertThat(stage.slotsUsed(600_000, "eval")).isCloseTo(2, withinPercentage(5));
  }

  @Test
  void tasksThatMayNotBeSlowedAddOnlyTheSureShareToWhatALaneOfGpuTasksIsDue() {
    Stage stage = new Stage(8, LANES, peers(1, 2, "gpu"), peers(3, 10));
    stage.submit(100, sleep("train", 3_600_000).toBuilder().suspend(false).build());
    stage.submit(100, sleep("train", 3_600_000, 0, 1, "gpu"));
    stage.submit(100, sleep("eval", 3_600_000));
    stage.world.runForMs(10_000);

    // It is sure of 12 of the 32 slots, and there are 2 GPUs.
    assertThat(stage.call(PoolApi::status).lanes())
        .filteredOn(lane -> lane.lane().equals("train"))
        .singleElement()
        .satisfies(lane -> assertThat(lane.due()).isCloseTo(14, withinPercentage(1)));
  }

  @Test
  void aLaneThatMemoryKeepsWaitingIsToldSoAndIsStillDueItsShare() {
    Stage stage = heavyTasks();
    stage.submit(100, sleep("eval", 600_000));
    stage.world.runForMs(5_000);
    String last = stage.submit(100, sleep("train", 600_000)).getLast();
    stage.world.runForMs(60_000);

    PoolStatus.Lane train =
        stage.call(PoolApi::status).lanes().stream()
            .filter(lane -> lane.lane().equals("train"))
            .findFirst()
            .orElseThrow();
    assertThat(stage.slotsUsed(50_000, _ -> true)).isCloseTo(32, withinPercentage(0.1));
    assertThat(train.running()).isEqualTo(8);
    assertThat(train.due()).isCloseTo(24, withinPercentage(0.1));
    assertThat(train.heldBy()).isEqualTo("memory");
    assertThat(stage.<Explanation>call((api, reply) -> api.why(last, reply)).message())
        .endsWith("Over their shares: eval.");
    assertThat(stage.why(last)).isEqualTo(Explanation.Cause.NO_ROOM);
  }

  @Test
  void aLaneThatWaitsForWantOfCpuCgroupsIsToldSo() {
    Stage stage =
        new Stage(8, LANES, host -> host.machine().commands().removeCpuCgroup(), peers(3, 4));
    stage.submit(12, TaskRequest.command("eval", null, List.of("compute", "600")));
    assertThat(stage.world.runUntil(() -> stage.runs(_ -> true).size() == 12, 3_000)).isTrue();
    stage.world.runForMs(1_000);
    assertThat(stage.call(PoolApi::status).troubles())
        .hasSize(3)
        .allMatch(trouble -> trouble.what().contains("no CPU cgroup"));

    TaskRequest waking = TaskRequest.command("train", null, List.of("compute", "1"));
    String first = stage.submit(9, waking).getFirst();
    stage.world.runForMs(3_000);
    assertThat(stage.<Explanation>call((api, reply) -> api.why(first, reply)).message())
        .contains("cannot be slowed", "no CPU cgroup");
  }

  @Test
  void aLaneWhoseLoanCouldNotBeCalledKeepsItsShareButBorrowsNoMoreForAWhile() {
    Stage stage = heavyTasks();
    stage.submit(1_000, sleep("eval", 100_000));
    stage.world.runForMs(5_000);
    stage.submit(750, sleep("train", 5_000));
    stage.world.runUntil(
        () -> stage.runs(run -> run.request().lane().equals("train")).size() == 750, 400_000);
    stage.world.runForMs(40_000);

    assertThat(stage.slotsUsed(30_000, "eval")).isBetween(7.0, 16.0);
    stage.world.runForMs(150_000);
    assertThat(stage.slotsUsed(10_000, "eval")).isCloseTo(32, withinPercentage(1));
  }

  @Test
  void roomIsGatheredForAWideTaskWhileItsLanesNarrowOnesComeAndGo() {
    Lanes.Node rigid = lane(1).withSuspend(false);
    Stage stage = new Stage(1, Map.of("a", lane(3), "b", rigid), peers(4, 8), peers(1, 4, "ssd"));
    for (int i = 0; i < 200; i++) {
      stage.submit(1, sleep("b", 20_000 + 100 * i));
    }
    String wide = stage.submit(1, sleep("a", 600_000).toBuilder().slots(8).build()).getFirst();

    for (int i = 0; i < 100; i++) {
      stage.submit(1, sleep("a", 300, 0, 1, "ssd"));
      stage.world.runForMs(600);
    }

    assertThat(stage.runs(run -> run.id().equals(wide))).hasSize(1);
  }

  /** Each task holds 3,000 of its slot's 4,096 MB. */
  private static Stage heavyTasks() {
    return new Stage(8, LANES, host -> host.machine().commands().setUseMb(_ -> 3_000), peers(4, 8));
  }

  private static TaskRequest onGpu(String lane, String seconds) {
    return TaskRequest.builder(lane)
        .command(List.of("sleep", seconds))
        .devices(Map.of("gpu", 1))
        .build();
  }
}
