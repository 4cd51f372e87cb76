package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.workload.format.Workload;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Six peers have 4 slots and 4 GPUs each. Long tasks take every GPU that they can get. */
class StandbyStoriesTest {
  private static final TaskRequest WHOLE_PEER = gpus("train", 10_000, 4);

  private final Stage stage =
      new Stage(
          2,
          Map.of("train", lane(8), "long", lane(7), "plain", lane(0.01)),
          new Workload.Group(6, 4, List.of(), "", null, 0, Map.of("gpu", 4), false));

  @Test
  void aLaneThatKeepsSendingFindsItsPeerClear() {
    clearOnePeer(5);
    stage.submit(500, sleep("plain", 2_000));
    stage.world.runForMs(8_000);
    assertThat(stage.slotsUsed(4_000, _ -> true)).isGreaterThan(23.5);

    List<String> next = stage.submit(1, WHOLE_PEER);
    stage.world.runForMs(1_000);
    assertThat(stage.states(next)).containsOnly(Task.State.RUNNING);

    stage.world.runForMs(70_000);
    assertThat(stage.slotsUsed(1_000, "long")).isGreaterThan(22.5);
  }

  @Test
  void oneTaskKeepsNoPeer() {
    clearOnePeer(1);

    assertThat(stage.slotsUsed(1_000, "long")).isEqualTo(24);
  }

  /** Sends so many tasks, 10 s apart, and waits for their ends. */
  private void clearOnePeer(int tasks) {
    stage.submit(24, gpus("long", 5_000, 1));
    stage.world.runForMs(2_000);
    stage.submit(30, gpus("long", 600_000, 1));
    for (int task = 0; task < tasks; task++) {
      stage.submit(1, WHOLE_PEER);
      stage.world.runForMs(10_000);
    }
    stage.world.runForMs(8_000);
  }

  private static TaskRequest gpus(String lane, long sleepMs, int count) {
    return sleep(lane, sleepMs).toBuilder().slots(count).devices(Map.of("gpu", count)).build();
  }
}
