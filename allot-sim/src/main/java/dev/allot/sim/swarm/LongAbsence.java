package dev.allot.sim.swarm;

import static dev.allot.sim.check.Promise.DURABILITY;
import static dev.allot.sim.check.Promise.PROGRESS;

import dev.allot.env.PeerId;
import dev.allot.replication.ShardFact;
import dev.allot.replication.storage.StoreKeys;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A peer of a calm pool goes away for seconds, for minutes or for good, and another may fail. */
record LongAbsence(
    SimulatedPool pool,
    ViewCheck views,
    Operator operator,
    Teams teams,
    Faults faults,
    Dice dice,
    Consumer<String> log) {
  private static final long RECOVERY_MS = 60_000;
  private static final long RETURN_MS = 30_000;
  private static final long CALM_MS = 45_000;
  private static final int LONGEST_ABSENCE_MS = 480_000;

  String play() {
    teams.setWorking(false);
    for (int size = dice.between(4, 9); pool.stableHosts().size() < size; ) {
      pool.start(pool.add(dice.oneOf(pool.stableHosts()).group()));
    }
    PROGRESS.require(pool.await(operator::poolIsWhole, RECOVERY_MS), "the pool does not grow");
    operator.forgetAwaitedDisks();
    pool.world().runForMs(CALM_MS);
    boolean calm = allWhole() && views.latest().shards().sidelined().isEmpty();
    List<Set<ByteBuffer>> history = shards().mapToObj(this::ownersKeys).toList();
    int busiest = history.indexOf(Collections.max(history, Comparator.comparingInt(Set::size)));
    List<SimulatedHost> others = new ArrayList<>(pool.stableHosts());
    SimulatedHost first = hostOf(dice.oneOf(set(busiest).seats()));
    others.remove(first);
    Set<Integer> lostCopies = watchCopiesOf(first.machine());

    Runnable comeBack = sendAway(first);
    workAndWait(dice.logBetween(3000, LONGEST_ABSENCE_MS));
    if (others.size() >= 4 && dice.chance(0.5) && hasAVoteToSpare(others.getFirst())) {
      SimulatedHost second =
          hostOf(dice.oneOf(set(busiest).seats().stream().filter(Seat::whole).toList()));
      Runnable secondBack = second.equals(first) ? () -> {} : sendAway(second);
      workAndWait(dice.logBetween(3000, 30_000));
      List<Machine> absent = List.of(first.machine(), second.machine());
      DURABILITY.require(
          pool.await(
              () -> shards().allMatch(s -> onThreeDisks(s, history.get(s), absent)), RECOVERY_MS),
          "after a second failure, history stays on fewer than three disks");
      secondBack.run();
      comeBack.run();
      return "%s and %s were away".formatted(first, second);
    }
    if (dice.chance(0.2)) {
      pool.retire(first);
      PROGRESS.require(
          pool.await(this::allWhole, ReplicaSet.GRACE_PERIOD.toMillis() + RECOVERY_MS),
          "%s is never replaced",
          first);
      comeBack.run();
      pool.start(pool.add(first.group())); // Some tasks may fit no other.
      return first + " never came back";
    }
    comeBack.run();
    PROGRESS.require(
        pool.await(() -> operator.poolIsWhole() && allWhole(), RETURN_MS),
        "the pool is not whole after the return of %s",
        first);
    PROGRESS.require(
        !calm || lostCopies.isEmpty(), "%s has lost its copies of %s", first, lostCopies);
    return first + " was away";
  }

  private boolean hasAVoteToSpare(SimulatedHost asked) {
    return operator.risksAt(asked).stream().noneMatch(risk -> risk.contains("one more peer"));
  }

  private Runnable sendAway(SimulatedHost host) {
    Machine machine = host.machine();
    int how = dice.between(0, 4);
    log.accept("fault: " + host + " goes away, in manner " + how);
    switch (how) {
      case 0 -> {
        machine.pause();
        return machine::resume;
      }
      case 1 -> {
        return pool.world().network().split(List.of(machine))::heal;
      }
      case 2 -> machine.crash();
      case 3 -> machine.powerOff();
      default -> {
        host.shutDown(1000);
        PROGRESS.require(
            pool.await(() -> !machine.running(), RECOVERY_MS), "%s does not exit", host);
      }
    }
    return () -> faults.restartSoon(host);
  }

  private void workAndWait(long ms) {
    long workMs = Math.min(ms, 3000);
    teams.setWorking(true);
    pool.world().runForMs(workMs);
    teams.setWorking(false);
    pool.world().runForMs(ms - workMs);
  }

  /** Gathers the shards whose copy on that machine is emptied or deleted from now on. */
  private Set<Integer> watchCopiesOf(Machine watched) {
    Set<Integer> lost = new HashSet<>();
    pool.world()
        .watch(
            new Observer() {
              @Override
              public void fact(Machine machine, PeerId peer, Record fact) {
                if (machine.equals(watched) && fact instanceof ShardFact.CopyDropped dropped) {
                  lost.add(dropped.shard());
                } else if (machine.equals(watched) && fact instanceof ShardFact.CopyStarted anew) {
                  lost.add(anew.shard());
                }
              }
            });
    return lost;
  }

  /** Judges by what is on the disks. Rows that the owner has since deleted are not needed. */
  private boolean onThreeDisks(int shard, Set<ByteBuffer> before, List<Machine> absent) {
    Set<ByteBuffer> needed = new HashSet<>(before);
    needed.retainAll(ownersKeys(shard));
    return pool.stableHosts().stream()
            .map(SimulatedHost::machine)
            .filter(
                machine -> !absent.contains(machine) && keys(machine, shard).containsAll(needed))
            .count()
        >= ReplicaSet.COPIES;
  }

  private Set<ByteBuffer> ownersKeys(int shard) {
    return keys(hostOf(set(shard).seats().getFirst()).machine(), shard);
  }

  private static Set<ByteBuffer> keys(Machine machine, int shard) {
    StoreKeys keys = new StoreKeys(shard);
    return machine.disk().scan(keys.stored(new byte[0]), keys.endOfRows()).stream()
        .map(row -> ByteBuffer.wrap(row.key()))
        .collect(Collectors.toSet());
  }

  private SimulatedHost hostOf(Seat seat) {
    return pool.stableHosts().stream()
        .filter(host -> host.machine().address().equals(seat.address()))
        .findFirst()
        .orElseThrow();
  }

  private boolean allWhole() {
    return shards().allMatch(shard -> set(shard).whole());
  }

  private IntStream shards() {
    return IntStream.range(0, views.latest().shards().count());
  }

  private ReplicaSet set(int shard) {
    return views.latest().shards().set(shard);
  }
}
