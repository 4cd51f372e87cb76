package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Lanes;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.lane.Lane;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A limited job starts in the order of its items, though they lie on several shards. */
class ItemOrderStoriesTest {
  private final Stage stage = new Stage(8, Map.of("a", lane(1), "b", lane(1)), peers(8, 8));

  @ParameterizedTest
  @CsvSource({"1, 10, 1000", "1, 1200, 10", "3, 60, 1000", "20, 1000, 500"})
  void eachRoundRunsTheNextItemsAndLosesLittleTime(int limit, int tasks, long sleepMs) {
    long sentAtMs = stage.world.nowMs();
    stage.submit(array(tasks, task -> task.maxRunning(limit).sleepMs(sleepMs)));
    int rounds = Math.ceilDiv(tasks, limit);
    stage.world.runForMs(rounds * (sleepMs + 25) + 100);

    assertThat(stage.jobs("j")).map(Job::succeeded).containsExactly((long) tasks);
    assertThat(started()).map(item -> (item - 1) / limit).isSorted();
    assertThat(stage.runs(_ -> true).getFirst().fromMs()).isLessThan(sentAtMs + 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void noItemPassesOneWhoseShardIsSlowToStoreIt(int place) {
    int shard = requireNonNull(stage.view().poolConfig().lanes().leaf("a")).shards().get(place);
    Machine owner = stage.replicas(shard).getFirst().machine();
    owner.pause();
    stage.world.afterMs(900, owner::resume);
    SimulatedHost door = stage.replicas(shard).getLast();
    List<TaskRequest> tasks = array(30, task -> task);
    stage.<List<Submission>>call(
        door, (api, reply) -> api.submit(TaskBatch.of(tasks), null, reply));
    stage.world.runForMs(10_000);

    assertThat(started()).isEqualTo(upTo(30));
  }

  @Test
  void theOrderHoldsThoughShardsHearOfAnotherJobsEndAtDifferentTimes() {
    stage.submit(List.of(TaskRequest.builder("b").job("first").sleepMs(3_000L).build()));
    stage.submit(array(30, task -> task.after(List.of("first"))));
    stage.world.runForMs(15_000);

    assertThat(started()).isEqualTo(upTo(30));
  }

  @Test
  void theOrderHoldsThoughTheShardsClocksReachItsBeginTimeAtDifferentTimes() {
    stage.world.machines().forEach(machine -> machine.moveWallClockMs(150L * machine.index()));
    long beginAtMs = World.START_WALL_MICROS / 1000 + stage.world.nowMs() + 5_000;
    stage.submit(array(30, task -> task.beginAtMs(beginAtMs)));
    stage.world.runForMs(15_000);

    assertThat(started()).isEqualTo(upTo(30));
  }

  @Test
  void aRetryGoesBeforeTheNextItem() {
    stage.submit(array(6, task -> task.sleepMs(null).command(List.of("false")).retries(2)));
    stage.world.runForMs(30_000);

    assertThat(started()).hasSize(18).isSorted();
  }

  @Test
  void itemsThatAreCancelledOrFitNoPeerArePassed() {
    stage.submit(List.of(item(0).needs(List.of("gpu")).build()));
    List<String> ids = stage.submit(array(8, task -> task.sleepMs(1_000L)));
    stage.<Task>call((api, reply) -> api.cancel(ids.get(1), reply));
    stage.<Task>call((api, reply) -> api.cancel(ids.get(4), reply));
    stage.world.runForMs(8_000);

    assertThat(started()).containsExactly(1L, 3L, 4L, 6L, 7L, 8L);
  }

  @Test
  @Tag("sweep")
  void theOrderHoldsInALaneThatHasTooManyJobsToKeepInMemory() {
    stage.submit(List.of(TaskRequest.builder("b").job("first").sleepMs(20_000L).build()));
    stage.submit(array(30, task -> task.after(List.of("first"))));
    for (int part = 0; part < 8; part++) {
      stage.submit(
          IntStream.range(1_000 * part, 1_000 * (part + 1))
              .mapToObj(job -> TaskRequest.builder("a").job("other" + job).sleepMs(500L).build())
              .toList());
    }
    stage.world.runForMs(150_000);

    assertThat(started()).isEqualTo(upTo(30));
  }

  @Test
  void tasksWithAPriorityEachKeepTheirOrderInShortReports() {
    AtomicInteger mostTurns = new AtomicInteger();
    stage
        .world
        .network()
        .lose(
            sent -> {
              if (sent.body() instanceof CallMessage.Call call
                  && call.request() instanceof Request.ReportPermits permits) {
                for (var part : permits.report().parts()) {
                  mostTurns.accumulateAndGet(requireNonNull(part.next()).size(), Math::max);
                }
              }
              return false;
            });
    stage.submit(
        IntStream.rangeClosed(1, 600)
            .mapToObj(i -> item(i).priority(1_000 - i))
            .map(task -> task.sleepMs(5L).build())
            .toList()
            .reversed());
    stage.world.runForMs(20_000);

    assertThat(started()).isEqualTo(upTo(600));
    assertThat(mostTurns.get()).isBetween(1, 40);
  }

  @ParameterizedTest
  @Tag("sweep")
  @ValueSource(strings = {"priorities", "waits", "no items"})
  void aJobWithAQueueForEachTaskKeepsItsLimitAndOrderThroughAHoldAndACrash(String kind) {
    int tasks = 2_000;
    if (kind.equals("waits")) {
      stage.submit(
          IntStream.rangeClosed(1, tasks)
              .mapToObj(i -> TaskRequest.builder("b").job("prep" + i).sleepMs(1L).build())
              .toList());
    }
    stage.submit(
        IntStream.rangeClosed(1, tasks)
            .mapToObj(
                i ->
                    switch (kind) {
                      case "priorities" -> item(i).priority(tasks - i);
                      case "waits" -> item(i).after(List.of("prep" + i));
                      default -> item(i).key("k" + i).priority(tasks - i);
                    })
            .map(task -> task.sleepMs(2L).hold(true).build())
            .toList());
    stage.world.runForMs(5_000);
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", "j", false, null), null, reply));
    stage.world.runForMs(2_000);
    int shard = requireNonNull(stage.view().poolConfig().lanes().leaf("a")).shards().getLast();
    SimulatedHost owner = stage.replicas(shard).getFirst();
    owner.machine().crash();
    stage.world.runForMs(3_000);
    stage.pool.start(owner);
    stage.world.runForMs(90_000);

    assertThat(stage.jobs("j")).map(Job::succeeded).containsExactly((long) tasks);
    List<Stage.Run> runs = stage.runs(run -> "j".equals(run.request().job()));
    for (int i = 1; i < runs.size(); i++) {
      assertThat(runs.get(i).fromMs()).isGreaterThanOrEqualTo(runs.get(i - 1).toMs());
    }
    if (!kind.equals("no items")) {
      assertThat(started()).isSorted();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void smallTasksStartBehindManyQueuesThatWaitForALargePeer(boolean withItems) {
    Stage mixed = new Stage(1, Map.of("a", lane(1)), peers(3, 4), peers(1, 8, "large"));
    mixed.submit(
        IntStream.rangeClosed(1, 240)
            .mapToObj(
                i ->
                    (i <= 200 ? item(i).slots(8).sleepMs(600_000L) : item(i))
                        .key((withItems ? "j:" : "k") + i)
                        .priority(240 - i)
                        .maxRunning(1_000)
                        .build())
            .toList());
    mixed.world.runForMs(5_000);

    assertThat(mixed.jobs("j")).map(Job::succeeded).containsExactly(40L);
  }

  @Test
  @Tag("sweep")
  void limitedJobsThatHaveFinishedTakeNoOthersOrder() {
    Stage one = new Stage(4, Map.of("a", lane(1), "b", lane(1)), peers(8, 32));
    List<TaskRequest> small =
        IntStream.range(0, 1_100 * 16)
            .mapToObj(
                i ->
                    TaskRequest.builder("b")
                        .job("s" + i / 16)
                        .key("s" + i / 16 + ":" + i % 16)
                        .maxRunning(100)
                        .sleepMs(0L)
                        .build())
            .toList();
    Lists.partition(small, 2_000).forEach(one::submit);
    one.world.runForMs(5_000);
    one.submit(
        IntStream.range(0, 8_000)
            .mapToObj(job -> TaskRequest.builder("a").job("p" + job).sleepMs(800L).build())
            .toList());
    one.submit(array(20, task -> task));
    one.world.runForMs(40_000);

    assertThat(one.runs(run -> "j".equals(run.request().job())))
        .map(run -> Task.itemOf("j", run.request().key(), null))
        .isEqualTo(upTo(20));
  }

  @Test
  @Tag("sweep")
  void limitedJobsThatWaitForTheirOwnTasksKeepNoParkedJobFromStarting() {
    Stage wide = new Stage(4, Map.of("a", lane(1)), peers(8, 200));
    for (int first = 0; first < 1_400; first += 200) {
      wide.submit(
          IntStream.range(16 * first, 16 * (first + 200))
              .mapToObj(
                  i -> item(0).job("s" + i / 16).key("s" + i / 16 + ":" + i % 16).sleepMs(999_000L))
              .map(TaskRequest.Builder::build)
              .toList());
    }
    wide.submit(
        IntStream.range(0, 6_000)
            .mapToObj(job -> TaskRequest.builder("a").job("p" + job).sleepMs(100L).build())
            .toList());
    wide.world.runForMs(15_000);

    assertThat(wide.runs(_ -> true)).hasSize(1_400 + 6_000);
  }

  @Test
  void theOrderHoldsWhileEachOwnerCrashesInTurn() {
    stage.submit(array(200, task -> task.sleepMs(300L)));
    for (SimulatedHost host : stage.pool.hosts()) {
      stage.world.runForMs(7_000);
      host.machine().crash();
      stage.world.runForMs(8_000);
      stage.pool.start(host);
    }
    stage.world.runForMs(100_000);

    assertThat(stage.jobs("j")).map(Job::succeeded).containsExactly(200L);
    assertThat(started()).isSorted();
  }

  @ParameterizedTest
  @Tag("sweep")
  @CsvSource({"4, 1, false", "4, 6, false", "4, 2, true", "8, 1, false", "8, 3, true"})
  void theOrderHoldsThoughAPieceOfALargeArrayIsLost(int shards, int lost, boolean ownerCrashes) {
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, null, shards, null), "b", lane(1)));
    stage.world.runForMs(3_000);
    AtomicInteger pieces = new AtomicInteger();
    stage
        .world
        .network()
        .lose(
            sent -> {
              if (sent.body() instanceof CallMessage.Call call
                  && call.request() instanceof Request.Submit
                  && pieces.incrementAndGet() == lost) {
                if (ownerCrashes) {
                  Machine owner = stage.replicas(call.shard()).getFirst().machine();
                  stage.world.afterMs(500, owner::crash);
                }
                return true;
              }
              return false;
            });

    sendUntilStored(stage.pool.host(0), array(4_000, task -> task.sleepMs(1L)));
    stage.world.runForMs(130_000);

    assertThat(pieces).hasValueGreaterThan(lost);
    assertThat(started()).isEqualTo(upTo(4_000));
  }

  @ParameterizedTest
  @Tag("sweep")
  @ValueSource(ints = {16, 2_500})
  void aRerunTakesItsItemsInOrder(int tasks) {
    stage.submit(array(tasks, task -> task.sleepMs(null).command(List.of("false"))));
    stage.world.runForMs(5_000 + 100L * tasks);
    String rerun = stage.rerun("a", "j").job();
    stage.world.runForMs(5_000 + 100L * tasks);

    assertThat(stage.runs(run -> rerun.equals(run.request().job())))
        .map(run -> run.request().position())
        .isEqualTo(upTo(tasks));
  }

  @Test
  @Tag("sweep")
  void aRerunOfMoreStepsThanItCanKeepInOrderIsRefused() {
    List<TaskRequest> steps = array(10_500, task -> task.needs(List.of("absent")));
    stage.submit(steps.subList(0, 10_000));
    stage.submit(steps.subList(10_000, steps.size()));
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "j", reply));
    stage.world.runForMs(10_000);

    Stage.assertFails(() -> stage.rerun("a", "j"), ApiError.Code.CONFLICT);
    assertThat(stage.jobs(null)).hasSize(1);
  }

  @Test
  void aHeldRetryStillGoesBeforeTheNextItem() {
    stage.submit(array(6, task -> task.sleepMs(null).command(List.of("false")).retries(2)));
    for (int i = 0; i < 10; i++) {
      for (boolean held : List.of(true, false)) {
        stage.world.runForMs(700);
        stage.<List<Job>>call(
            (api, reply) -> api.changeJob(new JobChange("a", "j", held, null), null, reply));
      }
    }
    stage.world.runForMs(30_000);

    assertThat(started()).hasSize(18).isSorted();
  }

  @Test
  void noItemPassesOneThatIsSentAgainMinutesLater() {
    SimulatedHost door = loseSubmissionsToOneShard();
    stage.world.afterMs(90_000, stage.world.network()::heal);

    sendUntilStored(door, array(30, task -> task));
    stage.world.runForMs(70_000);

    assertThat(started()).isEqualTo(upTo(30));
  }

  @Test
  void aJobSaysThatItLacksAnItemAndGoesOnOnceItIsClosed() {
    SimulatedHost door = loseSubmissionsToOneShard();
    List<Submission> answers =
        stage.call(
            door, (api, reply) -> api.submit(TaskBatch.of(array(30, task -> task)), null, reply));
    List<Long> stored =
        upTo(30).stream().filter(item -> answers.get(item.intValue() - 1).id() != null).toList();
    stage.world.runForMs(600_000);

    assertThat(started()).isEqualTo(upTo(started().size())).hasSizeLessThan(stored.size());
    String waiting = requireNonNull(answers.get(stored.getLast().intValue() - 1).id());
    assertThat(stage.<Explanation>call((api, reply) -> api.why(waiting, reply)).message())
        .contains("lacks the next");

    stage.close("a", "j", null);
    stage.world.runForMs(10_000);
    assertThat(started()).isEqualTo(stored);
  }

  @Test
  void aRequestThatIsRepeatedInPartDelaysNothing() {
    List<TaskRequest> tasks = array(30, task -> task);
    stage.submit(tasks.subList(0, 20));
    SimulatedHost door = loseSubmissionsToOneShard();
    stage.<List<Submission>>call(
        door, (api, reply) -> api.submit(TaskBatch.of(tasks), null, reply));
    stage.world.network().heal();
    sendUntilStored(door, tasks);
    stage.world.runForMs(5_000);

    assertThat(started()).isEqualTo(upTo(30));
  }

  /** Each has filled the shard of the other's first item. */
  @Test
  void jobsThatFillALaneStillGetTheItemsThatTheyLack() {
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, null, 4, null, 4L), "b", lane(1)));
    stage.world.runForMs(3_000);
    Lane lane = requireNonNull(stage.view().poolConfig().lanes().leaf("a"));
    BiFunction<String, Integer, TaskRequest> item =
        (job, place) ->
            IntStream.range(0, 100)
                .mapToObj(n -> job + place + "-" + n)
                .filter(key -> lane.shardOf(key) == lane.shards().get((job.charAt(0) + place) % 2))
                .map(key -> item(0).job(job).key(key).position((long) place).build())
                .findFirst()
                .orElseThrow();
    for (String job : List.of("j", "k")) {
      int shard = lane.shardOf(requireNonNull(item.apply(job, 1).key()));
      List<TaskRequest> both = List.of(item.apply(job, 1), item.apply(job, 2));
      stage.<List<Submission>>call(
          loseSubmissionsTo(shard), (api, reply) -> api.submit(TaskBatch.of(both), null, reply));
      stage.world.network().heal();
    }
    assertThat(stage.runs(_ -> true)).isEmpty();

    stage.submit(List.of(item.apply("j", 1), item.apply("k", 1)));
    stage.world.runForMs(10_000);

    assertThat(stage.runs(_ -> true)).hasSize(4);
  }

  private SimulatedHost loseSubmissionsToOneShard() {
    return loseSubmissionsTo(
        requireNonNull(stage.view().poolConfig().lanes().leaf("a")).shards().getLast());
  }

  /** Answers with a peer that must use the network for them. */
  private SimulatedHost loseSubmissionsTo(int shard) {
    stage
        .world
        .network()
        .lose(
            sent ->
                sent.body() instanceof CallMessage.Call call
                    && call.request() instanceof Request.Submit
                    && call.shard() == shard);
    return stage.replicas(shard).getLast();
  }

  /** As the clients do. */
  private void sendUntilStored(SimulatedHost door, List<TaskRequest> tasks) {
    List<Submission> answers =
        stage.call(door, (api, reply) -> api.submit(TaskBatch.of(tasks), null, reply));
    List<TaskRequest> rest =
        IntStream.range(0, tasks.size())
            .filter(i -> answers.get(i).id() == null)
            .mapToObj(tasks::get)
            .toList();
    if (!rest.isEmpty()) {
      stage.world.runForMs(200);
      sendUntilStored(door, rest);
    }
  }

  private static TaskRequest.Builder item(int number) {
    return TaskRequest.builder("a").job("j").key("j:" + number).maxRunning(1).sleepMs(50L);
  }

  private static List<TaskRequest> array(int tasks, UnaryOperator<TaskRequest.Builder> options) {
    return IntStream.rangeClosed(1, tasks).mapToObj(i -> options.apply(item(i)).build()).toList();
  }

  private static List<Long> upTo(int last) {
    return LongStream.rangeClosed(1, last).boxed().toList();
  }

  private List<Long> started() {
    return stage.runs(run -> "j".equals(run.request().job())).stream()
        .map(run -> requireNonNull(Task.itemOf("j", run.request().key(), null)))
        .toList();
  }
}
