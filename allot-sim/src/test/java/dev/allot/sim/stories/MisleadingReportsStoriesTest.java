package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.OpenPart;
import dev.allot.api.PoolStatus;
import dev.allot.api.TaskRequest;
import dev.allot.api.Usage;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The figures and causes that the pool reports are true. */
class MisleadingReportsStoriesTest {
  /** It takes a shard that changes its owner, so three sets of peers are tried. */
  @Test
  @Tag("sweep")
  void noMoreSlotsAreDueThanThePoolHas() {
    for (int first = 2; first >= 0; first--) {
      Stage stage = new Stage(8, Map.of("a", lane(1)), peers(5, 4));
      stage.submit(1_500, Stage.sleep("a", 20_000));
      List<SimulatedHost> struck = stage.pool.hosts().subList(first, first + 3);
      for (SimulatedHost host : struck) {
        stage.world.runForMs(134_000);
        host.machine().crash();
      }
      stage.world.runForMs(300_000);
      struck.forEach(stage.pool::start);
      stage.world.runForMs(15_000);

      Usage usage = stage.call((api, reply) -> api.usage(900_000, 15, reply));
      assertThat(usage.lanes().getFirst().dueMs())
          .allSatisfy(dueMs -> assertThat(dueMs / usage.stepMs()).isLessThanOrEqualTo(21));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {7_000, 3_600_000})
  void aWorkerThatFallsSilentMakesNoLeapInWhatWasDue(long silentMs) {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(4, 8), peers(1, 4, "doomed"));
    stage.submit(4, Stage.sleep("a", 600_000, 0, 1, "doomed"));
    stage.submit(16, Stage.sleep("a", 600_000));
    stage.world.runForMs(120_000);
    stage.pool.host(4).machine().pause();
    stage.world.afterMs(silentMs, stage.pool.host(4).machine()::resume);
    stage.world.runForMs(50_000);

    Usage usage = stage.call((api, reply) -> api.usage(90_000, 9, reply));
    assertThat(usage.lanes().getFirst().dueMs().subList(0, 8))
        .allSatisfy(dueMs -> assertThat(1.0 * dueMs / usage.stepMs()).isBetween(15.0, 22.0));
  }

  @Test
  void norDoesAnOwnerThatComesBack() {
    Stage stage = new Stage(8, Map.of("a", lane(1)), peers(5, 4));
    stage.submit(20, Stage.sleep("a", 600_000));
    stage.world.runForMs(120_000);
    stage.pool.host(4).machine().pause();
    stage.world.afterMs(7_000, stage.pool.host(4).machine()::resume);
    stage.world.runForMs(60_000);

    Usage usage = stage.call((api, reply) -> api.usage(80_000, 8, reply));
    assertThat(usage.lanes().getFirst().dueMs())
        .allSatisfy(dueMs -> assertThat(1.0 * dueMs / usage.stepMs()).isBetween(15.0, 22.0));
  }

  @Test
  @Tag("sweep")
  @ExpectedToFail(
      value = "no decider counts what is due while most stable peers are down",
      withExceptions = AssertionError.class)
  void norDoesAnOutage() {
    Stage stage = new Stage(8, Map.of("a", lane(1)), peers(5, 0), peers(3, 8).asWorkerOnly());
    stage.submit(20, Stage.sleep("a", 600_000));
    stage.world.runForMs(60_000);
    stage.pool.hosts().subList(0, 3).forEach(host -> host.machine().crash());
    stage.world.runForMs(25_000);
    stage.pool.hosts().subList(0, 3).forEach(stage.pool::start);
    stage.world.runForMs(45_000);

    Usage usage = stage.call((api, reply) -> api.usage(90_000, 9, reply));
    assertThat(usage.lanes().getFirst().dueMs())
        .allSatisfy(dueMs -> assertThat(1.0 * dueMs / usage.stepMs()).isBetween(15.0, 22.0));
  }

  @Test
  void norDoesAPeerThatJoins() {
    Map<String, Lanes.Node> lanes =
        Stream.of("a", "b", "c", "d", "e", "f").collect(toMap(name -> name, _ -> lane(1)));
    Stage stage = new Stage(8, lanes, peers(4, 8));
    lanes.keySet().stream().sorted().forEach(name -> stage.submit(4, Stage.sleep(name, 600_000)));
    stage.world.runForMs(45_000);
    stage.pool.start(stage.pool.add(peers(1, 8)));
    stage.world.runForMs(75_000);

    Usage usage = stage.call((api, reply) -> api.usage(90_000, 9, reply));
    assertThat(usage.lanes())
        .flatExtracting(Usage.Lane::dueMs)
        .allSatisfy(dueMs -> assertThat(1.0 * dueMs / usage.stepMs()).isBetween(3.0, 5.0));
  }

  @Test
  void aPauseAMinuteAfterACrashIsNotDueTwice() {
    Stage stage =
        new Stage(
            2,
            Map.of("a", lane(1).withLostAfter("0")),
            peers(3, 8),
            peers(1, 16, "crashes").asWorkerOnly(),
            peers(1, 16, "pauses").asWorkerOnly());
    stage.submit(16, Stage.sleep("a", 600_000, 0, 1, "crashes"));
    stage.submit(2, Stage.sleep("a", 600_000, 0, 1, "pauses"));
    stage.world.runForMs(25_000);
    stage.pool.host(3).machine().crash();
    stage.world.runForMs(55_000);
    stage.pool.host(4).machine().pause();
    stage.world.afterMs(11_000, stage.pool.host(4).machine()::resume);
    stage.world.runForMs(31_000);

    Usage usage = stage.call((api, reply) -> api.usage(50_000, 5, reply));
    assertThat(usage.lanes().getFirst().dueMs())
        .allSatisfy(dueMs -> assertThat(1.0 * dueMs / usage.stepMs()).isLessThan(5.0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "20s"})
  void workThatWasLostWithItsPeerIsShownAsLost(String lostAfter) {
    Stage stage =
        new Stage(
            2, Map.of("a", lane(1).withLostAfter(lostAfter)), peers(4, 1), peers(1, 1, "doomed"));
    stage.submit(1, Stage.sleep("a", 600_000, 0, 1, "doomed"));
    stage.world.runForMs(65_000);
    stage.pool.host(4).machine().crash();
    stage.world.runForMs(40_000);

    Usage usage = stage.call((api, reply) -> api.usage(600_000, 60, reply));
    Usage.Lane lane = usage.lanes().getFirst();
    assertThat(lane.receivedMs().stream().mapToLong(ms -> ms).sum()).isLessThan(5_000);
    assertThat(lane.lostMs().stream().mapToLong(ms -> ms).sum()).isBetween(55_000L, 80_000L);
  }

  @Test
  void lostWorkEndsWithItsPeer() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(4, 1), peers(1, 1, "doomed"));
    stage.submit(1, Stage.sleep("a", 2_000, 0, 1, "doomed"));
    stage.world.runForMs(1_000);
    stage.pool.host(4).machine().crash();
    stage.world.runForMs(40_000);

    Usage usage = stage.call((api, reply) -> api.usage(600_000, 1, reply));
    assertThat(usage.lanes().getFirst().lostMs().getFirst()).isLessThanOrEqualTo(2_000);
  }

  @Test
  void soItDoesIfTheShardsOfItsTasksGetNewOwners() {
    Stage stage = new Stage(8, Map.of("a", lane(1)), peers(4, 1), peers(1, 4, "doomed"));
    stage.world.runForMs(1_500);
    stage.submit(4, Stage.sleep("a", 3_000, 0, 1, "doomed"));
    stage.world.runForMs(1_500);
    stage.pool.host(4).machine().crash();
    stage.world.runForMs(40_000);

    Usage usage = stage.call((api, reply) -> api.usage(600_000, 1, reply));

    assertThat(usage.lanes().getFirst().lostMs().getFirst()).isBetween(5_000L, 7_000L);
  }

  @Test
  void shardsThatAreOutOfReachAreNotSaidToServe() {
    Stage stage = new Stage(8, Map.of("a", lane(1)), peers(5, 4));
    for (SimulatedHost host : stage.pool.hosts().subList(2, 5)) {
      stage.world.runForMs(40_000);
      host.machine().crash();
    }

    for (int look = 0; look < 20; look++) {
      stage.world.runForMs(500);
      PoolStatus status = stage.call(PoolApi::status);
      if (status.shards().stream().allMatch(shard -> shard.serving())) {
        assertThat(String.join(" ", status.waitingFor())).doesNotContain("out of reach");
      }
    }
  }

  @Test
  @ExpectedToFail("N27: a part counts only what its own sender has brought")
  void tasksThatAnotherSenderBroughtAreNotMissing() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 4));
    List<TaskRequest> all =
        IntStream.range(0, 20).mapToObj(i -> inJob("a", "j").withKey("j:" + i)).toList();
    long rest = IntStream.range(10, 20).mapToLong(i -> OpenPart.digestOf("j:" + i)).sum();
    stage.send(all.subList(0, 10), new OpenPart("a", "j", "first", 10L, null, rest));

    stage.send(all.subList(10, 19));
    stage.world.runForMs(5_000);

    assertThat(PipelineStage.job(stage, "j").missing()).isEqualTo(1);
  }

  @Test
  void aPoolThatRanNothingHasSpentOnlyWhatARefillWroteOff() {
    Stage stage = new Stage(4, Map.of("a", lane(1)), peers(12, 1));
    int shard =
        IntStream.range(0, 4)
            .filter(each -> !stage.replicas(each).contains(stage.pool.host(0)))
            .findFirst()
            .orElseThrow();

    Disasters.prepare(stage, Disasters.Kind.REFILL, shard).run();
    stage.world.runForMs(20_000);

    LedgerReport ledger = stage.call(PoolApi::ledger);
    assertThat(ledger.writtenOffMs()).isPositive().isEqualTo(ledger.spentMs());
    assertThat(ledger.spentMs() + ledger.heldMs()).isEqualTo(ledger.mintedMs());
  }

  @Test
  void aWorkerThatRanThroughARefoundNamesTheCause() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 1), peers(1, 1).asWorkerOnly());
    for (SimulatedHost host : stage.pool.stableHosts()) {
      host.machine().crash();
      host.editFolder(state -> state.refounded("again"));
    }
    stage.pool.stableHosts().forEach(stage.pool::start);
    stage.world.runForMs(60_000);

    assertThat(stage.waitingFor(stage.pool.host(3))).contains("another pool");
  }
}
