package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Explanation;
import dev.allot.api.Lanes;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.lane.Lane;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lane's cap is changed while one shard's replicas are cut off from the larger side. */
class CapsInASplitStoriesTest {
  private static final int SHARDS = 4;

  private final Stage stage = new Stage(SHARDS, capped(6), peers(20, 4));
  private final Lane lane = requireNonNull(stage.view().poolConfig().lanes().leaf("a"));
  private final int minting = lane.id() % SHARDS;

  @Test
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
  void aLaneThatGetsChildrenAndGivesThemUpKeepsItsPermits() {
    int lost = (minting + 1) % SHARDS;
    stage.submit(tasksOn(lost, 6, 600_000));
    stage.world.runForMs(5_000);
    SimulatedHost inReach = cutOff(lost);

    Lanes.Node group = new Lanes.Node(1, 6, null, null, Map.of("x", Stage.lane(1)));
    stage.<Lanes>call(
        inReach, (api, reply) -> api.setLanes(new Lanes(Map.of("a", group)), false, reply));
    Lane child = requireNonNull(stage.view().poolConfig().lanes().leaf("a/x"));
    submit(inReach, tasksOn(child, minting, 20, 600_000));
    stage.world.runForMs(10_000);
    assertThat(stage.runs(run -> run.request().lane().equals("a/x"))).isEmpty();

    stage.<Lanes>call(inReach, (api, reply) -> api.setLanes(new Lanes(capped(6)), true, reply));
    stage.world.runForMs(10_000);
    assertThat(stage.runs(run -> run.request().lane().equals("a/x"))).isEmpty();
  }

  @Test
  void aCapIsReachedAndNeverPassedThroughEveryChangeOfShape() {
    Lanes.Node group = new Lanes.Node(1, 6, null, null, Map.of("x", Stage.lane(1)));
    for (int round = 0; round < 6; round++) {
      boolean grouped = round % 2 == 0;
      stage.forceLanes(grouped ? Map.of("a", group) : capped(6));
      stage.submit(60, sleep(grouped ? "a/x" : "a", 2_000));
      int most = 0;
      for (int look = 0; look < 100; look++) {
        stage.world.runForMs(100);
        most = Math.max(most, stage.running().size());
      }
      assertThat(most).as("round %d", round).isEqualTo(6);
    }
  }

  @Test
  void whyNamesTheShardThatHoldsTheSureShare() {
    int first = lane.shards().getFirst();
    SimulatedHost inReach = cutOff(first);
    TaskRequest pinned =
        tasksOn(lane.shards().getLast(), 1, 1).getFirst().toBuilder().suspend(false).build();
    stage.<Lanes>call(
        inReach, (api, reply) -> api.setLanes(new Lanes(Map.of("a", Stage.lane(1))), false, reply));
    List<Submission> sent = stage.call(inReach, (api, reply) -> api.submit(List.of(pinned), reply));
    String id = requireNonNull(sent.getFirst().id());

    assertThat(stage.<Explanation>call(inReach, (api, reply) -> api.why(id, reply)).toString())
        .contains("held by shard %d,".formatted(first));
  }

  @Test
  @ExpectedToFail("ledger-2: a shard that is out of reach may hold all of a lane's sure share")
  void aTaskThatCannotBeSuspendedRunsThoughItsLanesFirstShardIsAway() {
    stage.forceLanes(Map.of("a", Stage.lane(1)));
    SimulatedHost inReach = cutOff(lane.shards().getFirst());
    TaskRequest task = tasksOn(lane.shards().getLast(), 1, 600_000).getFirst();

    submit(inReach, List.of(task.toBuilder().suspend(false).build()));
    stage.world.runForMs(120_000);

    assertThat(stage.running()).hasSize(1);
  }

  @Test
  void aHigherCapDoesNotStopALaneWhoseTasksAreInReach() {
    stage.submit(tasksOn((minting + 1) % SHARDS, 600, 1_000));
    stage.world.runForMs(5_000);
    SimulatedHost inReach = cutOff(minting);

    setCap(inReach, 8);
    stage.world.runForMs(30_000);

    assertThat(stage.slotsUsed(10_000, "a")).isGreaterThan(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aFirstCapIsReachedWhicheverShardIsAway(int lost) {
    stage.forceLanes(Map.of("a", Stage.lane(1)));
    SimulatedHost inReach = cutOff(lost);

    setCap(inReach, 3);
    submit(inReach, tasksOn((lost + 1) % SHARDS, 20, 600_000));
    stage.world.runForMs(10_000);

    assertThat(stage.running()).hasSize(3);
  }

  @Test
  void capsThatLeaveOddPermitsAreReachedAndNeverPassed() {
    stage.submit(10_000, sleep("a", 700));
    for (int cap : List.of(19, 1, 23, 2, 37)) {
      setCap(stage.pool.host(0), cap);
      stage.world.runForMs(5_000);
      int most = 0;
      for (int look = 0; look < 200; look++) {
        stage.world.runForMs(50);
        most = Math.max(most, stage.running().size());
      }
      assertThat(most).isEqualTo(cap);
      assertThat(stage.slotsUsed(10_000, "a")).isGreaterThan(0.9 * cap);
    }
  }

  @Test
  void whyNamesTheShardThatHoldsTheCap() {
    stage.submit(tasksOn(2, 6, 600_000));
    stage.world.runForMs(5_000);
    SimulatedHost inReach = cutOff(2);
    List<Submission> sent =
        stage.call(inReach, (api, reply) -> api.submit(tasksOn(3, 1, 1), reply));
    String id = requireNonNull(sent.getFirst().id());

    assertThat(stage.<Explanation>call(inReach, (api, reply) -> api.why(id, reply)).toString())
        .contains("held by shard 2,");
  }

  @Test
  void theCapAndPauseOfALaneHoldTheBacklogOfChildrenThatItGaveUp() {
    stage.forceLanes(Map.of("t", new Lanes.Node(1, 3, null, null, Map.of("x", Stage.lane(1)))));
    stage.submit(500, sleep("t/x", 2_000));
    stage.world.runForMs(5_000);

    stage.forceLanes(Map.of("t", new Lanes.Node(1, 3, null, null, null)));
    stage.submit(500, sleep("t", 2_000));
    for (int look = 0; look < 200; look++) {
      stage.world.runForMs(100);
      assertThat(stage.running()).hasSizeLessThanOrEqualTo(3);
    }
    assertThat(stage.slotsUsed(15_000, "t")).isGreaterThan(2.5);
    assertThat(stage.slotsUsed(15_000, "t/x")).isBetween(0.5, 2.5);

    stage.forceLanes(Map.of("t", new Lanes.Node(1, 3, true, null, null)));
    stage.world.runForMs(5_000);
    assertThat(stage.running()).isEmpty();
    stage.forceLanes(Map.of("t", Stage.lane(1)));
    stage.world.runForMs(5_000);
    assertThat(stage.slotsUsed(3_000, "t/x")).isGreaterThan(3);
  }

  @Test
  void aPausedLaneThatGivesUpItsChildrenHoldsTheirTasks() {
    stage.forceLanes(Map.of("t", new Lanes.Node(1, null, true, null, Map.of("x", Stage.lane(1)))));
    List<String> ids = stage.submit(10, sleep("t/x", 10));

    stage.forceLanes(Map.of("t", new Lanes.Node(1, null, true, null, null)));
    stage.world.runForMs(60_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.WAITING);

    stage.forceLanes(Map.of("t", Stage.lane(1)));
    stage.world.runForMs(5_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastCapAndPauseOfARemovedLaneHoldForChildrenThatItHadGivenUp(boolean paused) {
    stage.forceLanes(Map.of("t", Lanes.Node.group(1, Map.of("x", Stage.lane(1)))));
    List<String> ids = stage.submit(2_000, sleep("t/x", 2_000));
    stage.forceLanes(Map.of("t", Stage.lane(1)));
    stage.forceLanes(Map.of("t", new Lanes.Node(1, 2, paused ? true : null, null, null)));
    stage.world.runForMs(5_000);

    stage.forceLanes(Map.of("other", Stage.lane(1)));
    for (int look = 0; look < 600; look++) {
      stage.world.runForMs(100);
      assertThat(stage.running()).hasSizeLessThanOrEqualTo(paused ? 0 : 2);
    }

    assertThat(stage.task(ids.getLast()).state())
        .isEqualTo(paused ? Task.State.CANCELLED : Task.State.WAITING);
    assertThat(stage.slotsUsed(10_000, "t")).isGreaterThanOrEqualTo(paused ? 0 : 1.7);
  }

  @Test
  void aRemovedLaneSharesItsCapWithChildrenThatItHadGivenUp() {
    stage.forceLanes(Map.of("t", new Lanes.Node(1, 2, null, null, Map.of("x", Stage.lane(1)))));
    stage.submit(500, sleep("t/x", 2_000));
    stage.forceLanes(Map.of("t", new Lanes.Node(1, 2, null, null, null)));
    stage.submit(500, sleep("t", 2_000));

    stage.forceLanes(Map.of("other", Stage.lane(1)));
    stage.world.runForMs(20_000);

    assertThat(stage.slotsUsed(15_000, "t")).isBetween(1.5, 2.0);
  }

  private static Map<String, Lanes.Node> capped(int cap) {
    return Map.of("a", new Lanes.Node(1, cap, null, null, null).withSuspend(false));
  }

  private List<TaskRequest> tasksOn(int shard, int count, long sleepMs) {
    return tasksOn(lane, shard, count, sleepMs);
  }

  private static List<TaskRequest> tasksOn(Lane lane, int shard, int count, long sleepMs) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "k" + i)
        .filter(key -> lane.shardOf(key) == shard)
        .limit(count)
        .map(sleep(lane.path(), sleepMs)::withKey)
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
