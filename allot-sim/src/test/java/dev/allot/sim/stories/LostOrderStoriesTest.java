package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Submission;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.testkit.Machine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ways in which a job that runs one task at a time loses the order of its items. */
class LostOrderStoriesTest {
  private static final int ITEMS = 40;
  private static final TaskRequest STEP =
      TaskRequest.builder("a").job("j").maxRunning(1).sleepMs(50L).build();

  private final Stage stage = new Stage(8, Map.of("a", lane(1)), peers(8, 8));

  @Test
  @ExpectedToFail(
      value = "client-9: a shard that meets a task with no item reports no turns",
      withExceptions = AssertionError.class)
  void aTaskWithNoItemLeavesTheOthersInOrder() {
    stage.submit(items(STEP));
    stage.submit(List.of(STEP.withKey("report")));

    assertAllRunInOrder();
  }

  @Test
  void anArrayIsInOrderWhateverItsKey() {
    var array =
        new TaskBatch(
            List.of(STEP.toBuilder().sleepMs(null).script("true").key("night").build()),
            null,
            "1-" + ITEMS);
    stage.<List<Submission>>call((api, reply) -> api.submit(array, null, reply));

    assertAllRunInOrder();
  }

  @Test
  @ExpectedToFail(
      value = "client-14: shards hear of a new priority at different times",
      withExceptions = AssertionError.class)
  void aNewPriorityForTheWholeJobMovesNoItem() {
    stage.submit(items(STEP));
    // Each peer in turn hears late of a change.
    for (int priority = 1; priority < 8; priority++) {
      Machine late = stage.pool.host(priority).machine();
      late.disk().setSyncDelayMs(100);
      var change = new JobChange("a", "j", null, priority);
      stage.<List<Job>>call((api, reply) -> api.changeJob(change, null, reply));
      late.disk().setSyncDelayMs(0);
    }

    assertAllRunInOrder();
  }

  @Test
  @ExpectedToFail(
      value =
          "a queue keeps the order in which its tasks came, which only a limited job's sender minds",
      withExceptions = AssertionError.class)
  void tasksThatWereSentBeforeTheLimitGetTheirTurnsByItem() {
    stage.submit(items(STEP.toBuilder().maxRunning(null).hold(true).build()).reversed());
    var change = new JobChange("a", "j", false, null, null, 1);
    stage.<List<Job>>call((api, reply) -> api.changeJob(change, null, reply));

    assertAllRunInOrder();
  }

  private static List<TaskRequest> items(TaskRequest task) {
    return IntStream.rangeClosed(1, ITEMS).mapToObj(item -> task.withKey("j:" + item)).toList();
  }

  private void assertAllRunInOrder() {
    stage.world.runForMs(15_000);
    assertThat(stage.runs(_ -> true))
        .map(run -> Objects.toString(run.request().key()))
        .filteredOn(key -> key.contains(":"))
        .map(key -> Integer.parseInt(key.substring(key.indexOf(':') + 1)))
        .hasSize(ITEMS)
        .isSorted();
  }
}
