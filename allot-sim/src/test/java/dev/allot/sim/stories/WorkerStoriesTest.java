package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of tasks when their peer stalls or dies. */
class WorkerStoriesTest {
  private static final Map<String, Lanes.Node> LANES = Map.of("a", lane(1));

  @Test
  void aTaskThatEndsWhileItsPeerIsStalledSucceedsAndPaysForWhatItRan() {
    for (TaskRequest task : List.of(sleep("a", 2_000), command("2"))) {
      Result result = runThroughAStall(task);

      assertThat(result.exitCode()).isZero();
      assertThat(result.chargedMs()).isBetween(2_000L, 2_010L);
      assertThat(result.finishedAtMs() - result.startedAtMs()).isBetween(1_999L, 2_010L);
    }
  }

  @Test
  void aTaskThatPassesItsLimitWhileItsPeerIsStalledFailsAndPaysForItsLimit() {
    for (TaskRequest task : List.of(sleep("a", 6_000), command("6"), command("60"))) {
      Result result = runThroughAStall(task);

      assertThat(result.exitCode()).isEqualTo(124);
      assertThat(result.chargedMs()).isBetween(5_000L, 5_010L);
    }
  }

  @Test
  void aStoppingPeerReportsWhatEndsInTimeAndSignalsTheRestTheirGracePeriodsAhead() {
    Stage stage = new Stage(1, LANES, peers(8, 0), peers(1, 3));
    String brief = stage.submit(1, command("30")).getFirst();
    String usual = stage.submit(1, command("600")).getFirst();
    String patient =
        stage.submit(1, command("600").toBuilder().graceMs(40_000L).build()).getFirst();
    stage.world.runForMs(1_000);
    SimulatedHost host = stage.pool.host(8);
    long stoppedAtMs = stage.world.nowMs();

    host.shutDown(60_000);
    stage.world.runForMs(70_000);

    assertThat(stage.task(brief).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(List.of(usual, patient))
        .allMatch(id -> stage.task(id).state() == Task.State.WAITING)
        .map(id -> (stage.runs(run -> run.id().equals(id)).getFirst().toMs() - stoppedAtMs) / 1000)
        .containsExactly(47L, 17L);
  }

  @Test
  void aStoppingPeerDoesNotSayThatATaskWhichItStoppedNeverStarted() {
    Stage stage = new Stage(1, LANES, peers(8, 0), peers(1, 3));
    TaskRequest once = command("600").toBuilder().atMostOnce(true).graceMs(200_000L).build();
    String stopped = stage.submit(1, once).getFirst();
    stage.submit(1, command("600"));
    stage.world.runForMs(1_000);
    SimulatedHost host = stage.pool.host(8);

    host.shutDown(203_000);
    stage.world.runForMs(1_000);
    // A shard's new owner asks the workers about their claims.
    for (int peer = 1; peer < 6; peer++) {
      stage.pool.host(peer).leave(() -> {});
      stage.world.runForMs(20_000);
    }
    stage.world.runForMs(150_000);

    assertThat(stage.task(stopped).state()).isEqualTo(Task.State.LOST);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 13, 22, 31})
  @Tag("sweep")
  void aCrashLosesAtMostOneTaskThatRunsAtMostOnceForEachSlot(int afterMs) {
    Stage stage = new Stage(2, LANES, peers(10, 4));
    List<String> ids = stage.submit(3_000, sleep("a", 10).toBuilder().atMostOnce(true).build());
    stage.world.runForMs(500 + afterMs);
    assertThat(stage.running()).isNotEmpty();

    stage.plainWorkers().getLast().machine().powerOff();
    stage.world.runForMs(60_000);

    List<Task> tasks = ids.stream().map(stage::task).toList();
    assertThat(tasks).allMatch(task -> task.result() != null);
    assertThat(tasks).filteredOn(task -> task.state() != Task.State.SUCCEEDED).hasSizeLessThan(5);
    assertThat(stage.runs(_ -> true)).map(Stage.Run::id).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theSlotsOfOtherTasksAddNothingToThatLoss(int shard) {
    Stage stage = new Stage(2, LANES, peers(8, 0), peers(1, 8));
    stage.submit(6, sleep("a", 600_000));
    stage.world.runForMs(1_000);
    List<String> ids = stage.submit(200, sleep("a", 50).toBuilder().atMostOnce(true).build());
    stage.world.runForMs(220);

    // Outcomes wait for this owner, while the other shard goes on.
    SimulatedHost owner = stage.replicas(shard).getFirst();
    owner.machine().pause();
    stage.world.runForMs(1_400);
    stage.pool.host(8).machine().powerOff();
    stage.pool.start(stage.pool.host(8));
    owner.machine().crash();
    stage.pool.start(owner);
    stage.world.runForMs(60_000);

    assertThat(stage.states(ids)).filteredOn(Task.State.LOST::equals).hasSizeLessThan(3);
  }

  private static Result runThroughAStall(TaskRequest task) {
    Stage stage = new Stage(1, LANES, peers(8, 0), peers(1, 1));
    String id = stage.submit(1, task.toBuilder().timeLimitMs(5_000L).build()).getFirst();
    stage.world.runForMs(1_000);
    Machine machine = stage.runs(_ -> true).getFirst().machine();
    machine.pause();
    stage.world.runForMs(7_000);
    machine.resume();
    stage.world.runForMs(10_000);
    return resultOf(stage.task(id));
  }

  private static TaskRequest command(String seconds) {
    return TaskRequest.command("a", null, List.of("sleep", seconds));
  }
}
