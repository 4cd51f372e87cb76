package dev.allot.rpc;

import static java.util.Objects.requireNonNull;

import dev.allot.api.PoolStatus;
import dev.allot.dispatch.Dispatcher;
import dev.allot.dispatch.Trouble;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.routing.Router;
import dev.allot.scheduler.LaneReadings;
import dev.allot.task.Obstacle;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Puts what an owner has heard of the whole pool in users' terms. */
public final class LoadReader {
  private final Router router;
  private final Dispatcher dispatcher;

  LoadReader(Router router, Dispatcher dispatcher) {
    this.router = router;
    this.dispatcher = dispatcher;
  }

  Response.Loads read() {
    return new Response.Loads(lanes(), serving(), troubles(_ -> true));
  }

  /** Every owner hears it all, so each lane and each trouble is left to one of them. */
  public GossipSummary partOf(PeerId self) {
    View view = router.view();
    List<Integer> serving = serving();
    List<PoolStatus.Lane> all = lanes();
    Map<String, Long> running = new HashMap<>();
    all.forEach(each -> running.put(each.lane(), requireNonNull(each.running())));
    Map<String, Double> borrowed = new HashMap<>();
    PoolStatus.Borrower.among(all).forEach(each -> borrowed.put(each.lane(), each.slots()));
    List<GossipSummary.LaneUse> own = new ArrayList<>();
    for (Lane leaf : view.poolConfig().lanes().leavesWithin("")) {
      int first = leaf.shards().getFirst();
      if (dispatcher.shard(first) != null && serving.containsAll(leaf.shards())) {
        own.add(
            new GossipSummary.LaneUse(
                leaf.path(),
                first,
                running.getOrDefault(leaf.path(), 0L),
                borrowed.get(leaf.path())));
      }
    }
    return new GossipSummary(
        serving.size() == view.shards().count() ? PoolStatus.Lane.sum("", all).running() : null,
        own,
        troubles(worker -> router.homeOf(worker).equals(self)));
  }

  private List<Integer> serving() {
    return IntStream.range(0, router.view().shards().count())
        .filter(dispatcher::serving)
        .boxed()
        .toList();
  }

  private List<PoolStatus.Lane> lanes() {
    View view = router.view();
    LaneReadings load = dispatcher.load();
    List<Lane> leaves = view.poolConfig().lanes().leavesWithin("");
    long[] running =
        apportion(
            leaves.stream().mapToDouble(lane -> load.running(lane.id())).toArray(), view.slots());
    List<PoolStatus.Lane> lanes = new ArrayList<>();
    for (int i = 0; i < running.length; i++) {
      Lane leaf = leaves.get(i);
      int id = leaf.id();
      if (leaf.open() || load.running(id) + load.suspended(id) + load.waitingTasks(id) > 0) {
        boolean slowed = load.slowed(id) > 0;
        Obstacle obstacle = load.obstacle(id);
        lanes.add(
            new PoolStatus.Lane(
                leaf.path(),
                running[i],
                load.waitingTasks(id),
                load.due(id),
                load.suspended(id),
                slowed ? load.slowed(id) : null,
                slowed ? load.slowedSinceMs(id) : null,
                slowed ? load.lenders(id).stream().map(Lane::path).toList() : null,
                obstacle == null ? null : obstacle.name().toLowerCase(Locale.ROOT),
                load.stalledForMs(id) > 0 ? load.stalledForMs(id) : null));
      }
    }
    return lanes;
  }

  /**
   * Rounds by largest remainder, to a sum of at most {@code most}. Rounded one by one, many small
   * lanes would add up to nothing, or to more than the pool.
   */
  public static long[] apportion(double[] parts, long most) {
    double sum = Arrays.stream(parts).sum();
    double[] exact =
        Arrays.stream(parts).map(part -> sum > most ? part * most / sum : part).toArray();
    long[] whole = Arrays.stream(exact).mapToLong(part -> (long) part).toArray();
    IntStream.range(0, parts.length)
        .boxed()
        .sorted(Comparator.comparingDouble(i -> -(exact[i] % 1)))
        .limit(Math.min(most, Math.round(sum)) - Arrays.stream(whole).sum())
        .forEach(i -> whole[i]++);
    return whole;
  }

  private List<PoolStatus.Trouble> troubles(Predicate<PeerId> of) {
    List<PoolStatus.Trouble> troubles = new ArrayList<>();
    for (Trouble trouble : dispatcher.troubles()) {
      Member peer = router.view().member(trouble.worker());
      if (peer != null && of.test(peer.id())) {
        troubles.add(new PoolStatus.Trouble(peer.id().toString(), peer.host(), trouble.what()));
      }
    }
    return troubles;
  }
}
