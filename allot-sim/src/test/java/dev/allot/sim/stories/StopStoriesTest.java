package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Task;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.view.AgreedView;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stopping peers in good order loses no result, and is as safe as cutting their power. */
class StopStoriesTest {
  private static final long GRACE_MS = 60_000;

  @ParameterizedTest
  @CsvSource({"3, 0", "5, 0", "9, 0", "3, 2000", "5, 2000", "9, 2000"})
  void whatEndsWithinTheGraceIsRecorded(int size, int apartMs) {
    Stage stage = new Stage(8, Map.of("a", lane(1)), peers(size - 1, 0), peers(1, 2));
    List<String> ids = stage.submit(4, sleep("a", 30_000).toBuilder().atMostOnce(true).build());
    stage.world.runForMs(1_000);

    for (SimulatedHost host : stage.pool.hosts()) {
      host.shutDown(GRACE_MS);
      stage.world.runForMs(apartMs);
    }

    assertThat(stage.pool.await(() -> running(stage) == 0, 45_000)).isTrue();
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(60_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.runs(_ -> true)).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 9})
  void aBusyPoolThatIsStoppedPeerAfterPeerLosesNoTask(int size) {
    Stage stage = new Stage(8, Map.of("a", lane(1)), peers(size, 2));
    List<String> ids = stage.submit(300, sleep("a", 3_000).toBuilder().atMostOnce(true).build());

    stage.pool.hosts().forEach(host -> stop(stage, host));
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(150_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  /** A power cut spares a quarter of the voters' disks, and a shard two. */
  @ParameterizedTest
  @CsvSource({
    "4, 1, 0",
    "7, 1, 0",
    "5, 1, 120000",
    "7, 1, 120000",
    "8, 2, 120000",
    "12, 2, 120000"
  })
  void thePoolComesBackWithoutTheDisksThatStoppedLast(int size, int lost, int apartMs) {
    Stage stage = new Stage(8, Map.of("a", lane(1)), peers(size, 2));
    List<String> ids = stage.submit(50, sleep("a", 1));
    stage.world.runForMs(5_000);

    for (SimulatedHost host : stage.pool.hosts()) {
      host.shutDown(GRACE_MS);
      stage.world.runForMs(apartMs);
    }
    stage.world.runForMs(GRACE_MS + 1_000);
    stage.pool.hosts().subList(size - lost, size).forEach(host -> host.machine().disk().wipe());
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(40_000);

    assertThat(stage.pool.hosts()).allMatch(SimulatedHost::ready);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void threeOfFiveWorkOnAndOneOfThemCanRestart() {
    Stage stage = new Stage(8, Map.of("a", lane(1)), peers(5, 2));
    List.of(4, 3, 2).forEach(index -> stop(stage, stage.pool.host(index)));
    stage.pool.start(stage.pool.host(2));
    stage.world.runForMs(15_000);

    List<String> ids = stage.submit(10, sleep("a", 1));
    stage.world.runForMs(1_000);

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.call(PoolApi::status).unavailable()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"8, 3, false", "8, 3, true", "4, 1, false", "5, 2, false"})
  void keptVotesDoNotHinderARestartOrANewDisk(int size, int stopped, boolean wiped) {
    Stage stage = new Stage(8, Map.of("a", lane(1)), peers(size, 2));
    stage.pool.hosts().subList(size - stopped, size).forEach(host -> stop(stage, host));
    SimulatedHost restarted = stage.pool.host(1);
    stop(stage, restarted);
    if (wiped) {
      restarted.machine().disk().wipe();
    }
    stage.world.runForMs(20_000);

    stage.pool.start(restarted);
    stage.world.runForMs(30_000);

    List<String> ids = stage.submit(10, sleep("a", 1));
    stage.world.runForMs(1_000);
    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void keptVotesDoNotHinderTheReplacementOfTwoDisks() {
    Stage stage = new Stage(8, Map.of("a", lane(1)), peers(8, 2));
    List<String> ids = stage.submit(10, sleep("a", 1));
    stage.pool.hosts().subList(6, 8).forEach(host -> stop(stage, host));
    List<SimulatedHost> lost = stage.pool.hosts().subList(1, 3);
    lost.forEach(host -> host.machine().crash());
    lost.forEach(host -> host.machine().disk().wipe());

    lost.forEach(stage.pool::start);
    stage.world.runForMs(30_000);

    assertThat(lost).allMatch(SimulatedHost::ready);
    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  /** Two voters of four cannot go on alone, as the other two may come back with an old disk. */
  @ParameterizedTest
  @CsvSource({"4, false", "5, false", "4, true", "5, true"})
  void theLastTwoMembersWaitForAStoppedPeerOrAnOperator(int size, boolean stoppedAreLost) {
    Stage stage = new Stage(8, Map.of("a", lane(1)), peers(size, 2));
    List<String> ids = stage.submit(10, sleep("a", 1));
    List<SimulatedHost> stopped = stage.pool.hosts().subList(3, size);
    SimulatedHost replaced = stage.pool.host(1);
    stopped.forEach(host -> stop(stage, host));
    stop(stage, replaced);
    replaced.machine().disk().wipe();
    stage.pool.start(replaced);
    stage.world.runForMs(30_000);
    assertThat(List.of(stage.pool.host(0), replaced))
        .map(stage::waitingFor)
        .allMatch(status -> status.contains("Start the peers at"))
        .allMatch(status -> status.contains("allot recover"));

    if (stoppedAreLost) {
      stage.<String>call((api, reply) -> api.forceRecovery(null, true, reply));
    } else {
      stopped.forEach(stage.pool::start);
    }
    stage.world.runForMs(30_000);

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aStoppedPeerLosesItsVoteToANewcomer() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(4, 1));
    stop(stage, stage.pool.host(3));
    assertThat(((AgreedView) stage.view()).stoppedVoters()).hasSize(1);

    stage.pool.start(stage.pool.add(peers(1, 1)));
    stage.world.runForMs(5_000);

    assertThat(((AgreedView) stage.view()).stoppedVoters()).isEmpty();
  }

  private static void stop(Stage stage, SimulatedHost host) {
    host.shutDown(GRACE_MS);
    assertThat(stage.pool.await(() -> !host.machine().running(), GRACE_MS / 2)).isTrue();
  }

  private static long running(Stage stage) {
    return stage.pool.hosts().stream().filter(host -> host.machine().running()).count();
  }
}
