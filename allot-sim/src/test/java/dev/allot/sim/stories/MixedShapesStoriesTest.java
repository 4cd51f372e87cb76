package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import dev.allot.api.Usage;
import dev.allot.sim.Simulation;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Violation;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shares where tasks differ in width, or in the peers that they need. */
class MixedShapesStoriesTest {
  @Test
  void aTrickleWithinItsSureShareIsNotSlowedForTasksThatHaveEnded() {
    assertFair(
        """
        {"seed": 1, "run_s": 300, "warmup_s": 10,
         "pool": [{"peers": 4, "slots": 4}],
         "lanes": {"batch": 2, "a": 3, "b": 3},
         "streams": [
           {"lane": "batch", "arrival": {"outstanding": 32}, "duration_ms": {"fixed": 600000}},
           {"lane": "a", "slots": 4, "arrival": {"per_s": 1}, "duration_ms": {"fixed": 200}, "from_s": 5},
           {"lane": "b", "slots": 4, "arrival": {"per_s": 1}, "duration_ms": {"fixed": 200}, "from_s": 5}]}
        """);
  }

  @Test
  @Tag("sweep")
  void aLaneIsDueOnlyTheSlotsThatItsWideTasksCanFill() {
    assertFair(
        """
        {"seed": 1, "run_s": 630, "warmup_s": 30,
         "pool": [{"peers": 3, "slots": 8}, {"peers": 1, "slots": 8, "labels": ["ssd"]}],
         "lanes": {"wide": 3, "a": 1, "b": 1},
         "streams": [
           {"lane": "wide", "slots": 3, "needs": ["ssd"], "arrival": {"outstanding": 20}, "duration_ms": {"log_uniform": [1000, 8000]}},
           {"lane": "a", "arrival": {"outstanding": 30}, "duration_ms": {"log_uniform": [10000, 60000]}},
           {"lane": "b", "arrival": {"outstanding": 30}, "duration_ms": {"log_uniform": [10000, 60000]}}]}
        """);
  }

  @Test
  @Tag("sweep")
  void aLanesPlainTasksDoNotWaitForItsBacklogOfScarceOnes() {
    String workload =
        """
        {"seed": 1, "run_s": 630, "warmup_s": 30,
         "pool": [{"peers": 3, "slots": 8}, {"peers": 1, "slots": 2, "labels": ["ssd"]}],
         "lanes": {"mixed": 2, "scarce": 4, "batch": 2},
         "caps": {"mixed": 12},
         "streams": [
           {"lane": "batch", "arrival": {"outstanding": 48}, "duration_ms": {"log_uniform": [30000, 90000]}},
           {"lane": "scarce", "needs": ["ssd"], "arrival": {"outstanding": 20}, "duration_ms": {"log_uniform": [15000, 60000]}},
           {"lane": "mixed", "needs": ["ssd"], "arrival": {"outstanding": 20}, "duration_ms": {"log_uniform": [15000, 60000]}},
           {"lane": "mixed", "arrival": {"per_s": 1}, "duration_ms": {"fixed": 1000}}]}
        """;

    Report report = Simulation.run(WorkloadFile.parse(workload));

    assertThat(report.violations())
        .flatMap(Violation::records)
        .noneMatch(record -> record.contains("mixed was due"));
    assertThat(report.lanes())
        .filteredOn(lane -> lane.lane().equals("mixed"))
        .singleElement()
        .satisfies(lane -> assertThat(Math.abs(lane.error())).isLessThan(0.05))
        .satisfies(
            lane -> assertThat(lane.dueSlots()).as("due, with those that wait").isLessThan(2));
  }

  @Test
  void twoWidthsThatFillAPeerTogetherAreDueAllOfIt() {
    Stage stage = new Stage(8, Map.of("a", lane(3), "b", lane(5), "c", lane(1)), peers(3, 8));
    backlog(stage, "a", 3, 500);
    backlog(stage, "b", 5, 500);
    backlog(stage, "c", 1, 500);
    stage.world.runForMs(120_000);

    assertThat(stage.slotsUsed(100_000, "a")).isCloseTo(8, withinPercentage(5));
    assertThat(stage.slotsUsed(100_000, "b")).isCloseTo(40 / 3.0, withinPercentage(5));
  }

  @Test
  void theSlotsThatAWidthLeavesOverAreSharedByWeight() {
    Stage stage = new Stage(8, Map.of("a", lane(3), "b", lane(1)), peers(3, 8));
    backlog(stage, "a", 5, 500);
    backlog(stage, "b", 5, 500);
    stage.world.runForMs(200_000);

    assertThat(stage.slotsUsed(180_000, "a")).isCloseTo(18, withinPercentage(5));
    assertThat(stage.slotsUsed(180_000, "b")).isCloseTo(6, withinPercentage(5));
  }

  @Test
  void aLaneAtItsCapIsDueNoneOfTheSlotsThatAWidthLeavesOver() {
    assertLeftOverGoesToTheOthers(new Lanes.Node(4, 5, null, null, null));
  }

  @Test
  void aLaneThatNeedsOnePeerIsDueOnlyTheSlotsLeftOverThere() {
    assertLeftOverGoesToTheOthers(lane(4), "big");
  }

  private static void assertLeftOverGoesToTheOthers(Lanes.Node limited, String... needs) {
    Map<String, Lanes.Node> lanes = Map.of("a", limited, "b", lane(3), "c", lane(1));
    Stage stage = new Stage(8, lanes, peers(2, 8), peers(1, 8, "big"));
    stage.submit(500, sleep("a", 3_000, 0, 5, needs));
    backlog(stage, "b", 5, 500);
    backlog(stage, "c", 5, 500);
    stage.world.runForMs(200_000);

    assertThat(stage.slotsUsed(180_000, "b") / stage.slotsUsed(180_000, "c"))
        .isCloseTo(3, withinPercentage(5));
    assertThat(stage.<Usage>call((api, reply) -> api.usage(180_000, 1, reply)).lanes())
        .hasSize(3)
        .allSatisfy(
            lane ->
                assertThat(lane.receivedMs().getFirst())
                    .isCloseTo(lane.dueMs().getFirst(), withinPercentage(7)));
  }

  @Test
  void aLaneThatNeedsTwoKindsOfPeerIsDueNoMoreThanTheyHave() {
    Map<String, Lanes.Node> lanes = Map.of("both", lane(3), "gpu", lane(1), "ssd", lane(7));
    Stage stage = new Stage(8, lanes, peers(3, 16), peers(1, 4, "ssd"), peers(2, 4, "gpu"));
    for (String need : List.of("ssd", "gpu")) {
      stage.submit(200, sleep(need, 15_000, 0, 1, need));
      stage.submit(200, sleep("both", 17_000, 0, 1, need));
    }
    stage.world.runForMs(200_000);

    assertThat(stage.slotsUsed(150_000, "both")).isCloseTo(6, withinPercentage(5));
  }

  @Test
  @Tag("sweep")
  void aPeerThatIsDueToWideTasksIsNotLentBetweenTwoOfThem() {
    assertFair(
        """
        {"seed": 1, "run_s": 640, "warmup_s": 40,
         "pool": [{"peers": 3, "slots": 4}, {"peers": 1, "slots": 8}],
         "lanes": {"a": 1, "b": 2, "wide": 5},
         "streams": [
           {"lane": "a", "arrival": {"outstanding": 56}, "duration_ms": {"log_uniform": [2000, 15000]}},
           {"lane": "b", "memory_mb": 2048, "arrival": {"outstanding": 56}, "duration_ms": {"log_uniform": [2000, 15000]}},
           {"lane": "wide", "slots": 8, "arrival": {"outstanding": 21}, "duration_ms": {"log_uniform": [300, 1500]}, "from_s": 6}]}
        """);
  }

  @Test
  void aLaneThatIsDueAPartOfATaskThatCannotBeSlowedGetsIt() {
    assertFair(
        """
        {"seed": 1, "run_s": 630, "warmup_s": 30,
         "pool": [{"peers": 3, "slots": 8}, {"peers": 1, "slots": 8, "labels": ["ssd"]}],
         "lanes": {"small": 1, "a": 40, "b": 30},
         "streams": [
           {"lane": "a", "needs": ["ssd"], "arrival": {"outstanding": 50}, "duration_ms": {"log_uniform": [90000, 600000]}},
           {"lane": "b", "needs": ["ssd"], "arrival": {"outstanding": 50}, "duration_ms": {"log_uniform": [90000, 600000]}},
           {"lane": "small", "needs": ["ssd"], "suspend": false, "arrival": {"outstanding": 50}, "duration_ms": {"fixed": 1500}}]}
        """);
  }

  @Test
  void aLaneThatWakesWithABacklogDoesNotStartOneTaskOnEachShard() {
    Map<String, Lanes.Node> lanes = Map.of("main", lane(7), "late", lane(1), "cpu", lane(8));
    Stage stage = new Stage(8, lanes, peers(3, 8, "cpu"), peers(1, 8, "ssd", "gpu"));
    stage.submit(200, sleep("cpu", 600_000, 0, 1, "cpu"));
    stage.submit(200, sleep("main", 600_000, 0, 1, "ssd"));
    stage.world.runForMs(10_000);
    stage.submit(50, sleep("late", 600_000, 0, 1, "gpu"));
    stage.world.runForMs(10_000);

    assertThat(stage.slotsUsed(5_000, "late")).isCloseTo(1, withinPercentage(5));
  }

  @Test
  void aWideTaskThatFindsNoPeerLetsItsLaneUseItsSureShareMeanwhile() {
    Stage stage = new Stage(1, Map.of("firm", lane(1), "other", lane(1)), peers(3, 4));
    TaskRequest.Builder firm = TaskRequest.builder("firm").sleepMs(3_000L).suspend(false);
    for (int peer = 0; peer < 3; peer++) {
      stage.submit(2, TaskRequest.builder("other").sleepMs(900_000L).suspend(false).build());
    }
    stage.world.runForMs(2_000);
    stage.submit(10, firm.build());
    stage.submit(1, TaskRequest.builder("firm").sleepMs(1_000L).suspend(false).slots(4).build());
    stage.submit(1_000, firm.build());
    stage.world.runForMs(200_000);

    assertThat(stage.slotsUsed(180_000, "firm")).isGreaterThan(5);
  }

  private static void backlog(Stage stage, String lane, int slots, int tasks) {
    Random random = new Random(slots);
    stage.submit(
        IntStream.range(0, tasks)
            .mapToObj(i -> sleep(lane, random.nextLong(1_800, 4_200), 0, slots).withKey("k" + i))
            .toList());
  }

  @Test
  void tasksThatCannotBeSlowedKeepOffThePeersThatOthersNeed() {
    Map<String, Lanes.Node> lanes = Map.of("batch", lane(1), "ssd", lane(1), "firm", lane(2));
    Stage stage = new Stage(8, lanes, peers(4, 8, "cpu"), peers(1, 8, "ssd"));
    stage.submit(7, sleep("ssd", 600_000, 0, 1, "ssd"));
    stage.world.runForMs(2_000);
    stage.submit(80, sleep("batch", 600_000));
    stage.world.runForMs(5_000);
    stage.submit(16, TaskRequest.builder("firm").sleepMs(600_000L).suspend(false).build());
    stage.world.runForMs(5_000);

    assertThat(stage.runs(run -> "firm".equals(run.request().lane())))
        .hasSize(16)
        .noneMatch(run -> run.machine().equals(stage.pool.host(4).machine()));
  }

  @Test
  void aLaneThatIsDueLessThanOneWideTaskDoesNotRunOneOnEachShard() {
    Stage stage = new Stage(8, Map.of("main", lane(15), "wide", lane(1)), peers(4, 16));
    stage.submit(3_000, sleep("main", 5_000));
    stage.world.runForMs(5_000);
    stage.submit(200, sleep("wide", 4_000, 0, 11));
    stage.world.runForMs(60_000);

    long tasks = 0;
    for (int second = 0; second < 100; second++) {
      stage.world.runForMs(1_000);
      tasks += stage.running().stream().filter(task -> "wide".equals(task.lane())).count();
    }
    assertThat(tasks / 100.0).as("tasks at once").isBetween(0.3, 1.5);
  }

  @Test
  void aCappedLaneKeepsThePeerThatItHasGathered() {
    Lanes.Node capped = new Lanes.Node(1, 4, null, null, null);
    Stage stage = new Stage(8, Map.of("narrow", lane(1), "wide", capped), peers(3, 8, "gpu"));
    stage.submit(30, sleep("wide", 500, 0, 4, "gpu"));
    stage.world.runForMs(30_000);
    Random random = new Random(1);
    stage.submit(
        IntStream.range(0, 600)
            .mapToObj(
                i -> sleep("narrow", random.nextLong(20_000, 40_000), 0, 1, "gpu").withKey("n" + i))
            .toList());
    stage.world.runForMs(2_000);
    stage.submit(100, sleep("wide", 5_000, 0, 4, "gpu"));
    stage.world.runForMs(200_000);

    assertThat(stage.slotsUsed(150_000, "wide")).isGreaterThan(3.2);
  }

  private static void assertFair(String workload) {
    assertThat(Simulation.run(WorkloadFile.parse(workload)).violations()).isEmpty();
  }
}
