package dev.allot.sim.swarm;

import static java.util.Objects.requireNonNull;

import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.view.ReplicaSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Picks whom a fault hits. Chance alone would seldom hit several replicas of one shard. */
record FaultTargets(SimulatedPool pool, ViewCheck views, Dice dice) {

  /** The victim alone, or with some others, or in its place most of a shard's replicas. */
  List<SimulatedHost> around(SimulatedHost victim) {
    if (dice.chance(0.2)) {
      return dice.someOf(replicas(), dice.between(2, ReplicaSet.COPIES));
    }
    Set<SimulatedHost> hit = new LinkedHashSet<>(List.of(victim));
    if (dice.chance(0.35)) {
      hit.addAll(dice.someOf(pool.hosts(), dice.logBetween(1, pool.hosts().size() - 1)));
    }
    return List.copyOf(hit);
  }

  /** The hosts of any one shard. */
  List<SimulatedHost> replicas() {
    return hostsOf(dice.oneOf(views.latest().shards().sets()));
  }

  /** The other hosts of a shard that this one holds, if it holds any. */
  List<SimulatedHost> setMatesOf(SimulatedHost host) {
    return views.latest().shards().sets().stream()
        .map(this::hostsOf)
        .filter(hosts -> hosts.contains(host))
        .limit(1)
        .flatMap(List::stream)
        .filter(mate -> !mate.equals(host))
        .toList();
  }

  private List<SimulatedHost> hostsOf(ReplicaSet set) {
    return set.seats().stream()
        .map(seat -> pool.host(requireNonNull(pool.world().machineAt(seat.address())).index()))
        .toList();
  }
}
