package dev.allot.sim.crowd;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact;
import dev.allot.replication.ShardFact;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.AgreedView;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import java.util.BitSet;
import java.util.SplittableRandom;

/**
 * Charges whole peers for their work, on cores that they share with each other and with their JVMs'
 * compilers. The costs are rounded from real peers. Most of them are of code that runs for the
 * first time.
 */
final class CrowdedCores implements Observer {
  private static final long TURN_MICROS = 200;
  private static final long VIEW_MICROS_PER_MEMBER = 2;
  private static final long HANDSHAKE_MICROS = 4000;
  private static final long FIRST_VIEW_MICROS = 200_000;
  private static final long FIRST_DUTIES_MICROS = 100_000;
  private static final long FIRST_SEAT_MICROS = 100_000;
  private static final long FIRST_SHARD_MICROS = 200_000;
  private static final int COMPILER_THREADS = 2;

  /** Every newcomer dials these, so they are given cores of their own. */
  private static final int SEEDS = 3;

  private final World world;
  private final int peersPerCore;
  private final long compilingUntilMs;
  private final long[] busyUntilMicros;

  /** By core, from 1 to 2. */
  private final double[] slowness;

  private final BitSet heldView = new BitSet();
  private final BitSet heldDuties = new BitSet();
  private final BitSet heldSeat = new BitSet();
  private final BitSet heldShard = new BitSet();

  CrowdedCores(World world, int peersPerCore, long compilingMs) {
    this.world = world;
    this.peersPerCore = peersPerCore;
    compilingUntilMs = world.nowMs() + compilingMs;
    int cores = Math.ceilDiv(world.machines().size(), peersPerCore);
    busyUntilMicros = new long[cores * peersPerCore];
    SplittableRandom random = world.forkRandom();
    slowness = random.doubles(cores, 1, 2).toArray();
  }

  /** For a pool that has run for a while: each peer has paid for the duties that it has now. */
  CrowdedCores warmFor(AgreedView view) {
    heldView.set(0, world.machines().size());
    heldDuties.set(0, world.machines().size());
    for (ReplicaSet set : view.shards().sets()) {
      set.seats().forEach(seat -> heldSeat.set(indexOf(seat)));
      heldShard.set(indexOf(set.seats().getFirst()));
    }
    return this;
  }

  private int indexOf(Seat seat) {
    return requireNonNull(world.machineAt(seat.address())).index();
  }

  @Override
  public void shookHands(Machine machine) {
    charge(machine, HANDSHAKE_MICROS);
  }

  @Override
  public void turnEnded(Machine machine) {
    charge(machine, TURN_MICROS);
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof MembershipFact.ViewInstalled(AgreedView view)) {
      charge(machine, VIEW_MICROS_PER_MEMBER * view.members().size());
      chargeOnce(machine, heldView, FIRST_VIEW_MICROS);
      if (view.member(peer) != null) {
        chargeOnce(machine, heldDuties, FIRST_DUTIES_MICROS);
      }
      if (view.shards().sets().stream().anyMatch(set -> set.seated(peer))) {
        chargeOnce(machine, heldSeat, FIRST_SEAT_MICROS);
      }
    } else if (fact instanceof ShardFact.LogOpened) {
      chargeOnce(machine, heldShard, FIRST_SHARD_MICROS);
    }
  }

  private void chargeOnce(Machine machine, BitSet paid, long micros) {
    if (!paid.get(machine.index())) {
      paid.set(machine.index());
      charge(machine, micros);
    }
  }

  private void charge(Machine machine, long cpuMicros) {
    int index = machine.index();
    long micros = (long) (cpuMicros * slowness[index / peersPerCore] * (1 + rivals(index)));
    busyUntilMicros[index] = Math.max(busyUntilMicros[index], world.nowMicros()) + micros;
    machine.occupyMicros(micros);
  }

  /** The other threads that want this peer's core just now. */
  private int rivals(int index) {
    if (index < SEEDS) {
      return 0;
    }
    int rivals = world.nowMs() < compilingUntilMs ? COMPILER_THREADS * peersPerCore : 0;
    int first = index - index % peersPerCore;
    for (int other = first; other < first + peersPerCore; other++) {
      rivals += other != index && busyUntilMicros[other] > world.nowMicros() ? 1 : 0;
    }
    return rivals;
  }
}
