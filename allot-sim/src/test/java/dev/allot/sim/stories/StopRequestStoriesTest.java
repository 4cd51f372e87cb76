package dev.allot.sim.stories;

import static com.google.common.base.Preconditions.checkState;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiError;
import dev.allot.api.Peers;
import dev.allot.api.StopRequest;
import dev.allot.api.StopRequest.Action;
import dev.allot.api.Stops;
import dev.allot.api.Task;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.pool.PeerNames;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.Petition;
import dev.allot.peer.Peer;
import dev.allot.sim.check.GateCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.workload.format.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the pool answers to a stop, a restart or a cancel is what then happens. */
class StopRequestStoriesTest {
  private static final long HOUR_MS = 3_600_000;

  private Stage stage;

  @Test
  void aTaskWaitEndsTheHaltOfAPoolOfThreeAndACancelSaysThatItCannot() {
    form(peers(2, 1, "driver"), peers(1, 1));
    stage.submit(1, sleep("a", HOUR_MS, 0, 1, "driver"));
    plan(Action.RESTART, StopRequest.of("m2"));
    stage.world.runForMs(60_000);
    String step = stage.submit(1, sleep("a", 1)).getFirst();

    assertThatThrownBy(() -> plan(Action.CANCEL, StopRequest.ALL))
        .hasMessageContainingAll("too late", "m2", "--task-wait");
    assertThat(stage.waitingFor(stage.pool.host(0))).contains("--task-wait");
    plan(Action.RESTART, StopRequest.of("m2").withTaskWait(Duration.ZERO));
    stage.world.runForMs(30_000);

    assertThat(stage.task(step).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.runs(_ -> true)).as("the driver has run on").hasSize(2);
  }

  /** The pool could not spare a peer for a restart, as a fourth has died. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peersThatHaveEndedTheirTasksWorkAgainWhenTheStopIsCalledOff(boolean atMostOnce) {
    form(peers(3, 1), peers(1, 0));
    stage.pool.retire(stage.pool.host(3));
    stage.world.runForMs(30_000);
    List<String> ids =
        stage.submit(3, sleep("a", 40_000).toBuilder().atMostOnce(atMostOnce).build());
    stage.world.runForMs(1_000);
    List<Peer> before = processes();

    // A worker that does not answer keeps the stop from being granted.
    SimulatedHost late = stage.pool.add(peers(1, 0).asWorkerOnly());
    stage.pool.start(late);
    stage.world.runForMs(3_000);
    late.machine().pause();
    plan(Action.STOP, StopRequest.ALL.withTaskWait(Duration.ofMillis(4)));
    assertThat(stage.pool.await(() -> stage.running().isEmpty(), 12_000)).isTrue();
    plan(Action.CANCEL, StopRequest.ALL);
    stage.pool.retire(late);
    List<String> later = stage.submit(3, sleep("a", 1));
    stage.world.runForMs(60_000);

    assertThat(stage.states(ids)).containsOnly(atMostOnce ? Task.State.LOST : Task.State.SUCCEEDED);
    assertThat(stage.states(later)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.runs(run -> ids.contains(run.id()))).hasSize(atMostOnce ? 3 : 6);
    assertThat(processes()).isEqualTo(before);
  }

  @Test
  void aWorkerThatHasLeaveAsThePoolHaltsGoesWithoutACall() {
    form(peers(3, 1), peers(1, 0).asWorkerOnly());
    SimulatedHost worker = stage.pool.host(3);
    stage.world.watch(new GateCheck());
    stage.submit(1, sleep("a", HOUR_MS));
    stage
        .world
        .network()
        .lose(
            sent ->
                sent.body() instanceof MembershipMessage.Petitions batch
                    && batch.petitions().stream().anyMatch(Petition.Resignation.class::isInstance));
    plan(Action.STOP, StopRequest.of(worker.name()));
    assertThat(stage.pool.await(() -> stages().contains("granted"), 30_000)).isTrue();

    stage.pool.host(2).shutDown(HOUR_MS);
    stage.world.runForMs(Stops.LINGER.toMillis() + 3_000);

    assertThat(worker.stoppedWithLeave()).isTrue();
  }

  @Test
  void aPoolsStopIsNotGrantedToAWorkerThatIsSuspect() {
    form(peers(3, 1), peers(1, 0).asWorkerOnly());
    stage.submit(1, sleep("a", 10_000));
    stage.world.runForMs(1_000);
    plan(Action.STOP, StopRequest.ALL);
    stage.world.runForMs(2_000);

    stage.pool.host(3).machine().pause();
    stage.pool.await(() -> stages().contains("granted"), 30_000);

    assertThat(stages()).containsExactlyInAnyOrder("granted", "granted", "granted", "silent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerThatFellSilentJustBeforeThePoolsGrantIsListedAsSilent(boolean workerOnly) {
    form(peers(3, 1), workerOnly ? peers(1, 0).asWorkerOnly() : peers(1, 0));
    stage.submit(1, sleep("a", 10_000));
    stage.world.runForMs(1_000);
    plan(Action.STOP, StopRequest.ALL);
    stage.world.runForMs(workerOnly ? 8_000 : 8_950);

    stage.pool.host(3).machine().pause();
    stage.pool.await(() -> stages().contains("granted"), 30_000);

    assertThat(stages()).containsExactlyInAnyOrder("granted", "granted", "granted", "silent");
  }

  @Test
  void tasksThatWereAboutToBeEndedRunOnWhenTheStopIsCalledOff() {
    form(peers(4, 1));
    List<String> ids = stage.submit(4, sleep("a", 30_000).toBuilder().graceMs(1_000L).build());
    stage.world.runForMs(1_000);
    List<Peer> before = processes();

    plan(Action.STOP, StopRequest.ALL.withTaskWait(Duration.ZERO));
    stage.world.runForMs(2_000);
    plan(Action.CANCEL, StopRequest.ALL);
    stage.world.runForMs(40_000);

    assertThat(processes()).isEqualTo(before);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.runs(_ -> true)).hasSameSizeAs(ids);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aStopWaitsForAPeerThatIsCutOffUnlessItIsCalledOff(boolean workerOnly, boolean cancelled) {
    SimulatedHost host = formWithLast(workerOnly);
    stage.submit(1, sleep("a", 10_000, 0, 1, "last"));
    stage.world.runForMs(1_000);
    plan(Action.STOP, StopRequest.of("m4"));
    stage.world.runForMs(2_000);
    cutOffUntilRemoved(host);
    assertThat(stages()).containsExactly("silent");

    if (cancelled) {
      assertThat(plan(Action.CANCEL, StopRequest.of("m4")).stops()).isEmpty();
    }
    stage.world.network().heal();
    stage.world.runForMs(60_000);
    assertThat(host.machine().running()).isEqualTo(cancelled);
  }

  @Test
  void aPeerThatMissedItsGrantStartsNothingWhenItIsBackInTouch() {
    SimulatedHost host = formWithLast(true);
    PeerId id = requireNonNull(host.peer()).id();
    plan(Action.STOP, StopRequest.of("m4"));
    stage.world.runForMs(2_000);
    stage.world.network().setViewLagMs(host.machine(), HOUR_MS);
    assertThat(
            stage.world.runUntil(
                () -> requireNonNull(stage.view().member(id)).plannedStop().granted(), 10_000))
        .isTrue();
    cutOffUntilRemoved(host);
    assertThat(stages()).containsExactly("away");
    assertThat(host.machine().running()).isTrue();

    stage.submit(50, sleep("a", 10_000));
    stage.world.network().setViewLagMs(host.machine(), 0);
    stage.world.network().heal();
    stage.world.runForMs(60_000);
    assertThat(host.machine().running()).isFalse();
    assertThat(stage.runs(run -> run.machine().equals(host.machine()))).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a peer that never heard that its grant was taken back takes its removal for leave",
      withExceptions = AssertionError.class)
  void noExitFollowsTheCancelOfAGrantThatWasTakenBack() {
    form(peers(4, 1));
    SimulatedHost host = stage.pool.host(3);
    Peer peer = requireNonNull(host.peer());
    PeerId id = peer.id();
    plan(Action.STOP, StopRequest.of("m3"));
    checkState(
        stage.world.runUntil(
            () -> requireNonNull(requireNonNull(peer.view()).member(id)).plannedStop().granted(),
            30_000));
    stage.world.network().split(List.of(host.machine()));
    stage.pool.host(2).machine().crash();
    stage.world.runForMs(1_500);
    stage.pool.start(stage.pool.host(2));
    plan(Action.CANCEL, StopRequest.ALL);
    checkState(stage.pool.await(() -> stage.view().member(id) == null, 60_000));
    stage.world.network().heal();
    stage.world.runForMs(30_000);

    assertThat(host.machine().running()).isTrue();
  }

  @Test
  void onlyANewProcessCountsAsRestarted() {
    SimulatedHost host = formWithLast(false);
    plan(Action.RESTART, StopRequest.of("m4"));
    cutOffUntilRemoved(host);
    plan(Action.CANCEL, StopRequest.ALL);
    stage.world.network().heal();
    stage.world.runForMs(30_000);
    assertThat(listed(host).restartedAtMs()).isNull();

    plan(Action.RESTART, StopRequest.of("m4"));
    stage.world.runForMs(30_000);
    assertThat(listed(host).restartedAtMs()).isNotNull();
  }

  @Test
  void aRequestThatArrivesAfterItsCancelDoesNothing() {
    SimulatedHost host = formWithLast(false);
    StopRequest stalled = StopRequest.of("m4").asOf(stage.view().epoch());
    plan(Action.CANCEL, StopRequest.of("m4"));
    plan(Action.STOP, stalled);
    stage.world.runForMs(20_000);
    assertThat(host.machine().running()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"STOP", "RESTART"})
  void aPeerThatWasRemovedCannotBeAsked(Action action) {
    cutOffUntilRemoved(formWithLast(false));
    assertThatThrownBy(() -> plan(action, StopRequest.of("m3", "m4")))
        .hasMessageContainingAll("m4", "may still run");
    assertThat(stages()).isEmpty();
  }

  @Test
  void aPeerThatIsAwayForARestartCannotBeStopped() {
    SimulatedHost host = formWithLast(true);
    plan(Action.RESTART, StopRequest.of("m4"));
    assertThat(stage.pool.await(host::stoppedWithLeave, 30_000)).isTrue();

    assertThatThrownBy(() -> plan(Action.STOP, StopRequest.of("m4")))
        .hasMessageContaining("away for a restart");
  }

  @Test
  void aPeerThatDiedJustAfterItsRestartIsNotTakenToBeRestarting() {
    SimulatedHost host = formWithLast(true);
    plan(Action.RESTART, StopRequest.of("m4"));
    assertThat(stage.pool.await(() -> !host.machine().running(), 30_000)).isTrue();
    stage.pool.start(host);
    stage.world.runForMs(3_000);
    plan(Action.RESTART, StopRequest.of("m3"));
    cutOffUntilRemoved(host);

    assertThatThrownBy(() -> plan(Action.RESTART, StopRequest.of("m4")))
        .hasMessageContaining("removed for silence");
  }

  @Test
  void aStopBesideAHungDiskRefusesNoTask() {
    form(peers(3, 1), peers(1, 0));
    stage.pool.host(3).machine().disk().hangUntilMs(stage.world.nowMs() + HOUR_MS);
    stage.world.runForMs(10_000);
    plan(Action.STOP, StopRequest.of("m1"));
    stage.world.runForMs(15_000);

    assertThat(stage.submit(12, sleep("a", 1))).hasSize(12);
  }

  @Test
  void nothingWaitsBehindADrainThatCannotEnd() {
    form(peers(3, 1));
    plan(Action.RESTART, StopRequest.of("m2"));
    stage.pool.host(2).leave(() -> {});
    stage.world.runForMs(2_000);

    for (StopRequest request :
        List.of(StopRequest.of("m2"), StopRequest.of("m1"), StopRequest.ALL)) {
      assertThatThrownBy(() -> plan(Action.RESTART, request))
          .hasMessageContainingAll("m2", "systemctl restart");
    }
    Stage.assertFails(() -> plan(Action.STOP, StopRequest.of("m2")), ApiError.Code.CONFLICT);
    assertThat(stages()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineThatIsInstalledAnewHoldsUpNoOther(boolean renamed) {
    SimulatedHost host = formWithLast(true);
    plan(Action.STOP, StopRequest.of("m4"));
    stage.world.runForMs(20_000);
    host.machine().disk().wipe();
    host.takeNodeId(new NodeId(99));
    if (renamed) {
      host.takeOwnName();
    }
    stage.pool.start(host);
    stage.world.runForMs(5_000);
    if (renamed) {
      assertThat(stages()).containsExactly("away");
      plan(Action.CANCEL, StopRequest.of(host.machine().address().toString()));
    }
    assertThat(stages()).isEmpty();
  }

  private void form(Workload.Group... groups) {
    stage = new Stage(4, Map.of("a", lane(1)), groups);
  }

  private Stops plan(Action action, StopRequest request) {
    return stage.call((api, reply) -> api.planStops(action, request, reply));
  }

  private List<Peer> processes() {
    return stage.pool.hosts().stream().map(SimulatedHost::peer).toList();
  }

  private List<String> stages() {
    return stage.call(PoolApi::stops).stops().stream().map(Stops.Stop::stage).toList();
  }

  private void cutOffUntilRemoved(SimulatedHost host) {
    PeerId id = requireNonNull(host.peer()).id();
    stage.world.network().split(List.of(host.machine()));
    assertThat(stage.pool.await(() -> stage.view().member(id) == null, 60_000)).isTrue();
  }

  private SimulatedHost formWithLast(boolean workerOnly) {
    Workload.Group last = peers(1, 1, "last");
    form(peers(4, 1), workerOnly ? last.asWorkerOnly() : last);
    return stage.pool.host(4);
  }

  private Peers.Peer listed(SimulatedHost host) {
    return PeerNames.only(host.name(), stage.call(PoolApi::peers));
  }
}
