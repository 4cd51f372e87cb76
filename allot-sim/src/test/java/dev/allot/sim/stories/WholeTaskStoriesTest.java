package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.sim.Simulation;
import dev.allot.workload.format.WorkloadFile;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shares where tasks take their slots whole, so that a wrong start cannot be undone. */
class WholeTaskStoriesTest {
  @Test
  void aWideLaneGivesUpTheGpuPeersThatItBorrowed() {
    Stage stage =
        new Stage(
            4,
            Map.of("wide", lane(3), "gpu", lane(3), "plain", lane(1)),
            peers(3, 8),
            peers(1, 8, "gpu"));
    stage.submit(24, sleep("plain", 600_000).toBuilder().memoryMb(4_096).build());
    stage.world.runForMs(2_000);
    stage.submit(100, sleep("wide", 11_000, 0, 8).toBuilder().suspend(false).build());
    stage.world.runForMs(2_000);
    stage.submit(400, sleep("gpu", 3_000, 0, 1, "gpu"));
    stage.world.runForMs(60_000);

    assertThat(stage.slotsUsed(30_000, "gpu")).isCloseTo(8, withinPercentage(5));
  }

  @Test
  void twoLanesThatCannotShareAPeerTakeTurnsOnIt() {
    Stage stage =
        new Stage(4, Map.of("three", lane(3), "two", lane(1)), peers(3, 1), peers(1, 4, "gpu"));
    stage.submit(100, sleep("three", 10_000, 0, 3, "gpu"));
    stage.world.runForMs(2_000);
    stage.submit(100, sleep("two", 10_000, 0, 2, "gpu"));
    stage.world.runForMs(600_000);

    assertThat(stage.slotsUsed(300_000, "two")).isGreaterThan(0.5);
    assertThat(stage.slotsUsed(300_000, "three")).isGreaterThan(1.5);
  }

  @Test
  void aLaneWhoseGpuTasksEndTogetherLosesNoneOfItsSlots() {
    Stage stage = new Stage(4, Map.of("brief", lane(3), "long", lane(1)), peers(3, 16, "gpu"));
    stage.submit(2_000, sleep("brief", 3_000, 0, 1, "gpu"));
    stage.world.runForMs(2_000);
    stage.submit(100, sleep("long", 3_600_000, 0, 1, "gpu"));
    stage.world.runForMs(90_000);

    assertThat(stage.slotsUsed(30_000, "brief")).isCloseTo(36, withinPercentage(5));
  }

  @Test
  void aLightLaneIsDueTheSlotsThatNoMixOfWidthsCanFill() {
    Stage stage =
        new Stage(4, Map.of("six", lane(20), "seven", lane(20), "one", lane(1)), peers(4, 16));
    stage.submit(400, sleep("six", 5_000, 0, 6));
    stage.submit(400, sleep("seven", 7_000, 0, 7));
    stage.submit(1_000, sleep("one", 2_000));
    stage.world.runForMs(90_000);

    assertThat(stage.slotsUsed(60_000, "one")).isCloseTo(8, withinPercentage(10));
  }

  @Test
  @Tag("sweep")
  void aLaneThatFallsWithinItsSureShareDoesNotSlowOneThatStayedThere() {
    String workload =
        """
        {"seed": 1, "run_s": 200, "warmup_s": 10,
         "pool": [{"peers": 6, "slots": 8}],
         "lanes": {"bursts": 1, "trickle": 2, "rigid": 6, "batch": 1},
         "never_suspended": ["rigid"],
         "streams": [
           {"lane": "rigid", "arrival": {"outstanding": 86}, "duration_ms": {"fixed": 600000}, "from_s": 9},
           {"lane": "batch", "arrival": {"outstanding": 52}, "duration_ms": {"fixed": 600000}},
           {"lane": "trickle", "arrival": {"per_s": 1.2}, "duration_ms": {"fixed": 1700}},
           {"lane": "bursts", "arrival": {"burst": 11, "every_s": 26}, "duration_ms": {"fixed": 4300}, "from_s": 7}]}
        """;

    assertThat(Simulation.run(WorkloadFile.parse(workload)).violations())
        .flatMap(violation -> violation.records())
        .noneMatch(record -> record.contains("trickle asked for"));
  }
}
