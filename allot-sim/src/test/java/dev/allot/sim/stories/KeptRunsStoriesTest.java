package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Explanation;
import dev.allot.api.Lanes;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import dev.allot.peer.Peer;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.OwnerMessage;
import dev.allot.task.TaskId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A peer's process ends under a command that has run for 10 s of 100. */
class KeptRunsStoriesTest {
  private static final TaskRequest ONCE =
      TaskRequest.builder("a")
          .command(List.of("sleep", "100"))
          .needs(List.of("far"))
          .atMostOnce(true)
          .build();

  private Stage stage = stageOf(lane(1), 5, 1);

  private static Stage stageOf(Lanes.Node lane, int stable, int workers) {
    return new Stage(
        1,
        Map.of("a", lane),
        host -> host.machine().commands().keepsRuns = true,
        peers(stable, 2),
        peers(workers, 2, "far").asWorkerOnly());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300, 5_000})
  void aKeptRunOutlivesTwoCrashesWithOneResultAndOneCharge(int betweenMs) {
    String id = start(ONCE);
    crashFor(5_000);
    stage.world.runForMs(betweenMs);
    crashFor(2_000);

    assertSurvives(id);
  }

  @Test
  void anOutcomeThatWasNotRecordedOutlivesACrash() {
    String id = start(ONCE);
    stage
        .world
        .network()
        .lose(
            envelope ->
                envelope.body() instanceof OwnerMessage.Report report
                    && !report.outcomes().isEmpty());
    stage.world.runForMs(95_000);
    crashFor(1_000);
    stage.world.network().lose(_ -> false);

    assertSurvives(id);
  }

  @Test
  void aFreezeAfterACommandHasEndedTakesNothingFromItsCharge() {
    String id = start(ONCE);
    stage.world.runForMs(88_000);
    worker().machine().pause();
    stage.world.runForMs(20_000);
    worker().machine().resume();
    assertThat(stage.world.runUntil(stage::allRunsStandStill, 1_000)).isTrue();
    crashFor(1_000);

    assertSurvives(id);
  }

  @Test
  void aKeptRunsTimeLimitGoesOnWhereItWas() {
    String id = start(ONCE.toBuilder().timeLimitMs(30_000L).build());
    crashFor(8_000);
    stage.world.runForMs(40_000);

    assertThat(resultOf(stage.task(id)).exitCode()).isEqualTo(124);
    assertThat(resultOf(stage.task(id)).chargedMs()).isBetween(30_000L, 30_100L);
  }

  @Test
  void aCrashInTheGracePeriodOfItsTimeLimitNeitherRepeatsNorPardonsIt() {
    String id =
        start(ONCE.toBuilder().command(List.of("stubborn", "14")).timeLimitMs(9_000L).build());
    crashFor(1_000);
    stage.world.runForMs(20_000);

    assertThat(resultOf(stage.task(id)).exitCode()).isEqualTo(124);
    assertThat(stage.runs(_ -> true)).hasSize(1);
  }

  @Test
  void aRunThatWasToldToEndForAnotherCauseIsNotTakenOver() {
    String id =
        start(
            ONCE.toBuilder()
                .command(List.of("stubborn", "14"))
                .atMostOnce(false)
                .requeueable(true)
                .build());
    stage.<Task>call((api, reply) -> api.requeue(id, 1, reply));
    crashFor(1_000);
    stage.world.runForMs(30_000);

    assertThat(resultOf(stage.task(id)).attempt()).isEqualTo(2);
  }

  @Test
  void aSignalsRevisionFromBeforeACrashIsNeitherGivenAgainNorTakenForOvertaken() {
    String id = start(ONCE);
    String before = stage.call((api, reply) -> api.signalRevision(id, reply));
    crashFor(1_000);
    stage.world.runForMs(5_000);
    String after = stage.call((api, reply) -> api.signalRevision(id, reply));
    var signal = new TaskSignal("USR1", null);

    Stage.assertFails(
        () -> stage.<Task>call((api, reply) -> api.signal(id, signal, before, reply)),
        ApiError.Code.CONFLICT);
    stage.<Task>call((api, reply) -> api.signal(id, signal, after, reply));
  }

  @Test
  void aRestartDoesNotWaitForTheFileStore() {
    worker().machine().commands().storeHangs = true;
    String id = start(ONCE.toBuilder().collect(List.of("*")).suspend(false).build());
    stage.world.runForMs(95_000);
    worker().setServiceManager(() -> {});
    restart(StopRequest.of(worker().name()));

    assertThat(stage.pool.await(() -> worker().peer() == null, 10_000)).isTrue();
    worker().machine().commands().storeHangs = false;
    stage.pool.start(worker());
    stage.world.runForMs(10_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aRebootEndsItAtOnce() {
    String id = start(ONCE);
    worker().machine().powerOff();
    stage.pool.start(worker());
    stage.world.runForMs(3_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.LOST);
  }

  @Test
  void itKeepsADeviceThatItsPeerNoLongerGivesOutAndNoOtherTaskGetsThat() {
    worker().setDevices(Map.of("gpu", List.of("0")));
    crashFor(1_000);
    String id = start(ONCE.toBuilder().devices(Map.of("gpu", 1)).build());
    worker().setDevices(Map.of("gpu", List.of("1")));
    crashFor(1_000);
    assertSurvives(id);

    stage.submit(2, ONCE.toBuilder().devices(Map.of("gpu", 1)).build());
    stage.world.runForMs(10_000);
    assertThat(stage.runs(run -> !run.id().equals(id))).hasSize(1);
  }

  @Test
  void itGoesOnThoughItIsWiderThanItsLanesLoweredCap() {
    stage = stageOf(new Lanes.Node(1, 2, null, null, null), 5, 1);
    String id = start(ONCE.toBuilder().slots(2).build());
    var _ = stage.forceLanes(Map.of("a", new Lanes.Node(1, 1, null, null, null)));
    crashFor(1_000);
    String narrow = stage.submit(1, Stage.sleep("a", 1_000)).getFirst();
    stage.world.runForMs(120_000);

    assertThat(stage.states(List.of(id, narrow))).containsOnly(Task.State.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancelDuringARestartStopsItInOrderOrElseSoon(boolean comesBack) {
    String id = start(ONCE);
    worker().setServiceManager(() -> {});
    restart(StopRequest.of(worker().name()));
    assertThat(stage.pool.await(() -> worker().peer() == null, 10_000)).isTrue();
    stage.<Task>call((api, reply) -> api.cancel(id, reply));
    stage.world.runForMs(5_000);
    if (comesBack) {
      stage.pool.start(worker());
    }
    stage.world.runForMs(comesBack ? 5_000 : 30_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.CANCELLED);
    assertThat(resultOf(stage.task(id)).chargedMs() >= 10_000).isEqualTo(comesBack);
  }

  @Test
  @ExpectedToFail(
      value = "steward-9: a cancelled run is adopted only with its lane's permits",
      withExceptions = AssertionError.class)
  void itIsStoppedInOrderThoughAnotherTaskHasTakenItsLanesCap() {
    stage = stageOf(new Lanes.Node(1.0, 1, null, null, null, null), 5, 1);
    String id = start(ONCE);
    stage.submit(1, Stage.sleep("a", 600_000));
    worker().setServiceManager(() -> {});
    restart(StopRequest.of(worker().name()));
    stage.world.runForMs(10_000);
    stage.<Task>call((api, reply) -> api.cancel(id, reply));
    stage.pool.start(worker());
    stage.world.runForMs(60_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.CANCELLED);
    assertThat(resultOf(stage.task(id)).chargedMs()).isGreaterThanOrEqualTo(10_000);
  }

  @Test
  void aRestartDoesNotWaitForItThoughThePeerIsAwayForLongerThanItRan() {
    String id = start(ONCE);
    worker().setServiceManager(() -> {});
    restart(StopRequest.of(worker().name()));
    stage.world.runForMs(120_000);

    assertThat(worker().peer()).isNull();
    assertThat(stage.<Explanation>call((api, reply) -> api.why(id, reply)).message())
        .contains("restarted");
    stage.pool.start(worker());
    assertSurvives(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "20s"})
  void aRestartWaitsForItIfItsLaneWouldNotWaitForThePeer(String lostAfter) {
    stage = stageOf(lane(1).withLostAfter(lostAfter), 5, 1);
    String id = start(ONCE);
    restart(StopRequest.of(worker().name()));

    assertSurvives(id);
    assertThat(resultOf(stage.task(id)).suspendedMs()).isZero();
  }

  @Test
  void aRestartWaitsForItIfItMustNotBeSuspended() {
    String id = start(ONCE.toBuilder().suspend(false).build());
    restart(StopRequest.of(worker().name()));

    assertSurvives(id);
    assertThat(resultOf(stage.task(id)).suspendedMs()).isZero();
  }

  @Test
  void oneThatMustNotBeSuspendedStillOutlivesACrash() {
    String id = start(ONCE.toBuilder().suspend(false).build());
    crashFor(2_000);

    assertSurvives(id);
  }

  @Test
  void aYoungRunOutlivesTheRestartOfThePeerThatOwnsItsShard() {
    stage = stageOf(lane(1), 3, 1);
    List<String> ids = stage.submit(8, ONCE.toBuilder().needs(null).build());
    restart(StopRequest.of(stage.replicas(TaskId.parse(ids.getFirst()).shard()).getFirst().name()));
    stage.world.runForMs(130_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 35, 70, 105})
  void aRestartLeavesAJobBetweenTwoSteps(int phaseMs) {
    stage = stageOf(lane(1), 5, 1);
    String id = start(ONCE.toBuilder().needs(null).command(List.of("stepping", "100")).build());
    stage.world.runForMs(phaseMs);
    restart(StopRequest.ALL);

    assertSurvives(id);
    assertThat(resultOf(stage.task(id)).suspendedMs()).isPositive();
  }

  /** On a slow network, a step's turn comes between the peer's last look and its removal. */
  @Test
  void noStepBeginsOnceThePeerHasResigned() {
    for (int delayMs = 10; delayMs <= 55; delayMs += 5) {
      stage = stageOf(lane(1), 5, 1);
      String id = start(ONCE.toBuilder().command(List.of("stepping", "100")).build());
      stage.world.network().setExtraDelayMicros(delayMs * 1000L);
      restart(StopRequest.of(worker().name()));

      assertSurvives(id);
      assertThat(resultOf(stage.task(id)).suspendedMs()).isPositive();
    }
  }

  @Test
  void aPeerThatKeepsNothingIsNotWaitedFor() {
    worker().machine().commands().keepsRuns = false;
    worker().setServiceManager(() -> {});
    String id = start(ONCE);
    restart(StopRequest.of(worker().name()).withTaskWait(Duration.ZERO));
    stage.world.runForMs(80_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.LOST);
  }

  @Test
  void aStopStillWaitsForIt() {
    String id = start(ONCE);
    stage.<Stops>call(
        (api, reply) ->
            api.planStops(StopRequest.Action.STOP, StopRequest.of(worker().name()), reply));

    assertSurvives(id);
  }

  @Tag("sweep")
  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void aRollOfAFullPoolTakesUnderTenMinutesAndStartsNoTaskTwice(int stable) {
    stage = stageOf(lane(1), stable, 40);
    TaskRequest hourLong = TaskRequest.builder("a").command(List.of("sleep", "3600")).build();
    List<String> ids = stage.submit(2 * (stable + 40), hourLong);
    stage.world.runForMs(20_000);
    List<Peer> before = stage.pool.hosts().stream().map(SimulatedHost::peer).toList();
    restart(StopRequest.ALL);

    assertThat(
            stage.pool.await(
                () ->
                    stage.pool.hosts().stream()
                        .allMatch(host -> host.ready() && !before.contains(host.peer())),
                600_000))
        .isTrue();
    stage.world.runForMs(10_000);
    assertThat(stage.runs(_ -> true)).hasSameSizeAs(ids);
    assertThat(ids)
        .map(stage::task)
        .allMatch(task -> task.state() == Task.State.RUNNING && task.cause() == null);
  }

  private String start(TaskRequest task) {
    String id = stage.submit(1, task).getFirst();
    stage.world.runForMs(10_000);
    return id;
  }

  private void restart(StopRequest request) {
    stage.<Stops>call((api, reply) -> api.planStops(StopRequest.Action.RESTART, request, reply));
  }

  private void crashFor(long ms) {
    worker().machine().crash();
    stage.world.runForMs(ms);
    stage.pool.start(worker());
  }

  private SimulatedHost worker() {
    return stage.pool.hosts().getLast();
  }

  private void assertSurvives(String id) {
    stage.world.runForMs(120_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.runs(_ -> true)).hasSize(1);
    assertThat(resultOf(stage.task(id)).chargedMs()).isBetween(100_000L, 100_100L);
  }
}
