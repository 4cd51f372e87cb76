package dev.allot.membership;

import dev.allot.env.PeerId;
import dev.allot.testkit.Machine;
import dev.allot.view.ShardTable;
import dev.allot.view.View;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/**
 * Prints how long membership takes to see faults. It takes minutes, so its name keeps it out of the
 * suite.
 */
class MembershipFigures {
  @Test
  void print() {
    for (int size : List.of(40, 400, 4000)) {
      MembershipPool pool = new MembershipPool(1, size);
      pool.startAllStopped();
      pool.world.runForMs(2000);
      pool.<View>call(
          pool.machine(0),
          (keeper, reply) ->
              keeper.found(MembershipPool.LANES, "hash", ShardTable.USUAL_COUNT, reply));
      System.out.printf("%d peers: all members in %d ms%n", size, pool.settlesWithinMs(120_000));
      printIdleCost(pool);
      strike(pool, "one killed", 1, victims -> victims.forEach(Machine::crash));
      strike(pool, "one silent", 1, victims -> victims.forEach(Machine::powerOff));
      strike(pool, "5% killed", size / 20, victims -> victims.forEach(Machine::crash));
      strike(pool, "5% paused", size / 20, victims -> victims.forEach(Machine::pause));
      strike(pool, "10% cut one way", size / 10, pool.world.network()::splitOneWay);
      strike(pool, "33% cut off", size / 3, pool.world.network()::split);
      pool.machines().forEach(Machine::powerOff);
      pool.startAllStopped();
      System.out.printf("  power cut: all back in %d ms%n", pool.settlesWithinMs(120_000));
    }
  }

  @Test
  void printSlowSplits() {
    for (long spreadMs : List.of(0L, 20_000L)) {
      for (long handshakeMs : List.of(10L, 2000L)) {
        System.out.printf(
            "spread over %d ms, handshakes of up to %d ms: %s%n",
            spreadMs, handshakeMs, SlowSplit.run(1, 4000, spreadMs, handshakeMs));
      }
    }
  }

  private static void printIdleCost(MembershipPool pool) {
    pool.world.runForMs(65_000); // Links that only joining needed close after a minute.
    pool.world.network().encodeWith(MembershipPool.CODEC);
    double messages = mean(pool, machine -> machine.traffic().messagesSent());
    pool.world.runForMs(1000);
    pool.world.network().encodeWith(null);
    System.out.printf(
        "  idle, each peer: %.1f links, %.1f messages and %.0f bytes a second%n",
        mean(pool, Machine::openLinks),
        mean(pool, machine -> machine.traffic().messagesSent()) - messages,
        mean(pool, machine -> machine.traffic().bytesSent()));
  }

  private static double mean(MembershipPool pool, ToLongFunction<Machine> figure) {
    return pool.machines().stream().mapToLong(figure).average().orElseThrow();
  }

  private static void strike(
      MembershipPool pool, String name, int count, Consumer<List<Machine>> fault) {
    List<Machine> victims = pool.pick(count);
    List<Machine> rest = pool.allBut(victims);
    List<PeerId> ids = pool.ids(victims);
    int suspicions = pool.agreement.suspicions();
    fault.accept(victims);
    long suspectMs =
        pool.withinMs(30_000, () -> pool.allSee(rest, view -> MembershipPool.suspects(view, ids)));
    long removedMs = suspectMs + pool.withinMs(30_000, () -> pool.settled(rest));
    System.out.printf(
        "  %s: suspect in %d ms, removed in %d ms, %d others suspected%n",
        name, suspectMs, removedMs, pool.agreement.suspicions() - suspicions - count);
    pool.world.network().heal();
    victims.forEach(Machine::resume);
    pool.startAllStopped();
    pool.settlesWithinMs(60_000);
    pool.world.runForMs(5000);
  }
}
