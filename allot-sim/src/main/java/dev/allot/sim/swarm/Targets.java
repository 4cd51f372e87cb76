package dev.allot.sim.swarm;

import static java.util.Objects.requireNonNull;

import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.Host;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.view.ReplicaSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Picks whom a fault hits. Chance alone would seldom hit several replicas of one shard. */
record Targets(SimulatedPool pool, ViewCheck views, Dice dice) {

  /** The victim alone, or with some others, or in its place most of a shard's replicas. */
  List<Host> around(Host victim) {
    if (dice.chance(0.2)) {
      return dice.someOf(replicas(), dice.between(2, ReplicaSet.COPIES));
    }
    Set<Host> hit = new LinkedHashSet<>(List.of(victim));
    if (dice.chance(0.35)) {
      hit.addAll(dice.someOf(pool.hosts(), dice.logBetween(1, pool.hosts().size() - 1)));
    }
    return List.copyOf(hit);
  }

  /** The hosts of any one shard. */
  List<Host> replicas() {
    return hostsOf(dice.oneOf(views.latest().shards().sets()));
  }

  /** The other hosts of a shard that this one holds, if it holds any. */
  List<Host> setMatesOf(Host host) {
    return views.latest().shards().sets().stream()
        .map(this::hostsOf)
        .filter(hosts -> hosts.contains(host))
        .limit(1)
        .flatMap(List::stream)
        .filter(mate -> !mate.equals(host))
        .toList();
  }

  private List<Host> hostsOf(ReplicaSet set) {
    return set.seats().stream()
        .map(seat -> pool.host(requireNonNull(pool.world().machineAt(seat.address())).index()))
        .toList();
  }
}
