package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A lane keeps sending tasks that take a whole GPU peer, or most of one. */
class WholePeerStoriesTest {
  @Test
  void aShardThatHadNothingWaitingPassesNoOlderTask() {
    Stage stage =
        new Stage(4, Map.of("train", lane(1), "first", lane(1)), peers(2, 4), peers(1, 4, "gpu"));
    TaskRequest task = sleep("train", 10_000, 0, 4, "gpu");
    List<String> ids = new ArrayList<>(stage.submit(1, sleep("first", 10_000, 0, 4, "gpu")));
    stage.world.runForMs(2_000);
    ids.addAll(stage.submit(1, task));
    stage.world.runForMs(3_000);

    for (int next = 1; next <= 15; next++) {
      ids.addAll(stage.submit(1, task));
      stage.world.runForMs(10_000);
      assertThat(stage.states(List.of(ids.get(next)))).containsOnly(Task.State.RUNNING);
    }
  }

  @Test
  void aLaneThatKeepsNearlyTwoPeersBusyKeepsBoth() {
    Stage stage = fullOfGpuTasks(15_000, gpus("long", 600_000, 1));
    sendEveryTenSeconds(stage, 40, gpus("train", 19_000, 4));

    assertThat(stage.slotsUsed(60_000, "train")).isGreaterThan(7.5);
  }

  @Test
  void minutesOfWorkAreNotEvictedToSaveSeconds() {
    Stage stage =
        fullOfGpuTasks(5_000, gpus("long", 600_000, 1).toBuilder().preemptible(true).build());
    sendEveryTenSeconds(stage, 12, gpus("train", 8_800, 4));

    List<String> two = stage.submit(2, gpus("train", 8_800, 4));
    stage.world.runForMs(8_000);

    assertThat(stage.slotsUsed(8_000, "long")).isGreaterThan(19.9);
    stage.world.runForMs(11_000);
    assertThat(stage.states(two)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void theLastTaskOfABurstWaitsRatherThanStaySlowedBesideAGpuTask() {
    var lanes = Map.of("train", lane(3), "reports", lane(1));
    Stage stage = new Stage(2, lanes, peers(3, 16, "gpu"), peers(1, 16));
    stage.submit(3, sleep("train", 600_000, 0, 12, "gpu"));
    stage.world.runForMs(2_000);
    stage.submit(2, sleep("reports", 20_000, 0, 8));
    stage.world.runForMs(2_000);

    stage.submit(1, sleep("reports", 200_000, 0, 8));
    stage.world.runForMs(50_000);

    assertThat(stage.slotsUsed(20_000, "reports")).isGreaterThan(7.9);
  }

  /** Six peers of 4 GPUs run tasks of that length, and the later ones wait behind them. */
  private static Stage fullOfGpuTasks(long firstMs, TaskRequest later) {
    Stage stage =
        new Stage(
            2,
            Map.of("train", lane(8), "long", lane(7)),
            new Workload.Group(6, 4, List.of(), "", null, 0, Map.of("gpu", 4), false));
    stage.submit(24, gpus("long", firstMs, 1));
    stage.world.runForMs(2_000);
    stage.submit(30, later);
    return stage;
  }

  private static void sendEveryTenSeconds(Stage stage, int count, TaskRequest task) {
    for (int sent = 0; sent < count; sent++) {
      stage.submit(1, task);
      stage.world.runForMs(10_000);
    }
  }

  private static TaskRequest gpus(String lane, long sleepMs, int count) {
    return sleep(lane, sleepMs).toBuilder().slots(count).devices(Map.of("gpu", count)).build();
  }
}
