package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;

import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How many inner tasks end in ten minutes, if a stalled lane may start one that outranks. */
class NestedTasksFigures {
  private static TaskRequest.Builder command(String lane, String seconds, int priority) {
    return TaskRequest.builder(lane).command(List.of("sleep", seconds)).priority(priority);
  }

  private static void print(
      String name, Lanes.Node lane, TaskRequest.Builder outer, int outers, int middles) {
    Stage stage = new Stage(1, Map.of("a", lane), peers(3, 2));
    stage.submit(outers, outer.build());
    stage.world.runForMs(2_000);
    if (middles > 0) {
      stage.submit(middles, command("a", "3600", 1).build());
      stage.world.runForMs(60_000);
    }
    List<String> inner = stage.submit(100, command("a", "0.01", 2).build());
    stage.world.runForMs(600_000);
    int ended = Collections.frequency(stage.states(inner), Task.State.SUCCEEDED);
    System.out.println("FIGURE " + name + ": " + ended + " of 100");
  }

  @Test
  void innerTasks() {
    print("six", lane(1), command("a", "3600", 0), 6, 0);
    print("forty", lane(1), command("a", "3600", 0), 40, 0);
    print("two levels", lane(1), command("a", "3600", 0), 6, 6);
    print("cap", new Lanes.Node(1, 6, null, null, null), command("a", "3600", 0), 6, 0);
    print("never slowed", lane(1), command("a", "3600", 0).suspend(false), 6, 0);
  }

  @Test
  void aLaneThatOnlyClaimsPriority() {
    Stage stage = new Stage(1, Map.of("a", lane(1), "b", lane(1)), peers(3, 2));
    stage.submit(40, command("a", "3600", 1).build());
    stage.submit(40, command("b", "3600", 0).build());
    stage.world.runForMs(660_000);
    System.out.printf(
        "FIGURE slots: %.2f and %.2f%n",
        stage.slotsUsed(600_000, "a"), stage.slotsUsed(600_000, "b"));
  }
}
