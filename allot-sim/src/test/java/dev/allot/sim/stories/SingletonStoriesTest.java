package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.cancel;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.shard.model.JobRef;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Jobs that share a line run one after another, in the order in which they were accepted. */
class SingletonStoriesTest {
  private final Stage stage = PipelineStage.open();

  @Test
  void aChainMayBeOfAnyLength() {
    IntStream.range(0, 150).forEach(number -> stage.submit(job(number, 3, 50)));
    stage.world.runForMs(20_000);

    assertThat(turns()).hasSize(450).isSorted();
  }

  @Test
  void thoseThatAreSentAtOnceNeverOverlap() {
    for (int number = 0; number < 8; number++) {
      List<TaskRequest> tasks = job(number, 5, 200);
      stage
          .pool
          .host(number)
          .<List<Submission>>call(
              (api, reply) -> api.submit(tasks, reply), Reply.of(_ -> {}, _ -> {}));
    }
    stage.world.runForMs(5_000);

    assertThat(turns()).hasSize(40);
  }

  /** Neither sbatch has listed the other's job, so neither waits for it by its id. */
  @Test
  @ExpectedToFail(value = "each lane has a line of its own", withExceptions = AssertionError.class)
  void norDoThoseThatAreSentAtOnceToDifferentLanes() {
    stage.submit(job(0, 1, 2_000));
    stage.submit(1, TaskRequest.builder("b").job("j1").sleepMs(2_000L).singleton("line").build());
    stage.world.runForMs(6_000);

    assertThat(turns()).containsExactly(0, 1);
  }

  @Test
  void aCancelLetsNonePassThoseBeforeIt() {
    IntStream.range(0, 4).forEach(number -> stage.submit(job(number, 1, 3_000)));
    String last = stage.submit(job(4, 1, 10)).getFirst();
    cancel(stage, "j1");
    cancel(stage, "j3");

    assertThat(PipelineStage.whyText(stage, last)).contains("the earlier jobs with the singleton");
    stage.world.runForMs(10_000);
    assertThat(turns()).containsExactly(0, 2, 4);
  }

  @Test
  void anotherLineWaitsForNone() {
    stage.submit(job(0, 1, 60_000));
    stage.submit(1, sleep("other", 10).singleton("other").build());
    stage.world.runForMs(1_000);

    assertThat(PipelineStage.job(stage, "other").succeeded()).isEqualTo(1);
  }

  @Test
  void aJobOfManyQueuesGetsItsTurnInPages() {
    stage.submit(job(0, 1, 2_000));
    stage.submit(
        job(1, 450, 1).stream()
            .map(
                task ->
                    task.toBuilder().beginAtMs(1L + Math.abs(task.hashCode() % 100_000)).build())
            .toList());
    stage.submit(job(2, 1, 1));
    stage.world.runForMs(8_000);

    assertThat(turns()).hasSize(452).isSorted();
  }

  @Test
  void noneIsConfirmedBeforeItHasItsPlace() {
    var lanes = stage.view().poolConfig().lanes();
    int home = JobRef.named(requireNonNull(lanes.leaf("a")), "line").homeIn(lanes);
    stage
        .world
        .network()
        .lose(
            sent ->
                sent.body() instanceof CallMessage.Call call
                    && call.request() instanceof Request.Deliver
                    && call.shard() == home);

    assertThat(stage.send(job(0, 20, 10)))
        .map(Submission::status)
        .contains(Submission.Status.UNKNOWN);
    stage.world.network().heal();
    assertThat(stage.send(job(0, 20, 10))).allMatch(answer -> answer.error() == null);
    stage.submit(job(1, 1, 10));
    stage.world.runForMs(10_000);
    assertThat(turns()).hasSize(21).isSorted();
  }

  @Test
  void theOrderHoldsWhileEachPeerCrashesInTurn() {
    IntStream.range(0, 60).forEach(number -> stage.submit(job(number, 4, 1_500)));
    PipelineStage.strikeEachHost(stage, false);
    stage.world.runForMs(150_000);

    assertThat(turns()).isSorted();
    assertThat(PipelineStage.job(stage, "j59").succeeded()).isEqualTo(4);
  }

  private static List<TaskRequest> job(int number, int tasks, long sleepMs) {
    return IntStream.range(0, tasks)
        .mapToObj(i -> sleep("j" + number, sleepMs).key(number + "-" + i).singleton("line").build())
        .toList();
  }

  /** The jobs of all runs, in the order of their starts. No two jobs may have overlapped. */
  private List<Integer> turns() {
    List<Stage.Run> runs = stage.runs(_ -> true);
    for (Stage.Run run : runs) {
      // One that a crash cut short has no end.
      assertThat(runs)
          .filteredOn(other -> run.toMs() < Long.MAX_VALUE && other.fromMs() >= run.fromMs())
          .noneMatch(other -> other.fromMs() < run.toMs() && numberOf(other) != numberOf(run));
    }
    return runs.stream().map(SingletonStoriesTest::numberOf).toList();
  }

  private static int numberOf(Stage.Run run) {
    return Integer.parseInt(requireNonNull(run.request().job()).substring(1));
  }
}
