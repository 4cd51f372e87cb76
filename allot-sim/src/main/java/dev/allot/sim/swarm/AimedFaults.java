package dev.allot.sim.swarm;

import dev.allot.peer.Wire;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.World;
import dev.allot.view.ReplicaSet;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;

/**
 * Faults that need a larger pool than most seeds draw, or several steps in the right order, so that
 * a storm all but never does them. Each runs to its end, and says what it did. No operator may be
 * needed afterwards.
 */
record AimedFaults(
    SimulatedPool pool, FaultTargets targets, Faults faults, Teams teams, Dice dice) {
  /** The fewest that go on without three voters: while the others run, and after a power cut. */
  static final int PEERS_BESIDE_A_RACK = 7;

  static final int PEERS_AFTER_A_POWER_CUT = 12;

  private static final int LARGE_TASKS = 64;
  private static final String WIDE = "wide";

  /**
   * A shard's owner and two secondaries drain while they are cut off, and are wiped if they say so.
   */
  String drainBehindASplit() {
    List<SimulatedHost> rack = targets.replicas().subList(0, ReplicaSet.COPIES);
    Fabric.Split split = world().network().split(Faults.machines(rack));
    rack.forEach(host -> host.leave(() -> faults.wipeFreely(host)));
    world().runForMs(dice.between(1000, 40_000));
    split.heal();
    world().runForMs(dice.between(1000, 20_000));
    rack.forEach(host -> host.machine().crash());
    // Wiped peers whose `--join` names only each other can find no pool.
    boolean alone = rack.containsAll(pool.stableHosts().subList(0, rack.size()));
    rack.forEach(host -> pool.start(host, alone ? pool.hosts().reversed() : pool.hosts()));
    return "drained %s behind a split".formatted(rack);
  }

  /**
   * After a power cut, the replicas that have a shard's last writes come back late, and others have
   * their addresses. Among those may be one that missed the writes, and one disk may be old.
   */
  String returnAtEachOthersAddresses() {
    List<SimulatedHost> late = new ArrayList<>(targets.replicas());
    List<SimulatedHost> takers = new ArrayList<>(pool.hosts());
    takers.removeAll(late);
    SimulatedHost laggard = late.removeLast();
    SimulatedHost forgetful = late.getLast();
    Disk.Snapshot old = forgetful.machine().disk().snapshot();
    laggard.machine().pause();
    world().runForMs(dice.between(100, 1200));
    pool.hosts().forEach(host -> host.machine().powerOff());
    boolean rolledBack = dice.chance(0.5);
    if (rolledBack) {
      late.removeLast().machine().disk().restore(old);
    } else {
      takers.addFirst(laggard);
    }
    for (int i = 0; i < late.size(); i++) {
      world().swapAddresses(late.get(i).machine(), takers.get(i).machine());
    }
    List<SimulatedHost> early = pool.hosts().stream().filter(host -> !late.contains(host)).toList();
    early.forEach(host -> pool.start(host, early));
    world().runForMs(dice.between(1000, 30_000));
    late.forEach(pool::start);
    return "cut the power while %s lagged, gave away the addresses of %s, and started those late%s"
        .formatted(laggard, late, rolledBack ? "; rolled back " + forgetful : "");
  }

  /** The results of many large tasks are due at once, and a replica may miss them. */
  String loseLargeTasksTogether() {
    world().network().encodeWith(Wire.CODEC);
    SimulatedHost worker = pool.add(new Workload.Group(1, LARGE_TASKS, List.of(WIDE), ""));
    pool.start(worker);
    teams.sendLargeTasks(LARGE_TASKS, WIDE);
    world().runForMs(dice.between(5000, 20_000));
    List<SimulatedHost> laggards = dice.someOf(targets.replicas(), dice.between(0, 1));
    laggards.forEach(host -> host.machine().pause());
    worker.machine().crash();
    pool.start(worker);
    world().runForMs(dice.logBetween(100, 5000));
    laggards.forEach(host -> host.machine().resume());
    return "crashed %s under large tasks, while %s lagged".formatted(worker, laggards);
  }

  private World world() {
    return pool.world();
  }
}
