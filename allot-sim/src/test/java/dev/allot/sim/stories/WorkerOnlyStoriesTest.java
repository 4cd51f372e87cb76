package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.LedgerReport;
import dev.allot.api.Task;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WorkerOnlyStoriesTest {
  private static final int STABLE = 5;

  private static Stage withWorkers(int count) {
    return new Stage(
        8, Map.of("a", lane(1)), peers(STABLE, 2), peers(count, 2, "rented").asWorkerOnly());
  }

  private static List<SimulatedHost> workersOf(Stage stage) {
    return stage.pool.hosts().stream().filter(host -> host.group().workerOnly()).toList();
  }

  @Test
  void allWorkersVanishAndNothingIsLost() {
    Stage stage = withWorkers(25);
    List<String> ids = stage.submit(100, sleep("a", 3000));
    stage.world.runForMs(1000);

    workersOf(stage).forEach(stage.pool::retire);
    long vanishedAtMs = stage.world.nowMs();
    stage.submit(8, sleep("a", 10));
    assertThat(stage.world.nowMs() - vanishedAtMs).isLessThan(100);

    stage.world.runForMs(60_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.view().members()).hasSize(STABLE);
    assertThat(stage.<LedgerReport>call(PoolApi::ledger).holders())
        .allMatch(holder -> holder.shard() != null);
  }
}
