package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Explanation;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Result;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Crew;
import dev.allot.env.Envelope;
import dev.allot.env.Message;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.routing.RoutingMessage;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.OwnerMessage;
import dev.allot.task.TaskId;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One task on several machines. Three stable peers without slots serve three zones of workers. */
class GangStoriesTest {
  private Stage stage = stageOf(lane(1));

  private static Stage stageOf(Lanes.Node ofA) {
    return new Stage(
        2,
        Map.of("a", ofA, "b", lane(1), "c", lane(1)),
        peers(5, 0),
        zone("x"),
        zone("y"),
        zone("z"));
  }

  private static Workload.Group zone(String name) {
    return new Workload.Group(4, 4, List.of(), name).asWorkerOnly();
  }

  @Test
  void allMembersStartTogetherInOneZoneAndGiveOneResultAndOneCharge() {
    String id = submit(gang("a", 4, 5_000).slots(2));
    stage.world.runForMs(6_000);

    Result result = resultOf(stage.task(id));
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(result.chargedMs()).isEqualTo(4 * 2 * 5_000);
    assertThat(requireNonNull(result.host()).split(",", -1)).hasSize(4).doesNotHaveDuplicates();
    assertThat(members(id))
        .hasSize(4)
        .allMatch(run -> Math.abs(run.fromMs() - first(id).fromMs()) < 100);
    assertThat(zones(id)).hasSize(1);
    assertThat(stage.running()).isEmpty();
  }

  @Test
  void aGangSpansZonesOnlyIfNoneHasRoom() {
    List<String> ids = stage.submit(2, gang("a", 3, 60_000).slots(4).build());
    stage.world.runForMs(2_000);
    String inTheLastZone = submit(gang("a", 3, 60_000).slots(4));
    stage.world.runForMs(2_000);
    String inWhatIsLeft = submit(gang("a", 3, 60_000).slots(4));
    stage.world.runForMs(2_000);

    assertThat(List.of(ids.getFirst(), ids.getLast(), inTheLastZone))
        .allMatch(id -> zones(id).size() == 1);
    assertThat(zones(inWhatIsLeft)).hasSize(3);
  }

  @Test
  void sixtyFourMembersStartTogetherInOneZoneOfThree() {
    Workload.Group[] groups =
        Stream.concat(
                Stream.of(peers(5, 0)),
                Stream.of("x", "y", "z")
                    .map(name -> new Workload.Group(70, 4, List.of(), name).asWorkerOnly()))
            .toArray(Workload.Group[]::new);
    stage = new Stage(2, Map.of("a", lane(1)), groups);
    String id = submit(gang("a", 64, 1_000).exclusive(true));
    stage.world.runForMs(2_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(members(id)).hasSize(64).allMatch(run -> first(id).fromMs() - run.fromMs() < 100);
    assertThat(zones(id)).hasSize(1);
  }

  @Test
  void manyThatComeTogetherEachLieInOneZone() {
    List<String> ids = stage.submit(12, gang("a", 3, 60_000).build());
    stage.world.runForMs(2_000);

    assertThat(ids).allMatch(id -> members(id).size() == 3 && zones(id).size() == 1);
  }

  @Test
  void noneStartsWhileOneMemberNeverGetsItsOrders() {
    PeerId deaf = requireNonNull(stage.pool.hosts().getLast().peer()).id();
    stage
        .world
        .network()
        .lose(
            envelope ->
                envelope.to().equals(deaf)
                    && envelope.body() instanceof WorkerMessage.Orders orders
                    && !orders.assignments().isEmpty());
    String id = submit(gang("a", 12, 1_000).atMostOnce(true));
    stage.world.runForMs(20_000);
    assertThat(stage.runs(_ -> true)).isEmpty();

    stage.world.network().lose(_ -> false);
    stage.world.runForMs(10_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.task(id).attempts()).isOne();
  }

  @Test
  void aMemberThatIsSlowToStartCostsNoAttempt() {
    long untilMs = stage.world.nowMs() + 4_000;
    stage
        .world
        .network()
        .lose(
            envelope ->
                stage.world.nowMs() < untilMs
                    && unwrapped(envelope) instanceof OwnerMessage.Report report
                    && report.progress().stream().anyMatch(news -> news.startedAtMs() != 0));
    String id = submit(gang("a", 3, 1_000).atMostOnce(true));
    stage.world.runForMs(20_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.task(id).attempts()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void ifAMachineIsLostAllStopAndItRunsAgainWhole(int rank) {
    String id = submit(gang("a", 3, 40_000));
    stage.world.runForMs(5_000);
    Machine lost = member(id, rank).machine();
    lost.crash();
    stage.world.runForMs(70_000);

    assertThat(stage.task(id).attempts()).isEqualTo(2);
    assertThat(resultOf(stage.task(id)).chargedMs()).isEqualTo(3 * 40_000);
    List<Stage.Run> runs = members(id);
    assertThat(runs).hasSize(6);
    assertThat(runs.subList(0, 3))
        .allMatch(run -> run.machine().equals(lost) || run.toMs() <= runs.get(3).fromMs());
  }

  @Test
  void aCommandThatEndsAfterItsMemberWasLostGivesNoResult() {
    String again = submit(gang("a", 2, 3_000).slots(4));
    String once = submit(gang("b", 2, 3_000).slots(4).atMostOnce(true));
    stage.world.runForMs(2_000);
    member(again, 1).machine().crash();
    member(once, 1).machine().crash();
    stage.world.runForMs(30_000);

    assertThat(stage.task(again).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.task(again).attempts()).isEqualTo(2);
    assertThat(stage.task(once).state()).isEqualTo(Task.State.LOST);
    assertThat(resultOf(stage.task(once)).chargedMs()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void allStandStillWhileOneIsSilentAndGoOnWhenItIsBack(int rank) {
    String id = submit(gang("a", 3, 200_000).atMostOnce(true));
    stage.world.runForMs(100_000);
    Fabric.Split split = stage.world.network().split(List.of(member(id, rank).machine()));
    stage.world.runForMs(20_000);
    assertThat(stage.running()).isEmpty();
    assertThat(stage.why(id)).isEqualTo(Explanation.Cause.SUSPENDED);
    stage.replicas(requireNonNull(TaskId.parse(id)).shard()).getFirst().machine().pause();
    stage.world.runForMs(10_000);
    split.heal();
    stage.pool.hosts().forEach(host -> host.machine().resume());
    stage.world.runForMs(130_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(resultOf(stage.task(id)).chargedMs()).isEqualTo(3 * 200_000);
    assertThat(members(id)).hasSize(3);
  }

  @Test
  void soDoThoseOfOneThatIsNeverSuspendedForAnotherCause() {
    String id = submit(gang("a", 3, 200_000).suspend(false));
    stage.world.runForMs(100_000);
    Fabric.Split split = stage.world.network().split(List.of(member(id, 1).machine()));
    stage.world.runForMs(25_000);
    assertThat(stage.running()).isEmpty();

    split.heal();
    stage.world.runForMs(130_000);
    assertThat(resultOf(stage.task(id)).chargedMs()).isEqualTo(3 * 200_000);
  }

  @Test
  void aSilentMembersEscrowIsBackWithinAMinute() {
    String id = submit(gang("a", 3, 200_000).atMostOnce(true));
    stage.world.runForMs(100_000);
    stage.world.network().split(List.of(member(id, 1).machine()));
    stage.world.runForMs(50_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.LOST);
    assertThat(stage.<LedgerReport>call(PoolApi::ledger).holders())
        .noneMatch(holder -> holder.role().equals("worker"));
  }

  @Test
  void aGangIsListedOnEachOfItsMachinesAndNoOther() {
    String id = submit(gang("a", 3, 600_000));
    stage.world.runForMs(3_000);
    Task task = stage.task(id);

    assertThat(stage.pool.hosts())
        .filteredOn(host -> task.runsOn(requireNonNull(host.peer()).id().toString()))
        .map(SimulatedHost::machine)
        .containsExactlyInAnyOrderElementsOf(members(id).stream().map(Stage.Run::machine).toList());
  }

  @Test
  void aCancelEndsAllMembers() {
    String id = submit(gang("a", 5, 600_000));
    stage.world.runForMs(3_000);

    assertThat(stage.<Task>call((api, reply) -> api.cancel(id, reply)).state())
        .isEqualTo(Task.State.CANCELLED);
    assertThat(members(id)).hasSize(5).allMatch(run -> run.toMs() <= stage.world.nowMs());
  }

  @Test
  void aCancelChargesItsRunThoughAMemberIsSlowToEnd() {
    String id = submit(gang("a", 3, 600_000));
    stage.world.runForMs(10_000);
    PeerId slow = requireNonNull(stage.pool.host(member(id, 1).machine().index()).peer()).id();
    long untilMs = stage.world.nowMs() + 5_000;
    stage
        .world
        .network()
        .lose(
            envelope ->
                stage.world.nowMs() < untilMs
                    && envelope.from().equals(slow)
                    && unwrapped(envelope) instanceof OwnerMessage.Report report
                    && !report.outcomes().isEmpty());

    Result result = resultOf(stage.<Task>call((api, reply) -> api.cancel(id, reply)));
    assertThat(result.reason()).isEqualTo("cancelled while running");
    assertThat(result.chargedMs()).isBetween(3 * 9_000L, 3 * 11_000L);
  }

  @Test
  void aCancelDoesNotWaitForTheRemovalOfASilentMember() {
    String id = submit(gang("a", 3, 600_000));
    stage.world.runForMs(10_000);
    stage.world.network().split(List.of(member(id, 1).machine()));
    long askedAtMs = stage.world.nowMs();

    assertThat(stage.<Task>call((api, reply) -> api.cancel(id, reply)).state())
        .isEqualTo(Task.State.CANCELLED);
    assertThat(stage.world.nowMs() - askedAtMs).isLessThan(8_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoThatEachNeedMostOfAFullPoolStartOnceTheTasksInTheirWayHaveEnded(boolean ownersMove) {
    Random random = new Random(1);
    stage.submit(
        Stream.generate(() -> sleep("c", 1_000 + random.nextInt(59_000))).limit(2_000).toList());
    stage.world.runForMs(5_000);
    List<String> ids =
        List.of(
            submit(gang("a", 9, 10_000).exclusive(true)),
            submit(gang("b", 9, 10_000).exclusive(true)));
    for (SimulatedHost host : stage.pool.stableHosts()) {
      if (ownersMove) {
        host.machine().crash();
        stage.pool.start(host);
      }
      stage.world.runForMs(12_500);
    }
    assertThat(ids).anyMatch(id -> members(id).size() == 9);

    stage.world.runForMs(80_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aLaneOfWideTasksDoesNotKeepTheRoomThatIsGatheredForIt() {
    Random random = new Random(1);
    for (String lane : List.of("b", "c")) {
      stage.submit(
          Stream.generate(() -> sleep(lane, 5_000 + random.nextInt(55_000), 0, 2))
              .limit(500)
              .toList());
    }
    stage.world.runForMs(5_000);
    String id = submit(gang("a", 10, 600_000).exclusive(true));
    stage.world.runForMs(62_000);

    assertThat(members(id)).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void preemptibleBorrowersAreEvictedForItEachWhole(int machinesOfEach) {
    List<String> borrowers =
        stage.submit(
            12 / machinesOfEach,
            gang("b", machinesOfEach, 600_000).exclusive(true).preemptible(true).build());
    stage.world.runForMs(5_000);
    String id = submit(gang("a", 4, 10_000).exclusive(true));
    stage.world.runForMs(5_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.RUNNING);
    assertThat(stage.states(borrowers))
        .filteredOn(Task.State.WAITING::equals)
        .hasSize(4 / machinesOfEach);
    assertThat(stage.running()).hasSize(12);
  }

  @Test
  void aGangsMembersCountTogetherUnderACap() {
    stage = stageOf(new Lanes.Node(1.0, 10, null, null, null, null));
    String tooWide = submit(gang("a", 6, 1_000).slots(2));
    List<String> ids = stage.submit(4, gang("a", 3, 10_000).slots(2).build());
    stage.world.runForMs(25_000);
    assertThat(stage.running()).hasSize(3);

    stage.world.runForMs(20_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.why(tooWide)).isEqualTo(Explanation.Cause.CAPPED);
  }

  @Test
  void aGangThatNeedsMoreMachinesThanThereAreHoldsNoneAndSaysSo() {
    String id = submit(gang("a", 13, 1_000).exclusive(true));
    stage.submit(48, sleep("b", 60_000));
    stage.world.runForMs(5_000);

    assertThat(stage.running()).hasSize(48);
    assertThat(stage.<Explanation>call((api, reply) -> api.why(id, reply)).message())
        .contains("13 machines", "only 12");
  }

  @Test
  @Tag("sweep")
  void otherLanesKeepTheirSharesBesideABacklogOfGangsThatExceedItsOwn() {
    Random random = new Random(1);
    for (String lane : List.of("b", "c")) {
      stage.submit(
          Stream.generate(() -> sleep(lane, 10_000 + random.nextInt(40_000)))
              .limit(3_000)
              .toList());
    }
    stage.submit(40, gang("a", 8, 120_000).exclusive(true).build());
    stage.world.runForMs(3_000_000);

    assertThat(stage.slotsUsed(3_000_000, "b")).isGreaterThan(0.95 * 16);
    assertThat(stage.slotsUsed(3_000_000, "c")).isGreaterThan(0.95 * 16);
    assertThat(stage.slotsUsed(3_000_000, "a")).isGreaterThan(0.75 * 16);
  }

  @Test
  @ExpectedToFail("it is never parked, so its escrow must be back within a minute")
  void itOutlastsASilenceOfAMinuteAndAHalfAsASingleTaskDoes() {
    String id = submit(gang("a", 3, 200_000).atMostOnce(true));
    stage.world.runForMs(150_000);
    Fabric.Split split = stage.world.network().split(List.of(member(id, 1).machine()));
    stage.world.runForMs(90_000);
    split.heal();
    stage.world.runForMs(100_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  @ExpectedToFail("its steps cannot outlive their peer, so it is never kept")
  void aRestartOfOneOfItsPeersDoesNotWaitForIt() {
    stage.world.machines().forEach(machine -> machine.commands().keepsRuns = true);
    String id = submit(TaskRequest.builder("a").command(List.of("sleep", "600")).machines(3));
    stage.world.runForMs(100_000);
    SimulatedHost host = stage.pool.host(member(id, 1).machine().index());
    host.setServiceManager(() -> {});

    stage.<Stops>call(
        (api, reply) ->
            api.planStops(StopRequest.Action.RESTART, StopRequest.of(host.name()), reply));
    stage.world.runForMs(60_000);

    assertThat(host.machine().running()).isFalse();
  }

  @Test
  @ExpectedToFail("nothing tells which of its machines was at fault")
  void itsRetriesFindTheMachinesOnWhichItWorks() {
    stage = new Stage(1, Map.of("a", lane(1)), peers(3, 0), peers(2, 4), peers(2, 4, "scarce"));
    stage.pool.hosts().subList(3, 5).forEach(host -> host.machine().commands().setFailing(true));
    stage.submit(2, sleep("a", 600_000, 0, 3, "scarce"));
    stage.world.runForMs(1_000);

    String id =
        submit(TaskRequest.builder("a").command(List.of("sleep", "1")).machines(2).retries(5));
    stage.world.runForMs(60_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aLaneWithinItsShareStartsWhileThePoolIsGathered() {
    stage.submit(1, sleep("c", 3_600_000).toBuilder().suspend(false).build());
    stage.world.runForMs(1_000);
    submit(gang("a", 12, 1_000).exclusive(true));
    stage.world.runForMs(120_000);

    List<String> ids = stage.submit(4, sleep("b", 1_000));
    stage.world.runForMs(30_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void suchALaneCannotKeepItWaitingForEver() {
    stage.submit(1, sleep("c", 150_000).toBuilder().suspend(false).build());
    stage.world.runForMs(1_000);
    String id = submit(gang("a", 12, 1_000).exclusive(true));
    List<String> ids = new ArrayList<>();
    for (int second = 0; second < 200; second += 10) {
      stage.world.runForMs(10_000);
      ids.addAll(stage.submit(1, sleep("b", 25_000)));
    }
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(first(id).fromMs()).isGreaterThan(first(ids.get(13)).fromMs());
  }

  @Test
  void suchALaneStillStartsWhileItsOwnLongTaskIsInTheWay() {
    stage.submit(1, sleep("c", 100_000).toBuilder().suspend(false).build());
    stage.world.runForMs(1_000);
    submit(gang("a", 12, 1_000).exclusive(true));
    stage.world.runForMs(30_000);
    stage.submit(1, sleep("b", 3_600_000).toBuilder().suspend(false).build());
    stage.world.runForMs(120_000);

    List<String> ids = stage.submit(4, sleep("b", 1_000));
    stage.world.runForMs(30_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  @ExpectedToFail("to risk one more untimed task whenever it waits would keep it out for ever")
  void soItDoesIfThatTaskCameLateInALongWait() {
    stage.submit(1, sleep("c", 300_000).toBuilder().suspend(false).build());
    stage.world.runForMs(1_000);
    submit(gang("a", 12, 1_000).exclusive(true));
    stage.world.runForMs(290_000);
    stage.submit(1, sleep("b", 3_600_000).toBuilder().suspend(false).build());
    stage.world.runForMs(30_000);

    List<String> ids = stage.submit(4, sleep("b", 1_000));
    stage.world.runForMs(30_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aBorrowerWhoseLastJobWasBriefDoesNotPassIt() {
    stage.submit(100, sleep("b", 100));
    stage.world.runForMs(10_000);
    stage.submit(1, sleep("c", 60_000).toBuilder().suspend(false).build());
    stage.world.runForMs(20_000);
    String id = submit(gang("a", 12, 1_000).exclusive(true));
    stage.world.runForMs(5_000);
    stage.submit(100, sleep("b", 600_000));
    stage.world.runForMs(40_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void norCanItsTasksThatNobodyHasTimed() {
    stage.submit(1, sleep("c", 100_000).toBuilder().suspend(false).build());
    stage.world.runForMs(1_000);
    String id = submit(gang("a", 12, 1_000).exclusive(true));
    for (int size = 1; size <= 20; size++) {
      stage.submit(1, sleep("b", 100_000).toBuilder().memoryMb(size).build());
      stage.world.runForMs(20_000);
    }

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  private static Message unwrapped(Envelope envelope) {
    return envelope.body() instanceof RoutingMessage.Relay relay ? relay.body() : envelope.body();
  }

  private static TaskRequest.Builder gang(String lane, int machines, long sleepMs) {
    return sleep(lane, sleepMs).toBuilder().machines(machines);
  }

  private String submit(TaskRequest.Builder task) {
    return stage.submit(1, task.build()).getFirst();
  }

  private List<Stage.Run> members(String id) {
    return stage.runs(run -> Crew.taskIdIn(run.id()).equals(id));
  }

  private Stage.Run first(String id) {
    return member(id, 0);
  }

  private Stage.Run member(String id, int rank) {
    return stage.runs(run -> run.id().equals(Crew.runName(id, rank))).getFirst();
  }

  private Set<String> zones(String id) {
    return members(id).stream()
        .map(run -> stage.pool.host(run.machine().index()).group().zone())
        .collect(Collectors.toSet());
  }
}
