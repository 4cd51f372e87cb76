package dev.allot.sim.swarm;

import static dev.allot.sim.check.Promise.PROGRESS;
import static dev.allot.sim.check.Promise.RECOVERY;
import static java.util.Objects.requireNonNull;

import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.sim.check.GangCheck;
import dev.allot.sim.check.RunCheck;
import dev.allot.sim.check.TaskCheck;
import dev.allot.sim.check.TaskStory;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends tasks on several machines, many of which need most of the pool or of a cap. */
final class GangTrial {
  /** These seeds skip the other parts of a trial, and so try ten times as many gangs a minute. */
  static final long ALONE_FROM_SEED = 1_000_000_000;

  private static final double SEEDS = 0.25;
  private static final long HOLDINGS_RETURN_MS = 60_000;

  /** Enough for them to run one by one, and for each to wait out its lane's lead. */
  private static final long DRAIN_MS = 3_600_000;

  private final SimulatedPool pool;
  private final World world;
  private final Scenario scenario;
  private final TaskCheck tasks;
  private final RunCheck runs;
  private final GangCheck gangs;
  private final Teams teams;
  private final Dice dice;
  private final Consumer<String> log;
  private final List<TaskStory> stories = new ArrayList<>();
  private final List<TaskStory> survivors = new ArrayList<>();

  GangTrial(
      SimulatedPool pool,
      Scenario scenario,
      TaskCheck tasks,
      RunCheck runs,
      GangCheck gangs,
      Teams teams,
      Dice dice,
      Consumer<String> log) {
    this.pool = pool;
    world = pool.world();
    this.scenario = scenario;
    this.tasks = tasks;
    this.runs = runs;
    this.gangs = gangs;
    this.teams = teams;
    this.dice = dice;
    this.log = log;
  }

  /** The seed alone decides, and no other ending loses a seed to this one. */
  static boolean drawnBy(long seed) {
    return Stream.of(RepairEnding.values()).noneMatch(ending -> ending.drawnBy(seed))
        && new Dice(new SplittableRandom(seed * GangTrial.class.getName().hashCode()))
            .chance(SEEDS);
  }

  /** Sends some now, and more during the next seconds. Some are read, resent or cancelled. */
  void keepSending() {
    for (int left = dice.between(4, 16); left > 0; left--) {
      TaskStory story =
          draw(dice.oneOf(scenario.lanes().leaves()), dice.logBetween(5, 20_000), true);
      if (story != null) {
        long atMs = dice.logBetween(1, 20_000);
        world.afterMs(atMs, () -> teams.insistOn(List.of(story)));
        for (int calls = dice.between(0, 4); calls > 0; calls--) {
          world.afterMs(atMs + dice.logBetween(1, 20_000), () -> teams.followUp(story));
        }
      }
    }
  }

  /**
   * It must go on as the same attempt after a brief silence, and free its escrow after a long one.
   */
  void loseAMemberOfALongOne() {
    List<String> lanes =
        scenario.lanes().leaves().stream()
            .filter(lane -> scenario.lanes().timeLimitMs(lane) == Long.MAX_VALUE)
            .toList();
    TaskStory story =
        lanes.isEmpty() ? null : draw(dice.oneOf(lanes), dice.between(75_000, 150_000), false);
    if (story == null) {
      return;
    }
    teams.insistOn(List.of(story));
    world.runForMs(70_000);
    List<SimulatedHost> members =
        pool.hosts().stream()
            .filter(
                host -> runs.agesMsOn(List.of(host.machine())).getOrDefault(story, 0L) >= 65_000)
            .toList();
    if (members.isEmpty()) {
      return;
    }
    SimulatedHost victim = dice.oneOf(members);
    Machine machine = victim.machine();
    boolean brief = dice.chance(0.6);
    // With fewer, the pool may not get by without it.
    boolean poolGoesOn = pool.stableHosts().size() > 3 || victim.group().workerOnly();
    log.accept("fault: silence the member " + machine);
    Runnable undo = machine::resume;
    if (dice.chance(0.5)) {
      machine.pause();
    } else {
      undo = world.network().split(List.of(machine))::heal;
    }
    if (brief) {
      survivors.add(story);
    } else if (dice.chance(0.3)) {
      world.afterMs(dice.between(1_000, 60_000), () -> teams.followUp(story));
    }
    for (int seconds = brief ? dice.between(16, 35) : dice.between(35, 90);
        seconds > 0;
        seconds--) {
      world.runForMs(1_000);
      gangs.checkHoldings(world.nowMs(), poolGoesOn ? HOLDINGS_RETURN_MS : Long.MAX_VALUE);
    }
    log.accept("undo: silence the member " + machine);
    undo.run();
    if (!brief && dice.chance(0.3)) {
      log.accept("fault: reboot " + machine);
      machine.crash();
      pool.start(victim);
    }
  }

  /** Null if the lane can run none. The founding peers alone must do, as workers may vanish. */
  private @Nullable TaskStory draw(String lane, long lengthMs, boolean varied) {
    int cap = scenario.lanes().capOver(lane);
    int slots =
        dice.between(1, Math.max(1, Math.min(cap / 2, dice.oneOf(scenario.peers()).slots())));
    long fitting = scenario.peers().stream().filter(peer -> peer.slots() >= slots).count();
    int most = (int) Math.min(Math.min(fitting, cap / slots), TaskRequest.MOST_MACHINES);
    if (most < 2) {
      return null;
    }
    TaskRequest.Builder task =
        TaskRequest.builder(lane)
            .slots(slots)
            .machines(dice.between(2, most))
            .exclusive((cap == Integer.MAX_VALUE && dice.chance(0.3)) ? true : null)
            .suspend(dice.chance(0.1) ? false : null);
    if (dice.chance(0.5)) {
      task.sleepMs(lengthMs);
    } else {
      task.command(
              (varied && dice.chance(0.2))
                  ? List.of("false")
                  : List.of(dice.oneOf(List.of("sleep", "stubborn")), "" + lengthMs / 1e3))
          .graceMs((long) dice.logBetween(1, 30_000));
    }
    switch (dice.between(1, 5)) {
      case 1 -> task.atMostOnce(true);
      case 2 -> task.retries(1);
      case 3 -> task.preemptible(varied ? true : null);
      default -> {}
    }
    TaskStory story = tasks.create(task.build(), scenario.lanes().timeLimitMs(lane));
    stories.add(story);
    return story;
  }

  void awaitResults() {
    PROGRESS.require(
        pool.await(() -> stories.stream().allMatch(TaskStory::over), DRAIN_MS),
        "tasks on several machines have no result: %s",
        stories.stream().filter(story -> !story.over()).toList());
    RECOVERY.require(
        pool.await(() -> stories.stream().noneMatch(runs::isHeld), HOLDINGS_RETURN_MS),
        "members outlast their tasks: %s",
        stories.stream().filter(runs::isHeld).toList());
    for (TaskStory story : survivors) {
      Task task = requireNonNull(story.outcome());
      PROGRESS.require(
          task.state() == Task.State.SUCCEEDED && task.attempts() == 1,
          "%s did not outlast a brief silence: %s",
          story,
          task);
    }
  }
}
