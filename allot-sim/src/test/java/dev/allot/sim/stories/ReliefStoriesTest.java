package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.view.Member;
import dev.allot.view.Relief;
import dev.allot.view.Relief.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A stable peer's duties follow its speed. All times are simulated. */
@Tag("sweep")
class ReliefStoriesTest {
  /** Enough of them for every peer to have work. */
  private static final Map<String, Lanes.Node> LANES =
      IntStream.range(0, 10).boxed().collect(Collectors.toMap(i -> "lane" + i, _ -> lane(1)));

  private final Stage stage = new Stage(24, LANES, peers(8, 4));
  private final SimulatedHost sick = stage.pool.host(3);

  @ParameterizedTest
  @EnumSource(names = {"STALLS", "DISK", "ROUND_TRIPS"})
  void aSlowPeerKeepsOnlyItsSeatsAndEarnsItsShardsBackOneAtATime(Cause cause) {
    long seats = seats();

    slowDown(sick.machine(), cause, 40);
    work(15_000, () -> false);

    assertThat(relieved()).containsExactly(id());
    assertThat(member().relief()).isEqualTo(new Relief(cause, 0, 0));
    assertThat(owned()).isZero();
    assertThat(seats()).isEqualTo(seats);
    assertThat(requireNonNull(sick.peer()).slow()).isTrue();
    assertThat(stage.call(PoolApi::status).troubles()).hasSize(1);
    assertThat(stage.call(PoolApi::status).troubles())
        .filteredOn(trouble -> Boolean.TRUE.equals(trouble.relieved()))
        .singleElement()
        .asString()
        .contains(member().host(), "is relieved", cause.symptom());

    slowDown(sick.machine(), cause, 0);
    List<Long> steps = new ArrayList<>();
    work(
        60_000,
        () -> {
          steps.add(owned());
          return !member().relieved();
        });

    assertThat(steps.stream().distinct()).containsExactly(0L, 1L, 2L, 3L);
    assertThat(stage.call(PoolApi::status).troubles()).isEmpty();
    assertThat(requireNonNull(sick.peer()).slow()).isFalse();
  }

  @Test
  void aPeerThatStallsOnlyUnderLoadWaitsTwiceAsLongAfterEachRelapse() {
    List<Long> restsMs = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      sick.machine().setStalls(40, 60);
      assertThat(work(20_000, () -> member().resting())).isLessThan(20_000);
      sick.machine().setStalls(0, 0);
      restsMs.add(work(60_000, () -> owned() > 0 && !member().resting()));
      assertThat(owned()).isOne();
    }

    assertThat(restsMs.get(0)).isBetween(10_000L, 15_000L);
    assertThat(restsMs.get(1)).isBetween(20_000L, 25_000L);
    assertThat(restsMs.get(2)).isBetween(40_000L, 45_000L);
  }

  @Test
  void aPeerThatFallsSilentAgainJustAfterItsProbationGetsOnlyOneShardAfterTheNext() {
    for (int round = 0; round < 2; round++) {
      sick.machine().pause();
      stage.world.afterMs(900, sick.machine()::resume);
      assertThat(work(2_000, () -> member().silent())).isLessThan(2_000);
      work(40_000, () -> !member().onProbation());
      work(2_000, () -> false);
    }

    assertThat(member().relief()).isEqualTo(new Relief(Cause.SILENCES, 0, 0));
    assertThat(owned()).isZero();
    work(15_000, () -> owned() > 0);
    assertThat(owned()).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"STALLS", "DISK", "ROUND_TRIPS"})
  void nobodyIsRelievedIfAllAreSlow(Cause cause) {
    stage.world.machines().forEach(machine -> slowDown(machine, cause, 40));

    assertThat(work(30_000, () -> !relieved().isEmpty())).isEqualTo(30_000);
  }

  @Test
  void aPeerThatIsLateFromItsOwnWorkKeepsItsDuties() {
    for (int ms = 0; ms < 30_000; ms += 100) {
      stage.world.afterMs(ms, () -> sick.machine().occupyMicros(40_000));
    }

    assertThat(work(30_000, () -> !relieved().isEmpty())).isEqualTo(30_000);
  }

  @Test
  void norDoSilencesThatItsOwnWorkExplainsCostItThem() {
    for (int round = 0; round < 2; round++) {
      sick.machine().occupyMicros(900_000);
      assertThat(work(2_000, () -> member().silent())).isLessThan(2_000);
      work(40_000, () -> !member().onProbation());
      work(2_000, () -> false);
    }

    assertThat(relieved()).isEmpty();
  }

  @Test
  void peersThatAllWaitForCoresKeepTheirDutiesThoughOneWaitsLongerAtATime() {
    stage.world.machines().forEach(machine -> machine.setCoreWaits(2, 8));
    sick.machine().setCoreWaits(40, 60);

    assertThat(work(30_000, () -> !relieved().isEmpty())).isEqualTo(30_000);
  }

  @Test
  void aPeerThatAloneWaitsForACoreIsRelieved() {
    sick.machine().setCoreWaits(40, 60);
    work(15_000, () -> false);

    assertThat(relieved()).containsExactly(id());
  }

  @Test
  void aPeerThatStallsWithCoresToSpareIsRelievedThoughTheOthersHaveNone() {
    stage.world.machines().forEach(machine -> machine.setCoreWaits(2, 8));
    sick.machine().setStalls(40, 60);
    work(15_000, () -> false);

    assertThat(relieved()).containsExactly(id());
  }

  @Test
  void atMostAQuarterAreRelieved() {
    stage.world.machines().subList(0, 3).forEach(machine -> machine.setStalls(40, 60));

    work(20_000, () -> false);

    assertThat(relieved()).hasSize(2);
  }

  private void slowDown(Machine machine, Cause cause, long ms) {
    switch (cause) {
      case STALLS, SILENCES -> machine.setStalls(ms, 60);
      case DISK -> machine.disk().setSlowMs(ms);
      case ROUND_TRIPS -> stage.world.network().setSlowSender(machine, ms, 0);
    }
  }

  /** Sends a trickle of tasks, and returns for how long. */
  private long work(long mostMs, BooleanSupplier done) {
    long ms = 0;
    for (; ms < mostMs && !done.getAsBoolean(); ms += 100) {
      List<TaskRequest> tasks =
          LANES.keySet().stream()
              .map(lane -> sleep(lane, 50).toBuilder().key("k" + stage.world.nowMs()).build())
              .toList();
      stage
          .pool
          .host(0)
          .<List<Submission>>call(
              (api, reply) -> api.submit(tasks, reply), Reply.of(_ -> {}, _ -> {}));
      stage.world.runForMs(100);
    }
    return ms;
  }

  private PeerId id() {
    return requireNonNull(sick.peer()).id();
  }

  private Member member() {
    return requireNonNull(stage.view().member(id()));
  }

  private List<PeerId> relieved() {
    return stage.view().members().stream().filter(Member::relieved).map(Member::id).toList();
  }

  private long owned() {
    return stage.view().shards().sets().stream().filter(set -> set.owner().equals(id())).count();
  }

  private long seats() {
    return stage.view().shards().sets().stream().filter(set -> set.seated(id())).count();
  }
}
