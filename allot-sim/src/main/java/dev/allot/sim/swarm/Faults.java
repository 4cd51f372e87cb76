package dev.allot.sim.swarm;

import dev.allot.env.Loop;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
      case LEAVE -> drain(dice.chance(0.15) ? List.copyOf(pool.hosts()) : targets.around(victim));
      case SHUTDOWN -> shutDown(targets.around(victim));
      case JOIN -> join(victim);
      case NEW_ADDRESSES -> dealAddresses();
      case BROKEN_LINK -> breakLink(machine, dice.oneOf(targets.replicas()).machine());
    };
  }

  static List<Machine> machines(List<SimulatedHost> hosts) {
    return hosts.stream().map(SimulatedHost::machine).toList();
  }

  private Strike stop(String how, List<SimulatedHost> hosts, Consumer<Machine> stop) {
    machines(hosts).forEach(stop);
    return new Strike(how + " " + hosts, () -> hosts.forEach(this::restartSoon));
  }

  void restartSoon(SimulatedHost host) {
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
    discardBackups(victim);
  }

  void discardBackups(SimulatedHost host) {
    backups.removeIf(backup -> backup.host().equals(host));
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

  /** A peer that has not left by the end is killed, and forgets the drain. */
  private Strike drain(List<SimulatedHost> hosts) {
    for (SimulatedHost host : hosts) {
      if (host.machine().running()) {
        host.leave(() -> wipeFreely(host));
      }
    }
    return new Strike("drain " + hosts, () -> stop("crash", hosts, Machine::crash).undo().run());
  }

  /** It counts as no loss. */
  void wipeFreely(SimulatedHost host) {
    host.machine().disk().wipe();
    losses.noteHarmed(host.machine());
    discardBackups(host);
  }

  /** It does most harm if a replica that has missed some writes comes back before the others. */
  private Strike dealAddresses() {
    List<SimulatedHost> replicas = targets.replicas();
    Set<SimulatedHost> movers = new LinkedHashSet<>(replicas);
    movers.addAll(dice.someOf(pool.hosts(), dice.logBetween(1, pool.hosts().size())));
    Fabric.Split lag = network.split(List.of(replicas.getLast().machine()));
    Loop.Timer cut =
        pool.world()
            .afterMs(
                dice.logBetween(1, LONGEST_LAG_MS),
                () -> {
                  lag.heal();
                  machines(List.copyOf(movers)).forEach(Machine::powerOff);
                  shuffleAddresses(movers.stream().filter(pool.hosts()::contains).toList());

                  movers.stream().skip(replicas.size() - 1).forEach(this::restartSoon);
                });
    return new Strike(
        "deal the addresses of " + movers + " anew",
        () -> {
          cut.cancel();
          lag.heal();
          movers.forEach(this::restartSoon);
        });
  }

  private void shuffleAddresses(List<SimulatedHost> hosts) {
    for (int last = hosts.size() - 1; last > 0; last--) {
      pool.world()
          .swapAddresses(hosts.get(last).machine(), hosts.get(dice.between(0, last - 1)).machine());
    }
  }

  private Strike breakLink(Machine one, Machine other) {
    List<Machine> farEnd = one.equals(other) ? List.of() : List.of(other);
    return new Strike(
        "cut %s from %s".formatted(one, farEnd), network.cut(List.of(one), farEnd)::heal);
  }

  /**
   * Stops a whole pool peer after peer, loses as many disks as it could spare after a power cut,
   * and starts it again with the others at new addresses.
   */
  String stopInOrder() {
    List<SimulatedHost> order = dice.someOf(pool.hosts(), pool.hosts().size());
    int graceMs = dice.logBetween(1000, LONGEST_SHUTDOWN_MS);
    int apartMs = dice.logBetween(1, LONGEST_SHUTDOWN_MS);
    for (SimulatedHost host : order) {
      host.shutDown(graceMs);
      pool.world().runForMs(apartMs);
    }
    pool.await(() -> machines(order).stream().noneMatch(Machine::running), graceMs + 1000L);
    List<SimulatedHost> stable = order.stream().filter(pool.stableHosts()::contains).toList();
    int kept = stable.size() - Math.min(2, stable.size() / 4);
    List<SimulatedHost> lost = stable.subList(kept, stable.size());
    lost.forEach(this::wipeFreely);
    if (dice.chance(0.3)) {
      shuffleAddresses(stable.subList(0, kept));
    }
    order.forEach(this::restartSoon);
    return "stopped %s, %d ms apart and each within %d ms, and wiped %s"
        .formatted(order, apartMs, graceMs, lost);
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
