package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.LedgerReport;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Task;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.view.Member;
import java.util.ArrayList;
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

  @Test
  void aNewWorkerRunsATaskWithinASecond() {
    Stage stage = withWorkers(1);
    stage.submit(10, sleep("a", 60_000, 0, 1, "rented"));
    stage.world.runForMs(5000);

    SimulatedHost added = stage.pool.add(workersOf(stage).getFirst().group());
    stage.pool.start(added);
    stage.world.runForMs(1000);

    assertThat(stage.runs(run -> run.machine().equals(added.machine()))).hasSize(2);
  }

  @Test
  void aWorkerAnswersCallsAboutTheWholePool() {
    Stage stage = withWorkers(3);
    SimulatedHost asked = workersOf(stage).getFirst();

    List<Peers.Peer> cordoned =
        stage.call(asked, (api, reply) -> api.cordon(asked.name(), true, reply));
    assertThat(cordoned).singleElement().matches(peer -> peer.cordoned() && peer.workerOnly());
    assertThat(stage.<Peers>call(asked, PoolApi::peers))
        .isEqualTo(stage.<Peers>call(PoolApi::peers));

    String id = stage.submit(1, sleep("a", 60_000, 0, 1, "rented")).getFirst();
    stage.world.runForMs(3000);
    PoolStatus status = stage.call(asked, PoolApi::status);
    assertThat(status.ready()).isTrue();
    assertThat(status.peers()).isEqualTo(8);
    assertThat(status.slots()).isEqualTo(16);
    assertThat(status.shards()).isEqualTo(stage.<PoolStatus>call(PoolApi::status).shards());
    var query = new OutputQuery(null, Output.Stream.STDOUT, 0, 0, false);
    assertThat(stage.<Output>call(asked, (api, reply) -> api.output(id, query, reply)).attempt())
        .isEqualTo(1);
  }

  @Test
  void aWorkerDrainsAsSoonAsItsTasksEnd() {
    Stage stage = withWorkers(1);
    String id = stage.submit(1, sleep("a", 3000, 0, 1, "rented")).getFirst();
    stage.world.runForMs(1000);

    List<Boolean> drained = new ArrayList<>();
    workersOf(stage).getFirst().leave(() -> drained.add(true));
    stage.world.runForMs(3000);

    assertThat(drained).hasSize(1);
    assertThat(stage.task(id))
        .matches(task -> task.state() == Task.State.SUCCEEDED && task.attempts() == 1);
    assertThat(stage.<Peers>call(PoolApi::peers).withGone()).hasSize(STABLE);
  }

  @Test
  void theCordonsOfARackOutlastItsAbsence() {
    Stage stage = withWorkers(40);
    for (SimulatedHost host : workersOf(stage)) {
      stage.<List<Peers.Peer>>call((api, reply) -> api.cordon(host.name(), true, reply));
    }
    SimulatedHost first = workersOf(stage).getFirst();
    workersOf(stage).forEach(stage.pool::retire);
    stage.world.runForMs(30_000);
    assertThat(stage.view().poolConfig().cordons()).hasSize(40);

    stage.pool.start(first);
    stage.world.runForMs(1000);
    assertThat(stage.view().members())
        .filteredOn(Member::workerOnly)
        .singleElement()
        .matches(Member::cordoned);
  }
}
