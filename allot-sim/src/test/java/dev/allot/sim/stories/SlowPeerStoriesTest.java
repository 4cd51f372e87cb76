package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import dev.allot.view.View;
import dev.allot.workload.format.Workload;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A machine whose network is late and lossy, but never silent for long. */
class SlowPeerStoriesTest {
  private static final Map<String, Lanes.Node> LANES = Map.of("batch", lane(1), "quick", lane(1));

  @Test
  void peersThatDrainHandTheirCopiesToASlowPeerThatIsRelieved() {
    // A shard may be changing owners among the three just then, which takes a new term.
    assertThat(drainAllButThreeOnce(view -> view.members().stream().anyMatch(Member::resting)))
        .allMatch(set -> set.wholeTerm() > 0 && set.seats().size() == ReplicaSet.COPIES)
        .flatMap(ReplicaSet::everySeat)
        .allMatch(Seat::whole);
  }

  /** Answers the sets as the last one left. */
  private static List<ReplicaSet> drainAllButThreeOnce(Predicate<View> foundSlow) {
    Stage stage = new Stage(4, LANES, peers(6, 4));
    List<String> ids = stage.submit(500, sleep("batch", 10, 0, 1, "gpu"));
    List<SimulatedHost> staying = List.copyOf(stage.pool.hosts().subList(0, 3));
    List<SimulatedHost> leaving = List.copyOf(stage.pool.hosts().subList(3, 6));
    stage.world.network().setSlowSender(staying.getLast().machine(), 30, 0.1);
    assertThat(stage.world.runUntil(() -> foundSlow.test(stage.view()), 20_000)).isTrue();

    leaving.forEach(host -> host.leave(() -> host.machine().disk().wipe()));

    assertThat(stage.world.runUntil(() -> leaving.stream().anyMatch(h -> h.peer() == null), 60_000))
        .isTrue();
    while (leaving.stream().anyMatch(host -> host.peer() != null)) {
      assertEveryCopyIsWithAMember(stage);
      stage.world.runForMs(10);
    }
    assertEveryCopyIsWithAMember(stage);
    List<ReplicaSet> sets = stage.view().shards().sets();
    assertThat(stage.task(ids.getLast()).state()).isEqualTo(Task.State.WAITING);
    return sets;
  }

  private static void assertEveryCopyIsWithAMember(Stage stage) {
    assertThat(stage.world.nowMs()).isLessThan(120_000);
    assertThat(stage.view().shards().sets())
        .flatMap(ReplicaSet::everySeat)
        .allMatch(seat -> stage.view().member(seat.id()) != null);
  }

  @Test
  void aSlowPeerHoldsUpNoStartAfterFiveSecondsThoughItKeepsItsSeats() {
    Stage stage = new Stage(16, LANES, peers(8, 4));
    SimulatedHost sick = stage.pool.host(3);
    stage.submit(2_000, sleep("batch", 3_000));
    stage.world.runForMs(5_000);

    stage.world.network().setSlowSender(sick.machine(), 30, 0.1);
    stage.world.runForMs(5_000);

    assertThat(stage.pool.hosts())
        .filteredOn(host -> requireNonNull(host.peer()).slow())
        .containsExactly(sick);
    for (int task = 0; task < 100; task++) {
      long sentAtMs = stage.world.nowMs();
      String id = stage.submit(1, sleep("quick", 50)).getFirst();
      stage.world.runForMs(400);
      Stage.Run run = stage.runs(each -> each.id().equals(id)).getFirst();
      assertThat(run.fromMs() - sentAtMs).isLessThan(20);
      assertThat(run.machine()).isNotEqualTo(sick.machine());
      assertThat(stage.plainWorkers()).isEmpty();
    }
    assertThat(stage.running()).hasSizeGreaterThan(7 * 4);
    assertThat(stage.call(PoolApi::status).troubles())
        .singleElement()
        .matches(trouble -> trouble.host().equals(sick.machine().address().host()));

    stage.world.network().setSlowSender(sick.machine(), 0, 0);
    // It rests for 10 s, and then earns its two shards, 5 s each.
    stage.world.runForMs(30_000);
    assertThat(stage.call(PoolApi::status).troubles()).isEmpty();
  }

  @Test
  void ofTwoInFiveOneGivesUpItsSeatsTooSoThatThreeOfEachSetAreQuick() {
    Stage stage = new Stage(16, LANES, peers(5, 4));
    List<SimulatedHost> sick = List.of(stage.pool.host(0), stage.pool.host(3));
    stage.world.runForMs(10_000);

    sick.forEach(host -> stage.world.network().setSlowSender(host.machine(), 30, 0));
    stage.world.runForMs(10_000);

    for (int shard = 0; shard < 16; shard++) {
      List<SimulatedHost> replicas = stage.replicas(shard);
      assertThat(replicas.getFirst()).isNotIn(sick);
      assertThat(replicas).filteredOn(host -> !sick.contains(host)).hasSize(3);
    }
  }

  @Test
  void aDistantZoneKeepsItsCopies() {
    Stage stage =
        new Stage(16, LANES, peers(6, 4), new Workload.Group(1, 4, List.of(), "far away"));

    stage.world.network().setSlowSender(stage.pool.host(6).machine(), 30, 0);
    stage.world.runForMs(20_000);

    assertThat(stage.view().shards().sidelined()).isEmpty();
  }
}
