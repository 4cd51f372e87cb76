package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.runsOf;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Lanes;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Time limits and limits on running tasks that are set after a job was sent. */
class ChangedLimitsStoriesTest {
  private Stage stage = open(1);

  private static Stage open(long seed) {
    return new Stage(new World(seed), 8, Map.of("a", Stage.lane(1)), _ -> {}, Stage.peers(8, 8));
  }

  private static TaskRequest.Builder command(int seconds) {
    return TaskRequest.builder("a").job("j").command(List.of("sleep", "" + seconds));
  }

  @Test
  void aRaisedLimitSparesTasksThatRunAndTasksThatWait() {
    stage.submit(100, command(20).timeLimitMs(10_000L).build());
    stage.world.runForMs(5_000);
    set(30_000L, null);
    stage.world.runForMs(50_000);

    assertThat(job(stage, "j").succeeded()).isEqualTo(100);
    assertThat(job(stage, "j").timeLimitMs()).isEqualTo(30_000);
  }

  @Test
  void aLimitBelowWhatHasRunEndsTheTaskAndRefundsNothing() {
    List<String> ids = new ArrayList<>(stage.submit(1, command(100).build()));
    ids.addAll(stage.submit(1, sleep("j", 100_000).build()));
    stage.world.runForMs(20_000);
    set(1_000L, null);
    stage.world.runForMs(1_000);

    for (String id : ids) {
      Result result = Stage.resultOf(stage.task(id));
      assertThat(result.reason()).isEqualTo("over its time limit of 1s");
      assertThat(result.chargedMs()).isBetween(19_900L, 20_200L);
    }
  }

  @Test
  void theLanesLimitBoundsWhatIsSet() {
    stage.forceLanes(Map.of("a", Lanes.Node.of(1).withTimeLimit("10s")));
    String id = stage.submit(1, command(100).timeLimitMs(5_000L).build()).getFirst();
    Stage.assertFails(() -> set(10_001L, null), ApiError.Code.INVALID);
    Stage.assertFails(() -> set(-1L, null), ApiError.Code.INVALID);
    Stage.assertFails(() -> set(null, -1), ApiError.Code.INVALID);
    set(0L, null);
    stage.world.runForMs(12_000);

    assertThat(Stage.resultOf(stage.task(id)).reason()).isEqualTo("over its time limit of 10s");
  }

  @Test
  void aWorkerThatMissesTheChangeHearsOfItLater() {
    String id = stage.submit(1, command(30).timeLimitMs(20_000L).build()).getFirst();
    stage.world.runForMs(1_000);
    stage.world.network().split(List.of(runsOf(stage, "j").getFirst().machine()));
    stage.world.afterMs(1_500, () -> stage.world.network().heal());
    set(60_000L, null);
    stage.world.runForMs(40_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(runsOf(stage, "j")).hasSize(1);
  }

  @Test
  void aParkedRunHasTheNewLimitsOnceItIsAdopted() {
    SimulatedHost host = stage.pool.host(5);
    String id =
        stage
            .submit(1, command(150).timeLimitMs(130_000L).hosts(List.of(host.name())).build())
            .getFirst();
    stage.world.runForMs(100_000);
    stage.world.network().split(List.of(host.machine()));
    stage.world.runForMs(30_000);
    set(300_000L, 1);
    stage.world.network().heal();
    stage.world.runForMs(20_000);
    stage.submit(1, command(1).build());
    stage.world.runForMs(90_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    List<Stage.Run> runs = runsOf(stage, "j");
    assertThat(runs).hasSize(2);
    assertThat(runs.getLast().fromMs()).isGreaterThanOrEqualTo(runs.getFirst().toMs());
  }

  /** The pool has 64 slots, so the job holds permits for many tasks that wait. */
  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "500, true", "500, false"})
  void onceALimitIsSetNoTaskStartsUntilFewerRun(int first, boolean inOrder) {
    SplittableRandom random = new SplittableRandom(1);
    TaskRequest.Builder task = sleep("j", 1).maxRunning(first == 0 ? null : first);
    stage.submit(
        IntStream.range(0, 800)
            .mapToObj(
                i ->
                    task.key((inOrder ? "j:" : "k") + i)
                        .sleepMs(random.nextLong(2_000, 8_000))
                        .build())
            .toList());
    stage.world.runForMs(1_000);
    set(null, 20);
    long setAtMs = stage.world.nowMs();
    stage.world.runForMs(30_000);

    List<Stage.Run> later = stage.runs(run -> run.fromMs() > setAtMs);
    assertThat(later.stream().mapToInt(run -> runningAt(run.fromMs())).max().orElse(0))
        .isEqualTo(20);
  }

  @Test
  void aRetryWaitsForALimitThatWasLowered() {
    TaskRequest task = command(100).timeLimitMs(5_000L).retries(1).maxRunning(30).build();
    stage.submit(IntStream.range(0, 30).mapToObj(i -> task.withKey("j:" + i)).toList());
    stage.world.runForMs(1_000);
    set(null, 3);
    long setAtMs = stage.world.nowMs();
    stage.world.runForMs(70_000);

    List<Stage.Run> retries = stage.runs(run -> run.fromMs() > setAtMs);
    assertThat(retries).hasSize(30).allMatch(run -> runningAt(run.fromMs()) <= 3);
  }

  /** Each seed draws limits, and a crash or a cut around each change. */
  @Tag("sweep")
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void theLatestLimitsHoldWhicheverPeersFail(long seed) {
    stage = open(seed);
    SplittableRandom random = new SplittableRandom(seed);
    TaskRequest task =
        command(3_600).maxRunning(random.nextBoolean() ? 6 : null).timeLimitMs(9_000L).build();
    boolean inOrder = random.nextBoolean();
    stage.submit(
        IntStream.range(0, 9_000).mapToObj(i -> task.withKey((inOrder ? "j:" : "k") + i)).toList());
    for (int round = 0; round < 5; round++) {
      int most = random.nextInt(4) == 0 ? 0 : random.nextInt(1, 40);
      long limitMs = random.nextLong(3_000, 12_000);
      SimulatedHost host = stage.pool.host(random.nextInt(1, 8));
      boolean cut = random.nextBoolean();
      stage.world.afterMicros(
          random.nextLong(20_000),
          () -> {
            if (cut) {
              stage.world.network().split(List.of(host.machine()));
            } else {
              host.machine().crash();
            }
          });
      set(limitMs, most);
      stage.world.runForMs(random.nextLong(100, 20_000));
      stage.world.network().heal();
      if (!cut) {
        stage.pool.start(host);
      }
      stage.world.runForMs(30_000);

      long fromMs = stage.world.nowMs();
      stage.world.runForMs(15_000);
      List<Stage.Run> begun = stage.runs(run -> run.fromMs() >= fromMs);
      assertThat(begun.stream().mapToInt(run -> runningAt(run.fromMs())).max().orElse(0))
          .isEqualTo(most == 0 ? 64 : most);
      assertThat(stage.runs(run -> run.toMs() >= fromMs && run.toMs() < Long.MAX_VALUE))
          .isNotEmpty()
          .allMatch(run -> Math.abs(run.toMs() - run.fromMs() - limitMs) < 100);
    }
  }

  private int runningAt(long atMs) {
    // A run on a machine that crashed has no end.
    return stage
        .runs(run -> run.fromMs() <= atMs && atMs < Math.min(run.toMs(), run.fromMs() + 13_000))
        .size();
  }

  private void set(@Nullable Long timeLimitMs, @Nullable Integer maxRunning) {
    var change = new JobChange("a", "j", null, null, timeLimitMs, maxRunning);
    stage.<List<Job>>call((api, reply) -> api.changeJob(change, null, reply));
  }
}
