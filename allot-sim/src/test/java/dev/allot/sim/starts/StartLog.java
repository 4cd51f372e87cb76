package dev.allot.sim.starts;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.shard.ShardFacts;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Follows a {@link Campus}'s tasks to their commands' first instructions, and to their results. */
final class StartLog implements Observer {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long SAMPLE_MS = 100;
  private static final double LEAST_JUDGED_SLOTS = 20;

  /** Those that a fault has made slow at some time. */
  final Set<Machine> victims = new HashSet<>();

  final Set<Machine> cutOff = new HashSet<>();

  private final World world;
  private final Map<String, Start> starts = new LinkedHashMap<>();
  private final Multiset<String> waiting = HashMultiset.create();
  private final Map<String, Running> running = new LinkedHashMap<>();
  private final Map<String, Double> speeds = new HashMap<>();
  private final Map<String, Double> served = new HashMap<>();
  private double slotSamples;
  private long fromMicros;

  private static final class Start {
    String lane;
    long sentAtMicros;
    long beganAtMicros = NEVER;
    long resultAtMicros = NEVER;
    Machine machine;
  }

  private record Running(Machine machine, Runner.Launch launch) {}

  /**
   * Times are in ms, and those of the worse plain lane unless they are named otherwise.
   *
   * @param avoided the healthy workers that got under a quarter of their part of the watched tasks
   * @param onVictims the part of the watched tasks that ran on victims
   * @param shareError the worst of the teams that are due 20 slots, against their mean
   * @param use the part of the slots in which commands made progress
   */
  record Figures(
      double median,
      double p99,
      double longest,
      double wideP99,
      double wideLongest,
      double resultP99,
      long avoided,
      double onVictims,
      double shareError,
      double use) {}

  StartLog(World world) {
    this.world = world;
  }

  boolean away(Machine machine) {
    return cutOff.contains(machine);
  }

  int waiting(String lane) {
    return waiting.count(lane);
  }

  void sent(TaskRequest task) {
    Start start = new Start();
    start.lane = task.lane();
    start.sentAtMicros = world.nowMicros();
    starts.put(task.key(), start);
    waiting.add(task.lane());
  }

  void began(Machine machine, Runner.Launch launch, long inMicros) {
    Start start = starts.get(launch.name().key());
    if (start != null && start.beganAtMicros == NEVER) {
      start.beganAtMicros = world.nowMicros() + inMicros;
      start.machine = machine;
      waiting.remove(start.lane);
    }
    String name = launch.taskId() + "#" + launch.attempt();
    if (speeds.containsKey(name)) {
      running.put(name, new Running(machine, launch));
    }
  }

  @Override
  public void runStarted(Machine machine, PeerId peer, String id, int attempt, TaskRequest task) {
    speeds.putIfAbsent(id + "#" + attempt, 1.0);
  }

  @Override
  public void runSpeed(Machine machine, PeerId peer, String id, int attempt, double speed) {
    speeds.put(id + "#" + attempt, speed);
  }

  @Override
  public void runEnded(Machine machine, PeerId peer, String id, int attempt, boolean killed) {
    running.remove(id + "#" + attempt);
    speeds.remove(id + "#" + attempt);
  }

  @Override
  public void crashed(Machine machine) {
    running.values().removeIf(run -> run.machine.equals(machine));
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof ShardFacts.Committed batch) {
      for (var task : batch.results()) {
        Start start = starts.get(task.key());
        if (start != null) {
          start.resultAtMicros = Math.min(start.resultAtMicros, world.nowMicros());
        }
      }
    }
  }

  /** Runs the campus for this long, and then until the tasks of that time have had 10 s more. */
  Figures measure(Campus campus, long forMs) {
    fromMicros = world.nowMicros();
    for (long ms = 0; ms < forMs; ms += SAMPLE_MS) {
      world.runForMs(SAMPLE_MS);
      slotSamples += Campus.SLOTS * campus.workers().stream().filter(host -> host.ready()).count();
      running.forEach(
          (name, run) ->
              served.merge(run.launch.lane(), run.launch.slots() * speeds.get(name), Double::sum));
    }
    List<Start> watched = new ArrayList<>(starts.values());
    watched.removeIf(each -> each.sentAtMicros < fromMicros || !Campus.WATCHED.contains(each.lane));
    campus.pool.await(() -> watched.stream().allMatch(each -> each.resultAtMicros < NEVER), 10_000);
    List<String> plain = Campus.WATCHED.stream().filter(lane -> !lane.equals(Campus.WIDE)).toList();
    ToLongFunction<Start> began = start -> start.beganAtMicros;
    Multiset<Machine> used = HashMultiset.create();
    watched.forEach(start -> used.add(start.machine));
    List<Machine> healthy = new ArrayList<>();
    campus.workers().stream().filter(host -> host.ready()).forEach(h -> healthy.add(h.machine()));
    healthy.removeAll(victims);
    return new Figures(
        worstMs(watched, plain, began, 0.5),
        worstMs(watched, plain, began, 0.99),
        worstMs(watched, plain, began, 1),
        worstMs(watched, List.of(Campus.WIDE), began, 0.99),
        worstMs(watched, List.of(Campus.WIDE), began, 1),
        worstMs(watched, plain, start -> start.resultAtMicros, 0.99),
        healthy.stream().filter(m -> 4 * used.count(m) < watched.size() / healthy.size()).count(),
        (double) victims.stream().mapToInt(used::count).sum() / watched.size(),
        shareError(forMs / SAMPLE_MS),
        served.values().stream().mapToDouble(slots -> slots).sum() / slotSamples);
  }

  /** A task that is still awaited counts with its wait so far. */
  private double worstMs(
      List<Start> watched, List<String> lanes, ToLongFunction<Start> until, double part) {
    double worst = 0;
    for (String lane : lanes) {
      long[] micros =
          watched.stream()
              .filter(start -> start.lane.equals(lane))
              .mapToLong(s -> Math.min(until.applyAsLong(s), world.nowMicros()) - s.sentAtMicros)
              .sorted()
              .toArray();
      worst = Math.max(worst, micros[(int) (part * (micros.length - 1))] / 1e3);
    }
    return worst;
  }

  private double shareError(long samples) {
    double slots = 0;
    double weights = 0;
    for (int rank = 0; rank < Campus.TEAMS; rank++) {
      slots += served.getOrDefault(Campus.team(rank), 0.0);
      weights += Campus.weight(rank);
    }
    double worst = 0;
    for (int rank = 0; rank < Campus.TEAMS; rank++) {
      double due = slots * Campus.weight(rank) / weights;
      if (due / samples >= LEAST_JUDGED_SLOTS) {
        worst = Math.max(worst, Math.abs(served.getOrDefault(Campus.team(rank), 0.0) / due - 1));
      }
    }
    return worst;
  }
}
