package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.view.ReplicaSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two peers that keep no shard together lose their link, and everyone else reaches both. */
class BrokenLinkStoriesTest {
  /** With 16 shards all of 32 peers talk directly. With 2, they talk through their homes. */
  @ParameterizedTest
  @ValueSource(ints = {16, 2})
  void resultsAndCancelsGoAround(int shards) {
    Lanes.Node oneShard = new Lanes.Node(1, null, null, 1, null);
    Stage stage = new Stage(shards, Map.of("a", oneShard), peers(31, 1), peers(1, 2, "far"));
    Machine worker = stage.pool.host(31).machine();
    String brief = stage.submit(1, sleep("a", 5_000, 0, 1, "far")).getFirst();
    String endless = stage.submit(1, sleep("a", 3_600_000, 0, 1, "far")).getFirst();
    stage.world.runForMs(2_000);
    int shard = requireNonNull(stage.view().poolConfig().lanes().open("a")).shards().getFirst();
    Machine owner = ownerOf(stage, stage.view().shards().set(shard));
    assertThat(keepAShardTogether(stage, worker, owner)).isFalse();

    // One of these is its home.
    List<Machine> owners = shards == 2 ? owners(stage) : List.of(owner);
    stage.world.network().cut(List.of(worker), owners);
    stage.<Task>call((api, reply) -> api.cancel(endless, reply));
    stage.world.runForMs(20_000);

    assertThat(stage.task(brief).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.running()).isEmpty();
    assertThat(stage.runs(_ -> true)).hasSize(2);
    SimulatedHost far = stage.pool.host(31);
    assertThat(stage.<Task>call(far, (api, reply) -> api.task(brief, 0, reply)).id())
        .isEqualTo(brief);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aWorkerThatReachesOneStablePeerRunsItsTasks(int reached) {
    Stage stage = new Stage(5, Map.of("a", lane(1)), peers(5, 0), peers(1, 2).asWorkerOnly());
    List<Machine> stable = new ArrayList<>(stage.world.machines().subList(0, 5));
    stable.remove(reached);
    stage.world.network().cut(List.of(stage.pool.host(5).machine()), stable);
    stage.world.runForMs(30_000);

    List<String> ids = stage.submit(20, sleep("a", 400));
    stage.world.runForMs(60_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void permitsGoAround() {
    Stage stage = cappedLaneWhoseOwnersAreCutApart();

    List<String> ids = new ArrayList<>(stage.submit(20, Stage.inJob("a", "plain")));
    ids.addAll(stage.submit(20, Stage.inJob("a", "limited").toBuilder().maxRunning(1).build()));
    stage.world.runForMs(30_000);

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aTaskStartsAfterItsJobThoughOneOfTheOwnersIsTheProposer() {
    Stage stage = cappedLaneWhoseOwnersAreCutApart();

    stage.submit(20, Stage.inJob("a", "first"));
    List<String> ids =
        stage.submit(20, Stage.inJob("a", "next").toBuilder().after(List.of("first")).build());
    stage.world.runForMs(60_000);

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  private static Stage cappedLaneWhoseOwnersAreCutApart() {
    Lanes.Node capped = new Lanes.Node(1, 2, null, 2, null);
    Stage stage = new Stage(2, Map.of("a", capped), peers(26, 2));
    List<Machine> owners = owners(stage);
    assertThat(keepAShardTogether(stage, owners.getFirst(), owners.getLast())).isFalse();
    stage.world.network().cut(owners.subList(0, 1), owners.subList(1, 2));
    stage.world.runForMs(5_000);
    return stage;
  }

  private static List<Machine> owners(Stage stage) {
    return stage.view().shards().sets().stream().map(set -> ownerOf(stage, set)).toList();
  }

  private static Machine ownerOf(Stage stage, ReplicaSet set) {
    return requireNonNull(
        stage.world.machineAt(requireNonNull(stage.view().member(set.owner())).address()));
  }

  private static boolean keepAShardTogether(Stage stage, Machine one, Machine other) {
    return stage.view().shards().sets().stream()
        .filter(set -> List.of(one, other).contains(ownerOf(stage, set)))
        .map(set -> set.seats().stream().map(seat -> seat.address()).toList())
        .anyMatch(addresses -> addresses.containsAll(List.of(one.address(), other.address())));
  }
}
