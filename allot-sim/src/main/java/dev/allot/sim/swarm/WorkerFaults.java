package dev.allot.sim.swarm;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Token;
import dev.allot.api.WorkerBounds;
import dev.allot.sim.check.Promise;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.view.Member;
import dev.allot.workload.format.Workload;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What happens to a fleet of worker-only peers. None of it counts as a loss. */
record WorkerFaults(SimulatedPool pool, ViewCheck views, List<Workload.Group> models, Dice dice) {
  private static final int MOST_WORKERS = 16;

  /** Adds hosts for workers, and does not start them. */
  List<SimulatedHost> rent() {
    int count =
        Math.min(dice.logBetween(1, MOST_WORKERS), Math.max(0, MOST_WORKERS - workers().size()));
    return Stream.generate(() -> pool.add(dice.oneOf(models).asWorkerOnly())).limit(count).toList();
  }

  /** Restarts most workers with a join token, which those yet to come get too. */
  void handOutToken() {
    List<String> labels =
        models.stream().flatMap(model -> model.labels().stream()).distinct().toList();
    Map<String, Integer> devices = new TreeMap<>();
    models.forEach(
        model ->
            model
                .deviceNames()
                .forEach((kind, names) -> devices.merge(kind, names.size(), Math::max)));
    Token token = pool.addJoinToken("fleet", "", new WorkerBounds(labels, null, devices));
    pool.forEveryHost(
        host -> {
          if (host.group().workerOnly() && dice.chance(0.8)) {
            pool.joinByToken(host, token);
            if (host.machine().running()) {
              host.machine().crash();
              pool.start(host);
            }
          }
        });
  }

  /** One that may strike beside any other fault. */
  Faults.Strike strike() {
    List<SimulatedHost> all = workers();
    List<SimulatedHost> hit =
        dice.chance(0.5) ? all : dice.someOf(all, dice.between(0, all.size()));
    Fabric network = pool.world().network();
    return switch (dice.between(0, 4)) {
      case 0 -> {
        vanish(hit);
        yield new Faults.Strike("let " + hit + " vanish", () -> rent().forEach(pool::start));
      }
      case 1 -> churn(hit);
      case 2 ->
          new Faults.Strike("split the workers " + hit, network.split(Faults.machines(hit))::heal);
      case 3 -> {
        List<Machine> others =
            Faults.machines(pool.hosts().stream().filter(host -> !hit.contains(host)).toList());
        yield new Faults.Strike("deafen the workers " + hit, network.splitOneWay(others)::heal);
      }
      default -> {
        List<SimulatedHost> stable = pool.stableHosts();
        List<SimulatedHost> far = dice.someOf(stable, dice.between(1, stable.size()));
        yield new Faults.Strike(
            "cut the workers %s from %s".formatted(hit, far),
            network.cut(Faults.machines(hit), Faults.machines(far))::heal);
      }
    };
  }

  private void vanish(List<SimulatedHost> hosts) {
    if (dice.chance(0.3)) {
      Faults.machines(hosts).forEach(Machine::crash);
    }
    hosts.forEach(pool::retire);
  }

  /** A cloud hands the addresses of the machines that it takes back to the next ones. */
  private Faults.Strike churn(List<SimulatedHost> going) {
    vanish(going);
    List<SimulatedHost> coming = rent();
    for (int i = 0; i < Math.min(going.size(), coming.size()); i++) {
      if (dice.chance(0.5)) {
        pool.world().swapAddresses(going.get(i).machine(), coming.get(i).machine());
      }
    }
    coming.forEach(pool::start);
    return new Faults.Strike("exchange the workers %s for %s".formatted(going, coming), () -> {});
  }

  /** Strikes only the workers of a whole pool, which no stable peer may suffer for. */
  String strikeAlone() {
    pool.world().runForMs(20_000);
    List<Member> stable = views.latest().roster().stable();
    Faults.Strike strike = strike();
    boolean harmed =
        pool.await(() -> stable.stream().anyMatch(this::isWorseOff), dice.between(1000, 30_000));
    strike.undo().run();
    Promise.PROGRESS.require(!harmed, "a stable peer paid for this: %s", strike.description());
    return strike.description();
  }

  private boolean isWorseOff(Member before) {
    return !views.latest().trusts(before.id())
        || (!before.onProbation()
            && requireNonNull(views.latest().member(before.id())).onProbation());
  }

  private List<SimulatedHost> workers() {
    return pool.hosts().stream().filter(host -> host.group().workerOnly()).toList();
  }
}
