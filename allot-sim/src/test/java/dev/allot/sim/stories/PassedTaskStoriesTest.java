package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.TaskRequest;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A task starts in the end, whatever other shapes its own lane has a backlog of. */
class PassedTaskStoriesTest {
  private final Stage stage =
      new Stage(1, Map.of("own", lane(1), "other", lane(1)), peers(2, 8), GpuTasks.peer(16, 8));
  private final GpuTasks tasks = new GpuTasks(stage);

  @ParameterizedTest
  @CsvSource({
    "1, 2, 1, 8", "1, 2, 1, 4", "4, 2, 4, 8", "4, 2, 1, 8", "2, 1, 1, 8", "1, 8, 4, 1",
    "4, 2, 1, 1", "16, 8, 1, 1", "16, 8, 2, 2", "1, 8, 1, 2", "8, 0, 1, 8", "1, 4, 16, 2"
  })
  void aTaskStartsBehindItsLanesBacklog(int slotsEach, int gpusEach, int slots, int gpus) {
    tasks.backlog(900, GpuTasks.of("own", slotsEach, gpusEach));
    stage.world.runForMs(10_000);

    assertStartsWithin(20_000, GpuTasks.of("own", slots, gpus).priority(10));
    stage.world.runForMs(10_000);
    assertStartsWithin(30_000, GpuTasks.of("own", slots, gpus));
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1, 1", "1, 1, 4, 4", "4, 2, 1, 1", "1, 2, 1, 8"})
  void aGpuTaskOfAHigherPriorityStartsThoughPlainOnesCouldFillTheShare(
      int slotsEach, int gpusEach, int slots, int gpus) {
    tasks.backlog(600, GpuTasks.of("other", slotsEach, gpusEach));
    tasks.backlog(1_500, GpuTasks.of("own", 1, 0));
    stage.world.runForMs(10_000);

    assertStartsWithin(30_000, GpuTasks.of("own", slots, gpus).priority(10));
  }

  @Test
  void aHigherPriorityWinsALaneNoMoreGpusThanItsWeight() {
    tasks.backlog(500, GpuTasks.of("other", 1, 1));
    tasks.backlog(1_200, GpuTasks.of("own", 1, 0));
    tasks.backlog(500, GpuTasks.of("own", 1, 1).priority(10));
    stage.world.runForMs(100_000);

    assertThat(stage.slotsUsed(90_000, "other")).isCloseTo(4, withinPercentage(5));
    assertThat(stage.slotsUsed(90_000, task -> task.devices() != null)).isGreaterThan(7.6);
    assertThat(stage.slotsUsed(90_000, "own")).isCloseTo(28, withinPercentage(5));
  }

  @Test
  @Tag("sweep")
  void aGpuTaskOfTheSamePriorityIsPassedByPlainOnesForTenMinutesAtMost() {
    tasks.backlog(2_500, GpuTasks.of("other", 1, 1));
    tasks.backlog(7_000, GpuTasks.of("own", 1, 0));
    stage.world.runForMs(10_000);

    assertStartsWithin(630_000, GpuTasks.of("own", 1, 1));
  }

  @Test
  @Tag("sweep")
  void soIsOneOfALowerPriority() {
    tasks.backlog(2_500, GpuTasks.of("other", 1, 1));
    tasks.backlog(9_000, GpuTasks.of("own", 1, 0).memoryMb(200).priority(5));
    stage.world.runForMs(10_000);

    assertStartsWithin(630_000, GpuTasks.of("own", 1, 1));
  }

  @Test
  @Tag("sweep")
  void aGpuTaskBehindManySizesOfAHigherPriorityIsPassedForTenMinutesAtMost() {
    tasks.backlog(2_500, GpuTasks.of("other", 1, 1));
    for (int size = 1; size <= 6; size++) {
      tasks.backlog(1_500, GpuTasks.of("own", 1, 0).memoryMb(100 * size).priority(5));
    }
    stage.world.runForMs(10_000);

    assertStartsWithin(630_000, GpuTasks.of("own", 1, 1));
  }

  @Test
  @Tag("sweep")
  void overdueTasksHoldBackNoHigherPriority() {
    tasks.backlog(8, GpuTasks.of("other", 1, 1).sleepMs(3_600_000L));
    stage.world.runForMs(5_000);
    for (int size = 1; size <= 18; size++) {
      tasks.backlog(1, GpuTasks.of("own", 8, 1).memoryMb(100 * size));
    }
    tasks.backlog(9_000, GpuTasks.of("own", 1, 0).priority(5));
    stage.world.runForMs(630_000);

    assertThat(stage.slotsUsed(20_000, "own")).isGreaterThan(23);
    assertStartsWithin(5_000, GpuTasks.of("own", 1, 0).memoryMb(50).priority(10));
  }

  @Test
  @Tag("sweep")
  void butItNeverPassesGpuTasksOfAHigherPriority() {
    tasks.backlog(2_500, GpuTasks.of("own", 1, 1).priority(5));
    stage.world.runForMs(10_000);
    String id = stage.submit(1, GpuTasks.of("own", 1, 2).sleepMs(1_000L).build()).getFirst();
    stage.world.runForMs(660_000);

    assertThat(stage.task(id).attempts()).isZero();
  }

  private void assertStartsWithin(long ms, TaskRequest.Builder task) {
    String id = stage.submit(1, task.sleepMs(1_000L).build()).getFirst();
    for (long waitedMs = 0; waitedMs < ms && stage.task(id).attempts() == 0; waitedMs += 1_000) {
      stage.world.runForMs(1_000);
    }
    stage.world.runForMs(100);
    assertThat(stage.runs(run -> run.id().equals(id))).as("runs within %d ms", ms).hasSize(1);
  }
}
