package dev.allot.sim.crowd;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.env.Countdown;
import dev.allot.env.PeerId;
import dev.allot.membership.Agreement;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.task.TaskId;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.AgreedView;
import dev.allot.view.ShardTable;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A full pool on {@link CrowdedCores}, to which teams under their share send a trickle of tasks.
 * Their clients give a peer 2 s, and then try another.
 */
final class Peak implements Observer {
  private static final int SLOTS = 8;
  private static final int BACKLOGS = 12;
  private static final int TRICKLES = 16;
  private static final int PEERS_PER_CORE = 8;
  private static final long ONE_WAY_MICROS = 1_300;
  private static final long CLIENT_PATIENCE_MS = 2_000;
  private static final String SLEEPER = "sleeper";
  private static final int SLEEPER_WEIGHT = 1_000;
  private static final int TASKS_PER_REQUEST = 2_000;
  private static final long NEVER = Long.MAX_VALUE;

  final World world;
  private final SimulatedPool pool;
  private final Agreement agreement = new Agreement();
  private final SplittableRandom random;
  private final Map<String, Start> starts = new LinkedHashMap<>();

  private final Map<String, Start> jobStarts = new LinkedHashMap<>();

  /** The peers that clients can reach. */
  private List<SimulatedHost> gateways;

  /** One task of a trickle. */
  static final class Start {
    long sentAtMs;
    long acceptedAtMs = NEVER;
    long startedAtMs = NEVER;
    int shard = -1;
  }

  Peak(long seed, int peers) {
    world = new World(seed);
    pool = new SimulatedPool(world);
    random = world.forkRandom();
    world.watch(agreement);
    world.watch(this);
    Workload.Group group = new Workload.Group(peers, SLOTS, List.of(), "");
    IntStream.range(0, peers).forEach(_ -> pool.add(group));
    Map<String, Lanes.Node> lanes = new TreeMap<>();
    IntStream.range(0, BACKLOGS).forEach(lane -> lanes.put("b" + lane, Lanes.Node.of(4)));
    IntStream.range(0, TRICKLES).forEach(lane -> lanes.put("t" + lane, Lanes.Node.of(1)));
    lanes.put(SLEEPER, Lanes.Node.of(SLEEPER_WEIGHT));
    pool.form(new Lanes(lanes), ShardTable.USUAL_COUNT);
    gateways = pool.hosts();
    world.runForMs(20_000);
    IntStream.range(0, BACKLOGS).forEach(lane -> sendBacklog("b" + lane, 2 * peers));
    world.runForMs(10_000);
    world.network().setExtraDelayMicros(ONE_WAY_MICROS);
    world.watch(new CrowdedCores(world, PEERS_PER_CORE, 0).warmFor(view()));
    IntStream.range(0, TRICKLES).forEach(lane -> new Client("t" + lane).sendNext());
    world.runForMs(20_000);
  }

  /** Takes one peer in so many out of the clients' reach, for a fault to hit. */
  List<Machine> victims(int oneIn) {
    List<SimulatedHost> all = pool.hosts();
    int spared = all.size() - all.size() / oneIn;
    gateways = all.subList(0, spared);
    return all.subList(spared, all.size()).stream().map(SimulatedHost::machine).toList();
  }

  AgreedView view() {
    return agreement.latest();
  }

  /** In rising order. A task that has yet to start counts with its wait so far. */
  long[] waitsMs(Predicate<Start> which) {
    return starts.values().stream()
        .filter(which)
        .mapToLong(start -> Math.min(start.startedAtMs, world.nowMs()) - start.sentAtMs)
        .sorted()
        .toArray();
  }

  @Override
  public void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
    Start start = starts.getOrDefault(request.key(), jobStarts.get(request.key()));
    if (start != null) {
      start.startedAtMs = Math.min(start.startedAtMs, world.nowMs());
    }
  }

  /** A lane that is due most of the pool sends long tasks, one request after another. */
  List<Start> wake(int count) {
    List<Start> job = new ArrayList<>();
    List<TaskRequest> tasks = new ArrayList<>();
    for (int task = 0; task < count; task++) {
      job.add(new Start());
      jobStarts.put("w" + task, job.getLast());
      tasks.add(TaskRequest.sleep(SLEEPER, "w" + task, 600_000));
    }
    sendInTurn(anyGateway(), tasks);
    return job;
  }

  private void sendInTurn(SimulatedHost gateway, List<TaskRequest> tasks) {
    List<TaskRequest> next = tasks.subList(0, Math.min(TASKS_PER_REQUEST, tasks.size()));
    if (next.isEmpty()) {
      return;
    }
    gateway.<List<Submission>>call(
        (api, reply) -> api.submit(next, reply),
        Reply.of(
            answers -> {
              boolean accepted = answers.stream().allMatch(answer -> answer.id() != null);
              sendInTurn(gateway, tasks.subList(accepted ? next.size() : 0, tasks.size()));
            },
            _ -> sendInTurn(gateway, tasks)));
  }

  private void sendBacklog(String lane, int count) {
    List<TaskRequest> tasks = new ArrayList<>();
    for (int task = 0; task < count; task++) {
      long sleepMs = (long) StrictMath.pow(10, random.nextDouble(4, 5.8));
      tasks.add(TaskRequest.sleep(lane, "k" + task, sleepMs));
    }
    anyGateway()
        .<List<Submission>>call(
            (api, reply) -> api.submit(tasks, reply), Reply.of(_ -> {}, _ -> {}));
  }

  private SimulatedHost anyGateway() {
    return gateways.get(random.nextInt(gateways.size()));
  }

  private final class Client {
    private final String lane;
    private SimulatedHost gateway = anyGateway();

    Client(String lane) {
      this.lane = lane;
    }

    void sendNext() {
      world.afterMs(random.nextLong(600), this::sendNext);
      Start start = new Start();
      start.sentAtMs = world.nowMs();
      String key = "s" + starts.size();
      starts.put(key, start);
      send(TaskRequest.sleep(lane, key, 200), start);
    }

    private void send(TaskRequest task, Start start) {
      gateway = gateways.contains(gateway) ? gateway : anyGateway();
      SimulatedHost asked = gateway;
      Countdown again =
          new Countdown(
              1,
              () -> {
                if (start.acceptedAtMs == NEVER) {
                  gateway = gateway.equals(asked) ? anyGateway() : gateway;
                  world.afterMs(50, () -> send(task, start));
                }
              });
      world.afterMs(CLIENT_PATIENCE_MS, again::done);
      asked.<List<Submission>>call(
          (api, reply) -> api.submit(List.of(task), reply),
          Reply.of(
              answers -> {
                String id = answers.getFirst().id();
                if (id != null && start.acceptedAtMs == NEVER) {
                  start.acceptedAtMs = world.nowMs();
                  start.shard = requireNonNull(TaskId.parse(id)).shard();
                }
                again.done();
              },
              _ -> again.done()));
    }
  }
}
