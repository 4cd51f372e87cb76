package dev.allot.sim.stories;

import static dev.allot.sim.stories.BackupStoriesTest.allTasks;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.BackupPage;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.swarm.Dice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A drawn pipeline is saved while it runs, and must end in the restored pool as it did at home. */
@Tag("sweep")
@Execution(ExecutionMode.CONCURRENT)
class RestoredPipelineTest {
  private static final int JOBS = 6;
  private static final long UNTIL_REST_MS = 300_000;

  static IntStream seeds() {
    return IntStream.rangeClosed(
        Integer.getInteger("pipeline.from", 1), Integer.getInteger("pipeline.to", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoreThatIsInterruptedAtEachCallEndsAsTheOriginalDid(int seed) {
    var dice = new Dice(new SplittableRandom(seed));
    Stage original = BackupStoriesTest.original(seed, 6);
    int items = dice.between(4, 12);
    for (int job = 0; job < JOBS; job++) {
      original.submit(drawJob(job, items, dice));
    }
    original.submit(200, Stage.sleep("b", 2_000));
    original.world.runForMs(dice.between(0, 10_000));
    SimulatedBackup backup =
        SimulatedBackup.take(original, _ -> original.world.runForMs(dice.between(0, 4_000)));
    var views = new ViewCheck(_ -> {});
    views.succeed(original.view());
    Stage restored = BackupStoriesTest.empty(views, seed, 5);

    Set<Object> made = new HashSet<>();
    while (!restoreWhole(backup, restored, made)) {
      restored.world.runForMs(dice.between(0, 2_000));
    }
    Disasters.resume(restored);
    awaitRest(original);
    awaitRest(restored);

    assertThat(endings(restored)).isEqualTo(endings(original));
    List<Stage.Run> runs = restored.runs(_ -> true);
    for (Stage.Run run : runs) {
      assertThat(runs)
          .as("what %s should have waited for", run.request().key())
          .noneMatch(
              other -> awaits(run.request(), other.request()) && other.toMs() > run.fromMs());
    }
  }

  private static List<TaskRequest> drawJob(int number, int items, Dice dice) {
    String job = "j" + number;
    TaskRequest.Builder task = TaskRequest.builder("a").job(job);
    if (number > 0) {
      String source = "j" + dice.between(Math.max(0, number - 2), number - 1);
      task =
          switch (dice.between(0, 4)) {
            case 0 -> task.after(List.of(source));
            case 1 -> task.afterAny(List.of(source));
            default -> task.afterEach(source);
          };
    }
    List<TaskRequest> tasks = new ArrayList<>();
    for (int item = 0; item < items; item++) {
      boolean fails = dice.chance(0.04);
      tasks.add(
          task.key(job + ":" + item)
              .retries(dice.between(0, 2))
              .command(fails ? List.of("false") : null)
              .sleepMs(fails ? null : Long.valueOf(dice.logBetween(300, 10_000)))
              .build());
    }
    return tasks;
  }

  /** Runs a restore from its start, up to the first call that no earlier run has made. */
  private static boolean restoreWhole(SimulatedBackup backup, Stage stage, Set<Object> made) {
    String id = backup.found(stage);
    if (made.add("found")) {
      return false;
    }
    for (int shard = 0; shard < backup.shards().size(); shard++) {
      List<BackupPage> pages = backup.shards().get(shard);
      for (int next = 0; next < pages.size(); ) {
        List<Integer> call = List.of(shard, next);
        next = SimulatedBackup.load(stage, id, shard, pages.get(next).rows());
        if (made.add(call)) {
          return false;
        }
      }
    }
    SimulatedBackup.finishPaused(stage, id);
    return !made.add("finish");
  }

  private static void awaitRest(Stage stage) {
    for (long ms = 0; ms < UNTIL_REST_MS; ms += 10_000) {
      if (allTasks(stage).stream().anyMatch(task -> task.result() == null)) {
        stage.world.runForMs(10_000);
      }
    }
    assertThat(allTasks(stage)).allMatch(task -> task.result() != null);
  }

  private static Map<String, Task.State> endings(Stage stage) {
    return allTasks(stage).stream().collect(toMap(Task::id, Task::state));
  }

  private static boolean awaits(TaskRequest task, TaskRequest other) {
    String job = other.job();
    if (job == null || task.job() == null) {
      return false;
    }
    return List.of(job).equals(task.after())
        || List.of(job).equals(task.afterAny())
        || (job.equals(task.afterEach())
            && requireNonNull(task.key()).replace(task.job(), job).equals(other.key()));
  }
}
