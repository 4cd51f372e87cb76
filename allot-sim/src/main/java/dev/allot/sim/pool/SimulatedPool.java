package dev.allot.sim.pool;

import static com.google.common.base.Preconditions.checkState;

import dev.allot.api.Lanes;
import dev.allot.api.Peers;
import dev.allot.api.Reply;
import dev.allot.api.Token;
import dev.allot.api.WorkerBounds;
import dev.allot.env.Credential;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.JoinTerms;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One host for each machine of a world, in the same order. */
public final class SimulatedPool {
  /** The pause of the systemd unit, and the start of a process. */
  public static final long RESTART_MS = 8000;

  private static final int FOUNDERS = 3;
  private static final long START_SPREAD_MICROS = 1_000_000;
  private static final long FORMING_LIMIT_MS = 300_000;
  private static final String ADMIN_TOKEN_HASH = "0".repeat(64);

  private final World world;
  private final SplittableRandom random;
  private final List<SimulatedHost> hosts = new ArrayList<>();
  private final List<SimulatedHost> inService = new ArrayList<>();
  private final List<Consumer<SimulatedHost>> setUps = new ArrayList<>();

  public SimulatedPool(World world) {
    this.world = world;
    this.random = world.forkRandom();
    world.watch(
        new Observer() {
          @Override
          public void crashed(Machine machine) {
            host(machine.index()).crashed();
          }
        });
  }

  public World world() {
    return world;
  }

  public SimulatedHost host(int index) {
    return hosts.get(index);
  }

  /** The hosts that have not been retired, running or not. */
  public List<SimulatedHost> hosts() {
    return Collections.unmodifiableList(inService);
  }

  /** Those of them that are not worker-only. */
  public List<SimulatedHost> stableHosts() {
    return stable(inService).toList();
  }

  private static Stream<SimulatedHost> stable(List<SimulatedHost> hosts) {
    return hosts.stream().filter(host -> !host.group().workerOnly());
  }

  /** Adds a host with an empty disk, and does not start it. */
  public SimulatedHost add(Workload.Group group) {
    SimulatedHost host = new SimulatedHost(world, world.addMachine(), group);
    host.setServiceManager(() -> restartLater(host));
    host.setNextUrl(() -> stablePeerFor(host));
    hosts.add(host);
    inService.add(host);
    setUps.forEach(setUp -> setUp.accept(host));
    return host;
  }

  /** As under systemd, a start by hand takes the place of the pending one. */
  private void restartLater(SimulatedHost host) {
    int starts = host.starts();
    world.afterMs(
        RESTART_MS,
        () -> {
          if (host.starts() == starts && inService.contains(host)) {
            start(host);
          }
        });
  }

  /** Sets up the hosts that there are, and those yet to be added. */
  public void forEveryHost(Consumer<SimulatedHost> setUp) {
    hosts.forEach(setUp);
    setUps.add(setUp);
  }

  /** Powers a host off for good. */
  public void retire(SimulatedHost host) {
    host.machine().powerOff();
    inService.remove(host);
  }

  /** Starts a host's peer, with the first three stable hosts in service as its join list. */
  public void start(SimulatedHost host) {
    start(host, inService);
  }

  /** The same, with the first three of these. */
  public void start(SimulatedHost host, List<SimulatedHost> seeds) {
    host.start(stable(seeds).limit(FOUNDERS).map(seed -> seed.machine().address()).toList());
  }

  /** Founds the pool on three hosts, then starts the others, and runs until all are members. */
  public void form(Lanes lanes, int shards) {
    List<SimulatedHost> founders = stable(hosts).limit(FOUNDERS).toList();
    startApart(founders);
    List<Peers> founded = new ArrayList<>();
    Reply<Peers> answer =
        Reply.of(
            founded::add,
            error -> {
              throw new IllegalStateException("founding failed: " + error.message());
            });
    founders
        .getFirst()
        .call((api, reply) -> api.found(lanes, ADMIN_TOKEN_HASH, shards, reply), answer);
    checkState(world.runUntil(() -> !founded.isEmpty(), FORMING_LIMIT_MS), "founding never ended");
    startApart(hosts.stream().filter(host -> !founders.contains(host)).toList());
    checkState(
        await(() -> hosts.stream().allMatch(SimulatedHost::ready), FORMING_LIMIT_MS),
        "not every peer had joined after %s ms",
        FORMING_LIMIT_MS);
  }

  /** Makes a join token, whose name stands in for its hash. */
  public Token addJoinToken(String name, String lane, WorkerBounds bounds) {
    List<Token> made = new ArrayList<>();
    var terms = new JoinTerms(bounds, "authority of " + name, "key of " + name, List.of());
    Reply<Token> answer =
        Reply.of(
            made::add,
            error -> {
              throw new IllegalStateException("no join token: " + error.message());
            });
    stableHosts()
        .getFirst()
        .call(
            (api, reply) -> api.addJoinToken(new Token(name, lane, null), name, terms, reply),
            answer);
    checkState(world.runUntil(() -> !made.isEmpty(), FORMING_LIMIT_MS), "no join token was made");
    return made.getFirst();
  }

  /** From its next start, this worker has a credential of that token in place of the pool key. */
  public void joinByToken(SimulatedHost host, Token token) {
    long serial = JoinTerms.serialOf(token.name());
    host.joinByToken(
        () ->
            new Credential(token.name(), serial, token.lane(), random.nextLong(1, Long.MAX_VALUE)));
  }

  private SimulatedHost stablePeerFor(SimulatedHost worker) {
    List<SimulatedHost> ready = stableHosts().stream().filter(SimulatedHost::ready).toList();
    List<SimulatedHost> known = ready.isEmpty() ? stableHosts() : ready;
    return known.get(worker.machine().index() % known.size());
  }

  /** Like {@link World#runUntil}, for a condition too costly to test after every event. */
  public boolean await(BooleanSupplier condition, long withinMs) {
    long deadlineMs = world.nowMs() + withinMs;
    while (!condition.getAsBoolean()) {
      if (world.nowMs() >= deadlineMs) {
        return false;
      }
      world.runForMs(100);
    }
    return true;
  }

  /** Real peers never start in the same microsecond, so their timers are not in step. */
  private void startApart(List<SimulatedHost> starting) {
    for (SimulatedHost host : starting) {
      world.afterMicros(random.nextLong(START_SPREAD_MICROS), () -> start(host));
    }
    world.runForMs(START_SPREAD_MICROS / 1000);
  }
}
