package dev.allot.scheduler;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Purse;
import dev.allot.task.Offer;
import dev.allot.task.Shape;
import dev.allot.task.Standing.Grade;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One owner's scheduler. It is told of views, gossip and offers, and answers with grants to its
 * partitions' backlogs, and with offers that it passes on or declines.
 */
public final class Scheduler {
  /** An offer that has been passed on this often stops looking for a lane that can pay. */
  private static final int MAX_HOPS = 4;

  /** Loans stay rationed for this long after a lane was last held up, unless it is done. */
  private static final long RATIONED_FOR_MS = 10_000;

  private final Loop loop;
  private final RandomGenerator random;
  private final Guard guard;
  private final List<Partition> partitions = new ArrayList<>();
  private final Multiset<PeerId> slotsByWorker = HashMultiset.create();
  private final BitSet ownShards = new BitSet();
  private final List<Partition> waiting = new ArrayList<>();
  private final Map<Integer, Long> heldUpUntilMs = new LinkedHashMap<>();
  private Collection<Member> members;
  private List<PeerId> benched = List.of();
  private List<Vacancy> vacancies = List.of();
  private PoolLoad load;
  private long againInMs;
  private long rationedUntilMs = Long.MIN_VALUE;

  // Made when first needed.
  private @Nullable Ring ring;
  private @Nullable Shares sureShares;
  private @Nullable Placement placement;
  private @Nullable Takers takers;

  /** Where offers go that this owner does not use. */
  public interface Outbox {
    void pass(int shard, Offer offer);

    void decline(Offer offer, int slots, boolean poolFull);
  }

  /** Keeps an error in one shard's partitions from stopping the others. */
  public interface Guard {
    /** Null if the shard has stopped, by this work or before it. */
    <T> @Nullable T run(int shard, Supplier<@Nullable T> work);
  }

  public Scheduler(
      Loop loop, RandomGenerator random, LaneTree tree, Collection<Member> members, Guard guard) {
    this.guard = guard;
    this.loop = loop;
    this.random = random;
    this.members = members;
    load = new PoolLoad(tree, Map.of(), 0, 0, false);
  }

  /** {@code permits} gives the slots that the lane's caps let it start here. */
  public Partition add(
      int shard, int lane, Purse purse, Meter meter, Backlog backlog, LongSupplier permits) {
    Partition partition = new Partition(shard, lane, purse, meter, backlog, permits, this, loop);
    meter.countIn(slotsByWorker);
    partitions.add(partition);
    ownShards.set(shard);
    return partition;
  }

  public void remove(Predicate<Partition> which) {
    partitions.stream().filter(which).forEach(each -> each.meter.countIn(HashMultiset.create()));
    partitions.removeIf(which);
    ownShards.clear();
    partitions.forEach(partition -> ownShards.set(partition.shard()));
  }

  public void viewChanged(LaneTree tree, Collection<Member> newMembers, List<PeerId> newBenched) {
    benched = newBenched;
    members = newMembers;
    ring = null;
    sureShares = null;
    hear(tree, load.shards(), vacancies);
  }

  /** Takes the latest gossip: each shard's partitions, and the workers with free slots. */
  public void hear(Map<Integer, List<PartitionLoad>> shards, List<Vacancy> free) {
    hear(load.tree(), shards, free);
  }

  public PoolLoad load() {
    return load;
  }

  /** Gives what the partition has to gossip, if anything. Top-ups cost a write, so come in bulk. */
  public @Nullable PartitionLoad tick(Partition partition, boolean topUps) {
    return partition.tick(topUps);
  }

  /** Starts all that can start now. Answers how soon more could with no news, or 0. */
  public long round(List<Offer> offers, Outbox outbox) {
    againInMs = 0;
    waiting.clear();
    for (Partition partition : partitions) {
      if (partition.hasWaiting()) {
        guard.run(
            partition.shard(),
            () -> {
              partition.refresh(false);
              return waiting.add(partition);
            });
      }
    }
    // An offer is from any peer at all, which would not do for a task that asks to be near others.
    push(Backlog.Line::near);
    offers.forEach(offer -> place(offer, outbox));
    push(_ -> true);
    return againInMs;
  }

  public Ring ring() {
    if (ring == null) {
      ring = new Ring(members, benched);
    }
    return ring;
  }

  /** A lane's share when every lane is busy. No gossip is needed to know it. */
  public double sureShare(int lane) {
    LaneTree tree = load.tree();
    if (sureShares == null) {
      double[] demand = new double[tree.size()];
      for (Lane each : tree.all()) {
        demand[each.id()] = each.leaf() && each.open() ? Integer.MAX_VALUE : 0;
      }
      sureShares = new Shares(tree, demand, (double) slots());
    }
    return lane < tree.size() ? sureShares.share(lane) : 0;
  }

  /**
   * Whether the peers' CPU holds back a lane that can pay. Idle slots are then no spare capacity,
   * and a lane that used them would leave that one behind.
   */
  public boolean rationed() {
    return loop.nowMs() < rationedUntilMs;
  }

  private void hear(LaneTree tree, Map<Integer, List<PartitionLoad>> shards, List<Vacancy> free) {
    vacancies = free;
    long vacant = free.stream().filter(each -> !each.unwanted()).mapToLong(Vacancy::slots).sum();
    PoolLoad previous = load;
    load = new PoolLoad(tree, shards, slots(), vacant, rationed());
    load.steadyWith(previous, slots());
    load.heldUp().forEach(lane -> heldUpUntilMs.put(lane, loop.nowMs() + RATIONED_FOR_MS));
    // A lane that is alone leaves nobody behind, and one that is done cannot be left behind.
    boolean contested = load.contested();
    heldUpUntilMs.keySet().removeIf(lane -> !contested || load.total(lane).demand == 0);
    rationedUntilMs = heldUpUntilMs.values().stream().reduce(Long.MIN_VALUE, Math::max);
    placement = null;
    takers = null;
  }

  private long slots() {
    return ring().fit(Shape.PLAIN).slots();
  }

  /** Gives each slot to the best grade, here or elsewhere. Among equals it stays here. */
  private void place(Offer offer, Outbox outbox) {
    int place = ring().placeOf(offer.worker());
    if (place < 0 || (rationed() && needless(ring().at(place)))) {
      outbox.decline(offer, offer.slots(), false);
      return;
    }
    Member peer = ring().at(place);
    Grade tooPoor = offer.free() ? Grade.STOPPED : Grade.BORROWED;
    int left = offer.slots();
    while (left > 0) {
      int offered = left;
      Partition best = null;
      Backlog.Line bestLine = null;
      for (Partition each : waiting) {
        if (each.standing().grade().before(tooPoor)
            && each.lane() != offer.borrower()
            && (best == null || each.standing().compareTo(best.standing()) < 0)) {
          Backlog.Line line = guard.run(each.shard(), () -> each.lineFor(peer, offered));
          best = line == null ? best : each;
          bestLine = line == null ? bestLine : line;
        }
      }
      Grade bar = best == null ? tooPoor : best.standing().grade();
      // Payers that an offer has missed this often are old news. A borrower will then do, but a
      // task that was called as it started would only be suspended.
      Grade from = offer.hops() < MAX_HOPS ? Grade.SURE : Grade.BORROWED;
      Takers.Taker taker =
          offer.hops() < 2 * MAX_HOPS ? takers().draw(from, bar, peer, offer, random) : null;
      if (taker != null) {
        int slots = Math.min(left, taker.unmet);
        taker.unmet -= slots;
        left -= slots;
        outbox.pass(taker.shard, offer.passedOn(slots));
      } else if (best != null && bestLine != null) {
        left -= grant(best, bestLine, peer, offer);
      } else {
        outbox.decline(offer, left, load.full() && !rationed());
        if (offer.free()) {
          placement().declined(peer.id(), left);
        }
        return;
      }
    }
  }

  /** Tasks at a slow peer look like a pool short of CPU, and would keep loans rationed for good. */
  private boolean needless(Member peer) {
    return peer.labels().isEmpty() && ring().passesOver(peer, Shape.PLAIN);
  }

  private int grant(Partition partition, Backlog.Line line, Member peer, Offer offer) {
    return requireNonNullElse(
        guard.run(partition.shard(), () -> partition.grant(line, peer, offer.serial(), false)), 0);
  }

  /** Sends tasks to peers that have not asked: to free slots, or to take borrowed ones back. */
  private void push(Predicate<Backlog.Line> which) {
    if (waiting.size() > 1 && !load.full()) {
      waiting.sort(Comparator.comparing(Partition::standing));
    }
    for (Partition partition : waiting) {
      boolean pushed = true;
      while (pushed) {
        pushed =
            requireNonNullElse(
                guard.run(partition.shard(), () -> pushOne(partition, which)), false);
      }
    }
  }

  private boolean pushOne(Partition partition, Predicate<Backlog.Line> which) {
    for (Backlog.Line line : partition.lines()) {
      boolean takeBack = partition.mayTakeBack(ring().fit(line.shape()).width());
      // On a full pool every lane would pounce on each vacancy, so offers fill those.
      boolean vacancyWillDo =
          takeBack || (!load.full() && partition.standing().grade().before(Grade.CALLED));
      if (!vacancyWillDo || !partition.mayPush(line) || !which.test(line)) {
        continue;
      }
      if (!takeBack && partition.defersMs() > 0) {
        againInMs = Math.max(againInMs, partition.defersMs());
        continue;
      }
      boolean nearFirst = takeBack && load.full() && line.near();
      Member peer = nearFirst ? null : placement().vacancyFor(partition, line);
      if (peer == null && takeBack) {
        peer = placement().peerFor(partition, line);
      }
      if (peer != null) {
        partition.grant(line, peer, Offer.NONE, takeBack);
        return true;
      }
    }
    return false;
  }

  private Placement placement() {
    if (placement == null) {
      placement = new Placement(ring(), vacancies);
    }
    return placement;
  }

  private Takers takers() {
    if (takers == null) {
      takers = new Takers(load, shard -> !ownShards.get(shard));
    }
    return takers;
  }
}
