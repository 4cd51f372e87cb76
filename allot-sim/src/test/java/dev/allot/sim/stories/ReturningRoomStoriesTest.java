package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Peers;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Room;
import dev.allot.testkit.Commands;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A peer's room is used as soon as the peer can take tasks again. */
class ReturningRoomStoriesTest {
  private final Stage stage = new Stage(16, Map.of("a", Stage.lane(1)), Stage.peers(3, 8));

  private Commands host(int index) {
    return stage.world.machines().get(index).commands();
  }

  private static TaskRequest collecting() {
    return TaskRequest.builder("a")
        .command(List.of("sleep", "600"))
        .collect(List.of("out"))
        .build();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 200",
    "0, 1000",
    "0, 2000",
    "0, 5000",
    "1, 1000",
    "1, 2000",
    "2, 1000",
    "2, 2000",
    "2, 30000"
  })
  void slotsAreFilledOnceTheirPeerReachesTheFileStoreAgain(int peer, long awayMs) {
    host(peer).storeFailsNextLaunch = true;
    List<String> tasks = stage.submit(24, collecting());
    stage.world.runForMs(awayMs);

    host(peer).storeAway = false;
    stage.world.runForMs(3_000);

    assertThat(stage.states(tasks)).containsOnly(Task.State.RUNNING);
    assertThat(stage.runs(_ -> true))
        .filteredOn(run -> run.machine().equals(stage.world.machines().get(peer)))
        .filteredOn(run -> run.toMs() > stage.world.nowMs())
        .hasSize(8);
  }

  @Test
  void fullPeersDoNotKeepATaskFromThePeerThatItShunned() {
    host(0).setEvicting(true);
    List<String> tasks = stage.submit(24, collecting());
    stage.world.runForMs(200);

    host(0).setEvicting(false);
    stage.world.runForMs(13_000);

    assertThat(stage.states(tasks)).containsOnly(Task.State.RUNNING);
  }

  @Test
  void slotsAreFilledOnceTheirPeerIsUncordoned() {
    String name = stage.pool.host(1).name();
    stage.<List<Peers.Peer>>call((api, reply) -> api.cordon(name, true, reply));
    List<String> tasks = stage.submit(24, collecting());
    stage.world.runForMs(30_000);
    assertThat(stage.states(tasks)).filteredOn(Task.State.WAITING::equals).hasSize(8);

    stage.<List<Peers.Peer>>call((api, reply) -> api.cordon(name, false, reply));
    stage.world.runForMs(3_000);

    assertThat(stage.states(tasks)).containsOnly(Task.State.RUNNING);
  }

  @Test
  void slotsAreFilledOnceFullDisksHaveRoomAgain() {
    stage.submit(24, Stage.sleep("a", 10_000));
    stage.world.runForMs(1_000);
    List<String> tasks = stage.submit(24, collecting());
    stage.world.machines().forEach(machine -> machine.disk().setRoom(Room.RESERVE));
    stage.world.runForMs(30_000);
    assertThat(stage.states(tasks)).containsOnly(Task.State.WAITING);

    stage.world.machines().forEach(machine -> machine.disk().setRoom(Room.AMPLE));
    stage.world.runForMs(3_000);

    assertThat(stage.states(tasks)).containsOnly(Task.State.RUNNING);
  }

  @Test
  void theStatusNamesAStoreThatOnlyOutputWaitsFor() {
    host(1).storeAway = true;
    host(1).owesOutput = true;
    stage.world.runForMs(3_000);
    assertThat(stage.waitingFor(stage.pool.hosts().getFirst())).contains("long output");

    host(1).storeAway = false;
    stage.world.runForMs(3_000);
    assertThat(stage.waitingFor(stage.pool.hosts().getFirst())).doesNotContain("file store");
  }
}
