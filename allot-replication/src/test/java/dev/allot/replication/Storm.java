package dev.allot.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.codec.Codec;
import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Weather;
import dev.allot.testkit.World;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * One run of the swarm. The seed draws the pool, the load and the kinds of fault. Any number of
 * peers may crash, but at most two disks lose data until every shard is whole again. At the end all
 * is healed, and every shard must open, commit and become whole, with no operator.
 */
final class Storm {
  private static final long STORM_MS = 4000;
  private static final long HEALING_MS = 60_000;

  private enum Fault {
    CRASH,
    POWER_CUT,
    POWER_CUT_WITH_LOSSES,
    LOSSES_DURING_COPY,
    PAUSE,
    SPLIT,
    FALSE_SUSPICION,
    DRAIN,
    JOIN,
    WIPE,
    ROLL_BACK,
    DAMAGE,
    FULL_DISK,
    SLOW_DISK,
    TORN_LOG,
    TIGHT_DISK,
    LOSSES_WHILE_ONE_LAGS,
    OWNER_FAILS_UNSYNCED,
    ZONE_CUT_OFF,
    COMMITTERS_CUT_OFF
  }

  private final ReplicationRig rig;
  private final World world;
  private final SplittableRandom random;
  private final int shards;
  private final List<Fault> faults = new ArrayList<>();
  private final Map<Machine, Disk.Snapshot> snapshots = new HashMap<>();
  private final Map<Machine, Long> lossEpochs = new LinkedHashMap<>();
  private boolean raging = true;

  /** Without the last kinds of fault, which would change what the recorded seeds draw. */
  Storm(long seed, Bug bug) {
    this(seed, bug, EnumSet.range(Fault.CRASH, Fault.SLOW_DISK), 0, 6);
  }

  static Storm withEveryFault(long seed, Bug bug) {
    return new Storm(seed, bug, EnumSet.range(Fault.CRASH, Fault.OWNER_FAILS_UNSYNCED), 0, 6);
  }

  /** Its sets have five seats, and fewer while a zone or several peers are away. */
  static Storm inThreeZones(long seed, Bug bug) {
    return new Storm(seed, bug, EnumSet.allOf(Fault.class), 3, 6);
  }

  /** Sets wait for absent disks, and history is read from snapshots. */
  static Storm atLevelSeven(long seed, Bug bug) {
    return new Storm(seed, bug, EnumSet.allOf(Fault.class), seed % 2 == 0 ? 0 : 3, 7);
  }

  private Storm(long seed, Bug bug, Set<Fault> kinds, int zones, int level) {
    random = new SplittableRandom(seed);
    shards = random.nextInt(1, 5);
    rig = new ReplicationRig(seed, zones + random.nextInt(3, 8), shards, bug, zones, level);
    world = rig.world();
    kinds.stream().filter(_ -> random.nextBoolean()).forEach(faults::add);
    faults.add(Fault.CRASH);
  }

  ReplicationRig rig() {
    return rig;
  }

  void run() {
    if (random.nextInt(8) == 0) {
      world.network().encodeWith(new Codec(List.of(ReplicationMessage.class)));
    }
    world.runForMs(random.nextInt(50));
    if (random.nextBoolean()) {
      rig.addBacklog(0, random.nextInt(1, 6) * 1000);
    }
    if (random.nextBoolean()) {
      world.network().setWeather(new Weather(random.nextDouble(0.1), 0.05, 0.05, 300));
    }
    rig.views().setUnreliable(random.nextBoolean());
    int valueBytes = random.nextInt(10) == 0 ? 20_000 : 8;
    rig.load(random.nextLong(valueBytes > 8 ? 5000 : 1000, 20_000), valueBytes, () -> raging);
    long meanGapMs = random.nextLong(20, 600);
    while (world.nowMs() < STORM_MS) {
      Machine copied = anyMachine();
      snapshots.put(copied, copied.disk().snapshot());
      world.runForMs(random.nextLong(2 * meanGapMs));
      rig.onLogs(random.nextInt(shards), Writer::read);
      strike(faults.get(random.nextInt(faults.size())), anyMachine());
    }
    heal();
    rig.awaitHealthy(HEALING_MS);
    demandCommits();
  }

  /** One replica lags, and any two of the shard's peers die for good, at once or during repair. */
  void runWithTwoDeaths() {
    while (world.machines().size() < 5) {
      rig.start(world.addMachine());
    }
    rig.awaitHealthy(HEALING_MS);
    rig.addBacklog(0, random.nextInt(1, 6) * 1000);
    rig.load(random.nextLong(500, 5000), 8, () -> raging);
    Fabric.Split lag = world.network().split(List.of(anyOf(rig.machinesOf(0))));
    world.runForMs(random.nextLong(3000));
    later(lag::heal);
    for (int deaths = 0; deaths < 2; deaths++) {
      world.runForMs(random.nextLong(1L << random.nextInt(10)));
      rig.kill(anyOf(rig.machinesOf(0).stream().filter(Machine::running).toList()));
    }
    heal();
    long graceMs = rig.views().current().level() >= 7 ? ReplicaSet.GRACE_PERIOD.toMillis() : 0;
    rig.awaitHealthy(graceMs + HEALING_MS);
    demandCommits();
  }

  private void strike(Fault fault, Machine machine) {
    switch (fault) {
      case CRASH -> crash(machine, () -> {});
      case POWER_CUT -> List.copyOf(world.machines()).forEach(each -> crash(each, () -> {}));
      case POWER_CUT_WITH_LOSSES -> {
        loseTwoReplicas();
        strike(Fault.POWER_CUT, machine);
      }
      case LOSSES_DURING_COPY -> {
        markAWhile(anyOf(rig.machinesOf(0)), Member.State.SUSPECT);
        world.runForMs(random.nextLong(4, 40));
        loseTwoReplicas();
      }
      case LOSSES_WHILE_ONE_LAGS -> {
        Fabric.Split split = world.network().split(List.of(anyOf(rig.machinesOf(0))));
        world.runForMs(random.nextLong(2000));
        loseTwoReplicas();
        split.heal();
      }
      case OWNER_FAILS_UNSYNCED -> {
        List<Machine> replicas = rig.machinesOf(0);
        replicas.getFirst().disk().setSlowMs(500);
        world.runForMs(random.nextLong(100));
        replicas.getFirst().disk().setSlowMs(0);
        replicas.stream().skip(1).forEach(secondary -> strike(Fault.PAUSE, secondary));
        strike(Fault.FULL_DISK, replicas.getFirst());
      }
      case ZONE_CUT_OFF ->
          cutOff(
              world.machines().stream()
                  .filter(each -> rig.zoneOf(each).equals(rig.zoneOf(machine)))
                  .toList());
      case COMMITTERS_CUT_OFF -> {
        List<Machine> committers = new ArrayList<>(rig.machinesOf(0));
        List<Machine> laggards = new ArrayList<>();
        while (committers.size() > ReplicaSet.COPIES) {
          laggards.add(committers.remove(random.nextInt(1, committers.size())));
        }
        Fabric.Split lag = world.network().split(laggards);
        world.runForMs(random.nextLong(200));
        lag.heal();
        cutOff(committers);
      }
      case PAUSE -> {
        machine.pause();
        suspectAWhile(machine);
        later(machine::resume);
      }
      case SPLIT -> {
        List<Machine> side = List.of(machine, anyMachine());
        Fabric network = world.network();
        Fabric.Split split = random.nextBoolean() ? network.split(side) : network.splitOneWay(side);
        side.forEach(this::suspectAWhile);
        later(split::heal);
      }
      case FALSE_SUSPICION -> suspectAWhile(machine);
      case DRAIN -> markAWhile(machine, Member.State.DRAINING);
      case JOIN -> rig.start(world.addMachine());
      case WIPE -> loseData(machine, () -> rig.wipe(machine));
      case ROLL_BACK -> rollBack(machine, machine.disk()::restore);
      case TORN_LOG -> rollBack(machine, machine.disk()::tearLog);
      case TIGHT_DISK -> {
        machine.disk().setRoom(random.nextBoolean() ? Room.LOW : Room.RESERVE);
        later(() -> machine.disk().setRoom(Room.AMPLE));
      }
      case DAMAGE -> damage(machine);
      case FULL_DISK -> {
        machine.disk().setFull(true);
        later(() -> machine.disk().setFull(false));
      }
      case SLOW_DISK -> {
        machine.disk().setSlowMs(random.nextLong(1, 2000));
        later(() -> machine.disk().setSlowMs(0));
      }
    }
  }

  private void cutOff(List<Machine> side) {
    later(world.network().split(side)::heal);
    side.forEach(machine -> markAWhile(machine, Member.State.SUSPECT));
  }

  private void crash(Machine machine, Runnable whileDown) {
    if (!machine.running()) {
      return;
    }
    PeerId id = rig.host(machine).id();
    if (random.nextBoolean()) {
      machine.crash();
    } else {
      machine.powerOff();
    }
    whileDown.run();
    later(() -> rig.views().mark(id, Member.State.SUSPECT));
    later(() -> rig.views().remove(id));
    later(() -> restart(machine));
  }

  private void restart(Machine machine) {
    if (!machine.running()) {
      rig.start(machine);
    }
  }

  private void loseTwoReplicas() {
    List<Machine> replicas = new ArrayList<>(rig.machinesOf(0));
    while (replicas.size() > 2) {
      replicas.remove(anyOf(replicas));
    }
    for (Machine machine : replicas) {
      strike(random.nextBoolean() ? Fault.WIPE : Fault.ROLL_BACK, machine);
    }
  }

  private void rollBack(Machine machine, Consumer<Disk.Snapshot> loss) {
    Disk.Snapshot old = snapshots.get(machine);
    if (old != null) {
      loseData(machine, () -> loss.accept(old));
    }
  }

  private void loseData(Machine machine, Runnable loss) {
    if (machine.running() && mayLoseData(machine)) {
      crash(machine, loss);
    }
  }

  private void damage(Machine machine) {
    if (mayLoseData(machine)) {
      machine.disk().damageStore();
    }
  }

  /** A loss is over once every shard has become whole in a term that began well after it. */
  private boolean mayLoseData(Machine machine) {
    List<ReplicaSet> sets = rig.views().current().shards().sets();
    lossEpochs
        .entrySet()
        .removeIf(
            loss ->
                rig.allWhole()
                    && loss.getKey().running()
                    && !loss.getKey().disk().storeDamaged()
                    && sets.stream().allMatch(set -> set.term() > loss.getValue() + 1));
    if (lossEpochs.size() == 2 && !lossEpochs.containsKey(machine)) {
      return false;
    }
    lossEpochs.put(machine, rig.views().current().epoch());
    return true;
  }

  private void suspectAWhile(Machine machine) {
    if (random.nextInt(4) > 0) {
      markAWhile(machine, Member.State.SUSPECT);
    }
  }

  private void markAWhile(Machine machine, Member.State state) {
    PeerId id = rig.host(machine).id();
    rig.views().mark(id, state);
    later(() -> rig.views().mark(id, Member.State.UP));
  }

  private void heal() {
    world.runForMs(2000);
    raging = false;
    world.network().heal();
    rig.views().setUnreliable(false);
  }

  private void demandCommits() {
    BitSet committed = new BitSet();
    for (int shard = 0; shard < shards; shard++) {
      int written = shard;
      rig.onLogs(shard, writer -> writer.writeAtRandom(8, () -> committed.set(written)));
    }
    world.runUntil(() -> committed.cardinality() == shards, 10_000);
    assertThat(committed.cardinality()).as("shards that commit after healing").isEqualTo(shards);
  }

  private Machine anyMachine() {
    return anyOf(world.machines());
  }

  private Machine anyOf(List<Machine> machines) {
    return machines.get(random.nextInt(machines.size()));
  }

  /** From at once to 1.8 s, evenly by order of magnitude. */
  private void later(Runnable action) {
    world.afterMicros((long) StrictMath.pow(10, random.nextDouble(3, 6.25)), action);
  }
}
