package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ways in which a lane loses what it had, or what was cleared for it. */
class LostSharesStoriesTest {
  @Test
  @ExpectedToFail("N68: tasks do not move, so sure shares can meet on one peer while others idle")
  void aLaneWhoseBurstHasDrainedRunsAtFullSpeed() {
    Stage stage = new Stage(4, Map.of("a", lane(1), "b", lane(1)), peers(4, 4));
    stage.submit(
        IntStream.range(0, 16)
            .mapToObj(i -> sleep("a", i % 2 == 0 ? 10_000 : 600_000).withKey("a" + i))
            .toList());
    stage.world.runForMs(2_000);
    stage.submit(8, sleep("b", 600_000));
    stage.world.runForMs(90_000);

    assertThat(stage.running()).hasSize(16);
    assertThat(stage.slotsUsed(30_000, "a")).isCloseTo(8, withinPercentage(5));
  }

  @Test
  @Tag("sweep")
  @ExpectedToFail("N74: lost work counts as lag, of which only 8 s are kept")
  void aLaneIsRepaidTheWorkThatItLostWithAWorker() {
    Stage stage =
        new Stage(1, Map.of("a", lane(1), "b", lane(1)), peers(5, 4), peers(1, 4, "spot"));
    stage.submit(4, sleep("a", 600_000, 0, 1, "spot"));
    stage.world.runForMs(2_000);
    stage.submit(500, sleep("a", 20_000));
    stage.submit(500, sleep("b", 20_000));
    stage.world.runForMs(300_000);
    stage.pool.hosts().getLast().machine().crash();
    stage.world.runForMs(300_000);

    double kept = stage.slotsUsed(600_000, task -> "a".equals(task.lane()) && task.needs() == null);
    assertThat(kept).isCloseTo((kept + stage.slotsUsed(600_000, "b")) / 2, withinPercentage(5));
  }

  @Test
  void clearedMachinesWaitForAShardWhoseDisksStall() {
    Map<String, Lanes.Node> lanes = Map.of("batch", lane(1).withPreemptible(true), "web", lane(3));
    Stage stage = new Stage(4, lanes, peers(4, 8, "gpu"));
    stage.submit(100, onGpus("batch", "stubborn").build());
    stage.world.runForMs(5_000);
    stage.submit(3, onGpus("web", "sleep").slots(8).build());
    stage.world.runForMs(4_000);

    stage.world.machines().forEach(machine -> machine.disk().setSyncDelayMs(900));
    stage.world.runForMs(20_000);

    assertThat(stage.runs(run -> run.toMs() < Long.MAX_VALUE).size()).isEqualTo(24);
  }

  private static TaskRequest.Builder onGpus(String lane, String program) {
    return TaskRequest.builder(lane)
        .command(List.of(program, "600"))
        .graceMs(5_000L)
        .needs(List.of("gpu"));
  }
}
