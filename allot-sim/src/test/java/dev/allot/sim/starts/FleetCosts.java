package dev.allot.sim.starts;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.membership.message.MembershipFact.ViewInstalled;
import dev.allot.shard.ShardFacts;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import org.jspecify.annotations.Nullable;

/**
 * Prints the CPU time that the turns of a full fleet's peers take, without sockets or codecs. Its
 * name keeps it out of the suite. The properties are {@code workers}, {@code stable}, {@code
 * lanes}, {@code shards} of each lane and {@code phases}. See journal/cheap-views.md.
 */
final class FleetCosts implements Observer {
  private static final int WORKERS = Integer.getInteger("workers", 400);
  private static final int LANES = Integer.getInteger("lanes", 60);

  /** So many lanes ask for an amount of memory of their own. */
  private static final int SHAPES = Integer.getInteger("shapes", 0);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Campus campus;
  private final Set<Machine> stable = new HashSet<>();
  private final Set<Machine> installing = new HashSet<>();
  private final int[] sent = new int[LANES];
  private final List<Double> viewsMs = new ArrayList<>();
  private final List<Double> workerViewsMs = new ArrayList<>();
  private final List<Double> longTurnsMs = new ArrayList<>();
  private int members;
  private @Nullable SimulatedHost lastToCommit;
  private String phase = "";
  private Turn turn = new Turn();
  private long turnBeganNs;
  private double busyMs;
  private long starts;

  /** Lets a flight recording's samples be sorted by phase, and by the length of their turn. */
  @Name("allot.Turn")
  @StackTrace(false)
  static final class Turn extends Event {
    String phase = "";
    boolean view;
  }

  private FleetCosts() {
    Map<String, Lanes.Node> lanes = new TreeMap<>();
    IntStream.range(0, LANES).forEach(rank -> lanes.put(lane(rank), nodeOf(rank)));
    campus = new Campus(Long.getLong("seed", 1), WORKERS, lanes);
    campus.pool.stableHosts().forEach(host -> stable.add(host.machine()));
    campus.world.watch(this);
  }

  static void main() {
    FleetCosts costs = new FleetCosts();
    for (int rank = 0; rank < LANES; rank++) {
      int own = rank;
      costs.campus.world.afterMs(
          costs.campus.random.nextInt(8_000),
          () -> costs.campus.everyMs(1_000, () -> costs.topUp(own)));
    }
    costs.measure("fill", 20);
    for (String phase : System.getProperty("phases", "steady,roll,fail,vanish").split(",", -1)) {
      costs.play(phase);
    }
  }

  private void play(String name) {
    SimulatedHost first = campus.pool.stableHosts().getFirst();
    switch (name) {
      case "steady" -> measure(name, 10);
      case "churn" -> {
        for (int gone = 0; gone < 60; gone++) {
          campus.world.afterMs(250L * gone, () -> crashAWorker());
        }
        measure(name, 30);
      }
      case "roll" -> {
        plan(first, StopRequest.Action.RESTART);
        measure(name, 30);
        plan(first, StopRequest.Action.CANCEL);
      }
      case "status" -> {
        for (int second = 0; second < 10; second++) {
          campus.world.afterMs(1_000L * second, () -> read(first));
        }
        measure(name, 10);
      }
      case "fail" -> {
        campus.pool.retire(requireNonNull(lastToCommit));
        measure(name, 20);
      }
      case "cut" -> {
        campus.pool.hosts().stream()
            .filter(host -> host.group().zone().equals(Campus.ZONES.getLast()))
            .forEach(host -> campus.log.cutOff.add(host.machine()));
        Fabric.Split split = campus.world.network().split(campus.log.cutOff);
        measure(name, 25);
        split.heal();
        campus.log.cutOff.clear();
        measure("return", 20);
      }
      case "vanish" -> {
        campus.workers().forEach(campus.pool::retire);
        IntStream.range(0, 3).forEach(_ -> measure(name, 10));
      }
      default -> throw new IllegalArgumentException("no such phase: " + name);
    }
  }

  private void crashAWorker() {
    SimulatedHost worker = campus.anyWorkers(1).getFirst();
    worker.machine().crash();
    campus.world.afterMs(5_000, () -> campus.pool.start(worker));
  }

  private static void plan(SimulatedHost door, StopRequest.Action action) {
    StopRequest request = StopRequest.ALL.withTaskWait(Duration.ofSeconds(5));
    door.call((api, reply) -> api.planStops(action, request, reply), FleetCosts.<Stops>ignored());
  }

  private static void read(SimulatedHost door) {
    door.call(PoolApi::status, ignored());
    door.call(PoolApi::readings, ignored());
    door.call(PoolApi::peers, ignored());
  }

  private static <T> Reply<T> ignored() {
    return Reply.of(_ -> {}, error -> System.out.println(error.message()));
  }

  private static String lane(int rank) {
    return "busy" + rank;
  }

  private static Lanes.Node nodeOf(int rank) {
    return new Lanes.Node(weight(rank), null, null, Integer.getInteger("shards"), null, null);
  }

  private static double weight(int rank) {
    return 1_000.0 / (rank + 1);
  }

  /** Tasks last from 50 ms to 10 minutes. The first are the rests of those in a full pool. */
  private void topUp(int rank) {
    double all = IntStream.range(0, LANES).mapToDouble(FleetCosts::weight).sum();
    double due = WORKERS * Campus.SLOTS * weight(rank) / all;
    if (sent[rank] > 0 && campus.log.waiting(lane(rank)) > due / 2) {
      return;
    }
    List<TaskRequest> tasks = new ArrayList<>();
    for (double kept = (sent[rank] == 0 ? 2 : 0.75) * due;
        campus.log.waiting(lane(rank)) < kept; ) {
      double seconds =
          sent[rank] < due
              ? 600 * campus.random.nextDouble() * campus.random.nextDouble() + 0.05
              : StrictMath.pow(10, campus.random.nextDouble(-1.3, 2.778));
      String key = rank + "-" + sent[rank]++;
      tasks.add(
          TaskRequest.command(lane(rank), key, List.of("compute", "" + seconds)).toBuilder()
              .memoryMb(rank < SHAPES ? Integer.valueOf(1_000 + rank) : null)
              .build());
      campus.log.sent(tasks.getLast());
    }
    Lists.partition(tasks, 1_000).forEach(campus::send);
  }

  private void measure(String name, int seconds) {
    List.of(viewsMs, workerViewsMs, longTurnsMs).forEach(List::clear);
    phase = name;
    busyMs = 0;
    starts = 0;
    turnBeganNs = THREADS.getCurrentThreadCpuTime();
    campus.world.runForMs(seconds * 1_000L);
    System.out.printf(
        "%-6s starts/s %d, busy %.1f%%, members %d, views %d: %s, on workers %s; other turns over 5 ms: %d, %s%n",
        name,
        starts / seconds,
        busyMs / stable.size() / seconds / 10,
        members,
        viewsMs.size() / stable.size(),
        spread(viewsMs),
        spread(workerViewsMs),
        longTurnsMs.size(),
        spread(longTurnsMs));
  }

  private static String spread(List<Double> ms) {
    ms.sort(null);
    return ms.isEmpty()
        ? "-"
        : "median %.2f, p90 %.2f, most %.1f ms"
            .formatted(ms.get(ms.size() / 2), ms.get(ms.size() * 9 / 10), ms.getLast());
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof ViewInstalled(var view)) {
      installing.add(machine);
      members = stable.contains(machine) ? view.members().size() : members;
    } else if (fact instanceof ShardFacts.Committed batch && !batch.results().isEmpty()) {
      lastToCommit = campus.pool.host(machine.index());
    }
  }

  @Override
  public void runStarted(Machine machine, PeerId peer, String id, int attempt, TaskRequest task) {
    starts++;
  }

  /** One thread runs all peers, so a turn began when the last one ended. */
  @Override
  public void turnEnded(Machine machine) {
    double ms = (THREADS.getCurrentThreadCpuTime() - turnBeganNs) / 1e6;
    boolean view = installing.remove(machine);
    if (stable.contains(machine)) {
      busyMs += ms;
      if (view || ms > 5) {
        (view ? viewsMs : longTurnsMs).add(ms);
      }
      turn.phase = phase;
      turn.view = view;
      turn.commit();
    } else if (view) {
      workerViewsMs.add(ms);
    }
    turn = new Turn();
    turn.begin();
    turnBeganNs = THREADS.getCurrentThreadCpuTime();
  }
}
