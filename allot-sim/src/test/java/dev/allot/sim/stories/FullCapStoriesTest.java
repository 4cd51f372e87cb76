package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.sim.Simulation;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.LaneShare;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One child fills its group's cap with long tasks, and its heavier sibling must wait. */
class FullCapStoriesTest {
  @ParameterizedTest
  @CsvSource({"2, 8", "0.2, 6"})
  void theGroupGetsItsShareMeanwhile(double weight, double due) {
    Stage stage = fullCap(weight);
    stage.world.runForMs(80_000);

    assertThat(stage.slotsUsed(60_000, "g")).isCloseTo(due, withinPercentage(5));
  }

  @Test
  void theCapIsDividedByWeightWhenAllItsTasksEndTogether() {
    Stage stage = fullCap(2);
    stage.world.runForMs(620_000);

    for (int round = 0; round < 3; round++) {
      stage.world.runForMs(600_000);
      assertThat(stage.slotsUsed(600_000, "g/y")).isCloseTo(6, withinPercentage(5));
    }
  }

  @Test
  void aLaneGetsItsTurnsUnderACapThatHoldsOneTask() {
    Lanes.Node group = new Lanes.Node(1, 5, null, null, Map.of("x", lane(4), "y", lane(1)));
    Stage stage = new Stage(1, Map.of("g", group), peers(3, 4));
    stage.submit(2, sleep("g/x", 60_000, 0, 4));
    stage.submit(100, sleep("g/y", 7_000, 0, 4));
    for (int second = 0, sent = 2; second < 600; second++) {
      stage.world.runForMs(1_000);
      if (stage.runs(run -> run.request().lane().equals("g/x")).size() == sent) {
        sent += stage.submit(1, sleep("g/x", 60_000, 0, 4)).size();
      }
    }

    assertThat(stage.slotsUsed(600_000, "g/y")).as("half of its fifth of 4").isGreaterThan(0.4);
    assertThat(stage.slotsUsed(600_000, "g/x")).isGreaterThan(2.9);
  }

  @Test
  void aLaneOutsideTheGroupLosesNothing() {
    Lanes.Node group = new Lanes.Node(1, 12, null, null, Map.of("x", lane(1), "y", lane(3)));
    Stage stage = new Stage(8, Map.of("a", lane(3), "g", group), peers(3, 8));
    for (String lane : List.of("g/x", "g/y")) {
      stage.submit(50, sleep(lane, 600_000));
      stage.world.runForMs(4_000);
    }
    stage.submit(1_000, sleep("a", 4_500));
    stage.world.runForMs(180_000);

    assertThat(stage.slotsUsed(120_000, "a")).isCloseTo(18, withinPercentage(2));
  }

  /** Claims count against a cap while they wait for disks, and brief tasks make the most. */
  @Test
  @Tag("sweep")
  void whatSlowDisksCostACapIsSharedByWeight() {
    String workload =
        """
        {"seed": 1, "run_s": 600, "warmup_s": 5, "pool": [{"peers": 3, "slots": 16}],
         "lanes": {"plain": 5, "g": 3, "g/short": 1, "g/long": 1, "g/wide": 1, "g/mid": 3}, "caps": {"g": 12},
         "streams": [
           {"lane": "g/short", "arrival": {"outstanding": 200}, "duration_ms": {"log_uniform": [100, 300]}},
           {"lane": "g/long", "arrival": {"outstanding": 60}, "duration_ms": {"log_uniform": [20000, 60000]}},
           {"lane": "g/wide", "arrival": {"outstanding": 60}, "duration_ms": {"log_uniform": [2000, 8000]}, "slots": 2},
           {"lane": "g/mid", "arrival": {"outstanding": 60}, "duration_ms": {"log_uniform": [1000, 5000]}},
           {"lane": "plain", "arrival": {"outstanding": 60}, "duration_ms": {"log_uniform": [20000, 60000]}}],
         "faults": [{"at_s": 0, "do": "slow_disk", "count": 3, "ms": 20}]}
        """;
    List<LaneShare> lanes =
        Simulation.run(WorkloadFile.parse(workload)).lanes().stream()
            .filter(lane -> lane.lane().startsWith("g/"))
            .toList();

    double used = lanes.stream().mapToDouble(LaneShare::servedSlots).sum() / 12;
    assertThat(lanes)
        .allSatisfy(
            lane ->
                assertThat(lane.servedSlots())
                    .isCloseTo(used * lane.dueSlots(), withinPercentage(5)));
  }

  private static Stage fullCap(double weight) {
    Map<String, Lanes.Node> children = Map.of("x", lane(1), "y", lane(3));
    Lanes.Node group = new Lanes.Node(weight, 8, null, null, children);
    Stage stage = new Stage(8, Map.of("g", group, "b", lane(1)), peers(3, 12));
    for (String lane : List.of("b", "g/x", "g/y")) {
      stage.submit(200, sleep(lane, 600_000));
      stage.world.runForMs(4_000);
    }
    return stage;
  }
}
