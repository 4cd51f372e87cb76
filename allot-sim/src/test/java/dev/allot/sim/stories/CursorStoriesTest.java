package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A feed says that a reader has caught up only if it has, and fails it only if it missed some. */
class CursorStoriesTest {
  private static final int SHARDS = 2;
  private static final Lanes.Node NARROW = new Lanes.Node(1, null, null, 1, null);
  private static final Lanes.Node WIDE = new Lanes.Node(1, null, null, SHARDS, null);

  private final Stage stage = new Stage(SHARDS, lanes(Map.of()), peers(7, 4));
  private @Nullable String cursor;

  @Test
  void anOwnerThatIsCutOffDoesNotSayCaughtUp() {
    int shard =
        requireNonNull(stage.view().poolConfig().lanes().leaf("team/main")).shards().getFirst();
    Machine owner =
        requireNonNull(
            stage.world.machineAt(stage.view().shards().set(shard).seats().getFirst().address()));
    SimulatedHost other = stage.pool.host((owner.index() + 1) % 7);
    stage.world.network().split(List.of(owner));
    stage.world.runForMs(5_000);
    stage.<List<Submission>>call(
        other, (api, reply) -> api.submit(List.of(sleep("team/main", 10)), reply));
    stage.world.runForMs(1_000);

    for (String lane : List.of("team", "")) {
      ResultPage page =
          stage.call(
              stage.pool.host(owner.index()),
              (api, reply) -> api.results(lane, null, null, 0, reply));
      assertThat(page.tasks()).isEmpty();
      assertThat(page.unreachableShards()).contains(shard);
    }
  }

  @Test
  void aCursorFromBeforeANewLaneExpiresWithThatLanesResults() {
    follow();
    apply(Map.of("new", WIDE));
    int shard =
        requireNonNull(stage.view().poolConfig().lanes().leaf("team/main")).shards().getFirst();
    var lane = requireNonNull(stage.view().poolConfig().lanes().leaf("team/new"));
    String key =
        List.of("a", "b", "c", "d", "e", "f").stream()
            .filter(each -> lane.shardOf(each) != shard)
            .findFirst()
            .orElseThrow();
    stage.submit(List.of(sleep("team/new", 10).withKey(key)));
    stage.world.runForMs(30_000);

    assertFails(this::follow, ApiError.Code.CURSOR_EXPIRED);
  }

  @Test
  void aLiveFollowerGoesOnWhenItsLanesLeaveAShardAndComeBack() {
    apply(Map.of("old", WIDE));
    follow();
    apply(Map.of());
    for (int second = 0; second < 120; second += 2) {
      stage.submit(8, sleep("other", 10));
      stage.world.runForMs(2_000);
      assertThat(follow()).isEmpty();
    }
    assertThat(stage.view().poolConfig().lanes().leavesWithin("team")).hasSize(1);

    apply(Map.of("new", WIDE));
    List<String> ids = stage.submit(20, sleep("team/new", 10));
    stage.world.runForMs(1_000);

    assertThat(follow()).map(Task::id).containsExactlyInAnyOrderElementsOf(ids);
  }

  private List<Task> follow() {
    ResultPage page = stage.call((api, reply) -> api.results("team", null, cursor, 0, reply));
    cursor = page.next();
    return page.tasks();
  }

  private void apply(Map<String, Lanes.Node> more) {
    stage.<Lanes>call((api, reply) -> api.setLanes(new Lanes(lanes(more), "10s"), true, reply));
  }

  private static Map<String, Lanes.Node> lanes(Map<String, Lanes.Node> moreOfTeam) {
    Map<String, Lanes.Node> children = new HashMap<>(moreOfTeam);
    children.put("main", NARROW);
    return Map.of("team", Lanes.Node.group(1, children), "other", WIDE);
  }
}
