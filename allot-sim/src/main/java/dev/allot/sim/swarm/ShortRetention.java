package dev.allot.sim.swarm;

import static dev.allot.sim.check.Promise.DURABILITY;
import static dev.allot.sim.check.Promise.PROGRESS;

import dev.allot.api.Task;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import java.time.Duration;
import java.util.List;

/**
 * Holds some results to a short retention: none goes before it was served that long, and all go.
 */
final class ShortRetention {
  /** The manual's bounds: on what an outage may use up, and on how late a result may go. */
  private static final int PARTS_TO_AN_OUTAGE = 20;

  private static final long LATE_MS = 30_000;

  private static final long LOOK_EVERY_MS = 5_000;
  private static final long YEAR_MS = Duration.ofDays(365).toMillis();

  final long retentionMs;
  private final SimulatedPool pool;
  private final World world;
  private final Operator operator;
  private final Dice dice;
  private final List<Task> results;

  /** All the time since, but for outages, may have aged the results. */
  private long servedSinceMs;

  ShortRetention(
      SimulatedPool pool, Operator operator, Dice dice, List<Task> results, long sentAtMs) {
    this.pool = pool;
    this.world = pool.world();
    this.operator = operator;
    this.dice = dice;
    this.results = results;
    servedSinceMs = sentAtMs;
    retentionMs = 1000L * dice.between(30, 180);
  }

  /** Lets no shard serve for twice the retention, while clocks jump by years. */
  String outage() {
    List<Machine> machines = Faults.machines(pool.hosts());
    long jumpMs = YEAR_MS * dice.between(-3, 3);
    List<Machine> jumpers = dice.someOf(machines, dice.between(1, machines.size()));
    jumpers.forEach(machine -> machine.moveWallClockMs(jumpMs));
    String how;
    switch (dice.between(1, 3)) {
      case 1 -> {
        how = "paused";
        pool.hosts().forEach(host -> host.setHibernating(true));
        sitOut();
        pool.hosts().forEach(host -> host.setHibernating(false));
      }
      case 2 -> {
        how = "powered off";
        machines.forEach(Machine::powerOff);
        sitOut();
        // The service manager may have restarted a peer that had just exited.
        pool.hosts().stream().filter(host -> !host.machine().running()).forEach(pool::start);
      }
      default -> {
        how = "cut off";
        List<Fabric.Split> splits =
            machines.stream().map(machine -> world.network().split(List.of(machine))).toList();
        sitOut();
        splits.forEach(Fabric.Split::heal);
      }
    }
    return "%s every peer under a retention of %d ms, and moved the clocks of %s by %d ms"
        .formatted(how, retentionMs, jumpers, jumpMs);
  }

  private void sitOut() {
    world.runForMs(2 * retentionMs);
    servedSinceMs += 2 * retentionMs - retentionMs / PARTS_TO_AN_OUTAGE;
  }

  /** Returns whether all are gone. */
  boolean demandNoneGoneEarly() {
    boolean all = true;
    for (Task result : results) {
      boolean gone = operator.isGone(result.id());
      long servedMs = world.nowMs() - servedSinceMs;
      DURABILITY.require(
          !gone || servedMs >= retentionMs, "%s is gone after %d ms of service", result, servedMs);
      all &= gone;
    }
    return all;
  }

  /** The pool must be whole. */
  void demandAllGoneInTime() {
    long deadlineMs = world.nowMs() + retentionMs + LATE_MS;
    while (!demandNoneGoneEarly()) {
      PROGRESS.require(world.nowMs() < deadlineMs, "%s outlive the retention", results);
      world.runForMs(LOOK_EVERY_MS);
    }
  }
}
