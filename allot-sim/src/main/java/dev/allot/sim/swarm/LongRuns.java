package dev.allot.sim.swarm;

import static dev.allot.sim.check.Promise.PROGRESS;
import static dev.allot.sim.check.Promise.RECOVERY;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.RunHandle;
import dev.allot.lane.LaneTree;
import dev.allot.sim.check.AdoptionCheck;
import dev.allot.sim.check.JobCheck;
import dev.allot.sim.check.RunCheck;
import dev.allot.sim.check.TaskCheck;
import dev.allot.sim.check.TaskStory;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Fills a pool with tasks that are worth waiting for, and then silences their workers. */
final class LongRuns {
  private static final double SEEDS = 0.25;
  private static final long WORTH_A_WAIT_MS = 61_000;
  private static final long KEPT_AFTER_MS = 5_000;
  private static final String STEPPING = "stepping";
  private static final int MOST_IN_A_LANE = 12;

  /** The brief silences end well within this time. */
  private static final long BRIEF_MS = 120_000;

  private static final long SLACK_MS = 20_000;

  /** Enough for a lane's tasks to run one by one, and each to be parked and lost once. */
  private static final long DRAIN_MS = 3_600_000;

  private final SimulatedPool pool;
  private final World world;
  private final Scenario scenario;
  private final ViewCheck views;
  private final TaskCheck tasks;
  private final RunCheck runs;
  private final JobCheck jobs;
  private final Teams teams;
  private final Dice dice;
  private final Consumer<String> log;
  private final List<TaskStory> stories = new ArrayList<>();

  /** Each with the attempt that must give its result. */
  private final Map<TaskStory, Integer> survivors = new LinkedHashMap<>();

  LongRuns(
      SimulatedPool pool,
      Scenario scenario,
      ViewCheck views,
      TaskCheck tasks,
      RunCheck runs,
      JobCheck jobs,
      Teams teams,
      Dice dice,
      Consumer<String> log) {
    this.pool = pool;
    world = pool.world();
    this.scenario = scenario;
    this.views = views;
    this.tasks = tasks;
    this.runs = runs;
    this.jobs = jobs;
    this.teams = teams;
    this.dice = dice;
    this.log = log;
  }

  /** The seed alone decides, and no other ending loses a seed to this one. */
  static boolean drawnBy(long seed) {
    return Stream.of(RepairEnding.values()).noneMatch(ending -> ending.drawnBy(seed))
        && new Dice(new SplittableRandom(seed * LongRuns.class.getName().hashCode())).chance(SEEDS);
  }

  /** Whether runs can outlive their peers' processes. */
  static boolean keepsRunsIn(long seed) {
    return new Dice(new SplittableRandom(seed * RunHandle.class.getName().hashCode())).chance(0.5);
  }

  /** Kills or restarts the peers of young commands, some of which end just then. */
  void restartPeers(PlannedStops stops) {
    for (int left = lanesWithNoLimit().isEmpty() ? 0 : 3; left > 0; left--) {
      List<TaskStory> young = Stream.generate(this::drawYoung).limit(dice.between(2, 6)).toList();
      stories.addAll(young);
      teams.insistOn(young);
      world.runForMs(dice.between(7_000, 9_000));
      List<SimulatedHost> busy =
          pool.hosts().stream()
              .filter(
                  host ->
                      young.stream().anyMatch(runs.agesMsOn(List.of(host.machine()))::containsKey))
              .toList();
      restart(busy.isEmpty() ? drawVictims() : List.of(dice.oneOf(busy)), stops);
      pool.await(() -> pool.hosts().stream().allMatch(SimulatedHost::ready), BRIEF_MS);
      world.runForMs(SLACK_MS);
    }
  }

  private TaskStory drawYoung() {
    long lengthMs = dice.chance(0.5) ? dice.between(9_000, 12_000) : dice.between(12_000, 40_000);
    TaskRequest.Builder task = TaskRequest.builder(dice.oneOf(lanesWithNoLimit()));
    if (dice.chance(0.2)) {
      task.sleepMs(lengthMs);
    } else {
      task.command(List.of(dice.chance(0.25) ? STEPPING : "sleep", "" + lengthMs / 1e3));
    }
    return tasks.create(task.build(), Long.MAX_VALUE);
  }

  /** A restart may cost no run, and a kill no command that is old enough and is waited for. */
  private void restart(List<SimulatedHost> victims, PlannedStops stops) {
    boolean planned = dice.chance(0.4);
    runs.agesMsOn(Faults.machines(victims))
        .forEach(
            (story, ageMs) -> {
              if (!stories.contains(story)) {
                return;
              }
              boolean kept =
                  ageMs >= KEPT_AFTER_MS
                      && story.request().command() != null
                      && !story.request().command().contains(STEPPING)
                      && lostAfterMs(story) >= BRIEF_MS;
              if (planned || kept) {
                survivors.putIfAbsent(story, story.lastAttempt());
              }
            });
    if (planned) {
      log.accept("fault: restart " + victims);
      stops.restart(victims, DRAIN_MS);
      return;
    }
    if (dice.chance(0.5)) {
      List<Machine> machines = Faults.machines(victims);
      Fabric.Split split = world.network().split(machines);
      world.runForMs(dice.between(2_000, 5_000));
      machines.forEach(Machine::crash);
      split.heal();
    }
    for (int left = dice.between(1, 3); left > 0; left--) {
      log.accept("fault: kill and start " + victims);
      victims.forEach(host -> host.machine().crash());
      world.runForMs(dice.logBetween(1, 1_500));
      victims.forEach(pool::start);
      world.runForMs(dice.logBetween(1, 1_000));
    }
  }

  private List<String> lanesWithNoLimit() {
    return scenario.lanes().leaves().stream()
        .filter(lane -> scenario.lanes().timeLimitMs(lane) == Long.MAX_VALUE)
        .toList();
  }

  /** Lanes and groups wait not at all, briefly, for long, or as by default. */
  void drawPatience(Admin admin) {
    for (String path : scenario.lanes().nodes().keySet()) {
      if (dice.chance(0.4)) {
        admin.setLostAfter(path, dice.oneOf(List.of("0", dice.between(1, 40) + "s", "10m")));
        world.runForMs(1_000);
      }
    }
  }

  private long lostAfterMs(TaskStory story) {
    LaneTree lanes = views.latest().poolConfig().lanes();
    String path = story.request().lane();
    return lanes.lostAfterMsOf(
        Iterables.find(lanes.all(), lane -> lane.open() && lane.path().equals(path)).id());
  }

  /** No shard waits for longer than it may. */
  void cutOffForLong(AdoptionCheck adoptions) {
    List<Machine> silent = Faults.machines(drawVictims());
    Map<TaskStory, Long> agesMs = runs.agesMsOn(silent);
    agesMs.keySet().retainAll(stories);
    long patienceMs = 0;
    for (Map.Entry<TaskStory, Long> run : agesMs.entrySet()) {
      patienceMs = Longs.max(patienceMs, lostAfterMs(run.getKey()), run.getValue() + SLACK_MS);
    }
    log.accept("fault: cut off " + silent);
    Fabric.Split split = world.network().split(silent);
    long cutAtMs = world.nowMs();
    while (world.nowMs() < cutAtMs + patienceMs + 2 * SLACK_MS) {
      world.runForMs(5_000);
      stories.forEach(story -> adoptions.checkWait(story, lostAfterMs(story), world.nowMs()));
    }
    log.accept("undo: cut off " + silent);
    split.heal();
  }

  /** Nobody can be removed meanwhile, so the workers may give up no run. */
  void endureAnOutage() {
    List<Machine> stable = Faults.machines(pool.stableHosts());
    stable.forEach(Machine::pause);
    endure(
        new Faults.Strike("pause " + stable, () -> stable.forEach(Machine::resume)),
        dice.between(600_000, 900_000));
  }

  /** More wait than limits admit, and will take the permits of those that are parked. */
  void begin() {
    for (String lane : dice.someOf(lanesWithNoLimit(), 2)) {
      int cap = Math.min(scenario.lanes().capOver(lane), MOST_IN_A_LANE);
      boolean limited = dice.chance(0.3);
      TaskRequest.Builder common = TaskRequest.builder(lane);
      if (limited) {
        common.job("long" + stories.size()).maxRunning(dice.between(2, 4));
      }
      List<TaskStory> batch =
          Stream.generate(() -> tasks.create(draw(common.build()), Long.MAX_VALUE))
              .limit(limited ? 6 : Math.min(cap + dice.between(1, 3), MOST_IN_A_LANE))
              .toList();
      if (limited) {
        jobs.planned(batch);
      }
      stories.addAll(batch);
      teams.insistOn(batch);
    }
    world.runForMs(dice.between(55_000, 75_000));
  }

  /** Some end as their worker falls silent. */
  private TaskRequest draw(TaskRequest common) {
    long lengthMs = dice.between(65_000, dice.chance(0.3) ? 85_000 : 200_000);
    TaskRequest.Builder task = common.toBuilder();
    if (dice.chance(0.5)) {
      task.sleepMs(lengthMs);
    } else {
      task.command(List.of(dice.oneOf(List.of("sleep", "stubborn")), "" + lengthMs / 1e3));
    }
    return task.atMostOnce(dice.chance(0.4) ? true : null)
        .suspend(dice.chance(0.1) ? false : null)
        .build();
  }

  /** Every long run there must go on as the same attempt, if its lane waits long enough. */
  void silenceBriefly() {
    List<Machine> silent = Faults.machines(drawVictims());
    runs.agesMsOn(silent)
        .forEach(
            (story, ageMs) -> {
              if (ageMs >= WORTH_A_WAIT_MS
                  && stories.contains(story)
                  && lostAfterMs(story) >= BRIEF_MS) {
                survivors.putIfAbsent(story, story.lastAttempt());
              }
            });
    for (int left = dice.between(1, 2); left > 0; left--) {
      endure(silence(silent), dice.between(16_000, left == 1 ? 50_000 : 20_000));
      world.runForMs(dice.logBetween(1, 5_000));
    }
  }

  /** Adds timeouts, cancels and reboots. The last silence ends just as a storm may begin. */
  void silenceRoughly() {
    for (int left = dice.between(0, 2); left > 0; left--) {
      List<SimulatedHost> victims = drawVictims();
      for (TaskStory story : dice.someOf(stories, dice.between(0, 6))) {
        world.afterMs(dice.between(10_000, 40_000), () -> teams.followUp(story));
      }
      endure(silence(Faults.machines(victims)), dice.between(16_000, 120_000));
      if (dice.chance(0.2)) {
        log.accept("fault: reboot " + victims);
        victims.forEach(host -> host.machine().powerOff());
        victims.forEach(pool::start);
      }
      world.runForMs(dice.logBetween(1, 10_000));
    }
    Faults.Strike last = silence(Faults.machines(drawVictims()));
    log.accept("fault: " + last.description());
    world.runForMs(dice.between(10_000, 40_000));
    last.undo().run();
  }

  /** One peer, or all that hold no shard and no vote. */
  private List<SimulatedHost> drawVictims() {
    List<SimulatedHost> workers =
        pool.hosts().stream().filter(host -> host.group().workerOnly()).toList();
    List<SimulatedHost> busy =
        pool.hosts().stream()
            .filter(host -> !runs.agesMsOn(List.of(host.machine())).isEmpty())
            .toList();
    return (!workers.isEmpty() && dice.chance(0.5))
        ? workers
        : List.of(dice.oneOf(busy.isEmpty() ? pool.hosts() : busy));
  }

  private Faults.Strike silence(List<Machine> machines) {
    if (dice.chance(0.5)) {
      return new Faults.Strike("cut off " + machines, world.network().split(machines)::heal);
    }
    machines.forEach(Machine::pause);
    return new Faults.Strike("pause " + machines, () -> machines.forEach(Machine::resume));
  }

  private void endure(Faults.Strike strike, long forMs) {
    log.accept("fault: " + strike.description());
    world.runForMs(forMs);
    log.accept("undo: " + strike.description());
    strike.undo().run();
  }

  private Stream<RunHandle> keptEnds() {
    return pool.hosts().stream().flatMap(host -> host.machine().keptEnds().stream());
  }

  void awaitResults() {
    PROGRESS.require(
        pool.await(() -> stories.stream().allMatch(TaskStory::over), DRAIN_MS),
        "long tasks have no result: %s",
        stories.stream().filter(story -> !story.over()).toList());
    RECOVERY.require(
        pool.await(() -> stories.stream().noneMatch(runs::isHeld), BRIEF_MS),
        "runs that were given up are kept frozen: %s",
        stories.stream().filter(runs::isHeld).toList());
    Set<RunHandle> ended = keptEnds().collect(Collectors.toSet());
    RECOVERY.require(
        pool.await(() -> keptEnds().noneMatch(ended::contains), BRIEF_MS),
        "runs that have ended are kept");
    for (Map.Entry<TaskStory, Integer> survivor : survivors.entrySet()) {
      TaskStory story = survivor.getKey();
      Task task = requireNonNull(story.outcome());
      PROGRESS.require(
          task.state() == Task.State.SUCCEEDED && task.attempts() == survivor.getValue(),
          "%s did not outlast a brief silence: %s",
          story,
          task);
    }
  }
}
