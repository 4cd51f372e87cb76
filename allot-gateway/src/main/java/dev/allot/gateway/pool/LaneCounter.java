package dev.allot.gateway.pool;

import dev.allot.api.PoolStatus;
import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.gateway.call.Gather;
import dev.allot.lane.Lane;
import dev.allot.routing.Router;
import dev.allot.rpc.LoadReader;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.usage.LaneCount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Counts the lanes' tasks at their shards. Gossip reaches some peers a second later than others, so
 * by gossip alone a status could show less than one that was read before it.
 */
final class LaneCounter {
  /** Long enough for a shard to change owners. After that, its lanes are unknown. */
  private static final long TIMEOUT_MS = 1_000;

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;

  LaneCounter(Loop loop, Router router, RpcClient rpc) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
  }

  /** The lanes' figures, scaled to the slots that the pool has when they are reported. */
  interface Counted {
    List<PoolStatus.Lane> within(int slots);
  }

  /** Brings the figures that were heard up to date, and gives no stale one as known. */
  void recount(List<PoolStatus.Lane> heard, Set<Integer> serving, Consumer<Counted> then) {
    List<Lane> leaves =
        router.view().poolConfig().lanes().leavesWithin("").stream()
            .filter(leaf -> serving.containsAll(leaf.shards()))
            .toList();
    Map<Integer, LaneCount> counts = new HashMap<>();
    Set<Integer> answered = new HashSet<>();
    Countdown end =
        new Countdown(
            1,
            () -> {
              Map<String, LaneCount> inTime = byPath(leaves, answered, counts);
              then.accept(slots -> merge(heard, inTime, slots));
            });
    Loop.Timer late = loop.afterMs(TIMEOUT_MS, end::done);
    new Gather<>(
            rpc,
            Response.LanesCounted.class,
            answer -> {
              answered.add(answer.shard());
              answer.lanes().forEach(part -> counts.merge(part.lane(), part, LaneCount::plus));
            })
        .atOnce(
            Gather.byShard(leaves).keySet().stream()
                .map(shard -> new Gather.Question(shard, new Request.CountLanes()))
                .toList(),
            0,
            _ -> {
              late.cancel();
              end.done();
            });
  }

  /** A removed lane that still has tasks can share its path with a later one. */
  private static Map<String, LaneCount> byPath(
      List<Lane> leaves, Set<Integer> answered, Map<Integer, LaneCount> counts) {
    Map<String, LaneCount> byPath = new HashMap<>();
    for (Lane leaf : leaves) {
      LaneCount count = counts.getOrDefault(leaf.id(), new LaneCount(leaf.id(), 0, 0, 0));
      byPath.merge(leaf.path(), count, LaneCount::plus);
    }
    leaves.stream()
        .filter(leaf -> !answered.containsAll(leaf.shards()))
        .forEach(leaf -> byPath.remove(leaf.path()));
    return byPath;
  }

  private List<PoolStatus.Lane> merge(
      List<PoolStatus.Lane> heard, Map<String, LaneCount> counts, int slots) {
    double[] given = new double[heard.size()];
    for (int i = 0; i < given.length; i++) {
      PoolStatus.Lane lane = heard.get(i);
      LaneCount count = counts.get(lane.lane());
      given[i] = lane.running() == null ? 0 : count == null ? lane.running() : count.running();
    }
    long[] running = LoadReader.apportion(given, slots);
    List<PoolStatus.Lane> lanes = new ArrayList<>();
    for (PoolStatus.Lane lane : heard) {
      LaneCount count = counts.get(lane.lane());
      // The cause comes by gossip, and may be older than the count beside it.
      boolean caughtUp =
          count != null
              && (count.waitingTasks() == 0
                  || (lane.due() != null && running[lanes.size()] >= lane.due()));
      lanes.add(
          lane.running() == null || count == null
              ? PoolStatus.Lane.unknown(lane.lane())
              : new PoolStatus.Lane(
                  lane.lane(),
                  running[lanes.size()],
                  count.waitingTasks(),
                  lane.due(),
                  count.suspendedSlots(),
                  lane.slowed(),
                  lane.slowedSinceMs(),
                  lane.slowedFor(),
                  caughtUp ? null : lane.heldBy(),
                  lane.stalledForMs()));
    }
    return lanes;
  }
}
