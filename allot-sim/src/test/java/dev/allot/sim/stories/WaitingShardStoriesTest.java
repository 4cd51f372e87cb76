package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Task;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WaitingShardStoriesTest {
  private final Stage stage = new Stage(1, Map.of("a", lane(1)), peers(6, 4));

  @Test
  void anOperatorCanForceAShardWhoseReplicasHaveJustChanged() {
    List<String> ids = stage.submit(5, sleep("a", 10));
    stage.world.runForMs(1_000);
    SimulatedHost lost = otherReplica();
    stage.pool.hosts().forEach(host -> host.machine().crash());
    stage.pool.hosts().stream().filter(host -> !host.equals(lost)).forEach(stage.pool::start);
    stage.world.runForMs(60_000);
    assertThat(waits()).isTrue();

    otherReplica().machine().crash();
    assertThat(stage.world.runUntil(() -> !waits(), 30_000)).isTrue();

    assertThat(force()).contains("waits for");
    stage.world.runForMs(10_000);
    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
    Stage.assertFails(this::force, ApiError.Code.CONFLICT);
  }

  private SimulatedHost otherReplica() {
    return stage.replicas(0).stream()
        .filter(host -> !host.equals(stage.pool.host(0)))
        .findFirst()
        .orElseThrow();
  }

  private String force() {
    return stage.call((api, reply) -> api.forceRecovery(0, true, reply));
  }

  private boolean waits() {
    return stage.view().shards().set(0).waiting() != null;
  }
}
