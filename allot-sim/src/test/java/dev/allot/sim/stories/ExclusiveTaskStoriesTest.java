package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An exclusive task has its peer to itself, and gets it as a task gets a device. */
class ExclusiveTaskStoriesTest {
  private final Stage stage =
      new Stage(2, Map.of("a", lane(9), "b", lane(1)), peers(3, 4), peers(1, 4, "x"));

  @AfterEach
  void nothingEverRanBesideAnExclusiveTask() {
    for (Stage.Run alone : stage.runs(run -> Boolean.TRUE.equals(run.request().exclusive()))) {
      assertThat(
              stage.runs(
                  run ->
                      run.machine().equals(alone.machine())
                          && run.fromMs() < alone.toMs()
                          && alone.fromMs() < run.toMs()))
          .containsExactly(alone);
    }
  }

  @Test
  void anExclusiveTaskStartsOnceTheBorrowersInItsWayHaveEnded() {
    stage.submit(4, sleep("b", 60_000, 0, 1, "x"));
    stage.submit(100, sleep("b", 60_000));
    stage.world.runForMs(5_000);

    List<String> ids = stage.submit(3, exclusive("a", 600_000));
    stage.world.runForMs(58_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.RUNNING);
  }

  @Test
  void aLenderWaitsForItAndThenHasThePeer() {
    stage.submit(40, exclusive("b", 30_000));
    stage.world.runForMs(5_000);

    stage.submit(1_000, sleep("a", 5_000));
    stage.world.runForMs(60_000);

    assertThat(stage.slotsUsed(30_000, "a")).isGreaterThan(14);
  }

  @Test
  void preemptibleBorrowersAreEvictedForIt() {
    stage.submit(100, sleep("b", 600_000).toBuilder().preemptible(true).build());
    stage.world.runForMs(5_000);

    List<String> ids = stage.submit(1, exclusive("a", 600_000));
    stage.world.runForMs(10_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.RUNNING);
  }

  @Test
  void anExclusiveTaskGetsItsTurnsAmongTasksOfAllLengthsInItsOwnLaneAndAnother() {
    Random random = new Random(1);
    for (String lane : List.of("a", "b")) {
      stage.submit(
          Stream.generate(() -> sleep(lane, 50L << random.nextInt(9))).limit(1_500).toList());
    }
    stage.world.runForMs(5_000);

    List<String> ids = stage.submit(10, exclusive("a", 3_000));
    stage.world.runForMs(120_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  private static TaskRequest exclusive(String lane, long sleepMs) {
    return sleep(lane, sleepMs).toBuilder().exclusive(true).build();
  }
}
