package dev.allot.scheduler.decider;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.scheduler.Scarcity;
import dev.allot.task.Bid;
import dev.allot.task.Offer;
import dev.allot.task.OwnerMessage;
import dev.allot.task.WorkerMessage;
import dev.allot.view.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The deciders on one peer, and its part in carrying offers to the earliest bid that fits. */
public final class Deciders {
  /** An offer that has visited so many lanes in vain goes to the next that can use it at all. */
  private static final int MOST_HOPS = 4;

  /** Passing an offer on takes time, and news of other lanes is late. */
  private static final float MARGIN_MS = 300;

  private static final int LANES_IN_STEP = 16;

  final DeciderMail mail;
  final AskingTurns turns = new AskingTurns();

  private final PeerId self;
  private final PoolPicture pool;
  private final Loop loop;
  private final RandomGenerator random;
  private final Runnable scheduleRound;
  private final Map<Integer, Decider> lanes = new TreeMap<>();
  private final Map<Integer, CapFamily> families = new HashMap<>();
  private final Set<Decider> changed = new LinkedHashSet<>();
  private final BidBook bids = new BidBook();

  /** The latest offer of each worker that was declined as no lane wanted offers. */
  private final Map<PeerId, Long> unbid = new LinkedHashMap<>();

  /** The gossip from which the book has each lane's bids, unless it has had later ones. */
  private final Map<Integer, LaneReport> booked = new HashMap<>();

  /** Those that have yet to take part in the present tick. */
  private final Deque<Decider> due = new ArrayDeque<>();

  private boolean ticking;
  private Rest rest = Rest.NONE;
  private @Nullable DeciderRing groupedBy;
  private long ticks;
  private long serial;
  private long slotsInTick;

  public Deciders(
      PeerId self,
      Loop loop,
      RandomGenerator random,
      PoolPicture pool,
      DeciderMail mail,
      Runnable scheduleRound) {
    this.self = self;
    this.loop = loop;
    this.random = random;
    this.pool = pool;
    this.mail = mail;
    this.scheduleRound = scheduleRound;
  }

  /** Call it when the picture has a new view. */
  public void viewChanged(BiPredicate<PeerId, Integer> serves) {
    keepOnly(decider -> decidesFor(decider.lane) && !outdated(decider));
    unbid.keySet().removeIf(worker -> pool.peer(worker) == null);
    for (Decider decider : lanes.values()) {
      for (PartState part : decider.order.tally.parts.values()) {
        part.doubted |= !serves.test(part.owner, part.shard);
      }
    }
  }

  private boolean decidesFor(int lane) {
    return self.equals(pool.deciders().of(lane));
  }

  /** Another peer may have decided meanwhile, and the lane would earn for that time twice. */
  private boolean outdated(Decider decider) {
    return decider.order.tally.allSilent(loop.nowMs());
  }

  /** Deciders store nothing, so they can begin anew from their shards' next reports. */
  public void forgetAll() {
    keepOnly(_ -> false);
  }

  /** Call it when the picture has new gossip. */
  @SuppressWarnings("ReferenceEquality") // A report that still stands is the same object.
  public void gossipHeard() {
    if (pool.reports().size() < 2 * Rest.LANES_IN_TICK) {
      booked.clear();
    }
    booked.values().removeIf(report -> pool.of(report.lane()) != report);
    bids.keepOnly(booked.keySet());
    for (LaneReport report : pool.reports()) {
      if (booked.putIfAbsent(report.lane(), report) == null) {
        bids.replace(report.lane(), report.bids());
      }
    }
    if (wantsOffers()) {
      // Told that tasks wait, they offer their slots again at once.
      unbid.forEach(
          (worker, offer) -> mail.tell(worker, new WorkerMessage.Declined(offer, 0, true)));
      unbid.clear();
    }
  }

  /** A shard may know of the view that makes this peer its decider a moment before it does. */
  public void hear(PeerId owner, PartReport report) {
    if (pool.deciders().of(report.lane()) == null) {
      return;
    }
    if (!decidesFor(report.lane())) {
      keepOnly(other -> other.lane != report.lane() || !outdated(other));
    }
    Decider decider = lanes.get(report.lane());
    if (decider == null) {
      decider = new Decider(report.lane(), this, pool, loop);
      lanes.put(decider.lane, decider);
      familyOf(decider.lane).add(decider);
    }
    decider.hear(owner, report);
    if (!rest.any() || !decider.rests()) {
      changed.addAll(familyOf(decider.lane).findContenders());
    }
  }

  public void hear(PeerId worker, OwnerMessage.Price price) {
    Decider decider = lanes.get(price.lane());
    Member member = pool.peer(worker);
    if (decider != null && member != null) {
      decider.hear(member, price);
      changed.add(decider);
    }
  }

  /** Lets each lane with news decide. */
  public void round() {
    for (Decider decider : changed) {
      decider.decide();
    }
    changed.clear();
  }

  /** That of its small lanes, as of the last tick. */
  public Rest rest() {
    return rest;
  }

  /** Does a little of the coming {@link #tick} ahead of it. Answers whether more is left. */
  public boolean tickSome() {
    tick(LANES_IN_STEP);
    return !due.isEmpty();
  }

  private void beginTick() {
    ticking = true;
    pool.handedOut(slotsInTick);
    slotsInTick = 0;
    ticks++;
    rest = Rest.among(lanes.size());
    for (Decider decider : lanes.values()) {
      if ((decider.lane + ticks) % rest.ticks() == 0 || !decider.rests()) {
        due.add(decider);
      }
    }
  }

  private void tick(int most) {
    if (!ticking) {
      beginTick();
    }
    List<Decider> awake = new ArrayList<>();
    Set<Decider> silent = new HashSet<>();
    for (int left = most; left > 0 && !due.isEmpty(); left--) {
      Decider decider = due.remove();
      if (lanes.get(decider.lane) == decider) {
        (decider.tick() ? awake : silent).add(decider);
      }
    }
    if (most == Integer.MAX_VALUE || !silent.isEmpty()) {
      keepOnly(decider -> !silent.contains(decider));
    }
    for (Decider decider : awake) {
      changed.add(decider);
      decider.gossip = decider.report();
      decider.gossipTick = ticks;
    }
  }

  /** Gives what there is to gossip, which leaves out the lanes that {@link #rest}. */
  public List<LaneReport> tick() {
    tick(Integer.MAX_VALUE);
    ticking = false;
    turns.tick().stream().filter(lanes::containsKey).map(lanes::get).forEach(changed::add);
    List<LaneReport> reports = new ArrayList<>();
    for (Decider decider : lanes.values()) {
      // An owner may miss one report of a peer, so each lane's word is in two.
      if (decider.gossipTick > 0 && ticks - decider.gossipTick <= 1) {
        reports.add(decider.gossip);
      }
    }
    return reports;
  }

  /** Whether a shard should leave this room to a lane that finds no other. */
  public boolean wantedByBlocked(Offer offer, Member worker) {
    bids.hint(offer.terms().waiter());
    return bids.firstBlocked(bid -> fits(bid, offer, worker)) != null;
  }

  /**
   * Takes an offer that its worker has sent to this peer.
   *
   * @param shard the one whose task freed the room, or a negative number
   */
  public void offered(Offer offer, int shard) {
    slotsInTick += offer.slots();
    int freedBy = offer.terms().freedBy();
    // Only its decider knows yet that the lane has a task less.
    PeerId decider = freedBy < 0 ? null : pool.deciders().of(freedBy);
    PassedOffer passed = new PassedOffer(freedBy, shard, offer, List.of());
    if (decider == null) {
      place(passed);
    } else {
      mail.pass(decider, passed);
    }
  }

  /** Gives the room to the earliest deadlines here, and passes the rest to the next. */
  public void place(PassedOffer passed) {
    Offer offer = passed.offer();
    Member worker = pool.peer(offer.worker());
    Offer.Terms terms = offer.terms();
    Map<Integer, List<Bid>> fresh = new LinkedHashMap<>();
    bids.hint(terms.waiter());
    Set<Integer> spent = new HashSet<>();
    for (PassedOffer.LaneBids each : passed.fresh()) {
      note(fresh, each.lane(), each.bids());
      if (each.declined()) {
        spent.add(each.lane());
      }
    }
    Decider visited = passed.lane() < 0 ? null : visit(passed.lane(), fresh);
    if (worker != null && visited != null && offer.hops() == 0 && terms.freedBy() == visited.lane) {
      offer = visited.keep(worker, offer, passed.shard());
      visit(visited.lane, fresh);
    }
    while (worker != null && offer.slots() > 0) {
      Offer left = offer;
      Predicate<Bid> fits = suits(left, worker, bid -> !spent.contains(bid.lane()));
      // Others can slow tasks anywhere, so a crowded peer's room travels only to blocked lanes.
      Bid first =
          left.free() ? bids.first(fits, pool.slotsMeanwhile(), random) : bids.firstBlocked(fits);
      Bid own = visited == null ? null : visited.bidFor(left, worker, fits);
      if (visited != null && own == null) {
        spent.add(visited.lane);
        visited = null;
        continue;
      }
      if (visited != null
          && own != null
          && (first == null || left.hops() >= MOST_HOPS || goesBefore(own, first))) {
        offer = visited.take(own, worker, left, passed.shard());
        visit(visited.lane, fresh);
        continue;
      }
      PeerId next = first == null ? null : pool.deciders().of(first.lane());
      if (first == null || next == null || left.hops() >= 2 * MOST_HOPS) {
        break;
      } else if (!next.equals(self)) {
        List<PassedOffer.LaneBids> news = new ArrayList<>();
        fresh.forEach(
            (lane, its) -> news.add(new PassedOffer.LaneBids(lane, its, spent.contains(lane))));
        mail.pass(
            next, new PassedOffer(first.lane(), passed.shard(), left.passedOn(left.slots()), news));
        return;
      } else {
        visited = visit(first.lane(), fresh);
      }
    }
    if (offer.slots() > 0) {
      boolean wanted = wantsOffers();
      if (!wanted && worker != null) {
        unbid.put(offer.worker(), offer.serial());
      }
      mail.tell(offer.worker(), new WorkerMessage.Declined(offer.serial(), offer.slots(), wanted));
    }
  }

  /** In a large pool, thousands of idle workers would answer the bid of a single task. */
  private boolean wantsOffers() {
    return pool.linked() == null ? !bids.isEmpty() : bids.anyInEarnest();
  }

  long nextSerial() {
    return ++serial;
  }

  void decideAgain(Decider decider, long afterMs) {
    loop.afterMs(
        afterMs,
        () -> {
          if (lanes.get(decider.lane) == decider) {
            changed.add(decider);
            scheduleRound.run();
          }
        });
  }

  private static boolean goesBefore(Bid own, Bid first) {
    boolean plain = own.owed() && !own.guaranteed() && !first.blocked() && !first.modest();
    return own.lane() == first.lane()
        || plain
        || own.deadlineMs() <= first.deadlineMs() + MARGIN_MS;
  }

  /** A peer that has something scarce goes first to the tasks that need it. */
  private Predicate<Bid> suits(Offer offer, Member worker, Predicate<Bid> also) {
    int place = pool.ring().placeOf(worker.id());
    Scarcity.Division dues = pool.dues();
    Predicate<Bid> fits = takers(offer, worker, also);
    if (!dues.contested(place)) {
      return fits;
    }
    Predicate<Bid> needs = fits.and(bid -> dues.prefers(bid.shape(), place));
    if (bids.first(needs, 0, random) != null) {
      return needs;
    }
    // Its slots are free for a moment whenever they change hands.
    Offer.Terms terms = offer.terms();
    return fits.and(
        bid ->
            terms.freedBy() < 0
                ? !pool.keptFrom(bid, place, terms.idleMs())
                : !dues.excludes(bid.shape(), place));
  }

  /** Slots that no task fits whole go to a wider one, which is slowed. */
  private Predicate<Bid> takers(Offer offer, Member worker, Predicate<Bid> also) {
    Offer.Terms terms = offer.terms();
    Predicate<Bid> whole = also.and(bid -> fits(bid, offer, worker) && mayBreakUp(bid, terms));
    boolean leftOver =
        offer.free()
            && terms.freedBy() < 0
            && terms.occupancy().reserved() == null
            && bids.first(whole, 0, random) == null;
    return leftOver
        ? also.and(bid -> !bid.guaranteed() && Decider.holds(offer, bid, worker))
        : whole;
  }

  /**
   * A wide task's room is offered again in a moment, by when its lane may have sent the next. A
   * backlog has that already, and would so keep all that it had borrowed from other borrowers.
   */
  private boolean mayBreakUp(Bid bid, Offer.Terms terms) {
    return terms.keptSlots() == 0
        || bid.blocked()
        || (bid.width() >= terms.keptSlots()
            && (bid.owed() || bid.lane() == terms.freedBy() || pool.backlogged(terms.freedBy())));
  }

  private static boolean fits(Bid bid, Offer offer, Member worker) {
    return Decider.holds(offer, bid, worker)
        && (bid.shape().slotsOn(worker) <= offer.slots() || !offer.free())
        && offer.terms().occupancy().admits(bid, worker);
  }

  /** Puts the exact bids of a lane, and of those that share a cap with it, in the book. */
  private @Nullable Decider visit(int lane, Map<Integer, List<Bid>> fresh) {
    note(fresh, lane, List.of());
    List<Decider> family = familyOf(lane).findContenders();
    family.forEach(each -> each.order.count());
    family.forEach(each -> note(fresh, each.lane, each.order.bids()));
    changed.addAll(family);
    return lanes.get(lane);
  }

  private void note(Map<Integer, List<Bid>> fresh, int lane, List<Bid> its) {
    fresh.put(lane, its);
    bids.replace(lane, its);
  }

  CapFamily familyOf(int lane) {
    return families.computeIfAbsent(pool.deciders().familyOf(lane), _ -> new CapFamily(pool));
  }

  private void keepOnly(Predicate<Decider> which) {
    if (lanes.values().removeIf(which.negate()) || groupedBy != pool.deciders()) {
      groupedBy = pool.deciders();
      changed.removeIf(decider -> lanes.get(decider.lane) != decider);

      families.clear();
      lanes.values().forEach(decider -> familyOf(decider.lane).add(decider));
    }
    families.values().forEach(CapFamily::findContenders);
  }
}
