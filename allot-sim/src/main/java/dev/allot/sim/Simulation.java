package dev.allot.sim;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.peer.Wire;
import dev.allot.sim.pool.CpuCost;
import dev.allot.sim.pool.MemoryUse;
import dev.allot.sim.pool.SimulatedDriver;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.ShardTable;
import dev.allot.workload.format.TaskStream;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.Evidence;
import dev.allot.workload.history.History;
import dev.allot.workload.history.RunLog;
import dev.allot.workload.history.TaskLog;
import dev.allot.workload.judge.Judge;
import dev.allot.workload.load.WorkloadRun;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Violation.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One workload on a simulated pool. The workload's seed decides everything. */
public final class Simulation {
  private static final long SECOND_MS = 1000;

  private final Workload workload;
  private final World world;
  private List<TrafficMeter.Group> traffic = List.of();

  public Simulation(Workload workload) {

    this.workload = workload;
    this.world = new World(workload.seed());
  }

  public static Report run(Workload workload) {
    return new Simulation(workload).run(_ -> {});
  }

  /** For watching the run. */
  public World world() {
    return world;
  }

  /** Passes every message through the wire's codec, which is slower and changes no figure. */
  public void countBytes() {
    world.network().encodeWith(Wire.CODEC);
  }

  /** What peers sent from the end of the warm-up to the end of the load. */
  public List<TrafficMeter.Group> traffic() {
    return traffic;
  }

  private void meterTraffic() {
    TrafficMeter meter = new TrafficMeter(world);
    world.afterMicros(
        Workload.micros(workload.runS() - workload.warmupS()), () -> traffic = meter.read());
  }

  /** Runs once, and tells how many simulated seconds have passed since the pool formed. */
  public Report run(LongConsumer progress) {
    Evidence evidence = play(progress);
    return Judge.judge(evidence.history(), evidence.runs());
  }

  /** The same, for a caller that judges the run itself. */
  public Evidence play(LongConsumer progress) {
    RunLog runs = new RunLog();
    world.watch(new RunRecorder(world, runs));
    SimulatedPool pool = new SimulatedPool(world);
    workload.initialPeers().forEach(pool::add);

    placeZonesApart(pool);
    InsideWatch inside = new InsideWatch(world);
    world.watch(inside);
    pool.form(workload.initialLanes(), ShardTable.USUAL_COUNT);
    WorkloadRun run =
        new WorkloadRun(workload, new SimulatedDriver(pool, workload), WorkloadRun.Options.DEFAULT);
    History history = run.history();
    MemoryUse.install(
        pool,
        key -> memoryOf(key, history.tasks()),
        excess ->
            history
                .findings()
                .add(
                    Promise.CAPACITY,
                    "tasks used more memory than their peer has",
                    () ->
                        excess
                            + " at "
                            + History.seconds(world.nowMicros() - history.originMicros())));
    if (workload.pool().stream().anyMatch(group -> group.cpuMsPerTask() > 0)) {
      world.watch(new CpuCost(pool));
    }
    inside.follow(history);
    run.start();
    world.afterMicros(Workload.micros(workload.warmupS()), this::meterTraffic);
    Map<Machine, Long> cpuMicros = new HashMap<>();
    for (long second = 1; !world.runUntil(run::finished, SECOND_MS); second++) {
      for (Machine machine : world.machines()) {
        long before = requireNonNullElse(cpuMicros.put(machine, machine.cpuMicros()), 0L);
        runs.cpuRead(world.nowMicros(), (machine.cpuMicros() - before) / 1e6);
      }
      progress.accept(second);
    }
    history.setInsideView(inside.conclude());
    return new Evidence(history, runs);
  }

  private void placeZonesApart(SimulatedPool pool) {
    long oneWayMicros = Math.round(workload.zoneRoundTripMs() * 500);
    if (oneWayMicros > 0) {
      Function<Machine, String> zone = machine -> pool.host(machine.index()).group().zone();
      world
          .network()
          .setDistances((from, to) -> zone.apply(from).equals(zone.apply(to)) ? 0 : oneWayMicros);
    }
  }

  private MemoryUse.Profile memoryOf(@Nullable String key, TaskLog tasks) {
    int task = tasks.numberOf(key);
    TaskStream stream = workload.streams().get(tasks.stream(task));
    int lastMb = stream.memoryMbOrDefault();
    return new MemoryUse.Profile(
        requireNonNullElse(stream.growsFromMb(), lastMb), lastMb, tasks.durationMs(task));
  }

  /** Stamps the workers' records with true time, which no clock fault moves. */
  private record RunRecorder(World world, RunLog runs) implements Observer {
    @Override
    public void runStarted(
        Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
      runs.started(world.nowMicros(), peer.toString(), taskId, attempt, request.slotsOrDefault());
    }

    @Override
    public void runSpeed(Machine machine, PeerId peer, String taskId, int attempt, double speed) {
      runs.speedChanged(world.nowMicros(), peer.toString(), taskId, attempt, speed);
    }

    @Override
    public void runSuspended(Machine machine, PeerId peer, String taskId, int attempt) {
      runs.suspended(world.nowMicros(), peer.toString(), taskId, attempt);
    }

    @Override
    public void runResumed(Machine machine, PeerId peer, String taskId, int attempt) {
      runs.resumed(world.nowMicros(), peer.toString(), taskId, attempt);
    }

    @Override
    public void runEnded(Machine machine, PeerId peer, String taskId, int attempt, boolean killed) {
      runs.ended(world.nowMicros(), peer.toString(), taskId, attempt, killed);
    }
  }
}
