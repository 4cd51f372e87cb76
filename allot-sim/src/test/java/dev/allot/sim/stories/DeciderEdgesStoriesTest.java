package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Explanation;
import dev.allot.api.Lanes;
import dev.allot.api.Task;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeciderEdgesStoriesTest {
  @Test
  void aCapsPermitsAreFoundOnShardsThatItsLanesNoLongerHave() {
    Stage stage = new Stage(32, capped("first"), peers(16, 2));
    for (String child : List.of("second", "third", "fourth")) {
      stage.forceLanes(capped(child));
      stage.world.runForMs(2_000);
      List<String> ids = stage.submit(2, sleep("g/" + child, 1_000));
      stage.world.runForMs(5_000);

      assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    }
  }

  @Test
  void aLaneAtItsDueKeepsOffAPeerThatIsDueToOthers() {
    Stage stage = new Stage(4, Map.of("a", lane(1), "b", lane(3)), peers(2, 4), peers(1, 8, "ssd"));
    stage.submit(500, sleep("a", 2_300));
    stage.submit(500, sleep("b", 1_700, 0, 1, "ssd"));
    stage.world.runForMs(60_000);

    assertThat(stage.slotsUsed(30_000, "a")).isCloseTo(8, withinPercentage(1));
    assertThat(stage.slotsUsed(30_000, "b")).isCloseTo(8, withinPercentage(1));
  }

  @Test
  void whySaysThatADebtKeepsALaneFromBorrowing() {
    Stage stage = new Stage(4, Map.of("a", lane(1), "b", lane(3)), peers(3, 4, "gpu"));
    String last = stage.submit(200, sleep("a", 40_000, 0, 1, "gpu")).getLast();
    stage.world.runForMs(3_000);
    stage.submit(9, sleep("b", 2_000, 0, 1, "gpu"));
    stage.world.runForMs(50_000);

    assertThat(stage.running()).hasSizeBetween(3, 4);
    assertThat(stage.<Explanation>call((api, reply) -> api.why(last, reply)).message())
        .contains("may not borrow");
  }

  private static Map<String, Lanes.Node> capped(String child) {
    return Map.of("g", new Lanes.Node(1, 2, null, null, Map.of(child, lane(1))));
  }
}
