package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.ObjectArrays;
import dev.allot.api.Lanes;
import dev.allot.workload.format.Workload;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Pools whose GPUs run out long before their slots, and whose stable peers have none. */
class GpuPoolStoriesTest {
  @Test
  void aBacklogThatFitsItsShareOfTheSlotsStillSharesTheGpus() {
    Stage stage = stage(Map.of("small", lane(1), "large", lane(1)), machines(8, 1));
    GpuTasks tasks = new GpuTasks(stage);
    tasks.backlog(120, GpuTasks.of("small", 2, 1));
    tasks.backlog(900, GpuTasks.of("large", 2, 1));
    stage.world.runForMs(40_000);

    assertThat(stage.slotsUsed(30_000, "large")).isCloseTo(8, withinPercentage(10));
  }

  @Test
  void aDebtorUsesMachinesThatItsCreditorDoesNotFit() {
    Stage stage =
        stage(Map.of("narrow", lane(1), "whole", lane(3)), machines(8, 1), machines(1, 8));
    // These hold the large machine, and so keep the other lane waiting.
    stage.submit(4, GpuTasks.of("narrow", 16, 2).sleepMs(3_600_000L).build());
    stage.world.runForMs(5_000);
    GpuTasks tasks = new GpuTasks(stage);
    tasks.backlog(20, GpuTasks.of("whole", 64, 8));
    tasks.backlog(900, GpuTasks.of("narrow", 8, 1));
    stage.world.runForMs(150_000);

    assertThat(stage.slotsUsed(30_000, task -> task.slots() == 8)).isGreaterThan(0.99 * 8 * 8);
  }

  private static Stage stage(Map<String, Lanes.Node> lanes, Workload.Group... groups) {
    return new Stage(1, lanes, ObjectArrays.concat(peers(3, 0), groups));
  }

  private static Workload.Group machines(int count, int gpus) {
    return new Workload.Group(count, 128, List.of(), "", null, 0, Map.of("gpu", gpus), true);
  }
}
