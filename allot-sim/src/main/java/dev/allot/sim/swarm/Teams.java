package dev.allot.sim.swarm;

import static dev.allot.sim.check.Promise.PLACEMENT;

import dev.allot.api.ApiError;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Usage;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.check.AuditCheck;
import dev.allot.sim.check.JobCheck;
import dev.allot.sim.check.Promise;
import dev.allot.sim.check.RunCheck;
import dev.allot.sim.check.TaskCheck;
import dev.allot.sim.check.TaskStory;
import dev.allot.sim.pool.MemoryUse;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Clients that submit, resend, read, cancel and audit, each time through any peer. */
final class Teams {
  private static final double PIPELINE_GAP_MS = 2000;
  private static final double BURST_GAP_MS = 1500;

  private final SimulatedPool pool;
  private final World world;
  private final Scenario scenario;
  private final TaskCheck check;
  private final RunCheck runs;
  private final Admin admin;
  private final Dice dice;
  private final TaskMaker maker;
  private final SwarmSubmitter submitter;
  private final Pipelines pipelines;
  private final KeylessClient keyless;
  private final List<TaskStory> stories = new ArrayList<>();
  private List<TaskStory> probes = List.of();
  private boolean working;

  Teams(
      SimulatedPool pool,
      Scenario scenario,
      TaskCheck check,
      RunCheck runs,
      JobCheck jobs,
      Admin admin) {
    this.pool = pool;
    this.world = pool.world();
    this.scenario = scenario;
    this.check = check;
    this.runs = runs;
    this.admin = admin;
    this.dice = new Dice(world.forkRandom());
    this.maker = new TaskMaker(scenario, check, dice);
    MemoryUse.install(
        pool,
        maker::memoryOf,
        excess -> {
          throw PLACEMENT.broken("%s", excess);
        });
    this.submitter = new SwarmSubmitter(pool, check, dice, new HashMap<>());
    pipelines = new Pipelines(pool, scenario.lanes(), check, jobs, submitter, this::cancelJobOf);
    keyless = new KeylessClient(pool, scenario.lanes(), check, new Dice(world.forkRandom()));
    world.watch(keyless);
  }

  /** While they rest, the teams only resend what they are unsure of. */
  void setWorking(boolean working) {
    this.working = working;
  }

  /** Sends each founding lane one task, and insists on it. */
  void probeEveryLane() {
    probes =
        scenario.lanes().leaves().stream()
            .map(
                lane ->
                    check.create(
                        TaskRequest.sleep(lane, null, 20), scenario.lanes().timeLimitMs(lane)))
            .toList();
    submitter.send(probes, true);
  }

  void sendLargeTasks(int count, String label) {
    maker.drawLarge(count, label).forEach(task -> send(List.of(task)));
  }

  void insistOn(List<TaskStory> batch) {
    submitter.send(batch, true);
  }

  /** Whether the pool has all the tasks that the teams insist on. */
  boolean allAccepted() {
    return pipelines.allAccepted() && probes.stream().allMatch(probe -> probe.id() != null);
  }

  /** Acts now, and from then on at random times. */
  void act() {
    world.afterMs(dice.between(1, 2 * scenario.batchGapMs()), this::act);
    if (!working) {
      admin.resumeEveryLane();
      admin.liftEveryCordon();
      return;
    }
    send(maker.drawBatch(admin.leaves()));
    if (scenario.crowded() && dice.chance(scenario.batchGapMs() / BURST_GAP_MS)) {
      send(maker.drawBurst());
    }
    List<RunCheck.Suspended> suspended = runs.suspended();
    if (!suspended.isEmpty() && dice.chance(0.5)) {
      followUp(dice.oneOf(suspended).story());
    }
    if (!stories.isEmpty()) {
      followUp(stories.get(stories.size() - dice.logBetween(1, stories.size())));
    }
    if (dice.chance(scenario.batchGapMs() / PIPELINE_GAP_MS)) {
      pipelines.start();
      TaskStory step = pipelines.drawAccepted();
      if (step != null) {
        followUp(step);
      }
    }
    if (dice.chance(0.05)) {
      call(PoolApi::ledger, AuditCheck::check, Teams::expectUnavailable);
    }
    if (dice.chance(0.01)) {
      look();
    }
    if (dice.chance(0.01)) {
      keyless.send(dice.oneOf(scenario.lanes().leaves()), dice.oneOf(pool.hosts()));
    }
    if (dice.chance(0.03)) {
      admin.edit();
    }
    if (dice.chance(0.02)) {
      admin.toggleCordon();
    }
  }

  private void send(List<TaskStory> batch) {
    stories.addAll(batch);
    submitter.send(batch, false);
  }

  /** What an open page asks for. */
  private void look() {
    int steps = dice.between(1, 60);
    this.<Usage>call(
        (api, reply) -> api.usage(600_000, steps, reply), _ -> {}, Teams::expectUnavailable);
    call(PoolApi::waits, _ -> {}, Teams::expectUnavailable);
    this.<JobPage>call(
        (api, reply) -> api.jobPage(JobQuery.ALL, null, reply), _ -> {}, Teams::expectUnavailable);
  }

  void followUp(TaskStory story) {
    String id = story.id();
    if (id == null || dice.chance(0.2)) {
      submitter.send(List.of(story), false);
      return;
    }
    Task outcome = story.outcome();
    Consumer<Task> onSeen = task -> check.seen(task, outcome);
    Consumer<ApiError> onError = error -> check.failed(story, error);
    switch (dice.between(1, 10)) {
      case 1, 2 -> call((api, reply) -> api.task(id, 0, reply), onSeen, onError);
      case 3 -> call((api, reply) -> api.task(id, 2000, reply), onSeen, onError);
      case 4 -> this.<Explanation>call((api, reply) -> api.why(id, reply), _ -> {}, onError);
      case 5 -> {
        check.cancelAsked(story);
        call((api, reply) -> api.cancel(id, reply), onSeen, onError);
      }
      case 6 -> cancelJobOf(story.request());
      default -> {}
    }
  }

  private void cancelJobOf(TaskRequest task) {
    String job = task.job();
    if (job != null && !Admin.isGuest(task.lane())) {
      check.cancelAsked(task.lane(), job);
      this.<List<Job>>call(
          (api, reply) -> api.cancelJob(task.lane(), job, reply),
          _ -> {},
          Teams::expectUnavailable);
    }
  }

  static void expectUnavailable(ApiError error) {
    Promise.PROGRESS.require(
        error.code() == ApiError.Code.UNAVAILABLE, "a valid request got %s", error);
  }

  private <T> void call(
      BiConsumer<PoolApi, Reply<T>> call, Consumer<T> onValue, Consumer<ApiError> onError) {
    dice.oneOf(pool.hosts()).call(call, Reply.of(onValue, onError));
  }
}
