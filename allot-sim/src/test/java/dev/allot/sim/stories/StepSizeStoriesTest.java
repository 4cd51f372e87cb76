package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.lane.LaneTree;
import dev.allot.shard.model.JobRef;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.StepMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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
          for (TaskRequest task : tasks(gaps, i -> task("j", i))) {
            stage.send(List.of(task), new OpenPart("a", "j", "p", 0L, false));
          }
          assertThat(job(stage).missing()).isEqualTo(gaps.longValue());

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
  void aLetterAddsManyWatchersToOneItem() {
    Stage stage = stage();
    OpenPart part = new OpenPart("a", "prep", "p", 0L, false);
    stage.send(tasks(1, i -> task("prep", i).sleepMs(5_000L)), part);
    stage.submit(tasks(2_000, i -> task("j", i).key("u" + i).position(1L).afterEach("prep")));

    StepMeter meter = new StepMeter(stage.world);
    stage.close("a", "prep", "p");
    stage.world.runForMs(10_000);

    assertThat(job(stage).state()).isEqualTo(Job.State.SUCCEEDED);
    assertThat(meter.largestBytes()).isLessThan(1 << 20);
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
    owner.machine().pause();
    stage.world.runForMs(2_000);
    owner.machine().resume();
    stage.world.runForMs(1_000);
    assertThat(stage.replicas(home).getFirst()).isNotEqualTo(owner);
  }

  private static void cancelWithin5s(Stage stage) {
    long fromMs = stage.world.nowMs();
    PipelineStage.cancel(stage, "j");
    assertThat(stage.world.nowMs() - fromMs).isLessThan(5_000);
  }
}
