package dev.allot.calls;

import dev.allot.api.PoolStatus;
import dev.allot.dispatch.Dispatcher;
import dev.allot.dispatch.Trouble;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.routing.Router;
import dev.allot.scheduler.PoolLoad;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
    List<Integer> serving =
        IntStream.range(0, router.view().shards().count())
            .filter(dispatcher::serving)
            .boxed()
            .toList();
    return new Response.Loads(lanes(), serving, troubles(_ -> true));
  }

  /** Every owner hears of them all, so each is left to the owner of its lane's first shard. */
  public List<PoolStatus.Borrower> ownBorrowers() {
    Set<String> own =
        router.view().charter().lanes().leavesWithin("").stream()
            .filter(leaf -> dispatcher.shard(leaf.shards().getFirst()) != null)
            .map(Lane::path)
            .collect(Collectors.toSet());
    return PoolStatus.Borrower.among(lanes()).stream()
        .filter(borrower -> own.contains(borrower.lane()))
        .toList();
  }

  /** Those of the peers whose home is this one. */
  public List<PoolStatus.Trouble> troublesHomedAt(PeerId home) {
    return troubles(worker -> router.homeOf(worker).equals(home));
  }

  private List<PoolStatus.Lane> lanes() {
    View view = router.view();
    PoolLoad load = dispatcher.load();
    List<Lane> leaves = view.charter().lanes().leavesWithin("");
    long[] running =
        apportion(
            leaves.stream().mapToDouble(lane -> load.running(lane.id())).toArray(), view.slots());
    List<PoolStatus.Lane> lanes = new ArrayList<>();
    for (int i = 0; i < running.length; i++) {
      Lane leaf = leaves.get(i);
      int id = leaf.id();
      if (leaf.open() || load.running(id) + load.suspended(id) + load.waitingTasks(id) > 0) {
        lanes.add(
            new PoolStatus.Lane(
                leaf.path(), running[i], load.waitingTasks(id), load.due(id), load.suspended(id)));
      }
    }
    return lanes;
  }

  /**
   * Rounds by largest remainder, to a sum of at most {@code most}. Rounded one by one, many small
   * lanes would add up to nothing, or to more than the pool.
   */
  static long[] apportion(double[] parts, long most) {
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
