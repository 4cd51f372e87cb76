package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commands that send tasks to their own lane, and wait for them. */
class NestedTasksStoriesTest {
  @Test
  @ExpectedToFail("N46: a command keeps its slots while it only waits")
  void anInnerTaskRunsThoughWaitingCommandsFillItsLanesShare() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 2));
    stage.submit(6, TaskRequest.builder("a").command(List.of("sleep", "3600")).build());
    stage.world.runForMs(2_000);

    List<String> inner = stage.submit(1, sleep("a", 10));
    stage.world.runForMs(120_000);

    assertThat(stage.states(inner)).containsExactly(Task.State.SUCCEEDED);
  }
}
