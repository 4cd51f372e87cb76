package dev.allot.sim.swarm;

import static dev.allot.sim.check.Promise.PROGRESS;

import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.workload.format.Workload;
import java.util.List;
import java.util.function.Consumer;

/** Work on the machines of a calm pool that leaves peers down for good, or refounds it. */
record Repairs(
    SimulatedPool pool,
    ViewCheck views,
    Operator operator,
    PlannedStops stops,
    Dice dice,
    Consumer<String> log) {
  /** Larger pools keep no votes for the few peers that stop here. */
  static final int MOST_PEERS = 10;

  private static final int GRACE_MS = 30_000;
  private static final long RECOVERY_MS = 60_000;

  /** Longer than a probation, after which shards move once more. */
  private static final long CALM_MS = 45_000;

  /** Replaces and stops machines as the manual allows, and then loses what the status can spare. */
  String wearDown() {
    if (pool.stableHosts().size() > 3) {
      growTo(7);
    }
    replace(dice.oneOf(pool.stableHosts()));
    growTo(pool.stableHosts().size() + 1);
    List<SimulatedHost> before = pool.stableHosts();
    for (SimulatedHost host :
        dice.someOf(before, dice.oneOf(List.of(1, 2, MOST_PEERS, MOST_PEERS)))) {
      int mustRun = views.latest().voters().size() >= 8 ? 5 : 3;
      if (pool.stableHosts().size() <= mustRun) {
        stops.tryToStop(host);
        demandWhole("asked to stop " + host);
        break;
      }
      host.shutDown(GRACE_MS);
      retireOnceDown(host);
    }
    String lost = loseWhatIsSpare();
    // Some tasks may fit no other.
    before.stream().filter(host -> !pool.hosts().contains(host)).forEach(host -> add(host.group()));
    return lost;
  }

  private void growTo(int size) {
    while (pool.stableHosts().size() < size) {
      add(dice.oneOf(pool.stableHosts()).group());
    }
    demandWhole("grew the pool to " + size);
  }

  private void replace(SimulatedHost host) {
    int seats = views.latest().voters().size();
    host.machine().commands().outputAwaited = dice.chance(0.7);
    host.shutDown(GRACE_MS);
    pool.world().runForMs(dice.logBetween(1000, GRACE_MS));
    add(host.group());
    retireOnceDown(host);
    PROGRESS.require(views.latest().voters().size() <= seats, "%s has kept its vote", host);
  }

  private void retireOnceDown(SimulatedHost host) {
    PROGRESS.require(
        pool.await(() -> !host.machine().running(), RECOVERY_MS), "%s does not exit", host);
    pool.retire(host);
    demandWhole("stopped " + host + " for good");
  }

  private String loseWhatIsSpare() {
    pool.world().runForMs(CALM_MS);
    String risks = String.join(" ", operator.risks());
    if (risks.contains("one more peer")) {
      return "lost nothing, as the status says: " + risks;
    }
    SimulatedHost victim = dice.oneOf(pool.stableHosts());
    String zone = victim.group().zone();
    List<SimulatedHost> lost =
        zone.isEmpty() || risks.contains("zone " + zone)
            ? List.of(victim)
            : pool.stableHosts().stream().filter(host -> host.group().zone().equals(zone)).toList();
    lost.forEach(pool::retire);
    return "lost %s at once, where the status said: %s".formatted(lost, risks);
  }

  /** Some folders join between the two. */
  String refoundTwice() {
    refound("first");
    demandWhole("refounded the pool");
    for (int left = dice.between(1, 3); left > 0; left--) {
      add(dice.oneOf(pool.stableHosts()).group());
    }
    demandWhole("grew the refounded pool");
    refound("second");
    return "refounded the pool again";
  }

  private void refound(String name) {
    stops.stopAll();
    for (SimulatedHost host : pool.hosts()) {
      if (host.group().workerOnly()) {
        host.machine().disk().wipe();
      } else {
        host.editFolder(state -> state.refounded(name));
      }
    }
    pool.hosts().forEach(pool::start);
  }

  private void add(Workload.Group group) {
    pool.start(pool.add(group));
  }

  private void demandWhole(String done) {
    log.accept("operator: " + done);
    PROGRESS.require(
        pool.await(operator::poolIsWhole, RECOVERY_MS), "the pool is not whole again: %s", done);
  }
}
