package dev.allot.sim.swarm;

import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.check.AuditCheck;
import dev.allot.sim.check.Promise;
import dev.allot.sim.check.TaskCheck;
import dev.allot.sim.check.TaskStory;
import dev.allot.sim.pool.Host;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.sim.world.World;
import dev.allot.workload.driver.Answer;
import dev.allot.workload.format.LanePaths;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Clients that submit, resend, read, cancel, reweight and audit, each time through any peer. */
final class Teams {
  private static final int RESEND_MS = 2000;

  /** The backlog that the pool could clear in this long is the most that the teams build up. */
  private static final long BACKLOG_MS = 5000;

  private final SimulatedPool pool;
  private final World world;
  private final Scenario scenario;
  private final TaskCheck check;
  private final Dice dice;
  private final Map<String, Double> weights;
  private final List<String> leaves;
  private final List<TaskStory> stories = new ArrayList<>();
  private final Map<TaskStory, Long> slotMsOfUnfinished = new LinkedHashMap<>();
  private final long poolSlots;
  private List<TaskStory> probes = List.of();
  private boolean working;

  Teams(SimulatedPool pool, Scenario scenario, TaskCheck check) {
    this.pool = pool;
    this.world = pool.world();
    this.scenario = scenario;
    this.check = check;
    this.dice = new Dice(world.forkRandom());
    weights = new TreeMap<>(scenario.lanes());
    leaves = new ArrayList<>(weights.keySet());
    weights.keySet().forEach(path -> leaves.remove(LanePaths.parent(path)));
    poolSlots = scenario.peers().stream().mapToLong(Workload.Group::slots).sum();
    tick();
  }

  /** While they rest, the teams only resend what they are unsure of. */
  void setWorking(boolean working) {
    this.working = working;
  }

  /** Sends each lane one task, and insists on it. */
  void probeEveryLane() {
    probes = leaves.stream().map(lane -> create(TaskRequest.sleep(lane, null, 20))).toList();
    send(probes, true);
  }

  boolean probesAccepted() {
    return probes.stream().allMatch(probe -> probe.id() != null);
  }

  private void tick() {
    world.afterMs(dice.between(1, 2 * scenario.batchGapMs()), this::tick);
    if (!working) {
      return;
    }
    submitBatch();
    if (!stories.isEmpty()) {
      TaskStory story = stories.get(stories.size() - dice.logBetween(1, stories.size()));
      switch (dice.between(1, 10)) {
        case 1, 2 -> send(List.of(story), false);
        case 3, 4, 5 -> read(story, false);
        case 6 -> read(story, true);
        default -> {}
      }
    }
    if (dice.chance(0.05)) {
      anyHost().call(PoolApi::ledger, Answer.<LedgerReport>of(AuditCheck::check, _ -> {}));
    }
    if (dice.chance(0.02)) {
      reweight();
    }
  }

  private void submitBatch() {
    slotMsOfUnfinished
        .keySet()
        .removeIf(story -> check.outcome(story) != null || !story.mayBeStored());
    long backlogSlotMs = slotMsOfUnfinished.values().stream().mapToLong(Long::longValue).sum();
    List<TaskStory> batch = new ArrayList<>();
    for (int left = dice.logBetween(1, 8); left > 0; left--) {
      if (backlogSlotMs < BACKLOG_MS * poolSlots) {
        long durationMs = dice.logBetween(5, scenario.longestTaskMs());
        TaskStory story = create(drawTask(durationMs));
        // A special task may have only one peer that fits it, and so weighs as the whole pool.
        boolean special = story.request().slots() != null;
        slotMsOfUnfinished.put(story, (durationMs + 100) * (special ? poolSlots : 1));
        batch.add(story);
      }
    }
    if (!batch.isEmpty()) {
      send(batch, false);
    }
  }

  private TaskStory create(TaskRequest request) {
    TaskStory story = check.create(request);
    stories.add(story);
    return story;
  }

  private TaskRequest drawTask(long durationMs) {
    Workload.Group fits = dice.chance(0.1) ? dice.oneOf(scenario.peers()) : null;
    List<String> command = null;
    if (dice.chance(0.1)) {
      command = dice.chance(0.5) ? List.of("false") : List.of("sleep", "" + durationMs / 1e3);
    }
    return new TaskRequest(
        dice.oneOf(leaves),
        /* key= */ null,
        command,
        command == null ? durationMs : null,
        /* env= */ null,
        /* cwd= */ null,
        /* stdin= */ null,
        /* timeLimitMs= */ dice.chance(0.05) ? Long.valueOf(dice.logBetween(10, 5000)) : null,
        /* priority= */ dice.chance(0.1) ? dice.between(0, 5) : null,
        fits == null ? null : dice.between(1, fits.slots()),
        fits == null || fits.labels().isEmpty() ? null : fits.labels(),
        /* retries= */ command != null && dice.chance(0.5) ? dice.between(1, 2) : null,
        /* atMostOnce= */ dice.chance(0.05) ? true : null,
        /* job= */ null);
  }

  /** Sends tasks until each is acknowledged. Unless it insists, it gives up on refused ones. */
  private void send(List<TaskStory> batch, boolean insist) {
    batch.forEach(check::sent);
    List<TaskRequest> requests = batch.stream().map(TaskStory::request).toList();
    Answer<List<Submission>> answer =
        Answer.of(
            answers -> {
              for (int i = 0; i < batch.size(); i++) {
                check.answered(batch.get(i), answers.get(i));
              }
            },
            this::expectUnavailable);
    anyHost().call((api, reply) -> api.submit(requests, reply), answer);
    world.afterMs(
        dice.between(1, RESEND_MS),
        () -> {
          List<TaskStory> unsure =
              batch.stream()
                  .filter(story -> story.id() == null && (insist || story.mayBeStored()))
                  .toList();
          if (!unsure.isEmpty()) {
            send(unsure, insist);
          }
        });
  }

  private void expectUnavailable(ApiError error) {
    Promise.PROGRESS.require(
        error.code() == ApiError.Code.UNAVAILABLE, "a valid request got %s", error);
  }

  private void read(TaskStory story, boolean cancel) {
    String id = story.id();
    if (id == null) {
      return;
    }
    Task outcome = check.outcome(story);
    Answer<Task> answer =
        Answer.of(task -> check.seen(task, outcome), error -> check.failed(story, error));
    if (cancel) {
      check.cancelAsked(story);
      anyHost().call((api, reply) -> api.cancel(id, reply), answer);
    } else {
      long waitMs = dice.chance(0.3) ? 2000 : 0;
      anyHost().call((api, reply) -> api.task(id, waitMs, reply), answer);
    }
  }

  private void reweight() {
    boolean addsLane = dice.chance(0.3);
    String lane = addsLane ? "added" + weights.size() : dice.oneOf(List.copyOf(weights.keySet()));
    weights.put(lane, Scenario.drawWeight(dice));
    Lanes tree = LanePaths.toTree(weights);
    anyHost().call((api, reply) -> api.setLanes(tree, reply), Answer.<Lanes>of(_ -> {}, _ -> {}));
  }

  private Host anyHost() {
    return dice.oneOf(pool.hosts());
  }
}
