package dev.allot.sim.stories;

import static dev.allot.sim.stories.BackupStoriesTest.allTasks;
import static dev.allot.sim.stories.BackupStoriesTest.strike;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.JobClose;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.swarm.Dice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Draws jobs around a live backup, restores it into a new pool, and judges what that makes of them.
 */
public final class RestoreTrial {
  private static final List<String> LANES = List.of("a", "b");

  /** A job of one request. It is doomed if it, or one that it follows, has a task that fails. */
  private record Plan(String name, List<TaskRequest> tasks, @Nullable Plan after, boolean doomed) {}

  private final int seed;
  private final Dice dice;
  private final Stage original;
  private final Map<String, Plan> plans = new LinkedHashMap<>();

  private RestoreTrial(int seed) {
    this.seed = seed;
    dice = new Dice(new SplittableRandom(seed));
    original = BackupStoriesTest.original(seed, dice.between(5, 8));
  }

  /** Answers what went wrong, or nothing. */
  public static String run(int seed) {
    try {
      new RestoreTrial(seed).play();
      return "";
    } catch (AssertionError | ApiException e) {
      return e.toString();
    }
  }

  private void play() {
    sendJobs(8);
    original.world.runForMs(dice.between(0, 3_000));
    List<Task> before = allTasks(original);
    ViewCheck views = new ViewCheck(_ -> {});
    views.succeed(original.view());
    original.world.watch(views);
    SimulatedBackup backup =
        SimulatedBackup.take(
            original,
            shard -> {
              sendJobs(4);
              strike(original, shard, dice.random());
            });
    Stage restored = BackupStoriesTest.empty(views.successor(), seed, dice.between(3, 8));
    original.world.runForMs(60_000);

    Runnable fault =
        () -> strike(restored, dice.between(0, backup.shards().size() - 1), dice.random());
    backup.restore(restored, fault);
    fault.run();
    restored.world.runForMs(120_000);

    List<Task> after = allTasks(restored);
    assertThat(after).map(Task::id).containsAll(before.stream().map(Task::id).toList());
    assertThat(before).filteredOn(task -> task.result() != null).isSubsetOf(after);
    assertThat(keysRun(restored, task -> Boolean.TRUE.equals(task.hold())))
        .as("held tasks that ran")
        .isEmpty();
    finishJobs(restored);
    judge(restored);
  }

  private void sendJobs(int count) {
    for (int i = 0; i < count; i++) {
      Plan plan = drawJob("j" + plans.size());
      plans.put(plan.name(), plan);
      send(original, plan);
      original.world.runForMs(dice.between(0, 30));
    }
  }

  private Plan drawJob(String name) {
    Plan after =
        plans.isEmpty() || dice.chance(0.6) ? null : dice.oneOf(List.copyOf(plans.values()));
    List<String> lanes = dice.someOf(LANES, dice.chance(0.3) ? 2 : 1);
    boolean fails = dice.chance(0.25);
    TaskRequest.Builder task =
        TaskRequest.builder("a")
            .job(name)
            .after(after == null ? null : List.of(after.name()))
            .hold(dice.chance(0.25))
            .atMostOnce(dice.chance(0.15));
    List<TaskRequest> tasks = new ArrayList<>();
    for (int left = dice.between(1, 6); left > 0; left--) {
      boolean failing = fails && left == 1;
      tasks.add(
          task.lane(dice.oneOf(lanes))
              .key(name + ":" + left)
              .command(failing ? List.of("false") : null)
              .sleepMs(failing ? null : Long.valueOf(dice.logBetween(1, 3_000)))
              .build());
    }
    return new Plan(name, tasks, after, fails || (after != null && after.doomed()));
  }

  /** Sends each incomplete job again, gives up those that stay so, and ends all holds. */
  private void finishJobs(Stage restored) {
    for (Plan plan : plans.values()) {
      if (restored.jobs(plan.name()).stream().anyMatch(job -> job.missing() > 0)) {
        send(restored, plan);
        restored.world.runForMs(1_000);
      }
    }
    for (Job job : restored.jobs(null)) {
      JobChange release = new JobChange(job.lane(), job.job(), false, null);
      restored.<List<Job>>call((api, reply) -> api.changeJob(release, null, reply));
      if (job.missing() > 0) {
        JobClose abandon = new JobClose(job.lane(), job.job(), null, true);
        restored.<List<Job>>call((api, reply) -> api.closeJob(abandon, reply));
      }
    }
    restored.world.runForMs(120_000);
  }

  private void send(Stage stage, Plan plan) {
    dice.oneOf(stage.pool.hosts())
        .<List<Submission>>call(
            (api, reply) -> api.submit(plan.tasks(), reply), Reply.of(_ -> {}, _ -> {}));
  }

  private void judge(Stage restored) {
    List<Task> tasks = allTasks(restored);
    assertThat(tasks).as("tasks at rest").allMatch(task -> task.result() != null);
    assertThat(restored.jobs(null)).as("jobs at rest").allMatch(job -> job.state().ended());
    BackupStoriesTest.assertBalanced(restored, tasks);
    Predicate<TaskRequest> once = task -> Boolean.TRUE.equals(task.atMostOnce());
    assertThat(keysRun(restored, once))
        .as("at-most-once tasks")
        .noneMatch(keysRun(original, once)::contains);

    List<String> succeeded =
        tasks.stream().filter(task -> task.state() == Task.State.SUCCEEDED).map(Task::key).toList();
    for (Plan plan : plans.values()) {
      List<Job> parts = restored.jobs(plan.name());
      if (!parts.isEmpty() && parts.stream().allMatch(job -> job.state() == Job.State.SUCCEEDED)) {
        assertThat(plan.tasks())
            .map(TaskRequest::key)
            .as("tasks of %s, which was %s", parts, original.jobs(plan.name()))
            .isSubsetOf(succeeded);
      }
      if (plan.after() != null && plan.after().doomed()) {
        assertThat(PipelineStage.runsOf(restored, plan.name()))
            .as("runs after a failure")
            .isEmpty();
      }
    }
  }

  private static List<String> keysRun(Stage stage, Predicate<TaskRequest> which) {
    return stage.runs(run -> which.test(run.request())).stream()
        .map(run -> run.request().key())
        .toList();
  }
}
