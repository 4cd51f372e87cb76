package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.testkit.Machine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ways in which a job that runs one task at a time used to lose the order of its items. */
class LostOrderStoriesTest {
  private static final int ITEMS = 40;
  private static final TaskRequest STEP =
      TaskRequest.builder("a").job("j").maxRunning(1).sleepMs(50L).build();

  private final Stage stage = new Stage(8, Map.of("a", lane(1)), peers(8, 8));

  @Test
  void aTaskWithNoItemLeavesTheOthersInOrder() {
    stage.submit(items(STEP));
    stage.submit(List.of(STEP.withKey("report")));

    assertAllRunInOrder();
  }

  @Test
  void soDoManyThatAreSentBetweenThem() {
    stage.submit(
        items(STEP).stream()
            .flatMap(
                item -> Stream.of(STEP.withKey(String.valueOf(item.key()).replace(':', '-')), item))
            .toList());
    assertAllRunInOrder();
  }

  @Test
  void aRequestMayHaveItsItemsInAnyOrder() {
    stage.submit(
        IntStream.range(0, 400)
            .mapToObj(item -> STEP.toBuilder().key("j:" + (400 - item)).sleepMs(1L).build())
            .toList());
    stage.world.runForMs(15_000);

    assertThat(stage.runs(_ -> true))
        .map(run -> Task.itemOf("j", run.request().key(), null))
        .hasSize(400)
        .isSorted();
  }

  @Test
  void itemsThatComeLateTakeTheirPlaces() {
    List<TaskRequest> held = items(STEP.toBuilder().hold(true).build());
    stage.submit(held.subList(ITEMS / 2, ITEMS));
    stage.submit(held.subList(0, ITEMS / 2));
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", "j", false, null), null, reply));
    assertAllRunInOrder();
  }

  @Test
  void alsoBeforeOneThatHasItsTurnAndNoSlot() {
    stage.submit(64, STEP.toBuilder().job(null).maxRunning(null).sleepMs(5_000L).build());
    stage.world.runForMs(1_000);
    stage.submit(items(STEP).subList(2, ITEMS));
    stage.world.runForMs(1_000);
    stage.submit(items(STEP).subList(0, 2));

    assertAllRunInOrder();
  }

  @Test
  @ExpectedToFail(
      value = "a job's record knows no priorities, so no permit is recalled for one",
      withExceptions = AssertionError.class)
  void soDoesAHigherPriority() {
    stage.submit(64, STEP.toBuilder().job(null).maxRunning(null).sleepMs(5_000L).build());
    stage.world.runForMs(1_000);
    stage.submit(List.of(STEP.withKey("j:1")));
    stage.world.runForMs(1_000);
    stage.submit(List.of(STEP.toBuilder().key("j:2").priority(5).build()));
    stage.world.runForMs(10_000);

    assertThat(PipelineStage.runsOf(stage, "j"))
        .map(run -> run.request().key())
        .containsExactly("j:2", "j:1");
  }

  @Test
  @Tag("sweep")
  void andOnAShardThatHadNoneOfTheirJob() {
    Stage crowded = new Stage(2, Map.of("a", lane(1)), peers(4, 32));
    TaskRequest.Builder plain = STEP.toBuilder().maxRunning(null);
    crowded.submit(128, plain.job(null).sleepMs(15_000L).build());
    crowded.world.runForMs(1_000);
    for (List<Integer> items : List.of(List.of(1, 4, 5), List.of(2, 3))) {
      crowded.submit(
          IntStream.range(0, 40)
              .boxed()
              .flatMap(
                  job ->
                      items.stream()
                          .map(i -> STEP.toBuilder().job("j" + job).key("j" + job + ":" + i)))
              .map(TaskRequest.Builder::build)
              .toList());
      crowded.world.runForMs(1_000);
      if (items.size() == 3) {
        for (int part = 0; part < 2; part++) {
          crowded.submit(jobs("held" + part + "-", 550, 12, STEP.toBuilder().hold(true).build()));
        }
        crowded.submit(jobs("plain", 3_000, 1, plain.sleepMs(400L).build()));
      }
    }
    assertThat(crowded.runs(run -> run.request().job() != null)).isEmpty();
    crowded.world.runForMs(40_000);

    var runs = crowded.runs(run -> run.request().maxRunning() != null);
    assertThat(Multimaps.index(runs, run -> run.request().job()).asMap().values())
        .hasSize(40)
        .allSatisfy(job -> assertThat(job).map(run -> run.request().key()).hasSize(5).isSorted());
  }

  @Test
  @Tag("sweep")
  void jobsKeepTheirOrderThoughTheyAreParked() {
    Stage crowded = new Stage(2, Map.of("a", lane(1)), peers(4, 32));
    for (int part = 0; part < 2; part++) {
      crowded.submit(jobs("held" + part + "-", 550, 12, STEP.toBuilder().hold(true).build()));
    }
    crowded.submit(
        jobs("plain", 3_000, 1, STEP.toBuilder().maxRunning(null).sleepMs(400L).build()));
    crowded.submit(jobs("ready", 10, 8, STEP));
    crowded.submit(jobs("later", 10, 8, STEP.toBuilder().after(List.of("plain2999")).build()));
    crowded.world.runForMs(20_000);

    var runs = crowded.runs(run -> run.request().maxRunning() != null);
    assertThat(Multimaps.index(runs, run -> run.request().job()).asMap().values())
        .hasSize(20)
        .allSatisfy(job -> assertThat(job).map(run -> run.request().key()).hasSize(8).isSorted());
  }

  private static List<TaskRequest> jobs(String stem, int count, int items, TaskRequest task) {
    return IntStream.range(0, count * items)
        .mapToObj(
            i ->
                task.toBuilder()
                    .job(stem + i / items)
                    .key(stem + i / items + ":" + i % items)
                    .build())
        .toList();
  }

  @Test
  @Tag("sweep")
  void aRerunOfSeveralRequestsBeginsWithItsFirstItems() {
    cancelALargeJob();
    stage.rerun("a", "big0");

    assertItsFirstItemsRun();
  }

  @Test
  @Tag("sweep")
  void butIsRefusedInALaneThatCouldNeverHoldItAll() {
    cancelALargeJob();
    allowWaiting(5_000);

    assertThatThrownBy(() -> stage.rerun("a", "big0")).hasMessageContaining("max_waiting");
    assertThat(stage.jobs(null)).hasSize(1);
  }

  @Test
  @Tag("sweep")
  void andWaitsForItsFirstItemsInALaneThatOthersHaveFilled() {
    cancelALargeJob();
    allowWaiting(13_000);
    stage.submit(jobs("other", 1, 6_000, STEP.toBuilder().maxRunning(null).hold(true).build()));

    Stage.assertFails(() -> stage.rerun("a", "big0"), ApiError.Code.LANE_FULL);
    stage.world.runForMs(5_000);
    assertThat(stage.runs(_ -> true)).isEmpty();
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "other0", reply));
    stage.world.runForMs(5_000);
    stage.rerun("a", "big0");
    // Its issuer looks again within 4 s.
    stage.world.runForMs(2_000);
    assertItsFirstItemsRun();
  }

  @Test
  void aSmallRerunMakesRoomForItself() {
    stage.submit(items(STEP.toBuilder().hold(true).build()));
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "j", reply));
    allowWaiting(ITEMS / 2);
    for (int tries = 0;
        tries < 20 && catchThrowable(() -> stage.rerun("a", "j")) != null;
        tries++) {
      stage.world.runForMs(1_000);
    }
    stage.world.runForMs(5_000);

    assertThat(stage.runs(_ -> true))
        .map(run -> run.request().position())
        .hasSize(ITEMS)
        .isSorted();
  }

  private void allowWaiting(long tasks) {
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, null, null, null, tasks)));
    stage.world.runForMs(1_000);
  }

  private void cancelALargeJob() {
    Lists.partition(
            jobs("big", 1, 12_000, STEP.toBuilder().maxRunning(2).hold(true).build()), 6_000)
        .forEach(stage::submit);
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "big0", reply));
    stage.world.runForMs(10_000);
  }

  private void assertItsFirstItemsRun() {
    stage.world.runForMs(2_000);

    assertThat(stage.runs(_ -> true))
        .map(run -> run.request().position())
        .isNotEmpty()
        .allMatch(item -> item != null && item < 200);
  }

  @Test
  void anArrayIsInOrderWhateverItsKey() {
    var array =
        new TaskBatch(
            List.of(STEP.toBuilder().sleepMs(null).script("true").key("night").build()),
            null,
            "1-" + ITEMS);
    stage.<List<Submission>>call((api, reply) -> api.submit(array, null, reply));

    assertAllRunInOrder();
  }

  @Test
  void stepsOfDifferentSizesKeepTheirOrderThroughARelease() {
    stage.submit(
        IntStream.rangeClosed(1, ITEMS)
            .mapToObj(i -> STEP.toBuilder().key("j:" + i).slots(1 + i % 7).hold(true).build())
            .toList());
    // Each peer in turn hears late of a release.
    for (int host = 0; host < 8; host++) {
      Machine late = stage.pool.host(host).machine();
      late.disk().setSyncDelayMs(100);
      for (boolean held : List.of(false, true)) {
        var change = new JobChange("a", "j", held, null);
        stage.<List<Job>>call((api, reply) -> api.changeJob(change, null, reply));
      }
      late.disk().setSyncDelayMs(0);
    }
    limitAndRelease(stage);

    assertAllRunInOrder();
  }

  @Test
  void aRerunCanBeRepeatedAfterItsJobGotALimit() {
    stage.submit(items(STEP.toBuilder().maxRunning(null).hold(true).build()));
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "j", reply));
    var rerun = new JobRerun("a", "j", Set.of(Task.State.CANCELLED), null, null, null);
    stage.rerun(rerun);
    limitAndRelease(stage);

    assertThat(stage.rerun(rerun).tasks()).isEqualTo(ITEMS);
  }

  @Test
  void aNewPriorityForTheWholeJobMovesNoItem() {
    stage.submit(items(STEP));
    // Each peer in turn hears late of a change.
    for (int priority = 1; priority < 8; priority++) {
      Machine late = stage.pool.host(priority).machine();
      late.disk().setSyncDelayMs(100);
      var change = new JobChange("a", "j", null, priority);
      stage.<List<Job>>call((api, reply) -> api.changeJob(change, null, reply));
      late.disk().setSyncDelayMs(0);
    }

    assertAllRunInOrder();
  }

  @Test
  void tasksThatWereSentBeforeTheLimitGetTheirTurnsByItem() {
    stage.submit(items(STEP.toBuilder().maxRunning(null).hold(true).build()).reversed());
    limitAndRelease(stage);

    assertAllRunInOrder();
  }

  @Test
  @Tag("sweep")
  void butALateLimitIsRefusedIfTheyHaveOverTenThousandBeginTimes() {
    Stage oneShard = new Stage(1, Map.of("a", lane(1)), peers(4, 8));
    sendBackwards(oneShard, 21_000, 1);

    assertThatThrownBy(() -> limitAndRelease(oneShard)).hasMessageContaining("begin times");
    assertThat(oneShard.runs(_ -> true)).isEmpty();
  }

  @Test
  @Tag("sweep")
  void andKeptIfTheyHaveFewer() {
    Stage oneShard = new Stage(1, Map.of("a", lane(1)), peers(4, 8));
    sendBackwards(oneShard, 9_000, 1);
    limitAndRelease(oneShard);
    oneShard.world.runForMs(5_000);

    assertThat(oneShard.runs(_ -> true))
        .map(run -> run.request().key())
        .startsWith("j:1", "j:2", "j:3");
  }

  private static void sendBackwards(Stage pool, int from, int to) {
    TaskRequest.Builder held = STEP.toBuilder().maxRunning(null).hold(true);
    Lists.partition(
            IntStream.rangeClosed(to, from)
                .mapToObj(i -> held.key("j:" + i).beginAtMs((long) i).build())
                .toList()
                .reversed(),
            1_000)
        .forEach(pool::submit);
  }

  private static void limitAndRelease(Stage pool) {
    var change = new JobChange("a", "j", false, null, null, 1);
    pool.<List<Job>>call((api, reply) -> api.changeJob(change, null, reply));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyRequestMayBringALowerItem(boolean limitedAtOnce) {
    Stage oneShard = new Stage(1, Map.of("a", lane(1)), peers(4, 8));
    TaskRequest.Builder held = STEP.toBuilder().maxRunning(limitedAtOnce ? 1 : null).hold(true);
    for (int item = 100; item > 0; item--) {
      oneShard.submit(List.of(held.position((long) item).key("k" + item).build()));
    }
    limitAndRelease(oneShard);
    oneShard.world.runForMs(10_000);

    assertThat(oneShard.runs(_ -> true))
        .map(run -> run.request().position())
        .hasSize(100)
        .isSorted();
  }

  private static List<TaskRequest> items(TaskRequest task) {
    return IntStream.rangeClosed(1, ITEMS).mapToObj(item -> task.withKey("j:" + item)).toList();
  }

  private void assertAllRunInOrder() {
    stage.world.runForMs(15_000);
    assertThat(stage.runs(_ -> true))
        .map(run -> Objects.toString(run.request().key()))
        .filteredOn(key -> key.contains(":"))
        .map(key -> Integer.parseInt(key.substring(key.indexOf(':') + 1)))
        .hasSize(ITEMS)
        .isSorted();
  }
}
