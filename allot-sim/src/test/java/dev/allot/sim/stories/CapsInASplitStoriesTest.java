package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.lane.Lane;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lane's cap is changed while one shard's replicas are cut off from the larger side. */
class CapsInASplitStoriesTest {
  private static final int SHARDS = 4;

  private final Stage stage = new Stage(SHARDS, capped(6), peers(20, 4));
  private final Lane lane = requireNonNull(stage.view().charter().lanes().leaf("a"));
  private final int minting = lane.id() % SHARDS;

  @Test
  @ExpectedToFail("core-4: the new cap's permits come on top of what a lost shard has running")
  void aLowerCapLetsNoMoreRunThanTheOldOne() {
    int lost = (minting + 1) % SHARDS;
    stage.submit(tasksOn(lost, 6, 600_000));
    stage.world.runForMs(5_000);
    SimulatedHost inReach = cutOff(lost);
    submit(inReach, tasksOn(minting, 20, 600_000));

    setCap(inReach, 5);
    stage.world.runForMs(30_000);

    assertThat(stage.running().size()).isLessThanOrEqualTo(6);
  }

  @Test
  @ExpectedToFail("core-5: one shard mints a new cap's permits, whether or not it is in reach")
  void aHigherCapDoesNotStopALaneWhoseTasksAreInReach() {
    stage.submit(tasksOn((minting + 1) % SHARDS, 600, 1_000));
    stage.world.runForMs(5_000);
    SimulatedHost inReach = cutOff(minting);

    setCap(inReach, 8);
    stage.world.runForMs(30_000);

    assertThat(stage.slotsUsed(10_000, "a")).isGreaterThan(5);
  }

  private static Map<String, Lanes.Node> capped(int cap) {
    return Map.of("a", new Lanes.Node(1, cap, null, null, null, null, null, null, false));
  }

  private List<TaskRequest> tasksOn(int shard, int count, long sleepMs) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "k" + i)
        .filter(key -> lane.shardOf(key) == shard)
        .limit(count)
        .map(sleep("a", sleepMs)::withKey)
        .toList();
  }

  /** Gives a host on the larger side. */
  private SimulatedHost cutOff(int shard) {
    List<SimulatedHost> replicas = stage.replicas(shard);
    stage.world.network().split(replicas.stream().map(SimulatedHost::machine).toList());
    stage.world.runForMs(5_000);
    return stage.pool.hosts().stream()
        .filter(host -> !replicas.contains(host))
        .findFirst()
        .orElseThrow();
  }

  private void submit(SimulatedHost host, List<TaskRequest> tasks) {
    stage.<List<Submission>>call(host, (api, reply) -> api.submit(tasks, reply));
  }

  private void setCap(SimulatedHost host, int cap) {
    stage.<Lanes>call(host, (api, reply) -> api.setLanes(new Lanes(capped(cap)), false, reply));
  }
}
