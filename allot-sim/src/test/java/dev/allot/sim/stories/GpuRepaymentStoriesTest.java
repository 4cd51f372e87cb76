package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Map;
import org.junit.jupiter.api.Test;

class GpuRepaymentStoriesTest {
  @Test
  void aLaneOfBriefTasksMakesUpForItsWaitWithinAMinute() {
    Stage stage =
        new Stage(8, Map.of("batch", lane(1), "web", lane(3)), peers(2, 4, "gpu"), peers(1, 4));
    stage.submit(8, sleep("batch", 12_000, 0, 1, "gpu"));
    stage.world.runForMs(4_000);

    stage.submit(600, sleep("web", 1_000, 0, 1, "gpu"));
    stage.submit(200, sleep("batch", 900, 0, 1, "gpu"));
    stage.world.runForMs(60_000);

    assertThat(stage.slotsUsed(60_000, "web")).isCloseTo(6, withinPercentage(5));
  }
}
