package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.ApiError;
import dev.allot.api.Charges;
import dev.allot.api.Lanes;
import dev.allot.api.Peers;
import dev.allot.api.TaskRequest;
import dev.allot.api.Usage;
import dev.allot.env.PeerId;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reports of usage and charges, after failures of tasks and of peers. */
class SumsStoriesTest {
  @Test
  void cpuTimeCoversEveryAttemptThatIsCharged() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 4));
    stage.world.machines().forEach(machine -> machine.commands().cpuMs = 1_000);

    stage.submit(1, TaskRequest.builder("a").command(List.of("false")).retries(3).build());
    stage.world.runForMs(20_000);

    assertThat(charges(stage).rows()).map(Charges.Row::cpuMs).containsExactly(4_000L);
  }

  @Test
  void chargesNameAShardThatWaitsForDisksBeforeAClientGivesUp() {
    Stage stage = new Stage(16, Map.of("a", lane(1)), peers(16, 4));
    PeerId asked = requireNonNull(stage.pool.host(0).peer()).id();
    ReplicaSet lost =
        stage.view().shards().sets().stream()
            .filter(set -> !set.seated(asked))
            .findFirst()
            .orElseThrow();
    int shard = stage.view().shards().sets().indexOf(lost);
    stage
        .world
        .network()
        .split(
            lost.seats().stream()
                .map(seat -> requireNonNull(stage.world.machineAt(seat.address())))
                .toList());
    stage.world.runForMs(30_000);
    long askedAtMs = stage.world.nowMs();

    assertThat(charges(stage).unreachableShards()).contains(shard);
    assertThat(stage.world.nowMs() - askedAtMs).isLessThan(1_000);
  }

  @Test
  void noStepOfUsageIsNegativeOrAboveThePoolsSlots() {
    Stage stage = new Stage(4, Map.of("a", lane(1)), peers(5, 4));
    stage.submit(100, sleep("a", 600_000));
    stage.world.runForMs(90_000);
    stage.pool.host(3).machine().crash();
    stage.pool.host(4).machine().crash();
    stage.world.runForMs(45_000);

    Usage usage = stage.call((api, reply) -> api.usage(140_000, 14, reply));

    assertThat(usage.lanes().getFirst().receivedMs())
        .allSatisfy(ms -> assertThat(ms).isBetween(0L, 210_000L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aLostRunIsTakenOutOfTheStepsInWhichItRan(int lost) {
    assertTakenOut(lost, "0");
    assertTakenOut(lost, "20s");
  }

  private static void assertTakenOut(int lost, String lostAfter) {
    Stage stage = new Stage(2, Map.of("a", lane(1).withLostAfter(lostAfter)), peers(6, 4));
    stage.submit(24, sleep("a", 3_600_000));
    stage.world.runForMs(200_000);
    stage.pool.host(lost).machine().crash();
    stage.world.runForMs(60_000);

    Usage usage =
        stage.call(stage.pool.host((lost + 1) % 6), (api, reply) -> api.usage(240_000, 12, reply));

    assertThat(usage.lanes().getFirst().receivedMs())
        .allSatisfy(ms -> assertThat(ms).isBetween(380_000L, 420_000L));
  }

  @Test
  void workBeforeARestartIsFiledUnderItsOwnTime() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 4));
    stage.submit(1, sleep("a", 50));
    stage.world.runForMs(600_000);
    stage.submit(10, sleep("a", 1_000));
    stage.world.runForMs(1_500);
    stage.world.machines().forEach(Machine::crash);
    stage.world.runForMs(900_000);
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);

    Usage usage = stage.call((api, reply) -> api.usage(1_800_000, 5, reply));

    assertThat(usage.lanes().getFirst().receivedMs()).containsExactly(50L, 0L, 10_000L, 0L, 0L);
  }

  @Test
  void nothingIsDueOrReceivedWhileThePoolIsDownForAMinute() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(4, 2));
    stage.submit(1_000, sleep("a", 2_000));
    stage.world.runForMs(35_000);
    stage.world.machines().forEach(Machine::crash);
    stage.world.runForMs(60_000);
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(45_000);

    Usage.Lane lane =
        stage.<Usage>call((api, reply) -> api.usage(90_000, 2, reply)).lanes().getFirst();

    assertThat(lane.dueMs().getFirst()).isZero();
    assertThat(lane.receivedMs().getFirst()).isZero();
    assertThat(lane.receivedMs().getLast()).isPositive();
  }

  @Test
  void aNewOwnerLosesNoDues() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 0), peers(3, 4));
    stage.submit(12, sleep("a", 120_000));
    for (int restart = 0; restart < 3; restart++) {
      stage.world.runForMs(27_000);
      SimulatedHost owner = stage.replicas(0).getFirst();
      owner.machine().crash();
      stage.pool.start(owner);
    }
    stage.world.runForMs(200_000);

    Usage.Lane lane =
        stage.<Usage>call((api, reply) -> api.usage(600_000, 1, reply)).lanes().getFirst();

    assertThat(lane.dueMs().getFirst()).isGreaterThan(lane.receivedMs().getFirst() * 98 / 100);
  }

  @Test
  void samplesFromWhenAllClocksWereAheadSpoilNothingOnceThatDateComes() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 4));
    stage.submit(12, sleep("a", 3_600_000));
    stage.world.machines().forEach(machine -> machine.moveWallClockMs(303_000));
    stage.world.runForMs(45_000);
    stage.world.machines().forEach(machine -> machine.moveWallClockMs(-303_000));
    stage.world.runForMs(400_000);

    Usage usage = stage.call((api, reply) -> api.usage(200_000, 20, reply));

    assertThat(usage.lanes().getFirst().receivedMs())
        .allSatisfy(ms -> assertThat(ms).isBetween(115_000L, 125_000L));
  }

  @Test
  void aTeamKeepsTheChargesOfChildrenThatItGaveUp() {
    Stage stage = new Stage(1, Map.of("t", Lanes.Node.group(1, Map.of("x", lane(1)))), peers(3, 4));
    stage.submit(3, sleep("t/x", 10));
    stage.world.runForMs(1_000);
    stage.<Lanes>call(
        (api, reply) -> api.setLanes(new Lanes(Map.of("t", lane(1)), "10s"), true, reply));
    stage.world.runForMs(200_000);
    assertThat(stage.view().poolConfig().lanes().leaf("t/x")).isNull();
    assertThat(chargesOf(stage, "t").rows()).map(Charges.Row::tasks).containsExactly(3L);

    stage.forceLanes(Map.of("other", lane(1)));
    stage.forceLanes(Map.of("t", lane(1)));

    assertThat(chargesOf(stage, "t").rows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 100})
  void whatRunsOnCordonedPeersIsDueToo(int tasks) {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(4, 4));
    stage.submit(tasks, sleep("a", 3_600_000));
    stage.world.runForMs(10_000);
    for (Member peer : stage.view().members().stream().limit(3).toList()) {
      stage.<List<Peers.Peer>>call((api, reply) -> api.cordon(peer.id().toString(), true, reply));
    }
    stage.world.runForMs(120_000);

    Usage.Lane lane =
        stage.<Usage>call((api, reply) -> api.usage(60_000, 1, reply)).lanes().getFirst();

    assertThat(lane.dueMs().getFirst())
        .isCloseTo(lane.receivedMs().getFirst(), withinPercentage(5));
  }

  @Test
  void resultsExpireThoughAnIdleShardOftenChangesOwner() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 4));
    stage.<Lanes>call(
        (api, reply) -> api.setLanes(new Lanes(Map.of("a", lane(1)), "1h"), true, reply));
    String id = stage.submit(1, sleep("a", 10)).getFirst();

    for (int restart = 0; restart < 45; restart++) {
      stage.world.runForMs(170_000);
      stage.world.machines().forEach(Machine::crash);
      stage.pool.hosts().forEach(stage.pool::start);
    }
    stage.world.runForMs(30_000);

    Stage.assertFails(() -> stage.task(id), ApiError.Code.NOT_FOUND);
  }

  private static Charges chargesOf(Stage stage, String lane) {
    return stage.call((api, reply) -> api.charges(lane, Charges.By.LANE, 0, Long.MAX_VALUE, reply));
  }

  private static Charges charges(Stage stage) {
    return stage.call((api, reply) -> api.charges(null, Charges.By.LANE, 0, Long.MAX_VALUE, reply));
  }
}
