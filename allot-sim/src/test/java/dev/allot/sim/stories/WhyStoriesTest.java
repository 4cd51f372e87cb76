package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Explanation;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What an explanation tells of a task that only pauses. */
class WhyStoriesTest {
  private final Stage stage = new Stage(8, Map.of("a", lane(9), "secret", lane(1)), peers(3, 4));

  @Test
  void aTaskInThePauseBeforeARetrySaysSoAndNamesNoOtherLane() {
    stage.submit(8, sleep("secret", 600_000));
    TaskRequest failing =
        TaskRequest.builder("a").key("k").sleepMs(1_000L).timeLimitMs(10L).retries(9).build();
    String id = stage.submit(List.of(failing)).getFirst();
    Task task;
    do {
      stage.world.runForMs(100);
      task = stage.task(id);
    } while (task.attempts() < 3 || task.state() == Task.State.RUNNING);

    assertThat(why(id)).contains("retry").doesNotContain("secret");
  }

  private String why(String id) {
    return stage.<Explanation>call((api, reply) -> api.why(id, reply)).message();
  }
}
