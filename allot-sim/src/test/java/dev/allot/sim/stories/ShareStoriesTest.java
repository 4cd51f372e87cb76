package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Explanation;
import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import dev.allot.api.Usage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Weights, caps and priorities, judged by the workers' own record. */
class ShareStoriesTest {
  private static final int SHARDS = 8;

  @Test
  @Tag("sweep")
  void aLaneWithOnePartIn3600IsServedAndGetsNoMore() {
    Stage stage = new Stage(SHARDS, Map.of("big", lane(3600), "small", lane(1)), peers(5, 72));
    stage.submit(10_000, sleep("big", 9_000));
    stage.submit(10_000, sleep("big", 13_000));
    stage.world.runForMs(5_000);

    stage.submit(200, sleep("small", 1_000));
    stage.world.runForMs(400_000);

    assertThat(stage.slotsUsed(400_000, "small")).isCloseTo(0.1, withinPercentage(15));
  }

  @Test
  void aTrickleStartsAtOnceWhenTheOtherTasksEndInWaves() {
    Stage stage = new Stage(SHARDS, Map.of("array", lane(1), "quick", lane(1)), peers(5, 100));
    stage.submit(6_000, sleep("array", 2_000));
    for (int i = 0; i < 300; i++) {
      stage.submit(1, sleep("quick", 5));
      stage.world.runForMs(18);
    }

    for (int i = 0; i < 100; i++) {
      String id = stage.submit(1, sleep("quick", 5)).getFirst();
      stage.world.runForMs(18);
      assertThat(stage.runs(run -> run.id().equals(id))).hasSize(1);
    }
  }

  @Test
  void lanesThatWakeTogetherOnAnIdlePoolTakeOnlyTheirShares() {
    Stage stage = new Stage(4, Map.of("big", lane(9), "small", lane(1)), peers(5, 16));
    List<TaskRequest> tasks = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      tasks.add(sleep("small", 600_000).withKey("small" + i));
      tasks.add(sleep("big", 600_000).withKey("big" + i));
    }
    stage.submit(tasks);
    stage.world.runForMs(5_000);

    assertThat(stage.running()).hasSize(80);
    assertThat(stage.slotsUsed(1_000, "small")).isBetween(6.0, 12.0);
  }

  @Test
  void aCappedGroupReachesItsCapAndTheRestOfItsShareGoesToOthers() {
    var group =
        new Lanes.Node(10, 12, null, null, new TreeMap<>(Map.of("x", lane(2), "y", lane(1))));
    Stage stage = new Stage(SHARDS, Map.of("group", group, "other", lane(1)), peers(6, 8));
    stage.submit(1_000, sleep("group/x", 1_900));
    stage.submit(1_000, sleep("group/y", 2_300));
    stage.submit(3_000, sleep("other", 2_900));
    stage.world.runForMs(150_000);

    assertThat(stage.slotsUsed(120_000, "group")).isBetween(11.4, 12.0);
    assertThat(stage.slotsUsed(120_000, "group/y")).isCloseTo(4, withinPercentage(5));
    assertThat(stage.slotsUsed(120_000, "other")).isCloseTo(36, withinPercentage(5));
  }

  @Test
  void aLaneThatIsDuePartOfASlotRunsBriefTasksAsSoonAsItHasEarnedThem() {
    Stage stage = new Stage(SHARDS, Map.of("big", lane(3600), "tiny", lane(1)), peers(5, 8));
    stage.submit(3_000, sleep("big", 700));
    stage.world.runForMs(5_000);

    stage.submit(8, sleep("tiny", 10));
    stage.world.runForMs(12_000);

    assertThat(stage.runs(run -> run.request().lane().equals("tiny"))).hasSize(8);
  }

  @Test
  void aCappedGroupGivesOneLaneAllThatTheOtherLeaves() {
    var group = new Lanes.Node(3, 16, null, null, Map.of("few", lane(1), "many", lane(1)));
    Stage stage = new Stage(SHARDS, Map.of("group", group, "other", lane(1)), peers(5, 8));
    stage.submit(4, sleep("group/few", 600_000));
    stage.submit(1_500, sleep("group/many", 700));
    stage.submit(3_000, sleep("other", 900));
    stage.world.runForMs(40_000);

    assertThat(stage.slotsUsed(20_000, "group/many")).isBetween(11.6, 12.0);
  }

  @Test
  void aCappedLaneAloneReachesItsCap() {
    var capped = new Lanes.Node(1, 10, null, null, null);
    Stage stage = new Stage(SHARDS, Map.of("a", capped), peers(6, 8));
    List<String> ids = stage.submit(3_000, sleep("a", 300));
    stage.world.runForMs(35_000);

    assertThat(stage.slotsUsed(30_000, "a")).isBetween(9.5, 10.0);
    assertThat(stage.why(ids.getLast())).isEqualTo(Explanation.Cause.CAPPED);
  }

  @Test
  void aLoweredCapStartsNothingUntilTheLaneIsUnderIt() {
    Stage stage =
        new Stage(SHARDS, Map.of("a", new Lanes.Node(1, 6, null, null, null)), peers(6, 8));
    stage.submit(100, sleep("a", 20_000));
    stage.world.runForMs(5_000);

    for (int cap = 5; cap >= 2; cap--) {
      Lanes lowered = new Lanes(Map.of("a", new Lanes.Node(1, cap, null, null, null)));
      stage.<Lanes>call((api, reply) -> api.setLanes(lowered, reply));
      stage.world.runForMs(2_000);
    }

    assertThat(stage.runs(_ -> true)).hasSize(6);
    stage.world.runForMs(20_000);
    assertThat(stage.slotsUsed(5_000, "a")).isCloseTo(2, withinPercentage(1));
  }

  @Test
  void priorityOrdersALaneAndTakesNothingFromAnother() {
    var exact = new Lanes.Node(1, null, null, 1, null);
    Stage stage = new Stage(SHARDS, Map.of("a", exact, "b", lane(1)), peers(5, 4));
    stage.submit(1_000, sleep("a", 1_100));
    stage.submit(1_000, sleep("b", 1_300));
    stage.world.runForMs(10_000);

    stage.submit(200, sleep("a", 1_100, 1, 1));
    stage.submit(100, sleep("a", 1_100, 2, 1));
    long sentAtMs = stage.world.nowMs();
    stage.world.runForMs(40_000);

    assertThat(stage.runs(run -> run.request().lane().equals("a") && run.fromMs() > sentAtMs + 10))
        .map(run -> requireNonNullElse(run.request().priority(), 0))
        .contains(2, 1, 0)
        .isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(stage.slotsUsed(40_000, "b")).isCloseTo(10, withinPercentage(5));
  }

  @Test
  void aLaneAloneOnAnIdlePoolIsDueWhatItRuns() {
    Stage stage = new Stage(SHARDS, Map.of("a", lane(1)), peers(4, 8));
    for (int burst = 0; burst < 20; burst++) {
      stage.submit(3, sleep("a", 40));
      stage.world.runForMs(4_700);
    }

    Usage usage = stage.call((api, reply) -> api.usage(200_000, 1, reply));

    assertThat(usage.lanes().getFirst().receivedMs()).containsExactly(2_400L);
    assertThat(usage.lanes().getFirst().dueMs().getFirst()).isCloseTo(2_400, withinPercentage(5));
  }

  @Test
  void usageKeepsWhatRanBeforeAShardsFirstSample() {
    Stage stage = new Stage(SHARDS, Map.of("a", lane(1)), peers(4, 8));
    stage.submit(32, sleep("a", 1_000));
    stage.world.runForMs(2_000);
    stage.pool.host(3).leave(() -> {});
    stage.world.runForMs(30_000);

    Usage usage = stage.call((api, reply) -> api.usage(100_000, 50, reply));

    assertThat(usage.lanes().getFirst().receivedMs().stream().mapToLong(ms -> ms).sum())
        .isEqualTo(32_000);
  }

  @Test
  void usageMatchesWhatRanThroughAChangeOfOwner() {
    Stage stage = new Stage(SHARDS, Map.of("a", lane(3), "b", lane(1)), peers(5, 8));
    stage.submit(600, sleep("a", 2_900));
    stage.submit(200, sleep("b", 1_700, 0, 2));
    stage.world.runForMs(25_000);
    stage.pool.host(4).leave(() -> {});
    stage.world.runForMs(100_000);

    Usage usage = stage.call((api, reply) -> api.usage(150_000, 5, reply));

    assertThat(usage.lanes())
        .hasSize(2)
        .allSatisfy(
            lane ->
                assertThat(lane.receivedMs().stream().mapToDouble(ms -> ms).sum())
                    .isCloseTo(150_000 * stage.slotsUsed(150_000, lane.lane()), within(1.0)));
  }
}
