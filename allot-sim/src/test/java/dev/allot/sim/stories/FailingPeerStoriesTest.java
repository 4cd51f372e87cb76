package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.PoolStatus;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One machine of five on which commands fail at once, as with a missing mount. */
class FailingPeerStoriesTest {
  private final Stage stage = new Stage(8, Map.of("a", lane(1)), peers(5, 8));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void itFailsFewOfAJob(int broken) {
    stage.pool.host(broken).machine().commands().setFailing(true);
    List<String> ids = stage.submit(100, command(0, "sleep", "2"));
    stage.world.runForMs(10_000);

    assertThat(count(ids, Task.State.FAILED)).isBetween(1L, 10L);
    assertThat(count(ids, Task.State.SUCCEEDED)).isEqualTo(100 - count(ids, Task.State.FAILED));
    assertThat(blamed()).containsExactly(stage.pool.host(broken).machine().address().host());
  }

  @ParameterizedTest
  @CsvSource({"0,5", "1,5", "2,5", "0,10", "1,10", "2,10", "2,2"})
  void nobodyIsBlamedForJobsWithSomeBadInputs(int retries, int badOneIn) {
    for (int job = 0; job < 10; job++) {
      List<TaskRequest> tasks = new ArrayList<>();
      for (int item = 0; item < 120; item++) {
        TaskRequest task =
            item % badOneIn == 1 ? command(retries, "false") : command(retries, "sleep", "2");
        tasks.add(task.toBuilder().job("j" + job).key(job + "-" + item).build());
      }
      stage.submit(tasks);
      stage.world.runForMs(12_000);

      assertThat(blamed()).as("after job %d", job).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.25})
  @Tag("sweep")
  void nobodyIsBlamedForATrickleThatFailsAtRandom(double rate) {
    Random random = new Random(1);
    for (int second = 0; second < 1_200; second++) {
      List<TaskRequest> tasks = new ArrayList<>();
      for (int item = 0; item < 4; item++) {
        TaskRequest task =
            random.nextDouble() < rate ? command(0, "false") : command(0, "sleep", "0.1");
        tasks.add(task.toBuilder().job("j" + second / 30).key(second + "-" + item).build());
      }
      stage.submit(tasks);
      stage.world.runForMs(1_000);

      assertThat(blamed()).as("after %d s", second).isEmpty();
    }
  }

  @Test
  void aPeerThatBreaksAmidAJobIsBlamed() {
    stage.submit(1_000, command(0, "sleep", "1"));
    stage.world.runForMs(5_000);
    stage.pool.host(2).machine().commands().setFailing(true);
    stage.world.runForMs(40_000);

    assertThat(blamed()).containsExactly(stage.pool.host(2).machine().address().host());
  }

  @Test
  void retriesGoElsewhere() {
    stage.pool.host(2).machine().commands().setFailing(true);
    List<String> ids = stage.submit(100, command(1, "sleep", "2"));
    stage.world.runForMs(10_000);

    assertThat(count(ids, Task.State.SUCCEEDED)).isEqualTo(100);
    assertThat(blamed()).containsExactly(stage.pool.host(2).machine().address().host());
  }

  @Test
  void fiveRetriesOutlastAFaultOfThreeSecondsEverywhere() {
    stage.world.machines().forEach(machine -> machine.commands().setFailing(true));
    List<String> ids = stage.submit(20, command(5, "true"));
    stage.world.runForMs(3_000);
    stage.world.machines().forEach(machine -> machine.commands().setFailing(false));
    stage.world.runForMs(6_000);

    assertThat(count(ids, Task.State.SUCCEEDED)).isEqualTo(20);
  }

  @Test
  void aJobThatFailsEverywhereEndsQuicklyOnAllPeers() {
    List<String> ids = stage.submit(2_000, command(0, "false"));
    stage.world.runForMs(2_000);

    assertThat(count(ids, Task.State.FAILED)).isEqualTo(2_000);
    assertThat(stage.runs(_ -> true).stream().map(Stage.Run::machine).distinct()).hasSize(5);
  }

  @Test
  void aRetryDoesNotWaitLongBesideThePeerThatFailedItOnce() {
    TaskRequest wide = command(1, "sleep", "3600").toBuilder().slots(8).build();
    Stage small = new Stage(1, Map.of("a", lane(1)), peers(3, 8));
    small.pool.host(2).machine().commands().setFailing(true);
    List<String> ids = small.submit(3, wide);
    small.world.runForMs(2_000);
    small.pool.host(2).machine().commands().setFailing(false);

    small.world.runForMs(40_000);

    assertThat(small.states(ids)).containsOnly(Task.State.RUNNING);
  }

  @Test
  @ExpectedToFail("it cannot know that the peer is mended, and waits 10 s for another")
  void aRetryGoesAtOnceToAMendedPeerThatHasTheOnlyRoom() {
    Stage small = new Stage(1, Map.of("a", lane(1)), peers(3, 8));
    small.pool.host(2).machine().commands().setFailing(true);
    List<String> ids = small.submit(3, command(1, "sleep", "3600").toBuilder().slots(8).build());
    small.world.runForMs(2_000);
    small.pool.host(2).machine().commands().setFailing(false);

    small.world.runForMs(3_000);

    assertThat(small.states(ids)).containsOnly(Task.State.RUNNING);
  }

  @Test
  void norBesideAMendedPeerThatFailedTwoTasks() {
    TaskRequest half = command(1, "sleep", "3600").toBuilder().slots(4).build();
    Stage small = new Stage(1, Map.of("a", lane(1)), peers(3, 8));
    small.pool.host(2).machine().commands().setFailing(true);
    List<String> ids = small.submit(6, half);
    small.world.runForMs(2_000);
    small.pool.host(2).machine().commands().setFailing(false);

    small.world.runForMs(180_000);

    assertThat(small.states(ids)).containsOnly(Task.State.RUNNING);
  }

  @Test
  void aWaitBesideAnAvoidedPeerIsNotBlamedOnOtherTasks() {
    Stage small = new Stage(1, Map.of("a", lane(1)), peers(3, 8));
    small.pool.host(2).machine().commands().setFailing(true);
    List<String> ids = small.submit(6, command(1, "sleep", "3600").toBuilder().slots(4).build());
    small.world.runForMs(60_000);

    assertThat(ids)
        .filteredOn(id -> small.task(id).state() == Task.State.WAITING)
        .map(id -> PipelineStage.whyText(small, id))
        .isNotEmpty()
        .noneMatch(text -> text.contains("tasks that cannot be slowed"));
  }

  @Test
  void retriesOutwaitLongTasksIfOnlyABrokenPeerHasRoom() {
    stage.pool.host(2).machine().commands().setFailing(true);
    List<String> ids = stage.submit(10, command(1, "sleep", "60").toBuilder().slots(4).build());

    stage.world.runForMs(130_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  private List<String> blamed() {
    return stage.<PoolStatus>call((api, reply) -> api.status(reply)).troubles().stream()
        .map(PoolStatus.Trouble::host)
        .distinct()
        .toList();
  }

  private long count(List<String> ids, Task.State state) {
    return ids.stream().filter(id -> stage.task(id).state() == state).count();
  }

  private static TaskRequest command(int retries, String... words) {
    return TaskRequest.builder("a").job("j").command(List.of(words)).retries(retries).build();
  }
}
