package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ExclusiveTaskStoriesTest {
  @Test
  @ExpectedToFail("N24: borrowers that make way are slowed, and run on")
  void nothingRunsBesideIt() {
    Stage stage = new Stage(2, Map.of("a", lane(9), "b", lane(1)), peers(3, 4), peers(1, 4, "x"));
    stage.submit(4, sleep("b", 600_000, 0, 1, "x"));
    stage.submit(12, sleep("b", 600_000));
    stage.world.runForMs(5_000);

    stage.submit(3, sleep("a", 600_000).toBuilder().exclusive(true).build());
    stage.world.runForMs(20_000);

    long exclusive = stage.running().stream().filter(task -> task.lane().equals("a")).count();
    assertThat(stage.running().stream().map(TaskRequest::lane).filter("b"::equals).count())
        .as("tasks that run beside %d exclusive ones, on four peers of four slots", exclusive)
        .isLessThanOrEqualTo(4 * (4 - exclusive));
  }
}
