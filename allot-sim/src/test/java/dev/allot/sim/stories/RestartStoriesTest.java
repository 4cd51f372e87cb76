package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.allot.api.StopRequest;
import dev.allot.api.StopRequest.Action;
import dev.allot.api.Stops;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.PoolApi;
import dev.allot.peer.Peer;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.view.PlannedStop;
import dev.allot.workload.format.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Peers stop when the pool grants them leave, so that no task is killed and none is refused. */
class RestartStoriesTest {
  private static final long ROLL_MS = 600_000;

  @ParameterizedTest
  @CsvSource({"4, 0, 0, 10", "5, 0, 12, 25", "9, 3, 0, 100", "24, 3, 0, 100", "20, 0, 0, 100"})
  @Tag("sweep")
  void aRollKillsAndRefusesNothing(int stable, int zones, int workers, int percent) {
    Stage stage = poolOf(stable, zones, workers);
    List<Peer> before = processes(stage);
    List<String> ids = new ArrayList<>(stage.submit(stable + workers, once(20_000)));

    plan(stage, Action.RESTART, StopRequest.ALL.withPercent(percent));
    for (long endMs = stage.world.nowMs() + ROLL_MS; !stops(stage).stops().isEmpty(); ) {
      assertThat(stage.world.nowMs()).isLessThan(endMs);
      ids.add(submitOne(stage));
      stage.world.runForMs(500);
    }

    stage.world.runForMs(30_000);
    assertThat(processes(stage)).doesNotContainNull().doesNotContainAnyElementsOf(before);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.runs(_ -> true)).hasSameSizeAs(ids);
  }

  @Test
  void aPoolOfThreeRollsWithoutKillingATask() {
    Stage stage = poolOf(3, 0, 0);
    List<Peer> before = processes(stage);
    List<String> ids = stage.submit(30, once(8_000));

    plan(stage, Action.RESTART, StopRequest.ALL);
    stage.world.runForMs(150_000);

    assertThat(processes(stage)).doesNotContainNull().doesNotContainAnyElementsOf(before);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void peersThatStayDownLeaveEnoughForAZoneToFail() {
    Stage stage = poolOf(24, 3, 0);
    stage.pool.hosts().forEach(host -> host.setServiceManager(() -> {}));

    plan(stage, Action.RESTART, StopRequest.ALL.withPercent(100));
    stage.world.runForMs(60_000);
    assertThat(down(stage)).hasSizeGreaterThan(1);
    stage.pool.hosts().subList(0, 8).forEach(host -> host.machine().powerOff());
    stage.world.runForMs(10_000);

    submitOne(stage);
  }

  @Test
  void peersThatNeverReturnHaltTheRollAndAreNamed() {
    Stage stage = poolOf(5, 0, 15);
    List<SimulatedHost> workers = stage.pool.hosts().subList(5, 20);
    workers.forEach(host -> host.setServiceManager(() -> {}));

    plan(stage, Action.RESTART, naming(workers));
    stage.world.runForMs(140_000);

    List<SimulatedHost> lost = down(stage);
    assertThat(lost).hasSize(2);
    assertThat(stops(stage).stuck()).isTrue();
    assertThat(stage.waitingFor(stage.pool.host(0)))
        .contains(lost.getFirst().name(), lost.getLast().name(), "did not come back");

    workers.forEach(host -> host.setServiceManager(() -> stage.pool.start(host)));
    plan(stage, Action.CANCEL, naming(lost));
    stage.world.runForMs(90_000);
    assertThat(stops(stage).stops()).isEmpty();
    assertThat(stage.call(PoolApi::peers).gone()).isEmpty();
  }

  @Test
  void scarcePeersDoNotAllGoAtOnce() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(5, 20), group(4, "", true, "gpu"));

    plan(stage, Action.RESTART, naming(stage.pool.hosts().subList(5, 9)));

    assertThat(stages(stage)).containsExactlyInAnyOrder("finishing", "queued", "queued", "queued");
  }

  @Test
  void aTurnOutlastsTheProposer() {
    Stage stage = poolOf(7, 0, 0);
    stage.submit(14, sleep("a", 30_000));
    Machine proposer =
        requireNonNull(stage.world.machineAt(stage.view().voters().getFirst().address()));
    List<SimulatedHost> others =
        stage.pool.hosts().stream().filter(host -> !host.machine().equals(proposer)).toList();
    List<Stops.Stop> before = plan(stage, Action.STOP, naming(others)).stops();

    proposer.powerOff();
    stage.world.runForMs(20_000);
    assertThat(stops(stage).stops()).isEqualTo(before);

    stage.world.runForMs(60_000);
    assertThat(stages(stage)).containsOnlyOnce("away").containsOnly("away", "queued");
  }

  /** Another peer dies at the moment when this one reaches that stage. */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "FINISHING", "GRANTED"})
  void aPeerThatThePoolNeedsStays(PlannedStop.Stage moment) {
    Stage stage = poolOf(4, 0, 0);
    SimulatedHost dead = stage.pool.host(3);
    Peer leaver = requireNonNull(stage.pool.host(2).peer());
    if (moment == PlannedStop.Stage.NONE) {
      dead.machine().powerOff();
      stage.world.runForMs(20_000);
    }

    plan(stage, Action.STOP, naming(List.of(stage.pool.host(2))));
    if (moment != PlannedStop.Stage.NONE) {
      assertThat(stage.world.runUntil(() -> stageOf(leaver) == moment, 10_000)).isTrue();
      dead.machine().powerOff();
    }
    stage.world.runForMs(60_000);

    assertThat(down(stage)).containsExactly(dead);
    submitOne(stage);
    assertThat(stops(stage).heldBy()).singleElement().asString().contains(dead.name());
    stage.pool.start(dead);
    stage.world.runForMs(20_000);
    assertThat(down(stage)).containsExactly(stage.pool.host(2));
  }

  @Test
  void aPeerThatIsRemovedWhileItWaitsAsksAgain() {
    Stage stage = poolOf(5, 0, 0);
    stage.submit(10, sleep("a", 20_000));
    List<Peer> before = processes(stage);
    plan(stage, Action.RESTART, StopRequest.ALL);
    stage.world.runForMs(2_000);

    stage.pool.host(4).machine().pause();
    stage.world.runForMs(50_000);
    stage.pool.host(4).machine().resume();
    awaitRestartOf(stage, before);

    assertThat(processes(stage)).doesNotContainNull().doesNotContainAnyElementsOf(before);
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "4, 0", "4, 1"})
  void aStoppedPeerSaysItselfThatItHasLeft(int stable, int workers) {
    Stage stage = poolOf(stable, 0, workers);
    SimulatedHost host = stage.pool.hosts().getLast();
    Stops.Stop stop = plan(stage, Action.STOP, naming(List.of(host))).stops().getFirst();

    stage.world.runForMs(9_000);

    Stops said = stage.call(host, (api, reply) -> api.stopOf(stop.disk(), reply));
    assertThat(said.stops()).singleElement().matches(Stops.Stop::hasLeft);
  }

  @Test
  void aPeerThatIsBackProvesItselfBeforeItOwnsAShardOrTheNextGoes() {
    Stage stage = poolOf(5, 0, 0);
    List<Peer> before = processes(stage);

    plan(stage, Action.RESTART, StopRequest.ALL);
    stage.world.runForMs(35_000);

    List<Peer> back = processes(stage).stream().filter(peer -> !before.contains(peer)).toList();
    assertThat(back).hasSize(1);
    assertThat(requireNonNull(back.getFirst().view()).shards().sets())
        .noneMatch(set -> set.owner().equals(back.getFirst().id()));
  }

  @Test
  void aRequestThatIsSentAgainRestartsNobodyTwice() {
    Stage stage = poolOf(4, 0, 0);
    StopRequest request = StopRequest.ALL.asOf(stops(stage).epoch());
    List<Peer> before = processes(stage);
    plan(stage, Action.RESTART, request);
    awaitRestartOf(stage, before);

    assertThat(plan(stage, Action.RESTART, request).stops()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTART", "STOP"})
  void peersWorkAgainWhenItIsCalledOff(Action action) {
    Stage stage = poolOf(4, 0, 2);
    stage.submit(12, sleep("a", 20_000));
    stage.world.runForMs(2_000);
    List<Peer> before = processes(stage);
    plan(stage, action, StopRequest.ALL);
    stage.world.runForMs(10_000);

    assertThat(plan(stage, Action.CANCEL, StopRequest.ALL).stops()).isEmpty();
    stage.submit(12, sleep("a", 60_000));
    stage.world.runForMs(30_000);

    assertThat(stage.running()).hasSize(12);
    assertThat(processes(stage)).isEqualTo(before);
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTART", "STOP"})
  void tasksThatOutlastTheWaitRunAgain(Action action) {
    Stage stage = poolOf(4, 0, 0);
    List<Peer> before = processes(stage);
    List<String> ids = stage.submit(8, sleep("a", 3_600_000));

    plan(stage, action, StopRequest.ALL.withTaskWait(Duration.ofSeconds(10)));
    awaitRestartOf(stage, before);
    down(stage).forEach(stage.pool::start);
    stage.world.runForMs(30_000);

    assertThat(processes(stage)).doesNotContainAnyElementsOf(before);
    assertThat(stage.states(ids)).containsOnly(Task.State.RUNNING);
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTART", "STOP"})
  void tasksThatEndWithinTheWaitRunOnce(Action action) {
    Stage stage = poolOf(4, 0, 0);
    List<Peer> before = processes(stage);
    List<String> ids = stage.submit(8, sleep("a", 110_000));
    stage.world.runForMs(1_000);
    assertThat(stage.running()).hasSameSizeAs(ids);

    plan(stage, action, StopRequest.ALL.withTaskWait(Duration.ofMinutes(2)));
    awaitRestartOf(stage, before);
    down(stage).forEach(stage.pool::start);
    stage.world.runForMs(30_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.runs(_ -> true)).hasSameSizeAs(ids);
  }

  /** A power cut spares a quarter of the voters' disks. */
  @ParameterizedTest
  @CsvSource({"3, 0, ''", "5, 6, 4", "12, 0, 6 10 11"})
  void aStoppedPoolComesBackAsAfterAPowerCut(int stable, int workers, String wiped) {
    Stage stage = poolOf(stable, 0, workers);
    List<String> ids = stage.submit(4 * (stable + workers), once(20_000));

    plan(stage, Action.STOP, StopRequest.ALL);
    stage.world.runForMs(30_000);
    assertThat(down(stage)).isEqualTo(stage.pool.hosts());
    for (String index : Splitter.on(' ').omitEmptyStrings().split(wiped)) {
      stage.pool.host(Integer.parseInt(index)).machine().disk().wipe();
    }
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(40_000);

    assertThat(stage.pool.hosts()).allMatch(SimulatedHost::ready);
    assertThat(stops(stage).stops()).isEmpty();
    stage.world.runForMs(30_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aPeerThatWasCutOffFromTheRequestRestartsToo() {
    Stage stage = poolOf(5, 0, 0);
    SimulatedHost cutOff = stage.pool.host(4);
    Peer before = cutOff.peer();
    stage.world.network().split(List.of(cutOff.machine()));

    plan(stage, Action.RESTART, naming(List.of(cutOff)));
    stage.world.runForMs(60_000);
    stage.world.network().heal();
    stage.world.runForMs(60_000);

    assertThat(cutOff.peer()).isNotSameAs(before);
  }

  /** Its first view ends the stop, in the seconds for which the others still answer. */
  @Test
  void peersThatAgreedToStopStartNothingThoughOneIsBackEarly() {
    Stage stage = poolOf(4, 0, 0);
    Peer first = requireNonNull(stage.pool.host(0).peer());
    List<String> ids = stage.submit(16, once(10_000));
    plan(stage, Action.STOP, StopRequest.ALL);
    assertThat(stage.world.runUntil(() -> stageOf(first) == PlannedStop.Stage.GRANTED, 30_000))
        .isTrue();

    stage.world.runForMs(100);
    Machine proposer =
        requireNonNull(stage.world.machineAt(stage.view().voters().getFirst().address()));
    proposer.crash();
    stage.pool.start(stage.pool.host(proposer.index()));
    long backAtMs = stage.world.nowMs();
    stage.world.runForMs(10_000);

    assertThat(down(stage)).hasSize(3);
    assertThat(stage.runs(run -> run.fromMs() > backAtMs && !run.machine().running())).isEmpty();
    down(stage).forEach(stage.pool::start);
    stage.world.runForMs(60_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  private static void awaitRestartOf(Stage stage, List<Peer> before) {
    assertThat(
            stage.pool.await(() -> processes(stage).stream().noneMatch(before::contains), 300_000))
        .isTrue();
    stage.world.runForMs(15_000);
  }

  private static Stage poolOf(int stable, int zones, int workers) {
    List<Workload.Group> groups = new ArrayList<>();
    for (int zone = 0; zone < zones; zone++) {
      groups.add(group(stable / zones, "z" + zone, false));
    }
    if (zones == 0) {
      groups.add(peers(stable, 2));
    }
    if (workers > 0) {
      groups.add(group(workers, "", true));
    }
    return new Stage(8, Map.of("a", lane(1)), groups.toArray(Workload.Group[]::new));
  }

  private static Workload.Group group(
      int count, String zone, boolean workerOnly, String... labels) {
    return new Workload.Group(count, 2, List.of(labels), zone, null, 0, Map.of(), workerOnly);
  }

  private static TaskRequest once(long sleepMs) {
    return sleep("a", sleepMs).toBuilder().atMostOnce(true).build();
  }

  private static StopRequest naming(List<SimulatedHost> hosts) {
    return StopRequest.of(hosts.stream().map(SimulatedHost::name).toArray(String[]::new));
  }

  /** One that a load balancer would choose, or any member while all are about to stop. */
  private static SimulatedHost door(Stage stage) {
    return stage.pool.stableHosts().stream()
        .filter(SimulatedHost::ready)
        .min(Comparator.comparing(host -> stageOf(requireNonNull(host.peer()))))
        .orElseThrow();
  }

  private static PlannedStop.Stage stageOf(Peer peer) {
    return requireNonNull(requireNonNull(peer.view()).member(peer.id())).plannedStop().stage();
  }

  private static String submitOne(Stage stage) {
    List<TaskRequest> task = List.of(once(100).withKey("at" + stage.world.nowMicros()));
    List<Submission> answers = stage.call(door(stage), (api, reply) -> api.submit(task, reply));
    assertThat(answers.getFirst().status()).isEqualTo(Submission.Status.ACCEPTED);
    return requireNonNull(answers.getFirst().id());
  }

  private static Stops plan(Stage stage, Action action, StopRequest request) {
    return stage.call(door(stage), (api, reply) -> api.planStops(action, request, reply));
  }

  private static Stops stops(Stage stage) {
    return stage.call(door(stage), PoolApi::stops);
  }

  private static List<String> stages(Stage stage) {
    return stops(stage).stops().stream().map(Stops.Stop::stage).toList();
  }

  private static List<Peer> processes(Stage stage) {
    return stage.pool.hosts().stream().map(SimulatedHost::peer).toList();
  }

  private static List<SimulatedHost> down(Stage stage) {
    return stage.pool.hosts().stream().filter(host -> !host.machine().running()).toList();
  }
}
