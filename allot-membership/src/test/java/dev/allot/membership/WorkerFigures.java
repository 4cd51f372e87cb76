package dev.allot.membership;

import dev.allot.codec.Codec;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.AgreedView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/**
 * Prints what membership costs nine stable peers and their workers. It takes minutes, so its name
 * keeps it out of the suite.
 */
class WorkerFigures implements Observer {
  private static final int STABLE = 9;
  private static final int CHURN_A_MINUTE = 1000;

  private long messages;
  private long bytes;

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    messages++;
    bytes += MembershipPool.CODEC.encode(envelope).length;
  }

  @Test
  void print() {
    for (int size : List.of(400, 4000, 20_000)) {
      print(size);
    }
  }

  void print(int size) {
    MembershipPool pool =
        new MembershipPool(1, STABLE).inZones(index -> "zone" + index % 3).startAndFound();
    List<Machine> stable = pool.machines();
    List<Machine> fleet = new ArrayList<>(pool.startWorkers(size));
    long joinedMs = await(pool, () -> pool.allSee(fleet, _ -> true));
    pool.world.runForMs(10_000);
    System.out.printf(
        "%d workers: all members in %d ms; a worker's view takes %d bytes, and the whole one %d%n",
        size,
        joinedMs,
        bytesOf((AgreedView) pool.host(fleet.getFirst()).view()),
        bytesOf(pool.latest()));

    pool.world.watch(this);
    printCost(pool, "idle", size, () -> pool.world.runForMs(5000));
    printCost(
        pool,
        "in churn",
        size,
        () -> {
          for (int i = 0; i < CHURN_A_MINUTE / 3; i++) {
            fleet.removeFirst().powerOff();
            fleet.addAll(pool.startWorkers(1));
            pool.world.runForMs(60_000 / CHURN_A_MINUTE);
          }
        });
    await(pool, () -> pool.latest().members().size() == STABLE + size);

    List<PeerId> ids = pool.ids(fleet);
    long epoch = pool.latest().epoch();
    fleet.forEach(Machine::powerOff);
    long suspectMs = await(pool, () -> MembershipPool.suspects(pool.latest(), ids));
    long removedMs = suspectMs + await(pool, () -> pool.settled(stable));
    System.out.printf(
        "  all vanish: suspect in %d ms, removed in %d ms and %d views; %d stable peers ever suspected%n",
        suspectMs,
        removedMs,
        pool.latest().epoch() - epoch,
        pool.ids(stable).stream().filter(pool.agreement.everSuspect()::contains).count());
  }

  private static int bytesOf(AgreedView view) {
    return Codec.PLAIN.encode(view).length;
  }

  private static long await(MembershipPool pool, BooleanSupplier condition) {
    return pool.withinMs(300_000, condition);
  }

  private void printCost(MembershipPool pool, String name, int size, Runnable meanwhile) {
    messages = 0;
    bytes = 0;
    long fromMs = pool.world.nowMs();
    long epoch = pool.latest().epoch();
    meanwhile.run();
    double seconds = (pool.world.nowMs() - fromMs) / 1e3;
    System.out.printf(
        "  %s, both ways for each worker: %.1f messages and %.0f bytes a second; %.1f views a second%n",
        name,
        messages / seconds / size,
        bytes / seconds / size,
        (pool.latest().epoch() - epoch) / seconds);
  }
}
