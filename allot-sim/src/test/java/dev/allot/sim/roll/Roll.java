package dev.allot.sim.roll;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.api.ApiException;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact;
import dev.allot.peer.Peer;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.AgreedView;
import dev.allot.view.ShardTable;
import dev.allot.view.View;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.load.WorkloadRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Restarts every peer of a simulated pool under a workload's load, and counts what that costs. */
final class Roll implements Observer {
  private static final long REPORT_EVERY_S = 60;
  private static final long LIMIT_S = 4 * 3600;

  /** Simulated disks are in memory, which an hour of results would fill. */
  private static final String RETENTION = "2m";

  /**
   * What a roll has cost so far.
   *
   * @param busy the part of all machines' slots that ran tasks, with those of stopped peers idle
   * @param refused tasks for which any one try got an answer other than accepted, or none
   */
  record Cost(
      long seconds,
      long restarted,
      double busy,
      double leastBusy,
      long started,
      long startedAgain,
      long killed,
      long refused,
      long views) {}

  private final Workload workload;
  private final World world;
  private final SimulatedPool pool;
  private final Set<String> started = new HashSet<>();
  private final Multiset<Machine> running = HashMultiset.create();
  private final Set<String> suspended = new HashSet<>();
  private long startedAgain;
  private long killed;
  private @Nullable View latest;

  Roll(Workload workload) {
    this.workload = workload;
    world = new World(workload.seed());
    pool = new SimulatedPool(world);
  }

  /** Takes a workload file, and the percent that may be out. The file's faults are left out. */
  public static void main(String[] arguments) throws IOException {
    ObjectNode file = (ObjectNode) new ObjectMapper().readTree(Path.of(arguments[0]).toFile());
    file.put("run_s", file.path("warmup_s").asLong() + LIMIT_S).putArray("faults");
    Roll roll = new Roll(WorkloadFile.parse(file.toString()));
    System.out.println("done: " + roll.run(Integer.parseInt(arguments[1]), System.out::println));
  }

  /** The roll begins when the warm-up ends. */
  Cost run(int percent, Consumer<Cost> progress) {
    world.watch(this);
    workload.initialPeers().forEach(pool::add);
    pool.form(new Lanes(workload.initialLanes().lanes(), RETENTION), ShardTable.USUAL_COUNT);
    warmUp();
    List<Peer> before = pool.hosts().stream().map(SimulatedHost::peer).toList();
    long firstEpoch = view().epoch();
    pool.stableHosts()
        .getFirst()
        .call(
            (api, reply) ->
                api.planStops(
                    StopRequest.Action.RESTART, StopRequest.ALL.withPercent(percent), reply),
            Reply.<Stops>of(
                _ -> {},
                error -> {
                  throw new ApiException(error);
                }));
    DoubleSummaryStatistics busy = new DoubleSummaryStatistics();
    while (true) {
      world.runForMs(1000);
      busy.accept(busyNow());
      long restarted =
          pool.hosts().stream()
              .filter(
                  host -> host.ready() && !before.get(host.machine().index()).equals(host.peer()))
              .count();
      Cost cost =
          new Cost(
              busy.getCount(),
              restarted,
              busy.getAverage(),
              busy.getMin(),
              started.size(),
              startedAgain,
              killed,
              pool.hosts().stream().mapToLong(SimulatedHost::tasksNotAccepted).sum(),
              view().epoch() - firstEpoch);
      if (restarted == before.size() || cost.seconds() >= workload.runS() - workload.warmupS()) {
        return cost;
      }
      if (cost.seconds() % REPORT_EVERY_S == 0) {
        progress.accept(cost);
      }
    }
  }

  private void warmUp() {
    WorkloadRun load =
        new WorkloadRun(workload, new LoadBalancer(pool, workload), WorkloadRun.Options.DEFAULT);
    AtomicBoolean loading = new AtomicBoolean();
    load.whenLoading(() -> loading.set(true));
    load.start();
    checkState(pool.await(loading::get, 600_000), "the pool never settled");
    world.runForMs(Workload.micros(workload.warmupS()) / 1000);
  }

  private View view() {
    return requireNonNull(latest);
  }

  private double busyNow() {
    double slots = pool.hosts().stream().mapToInt(host -> host.group().slots()).sum();
    return pool.hosts().stream()
            .mapToInt(host -> Math.min(host.group().slots(), running.count(host.machine())))
            .sum()
        / slots;
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof MembershipFact.ViewInstalled(AgreedView view)
        && (latest == null || view.epoch() > latest.epoch())) {
      latest = view;
    }
  }

  @Override
  public void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
    checkState(request.slotsOrDefault() == 1, "only tasks of one slot are counted");
    running.add(machine);
    startedAgain += started.add(taskId) ? 0 : 1;
  }

  @Override
  public void runSuspended(Machine machine, PeerId peer, String taskId, int attempt) {
    running.remove(machine, suspended.add(taskId) ? 1 : 0);
  }

  @Override
  public void runResumed(Machine machine, PeerId peer, String taskId, int attempt) {
    running.add(machine, suspended.remove(taskId) ? 1 : 0);
  }

  @Override
  public void runEnded(
      Machine machine, PeerId peer, String taskId, int attempt, boolean wasKilled) {
    running.remove(machine, suspended.remove(taskId) ? 0 : 1);
    killed += wasKilled ? 1 : 0;
  }

  @Override
  public void crashed(Machine machine) {
    killed += running.setCount(machine, 0);
  }
}
