package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.lane.Lane;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.stories.Disasters.Kind;
import dev.allot.testkit.Machine;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One shard goes back in time, and workers and other shards remember what it has forgotten. */
class LostWritesStoriesTest {
  private final Stage stage = new Stage(8, Map.of("a", lane(1), "b", lane(1)), peers(12, 4));
  private final int lost = leaf("a").shards().getFirst();
  private int names;

  @ParameterizedTest
  @EnumSource
  void aRunWhoseClaimWasForgottenIsEnded(Kind kind) {
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    stage.submit(Stream.generate(() -> on(lost, Stage.sleep("a", 3_600_000))).limit(40).toList());
    stage.world.runForMs(5_000);
    List<Machine> crashed = stage.replicas(lost).stream().map(SimulatedHost::machine).toList();

    goBack.run();
    stage.world.runForMs(30_000);

    assertThat(stage.runs(run -> !crashed.contains(run.machine())))
        .isNotEmpty()
        .allMatch(run -> run.toMs() < Long.MAX_VALUE);
  }

  private Lane leaf(String path) {
    return requireNonNull(stage.view().poolConfig().lanes().leaf(path));
  }

  private TaskRequest on(int shard, TaskRequest task) {
    return task.withKey(
        Stream.generate(() -> "k" + names++)
            .filter(key -> leaf(task.lane()).shardOf(key) == shard)
            .findFirst()
            .orElseThrow());
  }
}
