package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.sim.shares.ShareTrial;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Plain cases of what left lanes short in the share swarm. */
class ShortLaneStoriesTest {
  private static final long HOUR_MS = 3_600_000;

  @Test
  void aTrickleOfGpuTasksAwaitsNoNewsEachTimeItWakes() {
    Stage stage =
        new Stage(1, Map.of("web", lane(1), "idle", lane(15)), peers(3, 8), peers(1, 8, "gpu"));
    stage.submit(1, sleep("web", 1_000, 0, 1, "gpu"));
    stage.world.runForMs(10_000);
    stage.submit(3, sleep("web", 1_000, 0, 1, "gpu"));
    stage.world.runForMs(500);

    assertThat(stage.slotsUsed(10, "web")).isEqualTo(3);
  }

  @Test
  void briefTasksOfManySiblingsDoNotKeepAWideOneFromTheirCap() {
    Map<String, Lanes.Node> lanes = new TreeMap<>(Map.of("wide", lane(36)));
    IntStream.range(0, 12).forEach(i -> lanes.put("l" + i, lane(1)));
    Stage stage =
        new Stage(1, Map.of("g", new Lanes.Node(1.0, 16, null, null, lanes)), peers(3, 32));
    IntStream.range(0, 12).forEach(i -> stage.submit(100, sleep("g/l" + i, 1_000 + 170L * i)));
    stage.world.runForMs(12_000);

    List<String> wide = stage.submit(1, sleep("g/wide", 2_000, 0, 16));
    stage.world.runForMs(30_000);

    assertThat(stage.states(wide)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void briefTasksUseACapWhileAWideOneWaitsForALongOneToEnd() {
    Stage stage = capped(4, Map.of("long", lane(1), "wide", lane(4), "web", lane(2)));
    stage.submit(1, sleep("g/long", 100_000));
    stage.world.runForMs(2_000);
    List<String> wide = stage.submit(1, sleep("g/wide", 1_000, 0, 4));
    stage.world.runForMs(30_000);
    stage.submit(500, sleep("g/web", 1_000));
    stage.world.runForMs(40_000);

    assertThat(stage.slotsUsed(30_000, "g/web")).isGreaterThan(1);
    stage.world.runForMs(35_000);
    assertThat(stage.states(wide)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aSiblingWhoseLastJobWasBriefKeepsToItsDueWhileAWideTaskWaits() {
    Stage stage = capped(8, Map.of("long", lane(1), "wide", lane(6), "web", lane(1)));
    stage.submit(40, sleep("g/web", 100));
    stage.world.runForMs(10_000);
    stage.submit(1, sleep("g/long", 15_000, 0, 3));
    stage.world.runForMs(2_000);
    List<String> wide = stage.submit(1, sleep("g/wide", 1_000, 0, 6));
    stage.world.runForMs(2_000);
    stage.submit(20, sleep("g/web", 600_000));
    stage.world.runForMs(15_000);

    assertThat(stage.states(wide)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void longTasksOfEverNewSizesDoNotKeepAWideOneFromTheirCap() {
    Stage stage = capped(4, Map.of("a", lane(1), "b", lane(1), "c", lane(1), "wide", lane(9)));
    for (int size = 1; size <= 30; size++) {
      String lane = "g/" + "abc".charAt(size % 3);
      stage.submit(1, sleep(lane, 15_000 + 700L * size).toBuilder().memoryMb(size).build());
    }
    stage.world.runForMs(5_000);
    List<String> wide = stage.submit(1, sleep("g/wide", 1_000, 0, 4));
    stage.world.runForMs(35_000);

    assertThat(stage.states(wide)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aLaneOfMixedWidthsDoesNotShutItsSiblingOutOfTheirCap() {
    Stage stage = capped(2, Map.of("mixed", lane(1), "plain", lane(1)));
    stage.submit(50, sleep("g/plain", 40_000));
    stage.submit(20, sleep("g/mixed", 190_000));
    List<String> wide = stage.submit(9, sleep("g/mixed", 60_000, 0, 2));
    stage.world.runForMs(900_000);

    assertThat(stage.slotsUsed(900_000, "g/plain")).as("due 1").isGreaterThan(0.65);
    assertThat(stage.states(wide)).contains(Task.State.SUCCEEDED);
  }

  @Test
  void aTaskThatFitsElsewhereLeavesTheOnlyLargePeerToWiderOnes() {
    Map<String, Lanes.Node> lanes = Map.of("wide", lane(1), "rigid", lane(2).withSuspend(false));
    Stage stage = new Stage(1, lanes, peers(4, 4), peers(1, 8));
    stage.submit(100, sleep("wide", 18_000, 0, 6));
    stage.world.runForMs(2_000);
    stage.submit(100, sleep("rigid", 50_000, 0, 4));
    stage.world.runForMs(200_000);

    assertThat(stage.slotsUsed(180_000, "wide")).isGreaterThan(0.95 * 6);
  }

  /** The third lane gives back the lead of its first task, so both borrow. */
  @Test
  void lanesOfWideTasksShareWhatTheyBorrow() {
    Map<String, Lanes.Node> lanes = Map.of("a", lane(1), "b", lane(1), "gang", lane(1));
    Stage stage = new Stage(1, lanes, peers(6, 8, "gpu"));
    stage.submit(5, sleep("gang", 100_000, 0, 8).toBuilder().machines(6).build());
    stage.world.runForMs(1_000);
    stage.submit(300, sleep("a", 10_000, 0, 2, "gpu"));
    stage.world.runForMs(105_000);
    stage.submit(300, sleep("b", 10_000, 0, 2, "gpu"));
    stage.world.runForMs(80_000);

    assertThat(stage.slotsUsed(50_000, "a"))
        .isCloseTo(stage.slotsUsed(50_000, "b"), withinPercentage(10));
  }

  @Test
  void aLaneDoesNotGoWithoutWhileItsWideTaskWaitsForACap() {
    Stage stage = capped(9, Map.of("big", lane(7), "small", lane(1)));
    stage.submit(1, sleep("g/big", 100_000, 0, 7));
    stage.world.runForMs(2_000);
    List<String> wide = stage.submit(1, sleep("g/small", 1_000, 0, 3));
    stage.world.runForMs(2_000);
    stage.submit(50, sleep("g/small", 20_000));
    stage.world.runForMs(70_000);

    assertThat(stage.slotsUsed(60_000, "g/small")).isGreaterThan(0.95);
    stage.world.runForMs(35_000);
    assertThat(stage.states(wide)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void siblingsThatRoundTheirDuesUpDoNotPassALaneThatHasNothing() {
    Stage stage = capped(12, Map.of("hog", lane(1), "a", lane(4), "b", lane(4), "late", lane(2)));
    stage.submit(2, sleep("g/hog", HOUR_MS));
    stage.world.runForMs(2_000);
    stage.submit(600, sleep("other", 12_000));
    stage.submit(300, sleep("g/a", 11_000));
    stage.submit(300, sleep("g/b", 13_000));
    stage.world.runForMs(450_000);
    stage.submit(100, sleep("g/late", 2_000));
    stage.world.runForMs(45_000);

    assertThat(stage.slotsUsed(30_000, "g/late")).isGreaterThan(0.95);
  }

  @Test
  void aShareThatTasksWhichCannotBeSlowedUseUpPaysForNoFloors() {
    Stage stage = new Stage(1, Map.of("batch", lane(1), "web", lane(7)), peers(4, 4));
    stage.submit(2, neverSlowed("batch"));
    stage.world.runForMs(2_000);
    stage.submit(14, sleep("batch", HOUR_MS));
    stage.world.runForMs(2_000);
    stage.submit(200, sleep("web", 20_000));
    stage.world.runForMs(180_000);

    assertThat(stage.slotsUsed(120_000, "web")).isCloseTo(14, withinPercentage(5));
  }

  @Test
  void aLaneStartsBesideAnOverservedOneOfWhichOnlySomeTasksCanBeSlowed() {
    // Each of the others holds 7 slots of its 7.125, which is too near to count as short.
    Map<String, Lanes.Node> lanes = new TreeMap<>(Map.of("mixed", lane(3.5)));
    IntStream.range(0, 4).forEach(i -> lanes.put("l" + i, lane(7.125)));
    Stage stage = new Stage(1, lanes, peers(4, 8));
    stage.submit(1, neverSlowed("mixed"));
    stage.submit(3, sleep("mixed", HOUR_MS));
    stage.world.runForMs(2_000);
    IntStream.range(0, 4).forEach(i -> stage.submit(200, sleep("l" + i, 20_000 + 7_000L * i)));
    stage.world.runForMs(500);
    stage.submit(5, neverSlowed("mixed"));
    stage.world.runForMs(240_000);

    assertThat(stage.slotsUsed(150_000, "mixed")).isCloseTo(3.5, withinPercentage(5));
    IntStream.range(0, 4)
        .forEach(
            i ->
                assertThat(stage.slotsUsed(150_000, "l" + i))
                    .isCloseTo(7.125, withinPercentage(5)));
  }

  @Test
  @Tag("sweep")
  void tinyLanesOnACrowdedPeerStartElsewhereThoughAllLanesAreBehind() {
    assertThat(ShareTrial.report(810121).violations()).isEmpty();
  }

  @Test
  void gpuTasksThatHaveWaitedForALongOneKeepThePeerForTheirTurn() {
    Stage stage =
        new Stage(1, Map.of("long", lane(3), "short", lane(1)), peers(3, 4), peers(1, 4, "gpu"));
    stage.submit(5, sleep("long", 300_000, 0, 3, "gpu"));
    stage.world.runForMs(2_000);
    stage.submit(400, sleep("short", 2_000, 0, 2, "gpu"));
    stage.world.runForMs(520_000);

    assertThat(stage.slotsUsed(520_000, "short")).isGreaterThan(0.7);
  }

  @Test
  void aReservationDoesNotKeepMovingToTheYoungestTasks() {
    Stage stage =
        new Stage(
            1,
            Map.of("narrow", lane(1), "wide", lane(1)),
            peers(2, 4),
            peers(1, 4, "gpu", "a"),
            peers(1, 4, "gpu", "b"));
    stage.submit(1, sleep("narrow", 420_000, 0, 1, "gpu", "a"));
    stage.submit(2, sleep("narrow", 380_000, 0, 1, "gpu", "b"));
    stage.world.runForMs(2_000);
    List<String> wide = stage.submit(1, sleep("wide", 1_000, 0, 4, "gpu"));
    stage.world.runForMs(370_000);
    stage.submit(1, sleep("narrow", HOUR_MS, 0, 1, "gpu", "b").toBuilder().memoryMb(200).build());
    stage.world.runForMs(20_000);
    stage.submit(1, sleep("narrow", HOUR_MS, 0, 1, "gpu", "a"));
    stage.world.runForMs(40_000);

    assertThat(stage.states(wide)).containsOnly(Task.State.SUCCEEDED);
  }

  private static TaskRequest neverSlowed(String lane) {
    return sleep(lane, HOUR_MS).toBuilder().suspend(false).build();
  }

  private static Stage capped(int cap, Map<String, Lanes.Node> children) {
    return new Stage(
        1,
        Map.of("g", new Lanes.Node(1.0, cap, null, null, children), "other", lane(1)),
        peers(3, 8));
  }
}
