package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A task may name a machine with or without its domain, but no two machines pass for one. */
class NamedHostsStoriesTest {
  private final Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 0));

  private void join(String name) {
    SimulatedHost host = stage.pool.add(peers(1, 1).asWorkerOnly());
    host.takeName(name);
    stage.pool.start(host);
    stage.world.runForMs(5_000);
  }

  private static TaskRequest on(String... hosts) {
    return Stage.sleep("a", 100).toBuilder().hosts(List.of(hosts)).build();
  }

  @Test
  void aShortNameFindsAMachineThatJoinsLater() {
    List<String> ids = stage.submit(1, on("w0"));
    join("w0.site");

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aNameThatFitsTwoIsRefusedExceptInAResend() {
    join("w0.east");
    String first = stage.send(List.of(on("w0").withKey("first"))).getFirst().id();
    join("w0.west");

    assertThatThrownBy(() -> stage.submit(1, on("w0"))).hasMessageContaining("w0.east or w0.west");
    assertThat(stage.send(List.of(on("w0").withKey("first"))).getFirst().id()).isEqualTo(first);
    assertThat(stage.submit(1, on("w0.west"))).hasSize(1);
  }

  @Test
  void aWholeNameNeverMeansAMachineWithNoDomain() {
    List<String> ids = stage.submit(1, on("db.prod"));
    join("db");

    assertThat(stage.states(ids)).containsOnly(Task.State.WAITING);
    assertThatThrownBy(() -> stage.submit(1, on("db.prod"))).hasMessageContaining("give 'db'");
    join("db.prod");
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.submit(1, on("db.prod"))).hasSize(1);
  }
}
