package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.api.Usage;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.lane.Lane;
import dev.allot.shard.ShardFacts;
import dev.allot.shard.model.ShardRecord;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Changes to the tree under lanes that are in use. */
class LaneStoriesTest {
  private static final TaskRequest STORED = TaskRequest.sleep("a", "stored", 60_000);
  private static final TaskRequest NEW = TaskRequest.sleep("a", "new", 10);

  private final Stage stage = new Stage(8, Map.of("a", lane(1), "b", lane(1)), peers(3, 4));

  @Test
  void aRemovedLaneAnswersAResendAndTakesNothingNew() {
    String id = stage.submit(List.of(STORED)).getFirst();
    apply(Map.of("b", lane(1)));

    assertThat(send(STORED, NEW))
        .map(answer -> answer.status() + " " + answer.id())
        .containsExactly("DUPLICATE " + id, "REFUSED null");

    TaskRequest beside = TaskRequest.sleep("b", "beside", 10);
    Stage.assertFails(() -> send(beside, NEW), ApiError.Code.INVALID);
    assertThat(send(beside)).map(Submission::status).containsExactly(Submission.Status.ACCEPTED);
  }

  @Test
  void aLaneThatWasGivenChildrenAnswersAResend() {
    String id = stage.submit(List.of(STORED)).getFirst();
    apply(Map.of("a", Lanes.Node.group(1, Map.of("child", lane(1)))));

    assertThat(send(STORED)).map(Submission::id).containsExactly(id);
    assertThatThrownBy(() -> send(NEW)).hasMessageContaining("'a' is a group");
  }

  @Test
  void aLaneThatLosesItsChildrenAgainIsTheSameLane() {
    Lanes.Node capped = new Lanes.Node(1, 2, null, null, null);
    apply(Map.of("a", capped));
    stage.addToken(new Token("team", "a", null));
    List<String> ids = stage.submit(List.of(STORED, STORED.withKey("second")));
    stage.world.runForMs(3_000);

    apply(Map.of("a", capped.withChildren(Map.of("x", lane(1)))));
    stage.world.runForMs(3_000);
    apply(Map.of("a", capped));
    String third = stage.submit(List.of(NEW)).getFirst();
    stage.world.runForMs(20_000);

    assertThat(send(STORED)).map(Submission::id).containsExactly(ids.getFirst());
    assertThat(stage.<Task>as("team", (api, reply) -> api.task(ids.getFirst(), 0, reply)).state())
        .isEqualTo(Task.State.RUNNING);
    assertThat(stage.task(third).state()).isEqualTo(Task.State.WAITING);

    stage.world.runForMs(60_000);
    assertThat(stage.task(third).state()).isEqualTo(Task.State.SUCCEEDED);
    LedgerReport audit = stage.call(PoolApi::ledger);
    assertThat(audit.lanes().get("a").spentMs()).isEqualTo(120_010);
    assertThat(audit.spentMs() + audit.heldMs()).isEqualTo(audit.mintedMs());
  }

  @Test
  void aLaneWithChildrenKeepsItsIdentityAfterItsResultsHaveExpired() {
    Lane before = stage.view().poolConfig().lanes().open("a");
    Lanes split = new Lanes(Map.of("a", Lanes.Node.group(1, Map.of("x", lane(1)))), "10s");
    stage.<Lanes>call((api, reply) -> api.setLanes(split, reply));
    stage.world.runForMs(90_000);
    apply(Map.of("a", lane(1)));

    assertThat(stage.view().poolConfig().lanes().open("a")).isEqualTo(before);
  }

  @Test
  void theTasksOfALaneThatWasGivenChildrenFollowTheLaneFile() {
    apply(Map.of("a", new Lanes.Node(60, 1, true, null, null).withTimeLimit("2s")));
    List<String> ids = stage.submit(30, sleep("a", 20_000));
    apply(Map.of("a", Lanes.Node.group(60, Map.of("x", lane(1)))));
    stage.submit(200, sleep("a/x", 2_000));
    stage.world.runForMs(40_000);

    assertThat(stage.slotsUsed(30_000, "a/x")).isBetween(5.0, 7.0);
    stage.world.runForMs(120_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aNumberOfShardsThatWouldMoveKeysBetweenThemIsRefused() {
    Lanes before = apply(Map.of("b", onShards(4), "c", onShards(2)));

    assertThatThrownBy(() -> apply(Map.of("c", onShards(5))))
        .hasMessageStartingWith("c: shards is 2");
    Lanes other = new Lanes(Map.of("b", onShards(2)));
    assertThatThrownBy(
            () -> stage.<Lanes>call((api, reply) -> api.previewLanes(other, true, reply)))
        .hasMessageStartingWith("b: shards is 4");
    assertThat(stage.<Lanes>call(PoolApi::lanes)).isEqualTo(before);
  }

  @Test
  void aLaneInUseIsNotRemovedWithoutForce() {
    Lanes misspelt = new Lanes(Map.of("aa", lane(1), "b", lane(1)));
    stage.submit(20, sleep("a", 60_000));
    stage.addToken(new Token("etl-ci", "a", null));
    stage.world.runForMs(3_000);

    assertThatThrownBy(() -> stage.<Lanes>call((api, reply) -> api.setLanes(misspelt, reply)))
        .hasMessageContaining("'a' has 8 waiting and 12 running tasks")
        .hasMessageContaining("'etl-ci'")
        .hasMessageContaining("--force");
    Stage.assertFails(
        () -> stage.<Lanes>call((api, reply) -> api.previewLanes(misspelt, false, reply)),
        ApiError.Code.CONFLICT);
    assertThat(stage.<Lanes>call(PoolApi::lanes).lanes()).containsOnlyKeys("a", "b");

    Lanes withoutIdle = new Lanes(Map.of("a", lane(1)));
    assertThat(stage.<Lanes>call((api, reply) -> api.setLanes(withoutIdle, reply)))
        .isEqualTo(new Lanes(withoutIdle.lanes(), "7d"));
  }

  @Test
  void aRemovedPausedLaneDoesNotStart() {
    Lanes.Node paused = new Lanes.Node(1, null, true, null, null);
    apply(Map.of("a", paused, "b", lane(1), "g", paused.withChildren(Map.of("x", lane(1)))));
    List<String> ids = stage.submit(List.of(NEW, Stage.inJob("g/x", "job")));

    apply(Map.of("b", lane(1)));
    apply(Map.of("a", lane(1), "b", lane(1)));
    stage.world.runForMs(60_000);

    assertThat(stage.runs(_ -> true)).isEmpty();
    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.CANCELLED);
  }

  @Test
  void aPausedLaneThatWasGivenChildrenIsResumedWithThem() {
    Lanes.Node paused = new Lanes.Node(1, null, true, null, null);
    apply(Map.of("a", paused));
    String id = stage.submit(List.of(NEW)).getFirst();
    apply(Map.of("a", paused.withChildren(Map.of("x", lane(1)))));
    stage.world.runForMs(60_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);

    apply(Map.of("a", Lanes.Node.group(1, Map.of("x", lane(1)))));
    stage.world.runForMs(3_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aTaskMayNotAskForMoreTimeThanItsLaneAllowsUnlessItIsAResend() {
    TaskRequest.Builder hour = TaskRequest.builder("a").sleepMs(10L).timeLimitMs(3_600_000L);
    TaskRequest early = hour.key("early").build();
    String id = stage.submit(List.of(early)).getFirst();
    apply(Map.of("a", lane(1).withTimeLimit("10m")));

    assertThatThrownBy(() -> send(NEW, hour.key("late").build()))
        .hasMessageContaining(
            "tasks[1].time_limit_ms: 1h is more than the 10m that lane 'a' allows");
    assertThat(send(early)).map(Submission::id).containsExactly(id);
    stage.submit(List.of(NEW, hour.key("fits").timeLimitMs(600_000L).build()));
  }

  @Test
  void retentionStaysIfAFileLeavesItOut() {
    Lanes brief = new Lanes(Map.of("a", lane(1)), "90m");
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, reply));

    assertThat(apply(Map.of("a", lane(2))).retention()).isEqualTo("1h30m");
    assertThat(stage.view().poolConfig().retentionMs()).isEqualTo(5_400_000);
  }

  @Test
  void aSavedFileBringsBackTheDefaultRetention() {
    Lanes saved = stage.view().poolConfig().toLanes();
    stage.<Lanes>call((api, reply) -> api.setLanes(new Lanes(saved.lanes(), "10s"), reply));

    stage.<Lanes>call((api, reply) -> api.setLanes(saved, reply));

    assertThat(stage.view().poolConfig().retentionMs())
        .isEqualTo(Lanes.DEFAULT_RETENTION.toMillis());
  }

  @Test
  void lanesComeAndGoAndLeaveOnlyWhatTheySpent() {
    Lanes brief = new Lanes(Map.of("b", lane(1)), "20s");
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, reply));
    Lanes.Node capped = new Lanes.Node(1, 6, null, null, Map.of("x", lane(1)));
    for (int round = 1; round <= 6; round++) {
      String group = "g" + round % 3;
      apply(Map.of("b", lane(1), group, capped));
      List<String> ids = stage.submit(40, sleep(group + "/x", 500));
      apply(Map.of("b", lane(1)));
      stage.world.runForMs(5_000);
      assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
      Usage usage = stage.call((api, reply) -> api.usage(600_000, 1, reply));
      assertThat(usage.lanes().getLast().receivedMs()).containsExactly(20_000L);
      if (round % 2 == 0) {
        stage.world.machines().forEach(Machine::powerOff);
        stage.pool.hosts().forEach(stage.pool::start);
      }
      stage.world.runForMs(90_000);

      assertThat(stage.view().poolConfig().lanes().all()).map(Lane::path).containsExactly("", "b");
      LedgerReport audit = stage.call(PoolApi::ledger);
      assertThat(audit.spentMs()).isEqualTo(round * 20_000L);
      assertThat(audit.spentMs() + audit.heldMs()).isEqualTo(audit.mintedMs());
      assertThat(audit.lanes()).containsOnlyKeys("b", "(removed)");
      assertThat(audit.lanes().get("(removed)")).isEqualTo(new LedgerReport.Lane(audit.spentMs()));
    }
    assertThat(stage.view().poolConfig().lanes().size()).isLessThanOrEqualTo(5);
    assertThat(snapshotsAfterARestart())
        .hasSize(8)
        .allSatisfy(snapshot -> assertThat(snapshot.laneParts()).isEmpty())
        .flatMap(ShardRecord::books)
        .flatMap(ShardRecord.Book::counters)
        .allMatch(
            counter -> counter.from().lane() == Lane.ROOT && counter.to().lane() == Lane.ROOT);
  }

  @Test
  void aRemovedLaneLivesAsLongAsItsResults() {
    String id = stage.submit(List.of(NEW)).getFirst();
    apply(Map.of("c", lane(1)));
    stage.world.runForMs(300_000);

    assertThat(stage.view().poolConfig().lanes().all())
        .map(Lane::path)
        .containsExactly("", "a", "c");
    assertThat(send(NEW)).map(Submission::id).containsExactly(id);
  }

  @Test
  void aLaneMadeAfterARestoreHasAnIdentityOfItsOwn() {
    stage.world.machines().forEach(Machine::crash);
    List<DiskImage> backup = stage.world.machines().stream().map(DiskImage::of).toList();
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);
    apply(Map.of("payroll", lane(1)));
    long forgotten = stage.view().poolConfig().lanes().open("payroll").identity();

    Stage restored = new Stage(peers(3, 4), backup);
    restored.forceLanes(Map.of("interns", lane(1)));

    assertThat(restored.view().poolConfig().lanes().open("interns").identity())
        .isNotEqualTo(forgotten);
  }

  private Collection<ShardRecord> snapshotsAfterARestart() {
    Map<Integer, ShardRecord> snapshots = new TreeMap<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void fact(Machine machine, PeerId peer, Record fact) {
            if (fact instanceof ShardFacts.Opened opened) {
              snapshots.put(opened.shard(), opened.state());
            }
          }
        });
    stage.world.machines().forEach(Machine::powerOff);
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(15_000);
    return snapshots.values();
  }

  private static Lanes.Node onShards(int count) {
    return new Lanes.Node(1, null, null, count, null);
  }

  private Lanes apply(Map<String, Lanes.Node> nodes) {
    return stage.forceLanes(nodes);
  }

  private List<Submission> send(TaskRequest... tasks) {
    return stage.call((api, reply) -> api.submit(List.of(tasks), reply));
  }
}
