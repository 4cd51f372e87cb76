package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A reader gets what an attempt printed, or an error. */
class OutputStoriesTest {
  private final Stage stage = new Stage(1, Map.of("a", lane(1)), peers(5, 0), peers(1, 1, "x"));
  private final SimulatedHost worker = stage.pool.host(5);

  @Test
  void aPeerKeepsTheOutputOfEveryAttemptButTheOneInTheResult() {
    String id = submit(sleep(60).timeLimitMs(100L).retries(1));
    stage.world.runForMs(30_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.FAILED);
    assertThat(kept()).containsExactly(id + "#1");
    assertThat(read(id, 1).ended()).isTrue();
    assertThat(read(id, 2).ended()).isTrue();
  }

  @Test
  void aPeerKeepsTheOutputOfASuccessThatCameTooLateToCount() {
    String id = submit(sleep(3));
    stage.world.runForMs(1_000);
    worker.machine().pause();
    stage.<Task>call((api, reply) -> api.cancel(id, reply));
    stage.world.runForMs(1_000);
    worker.machine().resume();
    stage.world.runForMs(10_000);

    assertThat(Stage.resultOf(stage.task(id)).outputLost()).isTrue();
    assertThat(read(id, 1).ended()).isTrue();
  }

  @Test
  void outputThatWasLostIsNotEmptyAfterACancel() {
    String id = submit(sleep(600));
    stage.world.runForMs(1_000);
    worker.machine().crash();
    stage.world.runForMs(30_000);
    Task cancelled = stage.call((api, reply) -> api.cancel(id, reply));

    Stage.assertFails(() -> read(id, 1), ApiError.Code.NOT_FOUND);
    assertThat(Stage.resultOf(cancelled).outputLost()).isTrue();
  }

  @Test
  void anAttemptThatMayYetBeginIsNotSaidToBeGone() {
    submit(sleep(600));
    String waiting = submit(sleep(600));

    assertThat(read(waiting, 1).ended()).isFalse();
    stage.<Task>call((api, reply) -> api.cancel(waiting, reply));
    Stage.assertFails(() -> read(waiting, 1), ApiError.Code.NOT_FOUND);
  }

  @Test
  void theOutputOfARunThatNeverBeganDoesNotEndTheTasks() {
    worker.machine().setLaunchesFail(true);
    String id = submit(sleep(1));
    stage.world.runForMs(1_000);

    assertThat(stage.task(id).attempts()).isPositive();
    OutputQuery latest = OutputQuery.of(null, Output.Stream.STDOUT, 0);
    assertThat(stage.<Output>call((api, reply) -> api.output(id, latest, reply)).ended()).isFalse();
  }

  @Test
  void aReaderOfATaskThatWaitsIsHeldUntilItsWaitEnds() {
    submit(sleep(600));
    String waiting = submit(sleep(600));
    long sinceMicros = stage.world.nowMicros();
    var query = new OutputQuery(null, Output.Stream.STDOUT, 0, 3_000, false);

    assertThat(stage.<Output>call((api, reply) -> api.output(waiting, query, reply)))
        .extracting(Output::attempt, Output::ended)
        .containsExactly(1, false);
    assertThat(stage.world.nowMicros() - sinceMicros).isBetween(3_000_000L, 3_500_000L);
  }

  @Test
  void outputIsFoundAtAnotherAddressThoughANewPeerHasTheOldOne() {
    String id = submit(sleep(60).timeLimitMs(100L).retries(1));
    stage.world.runForMs(30_000);
    SimulatedHost moved = stage.pool.add(peers(1, 0));
    moved.machine().commands().setFirstAddress(worker.machine().address());
    moved.machine().commands().keptOutput().addAll(kept());
    kept().clear();
    worker.machine().crash();
    stage.pool.start(worker);
    stage.pool.start(moved);
    stage.world.runForMs(30_000);

    assertThat(read(id, 1).ended()).isTrue();
  }

  private Set<String> kept() {
    return worker.machine().commands().keptOutput();
  }

  private static TaskRequest.Builder sleep(int seconds) {
    return TaskRequest.builder("a").command(List.of("sleep", Integer.toString(seconds)));
  }

  private String submit(TaskRequest.Builder task) {
    return stage.submit(1, task.build()).getFirst();
  }

  private Output read(String id, int attempt) {
    OutputQuery query = OutputQuery.of(attempt, Output.Stream.STDOUT, 0);
    return stage.call((api, reply) -> api.output(id, query, reply));
  }
}
