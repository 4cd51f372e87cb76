package dev.allot.membership;

import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.AgreedView;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A third of a pool is cut off as it is on crowded machines: the cut takes time to reach them all,
 * and messages, views and new links cost processor time.
 */
final class SlowSplit implements Observer {
  // A fifth of a core, and 50 µs for a message, 1 µs a member for a view, 3 ms for a handshake.
  private static final long TURN_MICROS = 250;
  private static final long VIEW_MICROS_PER_MEMBER = 5;
  private static final long HANDSHAKE_CPU_MICROS = 15_000;

  private static final long LIMIT_MS = 60_000;

  /**
   * Times count from when the cut has reached every machine. Counts are of the larger side.
   *
   * @param frozen how many ever lost touch
   */
  record Outcome(
      long mostSuspectMs,
      long allSuspectMs,
      long suspected,
      long frozen,
      long removed,
      long views) {}

  private SlowSplit() {}

  static Outcome run(long seed, int size, long spreadMs, long longestHandshakeMs) {
    MembershipPool pool = MembershipPool.running(seed, size);
    pool.world.runForMs(65_000); // Links that only joining needed close after a minute.
    pool.world.watch(new SlowSplit());
    pool.world.network().setSlowHandshakes(HANDSHAKE_CPU_MICROS, longestHandshakeMs * 1000);

    List<Machine> smaller = pool.pick(size / 3);
    List<Machine> larger = pool.allBut(smaller);
    List<PeerId> cutOff = pool.ids(smaller);
    List<PeerId> healthy = pool.ids(larger);
    long firstEpoch = pool.latest().epoch();
    Fabric.Split split = pool.world.network().spreadingSplit(smaller);
    SplittableRandom random = pool.world.forkRandom();
    for (Machine machine : pool.machines()) {
      pool.world.afterMs(random.nextLong(spreadMs + 1), () -> split.spreadTo(machine));
    }

    long mostSuspectMs = LIMIT_MS;
    long allSuspectMs = LIMIT_MS;
    Set<Machine> frozen = new HashSet<>();
    for (long nowMs = -spreadMs; nowMs < Math.min(LIMIT_MS, allSuspectMs + 15_000); ) {
      pool.world.runForMs(100);
      nowMs += 100;
      long left =
          cutOff.stream()
              .filter(id -> !MembershipPool.suspects(pool.latest(), List.of(id)))
              .count();
      mostSuspectMs = 100 * left <= cutOff.size() ? Math.min(mostSuspectMs, nowMs) : mostSuspectMs;
      allSuspectMs = left == 0 ? Math.min(allSuspectMs, nowMs) : allSuspectMs;
      larger.stream().filter(peer -> !pool.host(peer).keeper().inTouch()).forEach(frozen::add);
    }
    return new Outcome(
        mostSuspectMs,
        allSuspectMs,
        healthy.stream().filter(pool.agreement.everSuspect()::contains).count(),
        frozen.size(),
        healthy.stream().filter(pool.agreement.removed()::contains).count(),
        pool.latest().epoch() - firstEpoch);
  }

  @Override
  public void turnEnded(Machine machine) {
    machine.occupyMicros(TURN_MICROS);
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof MembershipFact.ViewInstalled(AgreedView view)) {
      machine.occupyMicros(VIEW_MICROS_PER_MEMBER * view.members().size());
    }
  }
}
