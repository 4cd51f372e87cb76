package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.Task;
import dev.allot.env.Room;
import dev.allot.gateway.PoolApi;
import dev.allot.peer.Peer;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.view.Member;
import dev.allot.workload.format.Workload;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordinary work on a pool's machines does not stop it, and the status names what would. */
class RepairStoriesTest {
  private static final long GRACE_MS = 60_000;

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "7, false", "7, true"})
  void aMachineThatIsShutDownLeavesItsVoteToItsSuccessor(int size, boolean stillRuns) {
    Stage stage = poolOf(peers(size, 1));
    stage.submit(size, sleep("a", 10_000));
    stage.world.runForMs(1_000);
    SimulatedHost replaced = stage.pool.host(1);
    replaced.shutDown(GRACE_MS);
    stage.world.runForMs(1_000);
    if (!stillRuns) {
      awaitExit(stage, replaced);
    }
    addPeer(stage);
    stage.world.runForMs(40_000);
    stage.pool.retire(replaced);

    assertThat(stage.view().voters()).hasSize(size);

    stage.pool.retire(stage.pool.host(2));
    addPeer(stage);
    stage.world.runForMs(30_000);
    assertWorks(stage);
  }

  @ParameterizedTest
  @EnumSource(names = {"STOP", "RESTART"})
  void noLeaveIsGivenThatTheVotesOfStoppedPeersWouldMakeAHalt(StopRequest.Action action) {
    Stage stage = poolOf(peers(8, 1));
    shutDown(stage, 5, 6, 7);
    SimulatedHost fifth = stage.pool.host(4);
    Peer before = fifth.peer();
    stage.<Stops>call((api, reply) -> api.planStops(action, StopRequest.of("m4"), reply));
    stage.world.runForMs(40_000);
    assertThat(fifth.peer()).isSameAs(before);
    assertWorks(stage);

    String disk = Member.diskName(stage.view().stoppedVoters().getFirst().disk());
    assertThat(stage.call(PoolApi::stops).heldBy())
        .singleElement()
        .asString()
        .contains("allot forget " + disk);
    stage.<Boolean>call((api, reply) -> api.forget(disk, reply));
    stage.world.runForMs(20_000);
    assertThat(fifth.peer()).isNotSameAs(before);
    assertWorks(stage);
  }

  @Test
  void theRisksCountNoStoppedPeerAsOneThatWouldBeLeft() {
    Stage stage = poolOf(zone(3, "east"), zone(3, "west"), zone(2, "north"));
    assertThat(stage.call(PoolApi::status).risks()).isEmpty();
    shutDown(stage, 6, 7);
    assertThat(String.join(" ", stage.call(PoolApi::status).risks()))
        .contains("zone east", "zone west", "m6", "m7", "allot forget");
  }

  @Test
  void theStatusNamesAVoteThatLeavesThreePeersNoneToSpare() {
    Stage stage = poolOf(peers(4, 1));
    shutDown(stage, 3);
    assertThat(stage.call(PoolApi::status).risks())
        .satisfiesExactly(
            copies -> assertThat(copies).contains("m3", "is away", "allot forget"),
            votes -> assertThat(votes).contains("m3", "one more peer", "allot forget"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerThatLeavesWithNoRoomForItsCopiesGivesUpItsSeats(boolean drains) {
    Stage stage = poolOf(peers(3, 1));
    stage.submit(50, sleep("a", 1));
    SimulatedHost full = stage.pool.host(2);
    full.machine().crash();
    full.machine().disk().wipe();
    full.machine().disk().setRoom(Room.SHORT);
    stage.pool.start(full);
    stage.world.runForMs(10_000);
    if (drains) {
      full.leave(() -> {});
    } else {
      full.machine().commands().outputAwaited = true;
      full.shutDown(10 * GRACE_MS);
    }
    stage.world.runForMs(1_000);

    addPeer(stage);
    addPeer(stage);
    stage.world.runForMs(20_000);
    assertWorks(stage);
  }

  private static Stage poolOf(Workload.Group... groups) {
    return new Stage(8, Map.of("a", lane(1)), groups);
  }

  private static Workload.Group zone(int count, String name) {
    return new Workload.Group(count, 1, List.of(), name);
  }

  private static void addPeer(Stage stage) {
    stage.pool.start(stage.pool.add(peers(1, 1)));
  }

  private static void shutDown(Stage stage, int... hosts) {
    for (int host : hosts) {
      stage.pool.host(host).shutDown(GRACE_MS);
      awaitExit(stage, stage.pool.host(host));
    }
    stage.world.runForMs(5_000);
  }

  private static void awaitExit(Stage stage, SimulatedHost host) {
    assertThat(stage.pool.await(() -> !host.machine().running(), GRACE_MS)).isTrue();
  }

  private static void assertWorks(Stage stage) {
    List<String> ids = stage.submit(10, sleep("a", 1));
    stage.world.runForMs(2_000);
    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }
}
