package dev.allot.sim.swarm;

import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Weather;
import dev.allot.view.ReplicaSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Does each kind of fault, and says how to undo it. Faults that keep every disk intact have no
 * limit. {@link Losses} limits the others, which beyond that are only crashes.
 */
final class Faults {
  static final int LONGEST_RESTART_MS = 1000;

  private static final int LONGEST_SHUTDOWN_MS = 40_000;
  private static final int LONGEST_LAG_MS = 2000;
  private static final int MOST_HOSTS = 60;
  private static final int MOST_SNAPSHOTS = 4;

  /** Copies that arrive after all that the original began has ended, which chance seldom draws. */
  private static final Weather ECHOES = new Weather(0, 0.8, 0.3, 20_000);

  private final SimulatedPool pool;
  private final Fabric network;
  private final FaultTargets targets;
  private final Losses losses;
  private final Dice dice;
  private final List<Backup> backups = new ArrayList<>();

  private record Backup(SimulatedHost host, Disk.Snapshot snapshot) {}

  /** A fault that has been done. */
  record Strike(String description, Runnable undo) {}

  Faults(SimulatedPool pool, FaultTargets targets, Losses losses, Dice dice) {
    this.targets = targets;
    this.pool = pool;
    this.network = pool.world().network();
    this.losses = losses;
    this.dice = dice;
  }

  /** Copies a disk, to be put back later. */
  void backUp() {
    SimulatedHost host = dice.oneOf(dice.chance(0.7) ? targets.replicas() : pool.hosts());
    if (host.ready()) {
      backups.add(new Backup(host, host.machine().disk().snapshot()));
    }
    if (backups.size() > MOST_SNAPSHOTS) {
      backups.remove(dice.between(0, MOST_SNAPSHOTS));
    }
  }

  Strike strike(FaultKind kind, SimulatedHost victim) {
    Machine machine = victim.machine();
    return switch (kind) {
      case CRASH -> stop("crash", targets.around(victim), Machine::crash);
      case SILENT_DEATH -> stop("power off", targets.around(victim), Machine::powerOff);
      case POWER_CUT -> stop("power cut", List.copyOf(pool.hosts()), Machine::powerOff);
      case PAUSE -> pause(machines(targets.around(victim)));
      case SPLIT -> split("split", targets.around(victim), network::split);
      case ONE_WAY_SPLIT -> splitOneWay(targets.around(victim));
      case BAD_WEATHER -> badWeather();
      case SLOW_NETWORK ->
          set("network delay in µs", network::setExtraDelayMicros, dice.logBetween(1000, 500_000));
      case GOSSIP_LAG ->
          set("gossip lag in ms", network::setGossipLagMs, dice.logBetween(50, 5000));
      case VIEW_LAG -> lagViews(machines(targets.around(victim)));
      case CLOCK_JUMP -> jumpClock(machine);
      case SLOW_DISK ->
          set("sync ms of " + machine, machine.disk()::setSlowMs, dice.logBetween(5, 5000));
      case FULL_DISK -> fillDisk(machine);
      case EMPTY_DISK -> destroy("wipe", victim, disk -> empty(victim, disk::wipe));
      case OLD_DISK -> rollBack(victim);
      case DAMAGED_DISK -> damage(victim);
      case REPLACEMENT -> replace(victim);
      case LEAVE -> leave(victim);
      case SHUTDOWN -> shutDown(targets.around(victim));
      case JOIN -> join(victim);
    };
  }

  private static List<Machine> machines(List<SimulatedHost> hosts) {
    return hosts.stream().map(SimulatedHost::machine).toList();
  }

  private Strike stop(String how, List<SimulatedHost> hosts, Consumer<Machine> stop) {
    machines(hosts).forEach(stop);
    return new Strike(how + " " + hosts, () -> hosts.forEach(this::restartSoon));
  }

  private void restartSoon(SimulatedHost host) {
    pool.world().afterMs(dice.logBetween(1, LONGEST_RESTART_MS), () -> restart(host));
  }

  private void restart(SimulatedHost host) {
    if (!host.machine().running() && pool.hosts().contains(host)) {
      pool.start(host);
    }
  }

  private static Strike pause(List<Machine> machines) {
    machines.forEach(Machine::pause);
    return new Strike("pause " + machines, () -> machines.forEach(Machine::resume));
  }

  private Strike splitOneWay(List<SimulatedHost> side) {
    List<SimulatedHost> others =
        pool.hosts().stream().filter(host -> !side.contains(host)).toList();
    return split("mute", dice.chance(0.5) ? side : others, network::splitOneWay);
  }

  private static Strike split(
      String how, List<SimulatedHost> side, Function<List<Machine>, Fabric.Split> cut) {
    Fabric.Split split = cut.apply(machines(side));
    return new Strike(how + " " + side, split::heal);
  }

  private Strike badWeather() {
    Weather weather =
        dice.chance(0.3)
            ? ECHOES
            : new Weather(drawRate(), drawRate(), drawRate(), dice.logBetween(5, 30_000));
    network.setWeather(weather);
    return new Strike(weather.toString(), () -> network.setWeather(Weather.CALM));
  }

  private double drawRate() {
    return dice.chance(0.3) ? 0 : dice.logBetween(5, 400) / 1000.0;
  }

  private static Strike set(String what, LongConsumer setting, long value) {
    setting.accept(value);
    return new Strike(what + " = " + value, () -> setting.accept(0));
  }

  private Strike lagViews(List<Machine> machines) {
    return set(
        "view lag in ms of " + machines,
        lagMs -> machines.forEach(machine -> network.setViewLagMs(machine, lagMs)),
        dice.logBetween(50, 5000));
  }

  private Strike jumpClock(Machine machine) {
    long jumpMs = dice.logBetween(10, 100_000_000) * (dice.chance(0.5) ? 1L : -1L);
    machine.moveWallClockMs(jumpMs);
    return new Strike(
        "move the clock of " + machine + " by " + jumpMs + " ms",
        () -> machine.moveWallClockMs(-jumpMs));
  }

  private static Strike fillDisk(Machine machine) {
    machine.disk().setFull(true);
    return new Strike("fill the disk of " + machine, () -> machine.disk().setFull(false));
  }

  private Strike justCrash(SimulatedHost victim) {
    return stop("crash", List.of(victim), Machine::crash);
  }

  private Strike destroy(String how, SimulatedHost victim, Consumer<Disk> harm) {
    Strike crash = justCrash(victim);
    if (!losses.tryLoseDisk()) {
      return crash;
    }
    harm.accept(victim.machine().disk());
    losses.noteHarmed(victim.machine());
    return new Strike(how + " " + victim, crash.undo());
  }

  /** A copy from before would be a disk that the pool has forgotten, not an old one. */
  private void empty(SimulatedHost victim, Runnable harm) {
    harm.run();
    losses.noteEmptied();
    backups.removeIf(backup -> backup.host().equals(victim));
  }

  private Strike rollBack(SimulatedHost victim) {
    if (backups.isEmpty() || !losses.tryUseOldDisk()) {
      return justCrash(victim);
    }
    Backup backup = dice.oneOf(backups);
    return dice.chance(0.5) ? restore(backup) : restoreBesideALaggard(backup);
  }

  private Strike restore(Backup backup) {
    return backups.remove(backup)
        ? destroy("roll back", backup.host(), disk -> disk.restore(backup.snapshot()))
        : justCrash(backup.host());
  }

  /** An old disk does most harm when the only other that can be heard has missed some writes. */
  private Strike restoreBesideALaggard(Backup backup) {
    List<SimulatedHost> mates = targets.setMatesOf(backup.host());
    int needed = Math.min(mates.size(), ReplicaSet.COPIES - 1);
    List<SimulatedHost> laggards = mates.subList(needed, mates.size());
    List<SimulatedHost> current = mates.subList(0, needed);
    Deque<Fabric.Split> inForce = new ArrayDeque<>(List.of(network.split(machines(laggards))));
    pool.world()
        .afterMs(
            dice.logBetween(100, LONGEST_LAG_MS),
            () -> {
              if (!inForce.isEmpty()) {
                inForce.remove().heal();
                restore(backup).undo().run();
                inForce.add(network.split(machines(current)));
              }
            });
    return new Strike(
        "split %s, then roll back %s and split %s".formatted(laggards, backup.host(), current),
        () -> inForce.remove().heal());
  }

  private Strike damage(SimulatedHost victim) {
    if (dice.chance(0.5)) {
      return destroy("crash and damage", victim, disk -> empty(victim, () -> damage(disk)));
    }
    if (!losses.tryLoseDisk()) {
      return justCrash(victim);
    }
    empty(victim, victim.machine().disk()::damageStore);
    return new Strike("damage the open store of " + victim, () -> {});
  }

  private void damage(Disk disk) {
    int parts = dice.between(0, 2);
    if (parts != 0) {
      disk.damageStore();
    }
    if (parts != 1) {
      disk.damageStateFiles();
    }
  }

  private Strike replace(SimulatedHost victim) {
    if (!pool.hosts().contains(victim) || !losses.tryLoseDisk()) {
      return justCrash(victim);
    }
    pool.retire(victim);
    losses.noteMachineLost();
    SimulatedHost successor = pool.add(victim.group());
    return new Strike("replace " + victim + " by " + successor, () -> restart(successor));
  }

  /** A peer that has not left by the end is killed, as at the end of its grace period. */
  private Strike leave(SimulatedHost victim) {
    if (victim.machine().running()) {
      victim.leave(() -> {});
    }
    return new Strike("ask " + victim + " to leave", () -> justCrash(victim).undo().run());
  }

  private Strike shutDown(List<SimulatedHost> hosts) {
    long withinMs = dice.logBetween(100, LONGEST_SHUTDOWN_MS);
    for (SimulatedHost host : hosts) {
      if (host.machine().running()) {
        host.shutDown(withinMs);
      }
    }
    return new Strike(
        "shut down " + hosts + " within " + withinMs + " ms",
        () -> stop("crash", hosts, Machine::crash).undo().run());
  }

  private Strike join(SimulatedHost model) {
    if (pool.hosts().size() >= MOST_HOSTS) {
      return justCrash(model);
    }
    SimulatedHost joiner = pool.add(model.group());
    pool.start(joiner);
    return new Strike("join " + joiner, () -> {});
  }
}
