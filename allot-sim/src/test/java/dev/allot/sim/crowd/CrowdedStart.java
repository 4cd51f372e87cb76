package dev.allot.sim.crowd;

import dev.allot.api.Lanes;
import dev.allot.env.PeerId;
import dev.allot.membership.Agreement;
import dev.allot.replication.ShardFact;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.AgreedView;
import dev.allot.view.ShardTable;
import dev.allot.workload.format.Workload;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Whole peers start all at once on {@link CrowdedCores}. */
final class CrowdedStart implements Observer {
  private static final long QUIET_MS = 20_000;
  private static final long LIMIT_MS = 400_000;
  private static final long STEP_MS = 500;

  /**
   * Times count from the start of the processes.
   *
   * @param closedShardSeconds summed over the shards whose latest term had not opened
   */
  record Outcome(
      long allMembersMs,
      long atRestMs,
      long epochs,
      int suspicions,
      int removed,
      long closedShardSeconds,
      long linksOpened) {}

  private final World world;
  private final SimulatedPool pool;
  private final Agreement agreement = new Agreement();
  private final long[] openTerms = new long[ShardTable.USUAL_COUNT];

  private CrowdedStart(long seed) {
    world = new World(seed);
    pool = new SimulatedPool(world);
    world.watch(agreement);
    world.watch(this);
  }

  static Outcome run(long seed, int size, int peersPerCore, long compilingMs) {
    return new CrowdedStart(seed).run(size, peersPerCore, compilingMs);
  }

  private Outcome run(int size, int peersPerCore, long compilingMs) {
    Workload.Group group = new Workload.Group(size, 8, List.of(), "");
    IntStream.range(0, 3).forEach(_ -> pool.add(group));
    pool.form(new Lanes(Map.of("a", Lanes.Node.of(1))), openTerms.length);
    IntStream.range(3, size).forEach(_ -> pool.add(group));
    world.watch(new CrowdedCores(world, peersPerCore, compilingMs));
    var random = world.forkRandom();
    for (var host : pool.hosts().subList(3, size)) {
      world.afterMs(random.nextLong(5000), () -> pool.start(host));
    }
    return observe(size);
  }

  private Outcome observe(int size) {
    long allMembersMs = LIMIT_MS;
    long changedAtMs = 0;
    long closedMs = 0;
    for (long nowMs = STEP_MS;
        nowMs < LIMIT_MS && (nowMs < allMembersMs || nowMs < changedAtMs + QUIET_MS);
        nowMs += STEP_MS) {
      long epoch = agreement.latest().epoch();
      world.runForMs(STEP_MS);
      AgreedView view = agreement.latest();
      changedAtMs = view.epoch() > epoch ? nowMs : changedAtMs;
      allMembersMs = view.members().size() == size ? Math.min(allMembersMs, nowMs) : allMembersMs;
      closedMs += STEP_MS * closedShards(view);
    }
    return new Outcome(
        allMembersMs,
        changedAtMs,
        agreement.latest().epoch(),
        agreement.suspicions(),
        agreement.removed().size(),
        closedMs / 1000,
        world.machines().stream().mapToLong(machine -> machine.traffic().linksOpened()).sum());
  }

  private long closedShards(AgreedView view) {
    return IntStream.range(0, openTerms.length)
        .filter(shard -> openTerms[shard] < view.shards().set(shard).term())
        .count();
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof ShardFact.LogOpened opened) {
      openTerms[opened.shard()] = Math.max(openTerms[opened.shard()], opened.term());
    }
  }
}
