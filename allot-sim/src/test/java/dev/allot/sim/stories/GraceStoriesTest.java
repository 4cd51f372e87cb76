package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancels of tasks that use up their grace period. */
class GraceStoriesTest {
  private final Stage stage = new Stage(1, Map.of("a", lane(1)), peers(7, 1));
  private final SimulatedHost worker = stage.plainWorkers().getLast();

  @Test
  void aCancelWaitsOutTheDefaultGracePeriodAndTheTaskPaysForIt() {
    Task cancelled = cancel(startOnWorker(TaskRequest.DEFAULT_GRACE_MS));

    assertThat(cancelled.state()).isEqualTo(Task.State.CANCELLED);
    assertThat(resultOf(cancelled).chargedMs()).isBetween(14_500L, 15_500L);
  }

  @Test
  void aCancelThatWasAnsweredEarlyOutlivesTheShardsOwnerAndTheWorker() {
    String id = startOnWorker(120_000);
    assertThat(cancel(id).state()).isEqualTo(Task.State.RUNNING);
    SimulatedHost owner = owner();
    owner.machine().crash();
    stage.pool.start(owner);
    stage.world.runForMs(30_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.RUNNING);

    worker.machine().crash();
    stage.world.runForMs(5_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.CANCELLED);
    assertThat(stage.runs(run -> run.id().equals(id))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCancelStandsThoughTheWorkerGivesAnotherCause(int retries) {
    String id =
        startOnWorker(
            TaskRequest.builder("a").timeLimitMs(1_000L).graceMs(60_000L).retries(retries));
    assertThat(cancel(id).state()).isEqualTo(Task.State.RUNNING);
    stage.world.runForMs(60_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.CANCELLED);
    assertThat(resultOf(stage.task(id)).reason())
        .startsWith("cancelled while running; over its time limit");
  }

  @Test
  void aCancelledTaskThatRunsAtMostOnceIsNotLostWithItsPeer() {
    String id = startOnWorker(TaskRequest.builder("a").atMostOnce(true).graceMs(120_000L));
    assertThat(cancel(id).state()).isEqualTo(Task.State.RUNNING);
    worker.machine().crash();
    stage.pool.start(worker);
    stage.world.runForMs(30_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.CANCELLED);
  }

  @Test
  void aWorkerThatFallsSilentIsNotWaitedFor() {
    String id = startOnWorker(120_000);
    cancel(id);
    worker.machine().pause();
    stage.world.runForMs(3_000);

    assertThat(resultOf(stage.task(id)).reason()).contains("did not answer");
  }

  @Test
  void aJobsCancelIsAnsweredWhileItsTasksStillEnd() {
    startOnWorker(60_000);
    List<Job> counts = stage.call((api, reply) -> api.cancelJob("a", "j", reply));
    assertThat(counts).map(Job::running).containsExactly(7L);

    stage.world.runForMs(46_000);
    assertThat(stage.jobs("j")).map(Job::cancelled).containsExactly(7L);
  }

  @Test
  void aTaskThatPassesItsLimitOnAStoppingPeerFailsAndPays() {
    String id = startOnWorker(TaskRequest.builder("a").timeLimitMs(50_000L));

    worker.shutDown(60_000);
    stage.world.runForMs(200_000);

    assertThat(stage.runs(run -> run.id().equals(id))).hasSize(1);
    assertThat(resultOf(stage.task(id)).exitCode()).isEqualTo(124);
    assertThat(resultOf(stage.task(id)).chargedMs()).isGreaterThan(50_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {45_000, 55_000})
  void aTaskThatIsCancelledOnAStoppingPeerPays(long afterMs) {
    String id = startOnWorker(TaskRequest.builder("a"));

    worker.shutDown(60_000);
    stage.world.runForMs(afterMs);
    Task cancelled = cancel(id);

    assertThat(resultOf(cancelled).reason()).isEqualTo(Outcome.Cause.CANCELLED.reason);
    assertThat(resultOf(cancelled).chargedMs()).isGreaterThan(afterMs);
  }

  private String startOnWorker(long graceMs) {
    return startOnWorker(TaskRequest.builder("a").graceMs(graceMs));
  }

  private String startOnWorker(TaskRequest.Builder task) {
    stage.submit(7, task.job("j").command(List.of("stubborn", "600")).build());
    stage.world.runForMs(5_000);
    return stage.runs(run -> run.machine().equals(worker.machine())).getFirst().id();
  }

  private SimulatedHost owner() {
    return stage.pool.hosts().stream()
        .filter(
            host -> requireNonNull(host.peer()).id().equals(stage.view().shards().set(0).owner()))
        .findFirst()
        .orElseThrow();
  }

  private Task cancel(String id) {
    return stage.call((api, reply) -> api.cancel(id, reply));
  }
}
