package dev.allot.sim.swarm;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import dev.allot.api.TaskRequest;
import dev.allot.sim.check.TaskCheck;
import dev.allot.sim.check.TaskStory;
import dev.allot.sim.pool.MemoryUse;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws tasks of every kind, as long as the pool could clear its backlog in good time. */
final class TaskMaker {
  /** Enough to make its lane's next tasks wait at the shard until it is committed. */
  private static final String LARGE_INPUT = "x".repeat(255 << 10);

  static final List<String> JOBS = List.of(TaskCheck.FOLLOWED_JOB, "job2");

  private static final double LONGEST_BACKLOG_MS = 4000;
  private static final int MOST_UNANSWERED = 20;
  private static final int MOST_BURSTS = 3;

  /** Long enough for the tasks that it displaces to need a turn. */
  private static final int LONGEST_BURST_MS = 50_000;

  private final Scenario scenario;
  private final TaskCheck check;
  private final Dice dice;
  private final double poolSlots;
  private final Map<TaskStory, Double> poolMsOfUnfinished = new LinkedHashMap<>();
  private final Map<String, List<TaskStory>> bursts = new LinkedHashMap<>();
  private final Map<String, MemoryUse.Profile> memoryByKey = new HashMap<>();

  TaskMaker(Scenario scenario, TaskCheck check, Dice dice) {
    this.scenario = scenario;
    this.check = check;
    this.dice = dice;
    poolSlots = scenario.peers().stream().mapToInt(Workload.Group::slots).sum();
  }

  List<TaskStory> drawBatch(List<String> lanes) {
    poolMsOfUnfinished.keySet().removeIf(TaskMaker::over);
    double backlogMs = poolMsOfUnfinished.values().stream().mapToDouble(ms -> ms).sum();
    List<TaskStory> batch = new ArrayList<>();
    long unanswered =
        poolMsOfUnfinished.keySet().stream().filter(story -> story.id() == null).count();
    if (unanswered > MOST_UNANSWERED) {
      return batch;
    }
    for (int left = dice.logBetween(1, 8); left > 0 && backlogMs < LONGEST_BACKLOG_MS; left--) {
      long durationMs = dice.logBetween(5, scenario.longestTaskMs());
      TaskStory story = create(drawTask(dice.oneOf(lanes), durationMs), durationMs);
      poolMsOfUnfinished.put(story, (durationMs + 100) / slotsOpenTo(story.request()));
      batch.add(story);
    }
    return batch;
  }

  /** Wakes a lane with long tasks for all the slots that it may use, unless too many are awake. */
  List<TaskStory> drawBurst() {
    bursts.values().removeIf(burst -> burst.stream().allMatch(TaskMaker::over));
    String lane = dice.oneOf(scenario.lanes().leaves());
    List<TaskStory> burst = new ArrayList<>();
    if (bursts.size() == MOST_BURSTS || bursts.putIfAbsent(lane, burst) != null) {
      return burst;
    }
    int longestMs = dice.logBetween(2000, LONGEST_BURST_MS);
    while (burst.size() < Math.min(poolSlots, scenario.lanes().capOver(lane))) {
      long durationMs = dice.between(longestMs / 2, longestMs);
      TaskRequest task = drawTask(lane, durationMs);
      // Tasks that run one or two at a time would outlast the wait for every result.
      if (task.maySuspend() && task.memoryMb() == null && task.slots() == null) {
        burst.add(create(task, durationMs));
      }
    }
    return burst;
  }

  /** Large tasks that may run only once, for a lane that can run them all together, if any can. */
  List<TaskStory> drawLarge(int count, String label) {
    List<String> uncapped =
        scenario.lanes().leaves().stream()
            .filter(lane -> scenario.lanes().capOver(lane) >= count)
            .toList();
    if (uncapped.isEmpty()) {
      return List.of();
    }
    TaskRequest task =
        TaskRequest.builder(dice.oneOf(uncapped))
            .command(List.of("sleep", "30"))
            .needs(List.of(label))
            .atMostOnce(true)
            .build();
    long limitMs = scenario.lanes().timeLimitMs(task.lane());
    // Equal inputs would be stored once.
    return IntStream.range(0, count)
        .mapToObj(i -> check.create(task.toBuilder().stdin(i + LARGE_INPUT).build(), limitMs))
        .toList();
  }

  private TaskStory create(TaskRequest drawn, long durationMs) {
    TaskRequest task = scenario.evicts() ? toEvict(drawn, durationMs) : drawn;
    TaskStory story = check.create(task, scenario.lanes().timeLimitMs(task.lane()));
    memoryByKey.put(story.key(), drawUse(story.request(), durationMs));
    return story;
  }

  /** Commands meet SIGTERM in every way, and some tasks do not opt in. */
  private TaskRequest toEvict(TaskRequest task, long durationMs) {
    TaskRequest.Builder changed = task.toBuilder();
    if (task.command() == null && dice.chance(0.5)) {
      String program = dice.oneOf(List.of("sleep", "stubborn", "obliging"));
      changed
          .sleepMs(null)
          .command(List.of(program, "" + durationMs / 1e3))
          .graceMs((long) dice.logBetween(1, 10_000));
    }
    return changed
        .preemptible((task.atMostOnce() == null && dice.chance(0.85)) ? true : null)
        .build();
  }

  private static boolean over(TaskStory story) {
    return story.outcome() != null || !story.mayBeStored();
  }

  /** What a task really uses. One that was not drawn here uses nothing. */
  MemoryUse.Profile memoryOf(@Nullable String key) {
    return memoryByKey.getOrDefault(key, new MemoryUse.Profile(0, 0, 1));
  }

  /** Most tasks are small. The others fill their limit, at once or only by their end. */
  private MemoryUse.Profile drawUse(TaskRequest task, long durationMs) {
    int eachMb = 3 * scenario.slotMemoryMb() / 4;
    int limitMb = requireNonNullElse(task.memoryMb(), eachMb * task.slotsOrDefault());
    int firstMb =
        dice.chance(scenario.evicts() ? 0.7 : 0.1) ? limitMb : dice.logBetween(1, limitMb);
    return new MemoryUse.Profile(firstMb, dice.chance(0.2) ? limitMb : firstMb, durationMs);
  }

  /** About how many such tasks can run at once. */
  private double slotsOpenTo(TaskRequest task) {
    if (!task.maySuspend() || task.memoryMb() != null) {
      return 1;
    }
    boolean confined =
        task.slots() != null || scenario.lanes().capOver(task.lane()) < Integer.MAX_VALUE;
    return confined ? 3 : poolSlots;
  }

  /** Tasks in a row have all, some or none of their variables in common. */
  private static @Nullable Map<String, String> variablesFor(long durationMs) {
    return durationMs % 4 == 0
        ? null
        : ImmutableMap.of(
            "COMMON", (durationMs % 5 == 0 ? "x" : "y").repeat(300), "OWN", "" + durationMs % 3);
  }

  private TaskRequest drawTask(String lane, long durationMs) {
    Workload.Group fits = dice.chance(0.1) ? dice.oneOf(scenario.peers()) : null;
    List<String> command = null;
    if (dice.chance(0.1)) {
      String sleep = dice.chance(0.5) ? "sleep" : "stubborn";
      command = dice.chance(0.5) ? List.of("false") : List.of(sleep, "" + durationMs / 1e3);
    }
    boolean atMostOnce = dice.chance(0.05);
    long limitMs = Math.min(dice.logBetween(10, 5000), scenario.lanes().timeLimitMs(lane));
    // A task takes the slots whose memory it asks for, and they must fit under every cap.
    int mostMb =
        scenario.slotMemoryMb()
            * (fits == null ? 1 : Math.min(fits.slots(), scenario.widestTask()));
    return TaskRequest.builder(lane)
        .command(command)
        .graceMs(command == null ? null : Long.valueOf(dice.logBetween(1, 30_000)))
        .sleepMs(command == null ? durationMs : null)
        .timeLimitMs(dice.chance(0.05) ? Long.valueOf(limitMs) : null)
        .priority(dice.chance(0.1) ? dice.between(0, 5) : null)
        .slots(fits == null ? null : dice.between(1, Math.min(fits.slots(), scenario.widestTask())))
        .needs(fits == null || fits.labels().isEmpty() ? null : fits.labels())
        .retries(!atMostOnce && dice.chance(0.2) ? dice.between(1, 2) : null)
        .atMostOnce(atMostOnce ? true : null)
        .stdin(dice.chance(0.002) ? LARGE_INPUT : null)
        .env(variablesFor(durationMs))
        .job(dice.chance(0.2) ? dice.oneOf(JOBS) : null)
        .suspend(dice.chance(scenario.fussy()) ? false : null)
        .near(dice.chance(scenario.fussy()) ? "near" + dice.logBetween(1, 4) : null)
        .memoryMb(dice.chance(scenario.fussy()) ? dice.between(1, mostMb) : null)
        .build();
  }
}
