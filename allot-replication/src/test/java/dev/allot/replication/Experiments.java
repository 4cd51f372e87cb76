package dev.allot.replication;

import com.google.common.math.Quantiles;
import dev.allot.env.PeerId;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import dev.allot.view.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Prints simulated times of takeovers and commits. Its arguments are backlogs, in rows. */
final class Experiments {
  private static final int SHARDS = 64;
  private static final long OFFER_PERIOD_MICROS = 5000;
  private static final long RUN_MS = 30_000;

  private Experiments() {}

  public static void main(String[] arguments) {
    Arrays.stream(arguments).mapToInt(Integer::parseInt).forEach(Experiments::failover);
    waits("healthy", (_, _) -> {});
    waits("a peer killed every 10 s", (rig, _) -> killAndRestart(rig, 0));
    waits("a peer paused for 0.3 s", (rig, victim) -> pause(rig, victim, 300));
    waits("a peer paused for 10 s", (rig, victim) -> pause(rig, victim, 10_000));
    waits("a disk that syncs in up to 200 ms", (_, victim) -> victim.disk().setSlowMs(200));
    waits("a disk that syncs in up to 20 ms", (_, victim) -> victim.disk().setSlowMs(20));
  }

  private static void failover(int rows) {
    ReplicationRig rig = ReplicationRig.founded(5, 1);
    World world = rig.world();
    rig.addBacklog(0, rows);
    long term = rig.set(0).term();
    rig.kill(rig.machinesOf(0).getFirst());
    world.runUntil(() -> rig.set(0).term() > term, 1000);
    long viewMicros = world.nowMicros();
    world.runUntil(() -> rig.history(0).openedTerm() > term, 1000);
    double openMs = (world.nowMicros() - viewMicros) / 1e3;
    world.runUntil(rig::allWhole, 600_000);
    System.out.printf(
        "%,d rows: open %.1f ms after the view, whole after %.2f s%n",
        rows, openMs, (world.nowMicros() - viewMicros) / 1e6);
  }

  /**
   * Offers each shard of 8 peers a write every 5 ms, and again to each new log until it commits.
   */
  private static void waits(String name, BiConsumer<ReplicationRig, Machine> trouble) {
    ReplicationRig rig = ReplicationRig.founded(8, SHARDS);
    World world = rig.world();
    List<Double> waitsMs = new ArrayList<>();
    IntStream.range(0, SHARDS).forEach(shard -> offer(rig, shard, new ArrayDeque<>(), waitsMs));
    int copiesBefore = rig.facts(ShardFact.CopyStarted.class).size();
    world.afterMs(1000, () -> trouble.accept(rig, world.machines().getFirst()));
    world.runForMs(RUN_MS);
    Map<Integer, Double> at = Quantiles.scale(1000).indexes(500, 990, 999, 1000).compute(waitsMs);
    System.out.printf(
        "%s: p50 %.1f, p99 %.1f, p99.9 %.1f, worst %.0f ms; %.2f%% over 20 ms; %d copies%n",
        name,
        at.get(500),
        at.get(990),
        at.get(999),
        at.get(1000),
        100.0 * waitsMs.stream().filter(ms -> ms > 20).count() / waitsMs.size(),
        rig.facts(ShardFact.CopyStarted.class).size() - copiesBefore);
  }

  private static void offer(
      ReplicationRig rig, int shard, Deque<Long> offered, List<Double> waitsMs) {
    World world = rig.world();
    long nowMicros = world.nowMicros();
    offered.add(nowMicros);
    Runnable onCommitted =
        () -> {
          while (!offered.isEmpty() && offered.getFirst() <= nowMicros) {
            waitsMs.add((world.nowMicros() - offered.removeFirst()) / 1e3);
          }
        };
    rig.onLogs(shard, writer -> writer.writeAtRandom(8, onCommitted));
    long gapMicros = rig.random().nextLong(2 * OFFER_PERIOD_MICROS);
    world.afterMicros(gapMicros, () -> offer(rig, shard, offered, waitsMs));
  }

  private static void killAndRestart(ReplicationRig rig, int index) {
    Machine victim = rig.world().machines().get(index);
    rig.kill(victim);
    rig.world().afterMs(3000, () -> rig.start(victim));
    rig.world().afterMs(10_000, () -> killAndRestart(rig, index + 1));
  }

  /** Membership is taken to suspect a silent peer after 2.5 s. */
  private static void pause(ReplicationRig rig, Machine victim, long durationMs) {
    PeerId id = rig.host(victim).id();
    victim.pause();
    rig.world().afterMs(durationMs, victim::resume);
    if (durationMs > 2500) {
      rig.world().afterMs(2500, () -> rig.views().mark(id, Member.State.SUSPECT));
      rig.world().afterMs(durationMs, () -> rig.views().mark(id, Member.State.UP));
    }
  }
}
