package dev.allot.sim.starts;

import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact;
import dev.allot.shard.ShardFacts;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Prints the start waits after a zone's return, with the costs that stable peers had among 4,000
 * real workers. Each simulated worker costs them as much as the real ones that it stands for.
 */
final class ReturnFigures implements Observer {
  private static final int WORKERS = Integer.getInteger("workers", 150);
  private static final double SCALE = 4_000.0 / WORKERS;
  private static final long MESSAGE_MICROS = (long) (Long.getLong("message", 40) * SCALE);
  private static final long HANDSHAKE_MICROS = (long) (500 * SCALE);
  private static final long OPENING_MICROS = 20_000;

  private static final long VIEW_MICROS = 14_000;

  private final Campus campus;
  private final Set<Machine> stable = new HashSet<>();
  private int silent;
  private boolean healed;

  private ReturnFigures(long seed) {
    campus = new Campus(seed, WORKERS);
    campus.pool.stableHosts().forEach(host -> stable.add(host.machine()));
  }

  static void main() {
    LongStream.rangeClosed(1, Integer.getInteger("seeds", 3))
        .parallel()
        .forEach(seed -> System.out.println("seed " + seed + new ReturnFigures(seed).run()));
  }

  private String run() {
    campus.sendBacklogs(1, false);
    campus.world.runForMs(8_000);
    List<SimulatedHost> zone =
        campus.pool.hosts().stream().filter(host -> host.group().zone().equals("c")).toList();
    zone.forEach(host -> campus.log.cutOff.add(host.machine()));
    Fabric.Split split = campus.world.network().split(campus.log.cutOff);
    campus.world.runForMs(22_000);
    campus.world.watch(this);
    campus.world.runForMs(2_000);
    long before = cpuMicros();
    StartLog.Figures cut = campus.log.measure(campus, 3_000);
    double busy = (cpuMicros() - before) / (6 * 3.2e4);
    split.heal();
    healed = true;
    silent = 0;
    campus.world.afterMs(10_000, campus.log.cutOff::clear);
    StartLog.Figures back = campus.log.measure(campus, 20_000);
    return ": before %.0f%% busy, p99 %.0f; after median %.0f, p99 %.0f, longest %.0f, use %.1f%%, passed over %d"
        .formatted(
            busy, cut.p99(), back.median(), back.p99(), back.longest(), 100 * back.use(), silent);
  }

  private long cpuMicros() {
    return stable.stream().mapToLong(Machine::cpuMicros).sum();
  }

  @Override
  public void log(Machine machine, String event) {
    silent += event.contains("passes over the silent") ? 1 : 0;
  }

  @Override
  public void sent(Machine from, Address address, Envelope envelope) {
    Machine to = campus.world.machineAt(address);
    if (to != null
        && stable.contains(from) != stable.contains(to)
        && (healed || campus.log.away(from) == campus.log.away(to))) {
      (stable.contains(from) ? from : to).occupyMicros(MESSAGE_MICROS);
    }
  }

  @Override
  public void shookHands(Machine machine) {
    machine.occupyMicros(stable.contains(machine) ? HANDSHAKE_MICROS : 0);
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof MembershipFact.ViewInstalled && stable.contains(machine)) {
      machine.occupyMicros(VIEW_MICROS);
    } else if (fact instanceof ShardFacts.Opened) {
      machine.occupyMicros(OPENING_MICROS);
    }
  }
}
