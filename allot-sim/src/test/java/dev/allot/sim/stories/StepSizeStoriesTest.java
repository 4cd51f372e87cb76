package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.OpenPart;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.shard.ShardFacts;
import dev.allot.shard.model.JobRef;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.StepMeter;
import dev.allot.testkit.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With eight times as much of what one lane can pile up, no step is over twice as large. */
class StepSizeStoriesTest {
  @Test
  @Tag("sweep")
  void aNewOwnerChecksAJobsGapsAndCancelsIt() {
    assertBounded(
        250,
        (stage, gaps) -> {
          limitLane(stage, 4L);
          stage.submit(tasks(1, i -> task("j", i).key("first")));
          stage.send(tasks(100, i -> task("fill", i).hold(true)));
          // So many that the smaller case fills a page of gaps too.
          for (List<TaskRequest> some : Lists.partition(tasks(40 * gaps, i -> task("j", i)), 40)) {
            stage.send(some, new OpenPart("a", "j", "p", 0L, false));
          }
          assertThat(job(stage).missing()).isEqualTo(40L * gaps);

          StepMeter meter = new StepMeter(stage.world);
          moveHome(stage);
          stage.world.runForMs(10_000);
          cancelWithin5s(stage);
          return meter.largestBytes();
        });
  }

  @Test
  @Tag("sweep")
  void aSettlementStrikesOneTaskOffManyThatAJobLacks() {
    assertBounded(
        2_000,
        (stage, lacked) -> {
          limitLane(stage, 4L);
          List<TaskRequest> tasks = tasks(lacked, i -> task("j", i).sleepMs(1L));
          for (List<TaskRequest> some : Lists.partition(tasks, 1_000)) {
            stage.send(some, new OpenPart("a", "j", "p", 0L, false));
          }
          limitLane(stage, null);
          stage.world.runForMs(10_000);
          long missing = job(stage).missing();

          StepMeter meter = new StepMeter(stage.world);
          stage.submit(List.of(tasks.getLast()));
          assertThat(job(stage).missing()).isEqualTo(missing - 1);
          return meter.largestBytes();
        });
  }

  @Test
  @Tag("sweep")
  void aResendHasTasksOfEveryGapAndTheJobIsThenClosed() {
    assertBounded(
        32_000,
        (stage, lacked) -> {
          limitLane(stage, 4L);
          List<TaskRequest> tasks = tasks(lacked, i -> task("j", i).key("k" + i).hold(true));
          for (List<TaskRequest> some : Lists.partition(tasks, 8_000)) {
            stage.send(some, new OpenPart("a", "j", "p", 0L, false));
          }
          limitLane(stage, null);
          moveHome(stage);
          long missing = job(stage).missing();

          StepMeter meter = new StepMeter(stage.world);
          stage.submit(
              IntStream.range(0, 100).mapToObj(i -> tasks.get(lacked / 100 * i + 99)).toList());
          assertThat(job(stage).missing()).isEqualTo(missing - 100);
          long fromMs = stage.world.nowMs();
          assertThat(stage.close("a", "j", null)).map(Job::missing).containsExactly(0L);
          assertThat(stage.world.nowMs() - fromMs).isLessThan(5_000);
          stage.world.runForMs(10_000);
          stage.world.machines().forEach(Machine::crash);
          assertThat(stage.world.machines())
              .flatMap(machine -> DiskImage.of(machine).rows().keySet())
              .noneMatch(key -> key.toString().startsWith("48", 4));
          return meter.largestBytes();
        });
  }

  @ParameterizedTest
  @Tag("sweep")
  @ValueSource(booleans = {true, false})
  void manyTasksFollowOneItem(boolean succeeds) {
    assertBounded(
        succeeds ? 8_000 : 4_000,
        (stage, followers) -> {
          OpenPart part = new OpenPart("a", "prep", "p", 0L, false);
          List<TaskRequest> item = tasks(1, i -> task("prep", i).hold(true));
          stage.send(item, part);
          List<TaskRequest> tasks =
              tasks(followers, i -> task("j", i).key("u" + i).position(1L).afterEach("prep"));
          Lists.partition(tasks, 4_000).forEach(stage::submit);

          StepMeter meter = new StepMeter(stage.world);
          stage.close("a", "prep", "p");
          stage.world.runForMs(3_000);
          long largest = meter.largestBytes();
          if (succeeds) {
            stage.<List<Job>>call(
                (api, reply) ->
                    api.changeJob(new JobChange("a", "prep", false, null), null, reply));
          } else {
            PipelineStage.cancel(stage, "prep");
          }
          stage.world.runForMs(15_000);
          assertThat(succeeds ? job(stage).succeeded() : job(stage).cancelled())
              .isEqualTo(followers.longValue());
          return largest;
        });
  }

  @Test
  void theSearchForACycleReadsOnlyWhatANewWaitLeadsTo() {
    Stage stage = stage();
    stage.submit(tasks(201, i -> task("prep" + i, 1).hold(true)));
    List<TaskRequest> tasks = tasks(201, i -> task("j", i).after(List.of("prep" + i)));
    stage.submit(tasks.subList(0, 200));
    List<String> read = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (envelope.body() instanceof CallMessage.Call call
                && call.request() instanceof Request.ReadWaits waits) {
              waits.names().forEach(job -> read.add(job.job()));
            }
          }
        });

    stage.submit(List.of(tasks.getLast()));

    assertThat(read).isSubsetOf("prep201");
    assertThat(job(stage).waiting()).isEqualTo(201);
  }

  @Test
  @Tag("sweep")
  void aCycleIsFoundBehindTheLastOfManyWaits() {
    assertBounded(
        2_000,
        (stage, waits) -> {
          stage.send(tasks(1, i -> task("z", i)), new OpenPart("a", "z", "p", 0L, false));
          for (List<TaskRequest> some :
              Lists.partition(tasks(waits, i -> task("prep" + i, 1).hold(true)), 4_000)) {
            stage.submit(some);
          }
          List<TaskRequest> tasks = tasks(waits, i -> task("j", i).after(List.of("prep" + i)));
          Lists.partition(tasks, 4_000).forEach(stage::submit);
          stage.submit(List.of(task("j", 0).after(List.of("z")).build()));
          stage.world.runForMs(3_000);

          StepMeter meter = new StepMeter(stage.world);
          assertThatThrownBy(() -> stage.submit(List.of(task("z", 2).after(List.of("j")).build())))
              .hasMessageContaining("cycle");
          return meter.largestBytes();
        });
  }

  @Test
  @Tag("sweep")
  void oneRequestGivesAJobVeryManyWaits() {
    Stage stage = stage();
    List<TaskRequest> sources = tasks(40_000, i -> task("prep" + i, 1).hold(true));
    Lists.partition(sources, 4_000).forEach(stage::submit);
    List<List<String>> names =
        Lists.partition(sources.stream().map(task -> String.valueOf(task.job())).toList(), 100);
    stage.world.runForMs(3_000);
    StepMeter meter = new StepMeter(stage.world);
    stage.submit(tasks(names.size(), i -> task("j", i).after(names.get(i - 1))));

    assertThat(meter.largestBytes()).as("all in one step would be 4.7 MB").isLessThan(2 << 20);
  }

  @Test
  @Tag("sweep")
  void aLimitedJobWithTooManyPrioritiesIsRefusedTheRestUntilSomeHaveRun() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 16));
    List<TaskRequest> tasks =
        tasks(10_010, i -> task("j", i).priority(20_000 - i).maxRunning(1).hold(true));
    stage.submit(tasks.subList(0, 10_000));
    List<TaskRequest> rest = tasks.subList(10_000, tasks.size());

    assertThat(stage.send(rest))
        .allMatch(answer -> String.valueOf(answer.error()).contains("10000 different priorities"));
    stage.submit(tasks(1, i -> task("other", i).maxRunning(1)));
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", "j", false, null), null, reply));
    stage.world.runForMs(1_000);
    stage.submit(rest);
    assertThat(PipelineStage.runsOf(stage, "j"))
        .map(run -> run.request().key())
        .startsWith("j:1", "j:2", "j:3");
  }

  @Test
  @Tag("sweep")
  void oneLanesLettersHoldUpNoOtherLanesFollower() {
    Stage stage = stage();
    List<String> sources = IntStream.range(0, 100).mapToObj(i -> "s" + i).toList();
    stage.submit(tasks(100, i -> task(sources.get(i - 1), 1).hold(true)));
    stage.world.machines().forEach(machine -> machine.disk().setSyncDelayMs(10));
    stage.submit(tasks(1_000, i -> task("f" + i, 1).after(sources)));

    long fromMs = stage.world.nowMs();
    TaskRequest first = TaskRequest.builder("b").job("first").sleepMs(1L).build();
    stage.submit(List.of(first, first.toBuilder().job("next").after(List.of("first")).build()));
    stage.world.runForMs(5_000);

    assertThat(PipelineStage.runsOf(stage, "next"))
        .singleElement()
        .matches(run -> run.fromMs() - fromMs < 600, "started within 600 ms");
  }

  @Test
  void aJobWithManyRequestsUnderWayRefusesMoreAndLosesNone() {
    Stage stage = stage();
    List<Submission> answers = new ArrayList<>();
    List<ApiError> errors = new ArrayList<>();
    List<TaskRequest> tasks = tasks(1_000, i -> task("j", i));
    for (int i = 0; i < tasks.size(); i++) {
      List<TaskRequest> one = List.of(tasks.get(i));
      stage
          .pool
          .host(i % stage.pool.hosts().size())
          .<List<Submission>>call(
              (api, reply) -> api.submit(one, reply), Reply.of(answers::addAll, errors::add));
    }
    stage.world.runForMs(3_000);

    assertThat(errors).isEmpty();
    List<Submission> refused = answers.stream().filter(answer -> answer.id() == null).toList();
    assertThat(refused)
        .hasSizeBetween(1, 500)
        .allMatch(answer -> requireNonNull(answer.error()).code() == ApiError.Code.LANE_FULL);
    assertThat(job(stage).succeeded()).isEqualTo(tasks.size() - refused.size());
    assertThat(job(stage).missing()).isZero();
  }

  @ParameterizedTest
  @Tag("sweep")
  @ValueSource(booleans = {true, false})
  void manyLargeTasksStartAndEndAtOnce(boolean cancelled) {
    long[] largest = new long[2];
    for (int count : List.of(16, 128)) {
      Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 64));
      for (TaskRequest task : tasks(count, i -> task("j", i).hold(true).env(largeEnv(i)))) {
        stage.submit(List.of(task.toBuilder().sleepMs(2_000L).build()));
      }
      StepMeter meter = new StepMeter(stage.world);
      stage.<List<Job>>call(
          (api, reply) -> api.changeJob(new JobChange("a", "j", false, null), null, reply));
      stage.world.runForMs(1_000);
      assertThat(job(stage).running()).isEqualTo(count);
      if (cancelled) {
        cancelWithin5s(stage);
      }
      stage.world.runForMs(3_000);
      assertThat(cancelled ? job(stage).cancelled() : job(stage).succeeded()).isEqualTo(count);
      largest[count / 128] = meter.largestBytes();
    }
    assertThat(largest[1]).isBetween(1L, 2 * largest[0]);
  }

  @Test
  void aPeerSearchesItsOwnShardInManyTurns() {
    assertBounded(
        1_000,
        (stage, waiting) -> {
          stage.forceLanes(Map.of("c", new Lanes.Node(1, null, null, 1, null, null)));
          stage.submit(tasks(waiting, i -> task("j", i).lane("c").hold(true)));
          int shard =
              requireNonNull(stage.view().poolConfig().lanes().leaf("c")).shards().getFirst();
          TaskQuery rare = TaskQuery.ALL.inLane("c").withTag("rare", "yes");
          List<TaskPage> pages = new ArrayList<>();

          StepMeter meter = new StepMeter(stage.world);
          stage
              .replicas(shard)
              .getFirst()
              .<TaskPage>call(
                  (api, reply) -> api.tasks(rare, null, 100, reply), Reply.of(pages::add, _ -> {}));
          stage.world.runForMs(1_000);
          assertThat(pages).singleElement().matches(page -> page.next() == null);
          return meter.largestBytes();
        });
  }

  @Test
  @Tag("sweep")
  void aJobWithVeryManyRequestsThatWereCutOffTakesOnlyTheirResends() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(7, 16));
    stage.submit(tasks(1, i -> task("j", i).key("first")));
    List<TaskRequest> tasks = tasks(5_000, i -> task("j", i));
    for (List<TaskRequest> some : Lists.partition(tasks, 500)) {
      SimulatedHost sender =
          stage.pool.hosts().stream()
              .filter(host -> !stage.replicas(0).contains(host))
              .findFirst()
              .orElseThrow();
      int[] opened = {0};
      stage.world.watch(
          new Observer() {
            @Override
            public void sent(Machine from, Address to, Envelope envelope) {
              if (envelope.body() instanceof CallMessage.Call call
                  && call.request() instanceof Request.OpenJobs
                  && ++opened[0] == some.size()) {
                stage.world.afterMicros(0, from::pause);
              }
            }
          });
      for (TaskRequest task : some) {
        sender.<List<Submission>>call(
            (api, reply) -> api.submit(List.of(task), reply), Reply.of(_ -> {}, _ -> {}));
      }
      stage.world.runForMs(100);
      sender.machine().crash();
      stage.pool.start(sender);
      stage.world.runForMs(8_000);
    }
    assertThat(job(stage).missing()).isEqualTo(5_000);

    assertThat(stage.send(List.of(task("j", 0).build())))
        .allMatch(answer -> String.valueOf(answer.error()).contains("5000 requests"));
    stage.submit(tasks);
    stage.submit(List.of(task("j", 0).build()));
    assertThat(job(stage).missing()).isZero();
  }

  @ParameterizedTest
  @Tag("sweep")
  @ValueSource(booleans = {false, true})
  void aJobOfVeryManyQueuesIsCancelledPromptlyThoughItsShardThenMoves(boolean changedMeanwhile) {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(5, 16));
    long laterMs = World.START_WALL_MICROS / 1_000 + stage.world.nowMs() + 40_000;
    Lists.partition(tasks(20_000, i -> task("j", i).priority(i).beginAtMs(laterMs)), 4_000)
        .forEach(stage::submit);
    stage.world.machines().forEach(machine -> machine.disk().setSyncDelayMs(20));
    stage.world.runForMs(3_000);
    if (changedMeanwhile) {
      JobChange change = new JobChange("a", "j", null, 7);
      stage.world.afterMs(
          500,
          () ->
              stage
                  .pool
                  .host(1)
                  .<List<Job>>call(
                      (api, reply) -> api.changeJob(change, null, reply),
                      Reply.of(_ -> {}, _ -> {})));
    }

    cancelWithin5s(stage);
    assertThat(job(stage).waiting()).isPositive();
    moveHome(stage);
    stage.world.runForMs(60_000);

    assertThat(job(stage).cancelled()).isEqualTo(20_000);
    assertThat(stage.runs(_ -> true)).isEmpty();
  }

  @Test
  void theStatusNamesTheShardThatCostItsHeirAllItsShards() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(5, 0), peers(2, 4).asWorkerOnly());
    stage.submit(tasks(8, i -> task("j", i).sleepMs(600_000L)));
    List<SimulatedHost> heirs = new ArrayList<>(stage.pool.stableHosts());
    SimulatedHost owner = stage.replicas(0).getFirst();
    heirs.remove(owner);
    List<Machine> heldUp = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void fact(Machine machine, PeerId peer, Record fact) {
            if (fact instanceof ShardFacts.Fencing
                && !machine.equals(owner.machine())
                && heldUp.isEmpty()) {
              heldUp.add(machine);
              machine.prolongStepMicros(1_500_000);
            }
          }
        });

    owner.machine().crash();
    stage.world.runForMs(3_000);

    SimulatedHost heir =
        heirs.stream().filter(host -> heldUp.contains(host.machine())).findFirst().orElseThrow();
    assertThat(stage.replicas(0).getFirst()).isNotEqualTo(heir);
    heirs.remove(heir);
    assertThat(stage.<PoolStatus>call(heirs.getFirst(), PoolApi::status).troubles())
        .filteredOn(trouble -> trouble.peer().equals(heir.peer().id().toString()))
        .map(PoolStatus.Trouble::what)
        .singleElement()
        .asString()
        .startsWith("is held up by its work on shard 0");
  }

  @Test
  @Tag("sweep")
  void manyJobsWithLongListsOfHostsRunAndAreToppedUp() {
    List<String> hosts =
        IntStream.range(0, 200).mapToObj("rack-of-a-long-name-%05d"::formatted).toList();
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 500));
    Lists.partition(tasks(1_200, i -> task("j" + i, 1).sleepMs(600_000L).excludeHosts(hosts)), 50)
        .forEach(stage::submit);
    stage.world.runForMs(1_000);

    StepMeter meter = new StepMeter(stage.world);
    stage.world.runForMs(30_000);

    assertThat(stage.running()).hasSize(1_200);
    assertThat(meter.largestBytes()).as("their queues take 6 MB").isLessThan(3 << 20);
  }

  @Test
  @Tag("sweep")
  @ExpectedToFail("a rerun's cancel closes no control, so it goes through every parked queue")
  void aRerunOfVeryManyQueuesIsCancelledPromptly() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 16));
    stage.submit(tasks(8_000, i -> task("j", i).priority(i).needs(List.of("absent"))));
    PipelineStage.cancel(stage, "j");
    stage.world.runForMs(20_000);
    stage.rerun(new JobRerun("a", "j", Set.of(Task.State.CANCELLED), null, null, null));
    stage.world.machines().forEach(machine -> machine.disk().setSyncDelayMs(20));
    long fromMs = stage.world.nowMs();

    PipelineStage.cancel(stage, "j.rerun-1");

    assertThat(stage.world.nowMs() - fromMs).isLessThan(5_000);
  }

  private static Map<String, String> largeEnv(int task) {
    return Map.of(
        "A", "%06d".formatted(task).repeat(20_000), "B", "%06d".formatted(task).repeat(20_000));
  }

  private static void assertBounded(int size, ToLongBiFunction<Stage, Integer> largestStep) {
    long small = largestStep.applyAsLong(stage(), size);
    assertThat(largestStep.applyAsLong(stage(), 8 * size)).isBetween(1L, 2 * small);
  }

  private static Stage stage() {
    return new Stage(4, Map.of("a", lane(1), "b", lane(1)), peers(5, 16));
  }

  private static TaskRequest.Builder task(String job, int item) {
    return TaskRequest.builder("a").job(job).key(job + ":" + item).sleepMs(10L);
  }

  private static List<TaskRequest> tasks(int count, IntFunction<TaskRequest.Builder> each) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> each.apply(i).build()).toList();
  }

  private static Job job(Stage stage) {
    return stage.jobs("j").getFirst();
  }

  private static void limitLane(Stage stage, @Nullable Long maxWaiting) {
    stage.forceLanes(
        Map.of("a", new Lanes.Node(1, null, null, null, null, maxWaiting), "b", lane(1)));
    stage.world.runForMs(1_000);
  }

  /** A pause moves the shard, and leaves no replica to be copied. */
  private static void moveHome(Stage stage) {
    LaneTree lanes = stage.view().poolConfig().lanes();
    int home = JobRef.named(requireNonNull(lanes.leaf("a")), "j").homeIn(lanes);
    SimulatedHost owner = stage.replicas(home).getFirst();
    long term = stage.view().shards().set(home).term();
    owner.machine().pause();
    stage.world.runForMs(5_000);
    owner.machine().resume();
    stage.world.runForMs(1_000);
    assertThat(stage.view().shards().set(home).term()).isGreaterThan(term);
  }

  private static void cancelWithin5s(Stage stage) {
    long fromMs = stage.world.nowMs();
    PipelineStage.cancel(stage, "j");
    assertThat(stage.world.nowMs() - fromMs).isLessThan(5_000);
  }
}
