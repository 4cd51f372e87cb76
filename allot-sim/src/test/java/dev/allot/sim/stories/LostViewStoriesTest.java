package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.LedgerReport;
import dev.allot.api.ResultPage;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.PoolApi;
import dev.allot.lane.Lane;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator forces the view back to before a lane was made, and its shard still has its rows. */
class LostViewStoriesTest {
  private final Stage stage = new Stage(1, Map.of("a", lane(1)), peers(7, 4));

  @ParameterizedTest
  @ValueSource(ints = {0, 30_000})
  void theNextLaneGetsNothingOfTheForgottenOneAndOthersLoseNothing(int nextLaneAfterMs) {
    List<String> kept = new ArrayList<>(stage.submit(5, sleep("a", 10)));
    Map<Machine, Disk.Snapshot> before =
        Maps.toMap(stage.world.machines(), machine -> machine.disk().snapshot());
    stage.forceLanes(Map.of("a", lane(1), "secret", lane(1)));
    Lane forgotten = leaf("secret");
    TaskRequest secret = Stage.inJob("secret", "j").withKey("same");
    List<String> lost = new ArrayList<>(stage.submit(List.of(secret)));
    List<String> mixed = stage.submit(List.of(sleep("a", 10), sleep("secret", 10)));
    kept.add(mixed.getFirst());
    lost.add(mixed.getLast());
    lost.addAll(stage.submit(2, sleep("secret", 600_000)));
    lost.addAll(stage.submit(300, sleep("secret", 10, 0, 1, "gpu")));
    stage.world.runForMs(1_000);

    forceBackTo(before);
    int runs = stage.runs(_ -> true).size();
    stage.world.runForMs(nextLaneAfterMs);
    stage.forceLanes(Map.of("a", lane(1), "next", lane(1)));

    assertThat(leaf("next").id()).isEqualTo(forgotten.id());
    assertThat(leaf("next").serial()).as("its user number").isNotEqualTo(forgotten.serial());
    for (int look = 0; look < 20; look++) {
      assertThat(results("next")).isEmpty();
      stage.world.runForMs(1_000);
    }
    assertThat(stage.runs(_ -> true)).hasSize(runs);
    assertThat(stage.jobs("j")).isEmpty();
    lost.forEach(task -> Stage.assertFails(() -> stage.task(task), ApiError.Code.NOT_FOUND));
    assertThat(results("")).map(Task::id).containsExactlyInAnyOrderElementsOf(kept);
    LedgerReport audit = stage.call(PoolApi::ledger);
    assertThat(audit.spentMs() + audit.heldMs()).isEqualTo(audit.mintedMs());
    assertThat(requireNonNull(audit.lanes().get("next")).spentMs()).isZero();

    String own = stage.submit(List.of(Stage.inJob("next", "j").withKey("same"))).getFirst();
    stage.world.runForMs(1_000);
    assertThat(results("next")).map(Task::id).containsExactly(own);
  }

  /** The shard's replicas and one more peer come back, and none of them had stored a later view. */
  private void forceBackTo(Map<Machine, Disk.Snapshot> before) {
    List<SimulatedHost> survivors =
        stage.pool.hosts().stream()
            .filter(host -> host.equals(stage.pool.host(0)) || !stage.plainWorkers().contains(host))
            .toList();
    stage.world.machines().forEach(Machine::crash);
    for (SimulatedHost host : survivors) {
      var rows = new DiskImage(new TreeMap<>(), DiskImage.of(host.machine()).rows());
      host.machine().disk().restore(requireNonNull(before.get(host.machine())));
      rows.writeTo(host.machine(), stage.world);
    }
    survivors.forEach(stage.pool::start);
    stage.world.runForMs(10_000);
    stage.<String>call((api, reply) -> api.forceRecovery(null, true, reply));
    assertThat(stage.world.runUntil(stage.pool.host(0)::ready, 1_000)).isTrue();
    Disasters.resume(stage);
    assertThat(stage.view().poolConfig().lanes().leaf("secret")).isNull();
  }

  private Lane leaf(String path) {
    return requireNonNull(stage.view().poolConfig().lanes().leaf(path));
  }

  private List<Task> results(String lane) {
    return stage.<ResultPage>call((api, reply) -> api.results(lane, null, 0, reply)).tasks();
  }
}
