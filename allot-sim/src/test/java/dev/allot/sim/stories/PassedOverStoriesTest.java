package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.testkit.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A lane runs one task at a time, and each of its shards has a backlog. */
class PassedOverStoriesTest {
  private static final Lanes.Node CAPPED = new Lanes.Node(1, 1, null, null, null);

  @Test
  void briefTasksUnderACap() {
    assertEachShardIsServed(CAPPED, 1_000, 130_000);
  }

  @Test
  void longTasksUnderACap() {
    assertEachShardIsServed(CAPPED, 15_000, 130_000);
  }

  @Test
  void briefTasksOnOneGpu() {
    assertEachShardIsServed(lane(1), 1_000, 130_000, "gpu");
  }

  @Test
  void longTasksOnOneGpu() {
    assertEachShardIsServed(lane(1), 15_000, 400_000, "gpu");
  }

  @Test
  void aCappedLaneKeepsItsSlotBesideLongTasksThatCannotBeSqueezed() {
    assertThat(slotsBesideLongTasks(200_000)).isGreaterThan(0.95);
  }

  @Test
  void itStillKeepsItsSlotOnceItsShardsMustTakeTurns() {
    assertThat(slotsBesideLongTasks(600_000)).isGreaterThan(0.95);
  }

  @Test
  void soDoesALaneOfTasksThatAreNeverSlowed() {
    Stage stage = new Stage(8, Map.of("a", lane(1), "b", lane(11)), peers(3, 4, "gpu"));
    TaskRequest pinned = TaskRequest.builder("a").sleepMs(12_000L).suspend(false).build();

    assertThat(slotsUsed(stage, pinned, "b", 400_000)).isGreaterThan(0.95);
  }

  @Test
  void aCappedLaneKeepsItsRoomInItsGroupsCap() {
    Lanes.Node group =
        new Lanes.Node(1, 6, null, null, new TreeMap<>(Map.of("a", CAPPED, "b", lane(1))));
    Stage stage = new Stage(new World(2), 8, Map.of("g", group), _ -> {}, peers(3, 4, "gpu"));

    assertThat(slotsUsed(stage, sleep("g/a", 12_000), "g/b", 400_000)).isGreaterThan(0.95);
  }

  /** The other lane wakes just after a turn, when gossip counts the permit on two shards. */
  @Test
  void aLaneThatItsCapKeepsWithinItsSureShareIsNotStrandedAtATurn() {
    Stage stage = new Stage(8, Map.of("a", CAPPED, "b", lane(1)), peers(3, 4, "gpu"));

    assertThat(slotsUsed(stage, sleep("a", 2_000), "b", 200_000)).isGreaterThan(0.95);
  }

  private static double slotsUsed(Stage stage, TaskRequest task, String otherLane, long forMs) {
    stage.submit(1_500, task);
    stage.world.runForMs(4_700);
    stage.submit(30, sleep(otherLane, 900_000, 0, 1, "gpu"));
    stage.world.runForMs(forMs);
    return stage.slotsUsed(forMs, task.lane());
  }

  private static double slotsBesideLongTasks(long forMs) {
    Stage stage = new Stage(8, Map.of("a", CAPPED, "b", lane(1)), peers(3, 4, "gpu"));
    stage.submit(200, sleep("a", 12_000));
    stage.world.runForMs(4_000);
    stage.submit(40, sleep("b", 900_000, 0, 1, "gpu"));
    stage.world.runForMs(forMs);
    return stage.slotsUsed(forMs, "a");
  }

  private static void assertEachShardIsServed(
      Lanes.Node lane, long sleepMs, long withinMs, String... needs) {
    Stage stage = new Stage(8, Map.of("a", lane), peers(3, 8), peers(1, 1, "gpu"));
    stage.submit(2_000, sleep("a", sleepMs, 0, 1, needs));
    stage.world.runForMs(20_000);

    List<String> urgent = stage.submit(20, sleep("a", 100, 9, 1, needs));
    stage.world.runForMs(withinMs);

    assertThat(stage.states(urgent)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.slotsUsed(withinMs, "a")).isGreaterThan(0.95);
  }
}
