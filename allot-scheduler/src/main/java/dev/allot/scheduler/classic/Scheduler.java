package dev.allot.scheduler.classic;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Purse;
import dev.allot.meter.Meter;
import dev.allot.scheduler.Backlog;
import dev.allot.scheduler.OwnCpu;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.SureShares;
import dev.allot.scheduler.Vacancy;
import dev.allot.task.Offer;
import dev.allot.task.Shape;
import dev.allot.task.Urgency;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One owner's scheduler. It is told of views, gossip and offers, and answers with grants to its
 * lane parts' backlogs, and with offers that it passes on or declines.
 */
public final class Scheduler {
  /** An offer that has been passed on this often stops looking for a lane that can pay. */
  private static final int MAX_HOPS = 4;

  private final Loop loop;
  private final RandomGenerator random;
  private final Guard guard;
  private final List<ScheduledPart> laneParts = new ArrayList<>();
  private final Multiset<PeerId> slotsByWorker = HashMultiset.create();
  private final BitSet ownShards = new BitSet();
  private final List<ScheduledPart> waiting = new ArrayList<>();
  private final UrgentWants urgent = new UrgentWants();
  private final LaneHistory history = new LaneHistory();

  private final OwnCpu ownCpu;

  private Ring ring;
  private SureShares sureShares;
  private long allSlots;
  private List<Vacancy> vacancies = List.of();
  private PoolLoad load;
  private long againInMs;

  // Made when first needed.
  private @Nullable Placement placement;
  private @Nullable Takers takers;

  /** Where offers go that this owner does not use. */
  public interface Outbox {
    void pass(int shard, Offer offer);

    void decline(Offer offer, boolean poolFull);

    /** Tells every other owner at once. */
    void announce(int shard, LanePartLoad.Want want);
  }

  /** Keeps an error in one shard's lane parts from stopping the others. */
  public interface Guard {
    /** Null if the shard has stopped, by this work or before it. */
    <T> @Nullable T run(int shard, Supplier<@Nullable T> work);
  }

  private record Bid(ScheduledPart lanePart, Backlog.Line line, float deadlineMs) {}

  /** It knows no peer until it is told of a view. */
  public Scheduler(Loop loop, RandomGenerator random, LaneTree tree, Guard guard) {
    this.guard = guard;
    this.loop = loop;
    this.random = random;
    ownCpu = new OwnCpu(loop);
    ring = new Ring(List.of(), List.of());
    sureShares = new SureShares(tree, 0);
    load = new PoolLoad(tree, Map.of(), ring, sureShares, 0, history, loop.nowMs());
  }

  /** {@code permits} gives the slots that the lane's limits let it start here, for such tasks. */
  public ScheduledPart add(
      int shard,
      int lane,
      Purse purse,
      Meter meter,
      Backlog backlog,
      ToLongFunction<Shape> permits) {
    ScheduledPart lanePart =
        new ScheduledPart(shard, lane, purse, meter, backlog, permits, this, loop);
    meter.countIn(slotsByWorker);
    laneParts.add(lanePart);
    ownShards.set(shard);
    return lanePart;
  }

  public void remove(Predicate<ScheduledPart> which) {
    laneParts.stream().filter(which).forEach(each -> each.meter.countIn(HashMultiset.create()));
    laneParts.removeIf(which);
    ownShards.clear();
    laneParts.forEach(lanePart -> ownShards.set(lanePart.shard()));
  }

  public void viewChanged(LaneTree tree, Collection<Member> members, List<PeerId> sidelined) {
    ring = new Ring(members, sidelined);
    sureShares = new SureShares(tree, ring.slots());
    allSlots = members.stream().mapToLong(Member::slots).sum();
    hear(tree, load.shards(), vacancies);
  }

  /** Takes the latest gossip: each shard's lane parts, and the workers with free slots. */
  public void hear(Map<Integer, List<LanePartLoad>> shards, List<Vacancy> free) {
    hear(load.tree(), shards, free);
  }

  /** Takes what another owner has announced. */
  public void hear(int shard, LanePartLoad.Want want) {
    urgent.add(shard, want, loop.nowMs());
  }

  public PoolLoad load() {
    return load;
  }

  /** Whether a start that one lane goes without here leaves CPU that another can use. */
  boolean shortOfCpu() {
    return ownCpu.busy();
  }

  public Ring ring() {
    return ring;
  }

  public SureShares sureShares() {
    return sureShares;
  }

  /** Gives what the lane part has to gossip, if anything. Top-ups cost a write, so come in bulk. */
  public @Nullable LanePartLoad tick(ScheduledPart lanePart, boolean topUps) {
    return lanePart.tick(topUps);
  }

  /**
   * Starts all that can start now. Answers how soon more could with no news, or 0. It takes the
   * offers once the lane parts are up to date.
   */
  public long round(Supplier<List<Offer>> offered, Outbox outbox) {
    againInMs = 0;
    waiting.clear();
    for (ScheduledPart lanePart : laneParts) {
      if (lanePart.hasWaiting()) {
        guard.run(lanePart.shard(), () -> lanePart.refresh(false) && waiting.add(lanePart));
      }
    }
    for (ScheduledPart lanePart : waiting) {
      guard.run(lanePart.shard(), () -> announce(lanePart, outbox));
    }
    List<Offer> offers = offered.get();
    // An offer is from any peer at all, which would not do for a task that asks to be near others.
    push(Backlog.Line::near);
    offers.forEach(offer -> place(offer, outbox));
    push(_ -> true);
    return againInMs;
  }

  private boolean announce(ScheduledPart lanePart, Outbox outbox) {
    List<LanePartLoad.Want> wants = lanePart.takeUrgentWants();
    wants.forEach(want -> outbox.announce(lanePart.shard(), want));
    return !wants.isEmpty();
  }

  private void hear(LaneTree tree, Map<Integer, List<LanePartLoad>> shards, List<Vacancy> free) {
    long vacant = free.stream().filter(each -> !each.unwanted()).mapToLong(Vacancy::slots).sum();
    PoolLoad next = new PoolLoad(tree, shards, ring, sureShares, vacant, history, loop.nowMs());
    next.steadyWith(load, allSlots, loop.wallMs());
    load = next;
    ownCpu.measure();
    vacancies = free;
    placement = null;
    takers = null;
  }

  /** Gives each slot to the earliest deadline, first among tasks that have few peers to go to. */
  private void place(Offer whole, Outbox outbox) {
    int place = ring.placeOf(whole.worker());
    if (place < 0) {
      outbox.decline(whole, false);
      return;
    }
    Member peer = ring.at(place);
    Offer offer = whole;
    if (load.dues().contested(place)) {
      offer = place(offer, peer, shape -> load.dues().prefers(shape, place), outbox);
    }
    offer = place(offer, peer, shape -> !load.dues().excludes(shape, place) || idles(peer), outbox);
    if (offer.slots() > 0) {
      outbox.decline(offer, load.full());
      if (offer.free()) {
        placement().declined(peer.id(), offer.slots());
      }
    }
  }

  /**
   * Whether its slots have been free for long enough to be gossiped. They are free for a moment
   * whenever they change hands, and a task that took one then would be stranded there.
   */
  private boolean idles(Member peer) {
    return placement().wasVacant(ring.placeOf(peer.id()));
  }

  /** Answers what is left of the offer. */
  private Offer place(Offer whole, Member peer, Predicate<Shape> which, Outbox outbox) {
    Offer offer = whole;
    while (offer.slots() > 0) {
      Offer left = offer;
      Bid bid = earliestBid(peer, left, which);
      Takers.Taker taker = earlierTaker(bid, peer, left, which);
      if (taker != null) {
        int slots = Math.min(left.slots(), taker.unmet);
        taker.unmet -= slots;
        placement().passedOn(ring.placeOf(peer.id()));
        outbox.pass(taker.shard, left.passedOn(slots));
        offer = left.withSlots(left.slots() - slots);
      } else if (bid != null) {
        offer =
            requireNonNullElse(
                guard.run(
                    bid.lanePart.shard(),
                    () -> {
                      bid.lanePart.grant(bid.line, peer, left);
                      return left.less(bid.line.shape(), peer);
                    }),
                left);
      } else {
        break;
      }
    }
    return offer;
  }

  private @Nullable Bid earliestBid(Member peer, Offer offer, Predicate<Shape> which) {
    Bid best = null;
    for (ScheduledPart each : waiting) {
      if (best == null || each.deadlineMs() < best.deadlineMs) {
        Backlog.Line line = guard.run(each.shard(), () -> each.lineFor(peer, offer, which));
        boolean earlier = line != null && (best == null || each.deadlineMs(line) < best.deadlineMs);
        best = line != null && earlier ? new Bid(each, line, each.deadlineMs(line)) : best;
      }
    }
    return best;
  }

  /** Payers that an offer has missed this often are old news, and any taker will then do. */
  private Takers.@Nullable Taker earlierTaker(
      @Nullable Bid bid, Member peer, Offer offer, Predicate<Shape> which) {
    if (offer.hops() >= (bid != null && Deadlines.pays(bid.deadlineMs) ? 1 : 2) * MAX_HOPS) {
      return null;
    }
    float afterMs = offer.hops() < MAX_HOPS ? Float.NEGATIVE_INFINITY : 0;
    float upToMs = bid == null ? Float.MAX_VALUE : Deadlines.toBeat(bid.deadlineMs);
    Predicate<Shape> fits = shape -> offer.holds(shape, peer) && which.test(shape);
    Takers.Taker best = offer.hops() < MAX_HOPS ? urgent.first(fits, upToMs, loop.nowMs()) : null;
    if (best != null) {
      return best;
    }
    for (Shape shape : takers().shapes()) {
      if (fits.test(shape)) {
        boolean borrowable = offer.free() && shape.slotsOn(peer) <= 2 * offer.slots();
        Takers.Taker taker =
            takers().draw(shape, afterMs, borrowable ? upToMs : Math.min(0, upToMs), random);
        best = taker != null && (best == null || taker.deadlineMs < best.deadlineMs) ? taker : best;
      }
    }
    return best;
  }

  /** Sends tasks to peers that have not asked: to free slots, or to start beside borrowers. */
  private void push(Predicate<Backlog.Line> which) {
    if (waiting.size() > 1 && !load.full()) {
      waiting.sort(Comparator.comparingDouble(ScheduledPart::deadlineMs));
    }
    for (ScheduledPart lanePart : waiting) {
      boolean pushed = true;
      while (pushed) {
        pushed =
            requireNonNullElse(guard.run(lanePart.shard(), () -> pushOne(lanePart, which)), false);
      }
    }
  }

  private boolean pushOne(ScheduledPart lanePart, Predicate<Backlog.Line> which) {
    for (Backlog.Line line : lanePart.lines()) {
      if (lanePart.gathersForPassed(line) && which.test(line) && gather(lanePart, line)) {
        return true;
      }
      boolean mayCall = lanePart.mayCall(line);
      // On a full pool every lane would pounce on each vacancy, so offers fill those.
      if ((load.full() && !mayCall) || !lanePart.mayPush(line) || !which.test(line)) {
        continue;
      }
      if (!mayCall && lanePart.defersMs(line) > 0) {
        againInMs = Math.max(againInMs, lanePart.defersMs(line));
        continue;
      }
      boolean gathers = mayCall && lanePart.gathersFor(line);
      if (gathers ? gather(lanePart, line) : send(lanePart, line, mayCall)) {
        return true;
      }
    }
    return false;
  }

  private boolean send(ScheduledPart lanePart, Backlog.Line line, boolean mayCall) {
    boolean nearFirst = mayCall && load.full() && line.near();
    Member peer = nearFirst ? null : placement().vacancyFor(lanePart, line);
    // A task cannot move, so it slows nobody while there may be free slots elsewhere.
    boolean calls = mayCall && (peer == null || load.full());
    peer = peer == null && mayCall ? placement().peerFor(lanePart, line) : peer;
    if (peer != null) {
      Urgency calling = lanePart.refusals.insisting() ? Urgency.INSISTS : Urgency.CALLS;
      lanePart.grant(line, peer, Offer.NONE, calls ? calling : lanePart.urgency(line, peer));
    }
    return peer != null;
  }

  private boolean gather(ScheduledPart lanePart, Backlog.Line line) {
    PeerId before = lanePart.refusals.gatheringAt();
    int place = before == null ? -1 : ring.placeOf(before);
    Member peer =
        place >= 0 && lanePart.mayStart(line, ring.at(place))
            ? ring.at(place)
            : placement().peerFor(lanePart, line);
    if (peer != null) {
      lanePart.refusals.gathers(peer.id());
      lanePart.grant(line, peer, Offer.NONE, Urgency.GATHERS);
    }
    return peer != null;
  }

  private Placement placement() {
    if (placement == null) {
      placement = new Placement(ring, vacancies, load.dues());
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
