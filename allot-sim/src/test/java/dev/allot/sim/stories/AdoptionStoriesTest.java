package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiException;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.PoolStatus.Lane;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Release;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.OwnerMessage;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Fabric;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A worker falls silent under a task that has run for 100 s of 200. */
class AdoptionStoriesTest {
  private static final TaskRequest LONG = sleep("a", 200_000, 0, 1, "far");
  private static final TaskRequest ONCE = LONG.toBuilder().atMostOnce(true).build();

  private Stage stage = stageOf(lane(1), _ -> {});

  private static Stage stageOf(Lanes.Node lane, Consumer<SimulatedHost> setUp) {
    return new Stage(1, Map.of("a", lane), setUp, peers(9, 2), peers(1, 2, "far").asWorkerOnly());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itOutlastsACutOrAPauseWithOneResultAndOneCharge(boolean pause) {
    String id = start(ONCE);
    String removed = requireNonNull(worker().peer()).id().toString();
    Runnable heal = pause ? worker().machine()::resume : cut()::heal;
    if (pause) {
      worker().machine().pause();
    }
    stage.world.runForMs(90_000);

    assertThat(why(id)).contains("fell silent");
    assertThat(stage.task(id).cause()).isEqualTo(Explanation.Cause.SUSPENDED);
    LedgerReport audit = stage.call(PoolApi::ledger);
    assertThat(audit.holders()).noneMatch(holder -> holder.peer().equals(removed));
    assertThat(audit.spentMs() + audit.heldMs()).isEqualTo(audit.mintedMs());
    heal.run();
    assertSurvives(id);
  }

  @Test
  void itOutlastsAChangeOfOwnerAndASecondRemovalWhoseGrantWasLost() {
    String id = start(ONCE);
    Fabric.Split first = cut();
    stage.world.runForMs(25_000);
    SimulatedHost owner = stage.replicas(0).getFirst();
    owner.machine().crash();
    stage.pool.start(owner);
    stage.world.runForMs(10_000);
    stage.world.network().lose(envelope -> envelope.body() instanceof WorkerMessage.Adoption);
    first.heal();
    stage.world.runForMs(10_000);
    assertThat(stage.task(id).cause()).isNull();
    assertThat(stage.running()).isEmpty();

    cut();
    stage.world.runForMs(25_000);
    stage.world.network().lose(_ -> false);
    stage.world.network().heal();
    assertSurvives(id);
  }

  @Test
  void itIsLostOnceItHasWaitedAsLongAsItRanAndIsNeverThawed() {
    String id = start(ONCE);
    Fabric.Split split = cut();
    stage.world.runForMs(110_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.RUNNING);
    stage.world.runForMs(20_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.LOST);

    split.heal();
    assertKilledUnthawed(id);
  }

  @Test
  void aJumpOfTheDateAddsAtMostAMinuteToTheWaitUnderANewOwner() {
    String id = start(ONCE);
    stage.world.machines().forEach(machine -> machine.moveWallClockMs(3_600_000));
    SimulatedHost owner = stage.replicas(0).getFirst();
    owner.machine().crash();
    stage.pool.start(owner);
    stage.world.runForMs(20_000);

    cut();
    stage.world.runForMs(130_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.RUNNING);
    stage.world.runForMs(90_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.LOST);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void itsLaneBoundsTheWait(int seconds) {
    stage = stageOf(lane(1).withLostAfter(seconds + "s"), _ -> {});
    String id = start(LONG);
    cut();
    stage.world.runForMs(10_000 + 1000L * seconds);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.RUNNING);
    stage.world.runForMs(8_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
  }

  @Test
  void aCancelEndsItAtOnceAndForNothing() {
    String id = start(LONG);
    Fabric.Split split = cut();
    stage.world.runForMs(25_000);
    long askedAtMs = stage.world.nowMs();

    Task cancelled = stage.call((api, reply) -> api.cancel(id, reply));

    assertThat(stage.world.nowMs() - askedAtMs).isLessThan(100);
    assertThat(cancelled.state()).isEqualTo(Task.State.CANCELLED);
    split.heal();
    assertKilledUnthawed(id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRebootEndsTheWaitAndIsNotTakenForATaskThatNeverStarted(boolean emptyDisk) {
    String id = start(ONCE);
    worker().machine().crash();
    if (emptyDisk) {
      worker().machine().disk().wipe();
    }
    stage.world.runForMs(20_000);
    stage.pool.start(worker());
    stage.world.runForMs(3_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.LOST);
    assertThat(stage.runs(_ -> true)).hasSize(1);
  }

  @Test
  void aWorkerThatIsRemovedAsItDrainsComesBackToFinishIt() {
    String id = start(ONCE);
    var drained = new AtomicBoolean();
    worker().leave(() -> drained.set(true));
    stage.world.runForMs(1_000);
    worker().machine().pause();
    stage.world.runForMs(20_000);
    worker().machine().resume();

    assertSurvives(id);
    assertThat(drained).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutageOfThePoolDoesNotUseUpItsWait(boolean pause) {
    String id = start(ONCE);
    Fabric.Split split = cut();
    stage.world.runForMs(20_000);
    List<SimulatedHost> stable = stage.pool.hosts().subList(0, 9);
    stable.forEach(
        host -> {
          if (pause) {
            host.machine().pause();
          } else {
            host.machine().crash();
          }
        });
    stage.world.runForMs(120_000);
    stable.forEach(
        host -> {
          if (pause) {
            host.machine().resume();
          } else {
            stage.pool.start(host);
          }
        });
    stage.world.runForMs(5_000);
    split.heal();

    assertSurvives(id);
  }

  @Test
  void nothingWaitsForAWorkerThatWasStopped() {
    String id = start(LONG);
    worker().shutDown(5_000);
    stage.world.runForMs(6_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
  }

  @Test
  void aRunFromBeforeTheUpgradesFinishIsKeptToo() {
    stage = stageOf(lane(1), host -> host.install(() -> new Release("0.9.0", 7, 7)));
    for (SimulatedHost host : stage.pool.hosts()) {
      host.machine().crash();
      host.install(() -> Release.OWN);
      stage.pool.start(host);
      assertThat(stage.pool.await(requireNonNull(host.peer())::caughtUp, 30_000)).isTrue();
    }
    String id = start(ONCE);
    assertThat(stage.view().level()).isEqualTo(7);
    stage.call(PoolApi::finishUpgrade);
    stage.world.runForMs(2_000);
    Fabric.Split split = cut();
    stage.world.runForMs(25_000);
    split.heal();

    assertSurvives(id);
  }

  @Test
  void aCancelOfItsJobEndsIt() {
    String id = start(LONG.toBuilder().job("j").maxRunning(1).build());
    Fabric.Split split = cut();
    stage.world.runForMs(25_000);
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "j", reply));
    stage.world.runForMs(1_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.CANCELLED);
    split.heal();
    assertKilledUnthawed(id);
  }

  @Test
  void aCallForItsRunIsRefusedAtOnceWithTheCause() {
    String id = start(LONG);
    cut();
    stage.world.runForMs(25_000);

    assertThatThrownBy(() -> stage.<Task>call((api, reply) -> api.requeue(id, 1, reply)))
        .hasMessageContaining("fell silent");
  }

  @Test
  void itsWaitDoesNotCountTowardItsTimeLimit() {
    TaskRequest command = LONG.toBuilder().sleepMs(null).command(List.of("compute", "200")).build();
    String id = start(command.toBuilder().timeLimitMs(205_000L).build());
    Fabric.Split split = cut();
    stage.world.runForMs(90_000);
    split.heal();
    stage.world.runForMs(120_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.task(id).attempts()).isOne();
  }

  @Test
  void noRunIsAdoptedAcrossARestore() {
    String id = start(ONCE);
    stage.forceLanes(Map.of("a", lane(1).withLostAfter("1h")));
    Fabric.Split split = cut();
    stage.world.runForMs(20_000);
    Disasters.prepare(stage, Disasters.Kind.REFILL, 0).run();
    stage.world.runForMs(2_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.LOST);
    split.heal();
    assertKilledUnthawed(id);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 200})
  void noLaterItemOfItsJobPassesItWhetherItIsAdoptedOrLost(int silenceS) {
    TaskRequest item = TaskRequest.builder("a").job("j").maxRunning(1).sleepMs(5_000L).build();
    String id = start(item.toBuilder().key("j:0").sleepMs(200_000L).needs(List.of("far")).build());
    String next = stage.submit(1, item.toBuilder().key("j:1").build()).getFirst();
    stage.pool.start(stage.pool.add(peers(1, 2, "far").asWorkerOnly()));
    SimulatedHost silent = stage.pool.host(9);
    Fabric.Split split = stage.world.network().split(List.of(silent.machine()));
    stage.world.runForMs(20_000);
    stage.replicas(0).getFirst().machine().crash();
    stage.world.runForMs(1000L * silenceS - 20_000);
    split.heal();
    stage.world.runForMs(300_000);

    assertThat(stage.task(id).attempts()).isEqualTo(silenceS > 100 ? 2 : 1);
    assertThat(resultOf(stage.task(next)).startedAtMs())
        .isGreaterThanOrEqualTo(resultOf(stage.task(id)).finishedAtMs());
  }

  @Test
  void aWorkerThatStaysCutOffKeepsItFrozenUntilThePoolSaysThatItIsLost() {
    String id = start(ONCE);
    Fabric.Split split = cut();
    stage.world.runForMs(900_000);
    assertThat(stage.runs(run -> run.toMs() == Long.MAX_VALUE)).hasSize(1);

    split.heal();
    assertKilledUnthawed(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "5m"})
  void itOutlastsAnHoursOutageOfTheStablePeers(String lostAfter) {
    stage = stageOf(lane(1).withLostAfter(lostAfter), _ -> {});
    String id = start(ONCE);
    List<SimulatedHost> stable = stage.pool.hosts().subList(0, 9);
    stable.forEach(host -> host.machine().crash());
    stage.world.runForMs(3_600_000);
    stable.forEach(stage.pool::start);

    assertSurvives(id);
  }

  @Test
  void itsCapServesOthersMeanwhileAndThenItIsFirstInLine() {
    stage = stageOf(new Lanes.Node(1, 1, null, null, null), _ -> {});
    String id = start(LONG);
    stage.submit(3, sleep("a", 150_000));
    Fabric.Split split = cut();
    stage.world.runForMs(25_000);
    split.heal();
    stage.world.runForMs(130_000);

    assertThat(stage.running()).hasSize(1).allMatch(task -> task.needs() == null);
    assertThat(why(id)).contains("cap");
    stage.world.runForMs(15_000);
    assertThat(stage.running()).hasSize(1).allMatch(task -> task.needs() != null);
    stage.world.runForMs(100_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.task(id).attempts()).isOne();
  }

  @Test
  void othersCannotSpendWhatItOwesAndWithoutAllowanceItWaits() {
    stage =
        new Stage(
            1,
            Map.of("a", lane(1), "b", lane(100)),
            peers(9, 32),
            peers(1, 2, "far").asWorkerOnly());
    String id = start(ONCE);
    stage.submit(280, sleep("b", 400_000));
    Fabric.Split split = cut();
    stage.world.runForMs(20_000);
    // The worker rejoins, but is not heard, and then no round can be minted.
    stage.world.network().lose(envelope -> envelope.body() instanceof OwnerMessage.Adopt);
    split.heal();
    stage.world.runForMs(10_000);
    List<SimulatedHost> voters =
        stage.plainWorkers().stream().filter(host -> !host.group().workerOnly()).toList();
    voters.forEach(host -> host.machine().disk().setFull(true));
    stage.world.runForMs(220_000);
    stage.world.network().lose(_ -> false);
    stage.world.runForMs(5_000);

    assertThat(stage.running()).isEmpty();
    assertThat(why(id)).contains("allowance");
    assertThat(stage.call(PoolApi::ledger).holders())
        .anyMatch(holder -> holder.shard() != null && holder.heldMs() >= 100_000);
    voters.forEach(host -> host.machine().disk().setFull(false));
    stage.world.runForMs(200_000);
    assertThat(resultOf(stage.task(id)).chargedMs()).isEqualTo(200_000);
  }

  @Test
  void theStatusCountsItAsSuspended() {
    start(LONG);
    cut();
    stage.world.runForMs(30_000);

    assertThat(stage.call(PoolApi::status).lanes()).map(Lane::suspended).containsExactly(1L);
  }

  @Test
  @ExpectedToFail(
      value = "a parked claim has no worker to pass the request to",
      withExceptions = ApiException.class)
  void itCanBeRequeuedWhileItWaits() {
    String id = start(LONG.toBuilder().requeueable(true).build());
    cut();
    stage.world.runForMs(30_000);

    stage.<Task>call((api, reply) -> api.requeue(id, 1, reply));

    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
  }

  @Test
  @ExpectedToFail("parking frees its lane's permits, which waiting tasks then take")
  void itGoesOnAheadOfTheWaitingTasksOfItsCappedLane() {
    stage = stageOf(new Lanes.Node(1.0, 1, null, null, null, null), _ -> {});
    start(LONG);
    stage.submit(1, sleep("a", 600_000));
    Fabric.Split split = cut();
    stage.world.runForMs(30_000);
    split.heal();
    stage.world.runForMs(20_000);

    assertThat(stage.running()).map(TaskRequest::needs).containsExactly(List.of("far"));
  }

  @Test
  void itIsWaitedForThoughTheDateHasJumpedBack() {
    String id = start(ONCE);
    stage.world.machines().forEach(machine -> machine.moveWallClockMs(-3_600_000));
    stage.world.runForMs(10_000);
    Fabric.Split split = cut();
    stage.world.runForMs(30_000);
    split.heal();

    assertSurvives(id);
  }

  private String start(TaskRequest task) {
    String id = stage.submit(1, task).getFirst();
    stage.world.runForMs(100_000);
    return id;
  }

  private String why(String id) {
    return stage.<Explanation>call((api, reply) -> api.why(id, reply)).message();
  }

  private SimulatedHost worker() {
    return stage.pool.hosts().getLast();
  }

  private Fabric.Split cut() {
    return stage.world.network().split(List.of(worker().machine()));
  }

  private void assertSurvives(String id) {
    stage.world.runForMs(120_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.runs(_ -> true)).hasSize(1);
    assertThat(resultOf(stage.task(id)).chargedMs()).isEqualTo(200_000);
    assertThat(stage.call(PoolApi::ledger).spentMs()).isEqualTo(200_000);
  }

  private void assertKilledUnthawed(String id) {
    stage.world.runForMs(20_000);
    assertThat(stage.runs(_ -> true)).singleElement().matches(run -> run.toMs() < Long.MAX_VALUE);
    assertThat(stage.slotsUsed(20_000, "a")).isZero();
    assertThat(resultOf(stage.task(id)).chargedMs()).isZero();
  }
}
