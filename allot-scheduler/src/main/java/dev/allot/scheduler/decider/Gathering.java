package dev.allot.scheduler.decider;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.env.PeerId;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.decider.RoomSearch.Quote;
import dev.allot.task.Bid;
import dev.allot.task.Clearance;
import dev.allot.task.Occupancy;
import dev.allot.task.Offer;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Urgency;
import dev.allot.task.WorkerMessage;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * Finds room for a lane's next gang of one shape. It reserves as many peers as the gang has
 * members, or none, and grants them once all say that they are clear and reserved for it. Peers
 * rank gangs by age, so of two that want the same peers the older gets them all.
 */
final class Gathering {
  /** Beyond those that it has reserved. A larger pool is seen a part at a time. */
  private static final int PEERS_ASKED = 128;

  /** So many more for each member, so that it sees enough of one zone. */
  private static final int ASKED_FOR_A_MEMBER = 6;

  private static final long ASK_EVERY_MS = 400;

  /**
   * So long after its turn has come, or its last grant, it mostly asks only the peers that it has
   * reserved.
   */
  private static final long LOOK_AROUND_MS = 2_000;

  private static final long LOOK_AGAIN_MS = 50;

  /** A silent peer holds a round up for this long, and one that it needs for the longer time. */
  private static final long PRICES_AWAITED_MS = 250;

  private static final long NEEDED_PRICES_AWAITED_MS = 2_000;

  /** Its turn outlasts a change of its shard's owner. Its peers forget it about then too. */
  private static final long TURN_KEPT_MS = 5_000;

  /** The members of a gang that ends, or is granted, do so within this time. */
  private static final long SETTLES_MS = 1_000;

  /** A lane that is further ahead leaves the peers of its last gang to others. */
  private static final double KEEPS_AHEAD_MS = 7_000;

  /** A peer that is not clear costs this much, and the time that it should take. */
  private static final double WAITING_COSTS_MS = 10_000;

  /** One that only a gang of its own lane can clear. */
  private static final double OWN_GANG_MS = 3_600_000;

  /** To move on a guess would throw away the room that it has gathered. */
  private static final double RESERVED_COUNTS = 0.3;

  /** It gathers in one zone unless that takes twice as long, and this much more. */
  private static final double ZONE_WORTH_MS = 60_000;

  /** Its place among gangs, by the pool's date. */
  long sinceMs;

  /** Tasks that came before its reservations are in its way, so it gains nothing by impatience. */
  boolean awaitsEarlierTasks;

  /** Tasks that end sooner may use its other peers, at no cost to it. */
  long clearsInMs;

  private final ShapeQueue queue;
  private final Set<PeerId> unanswered = new HashSet<>();
  private final List<Quote> quotes = new ArrayList<>();
  private long round;
  private boolean open;
  private boolean looksAround;
  private boolean confirming;
  private long lookAroundAtMs = Long.MIN_VALUE;
  private long eagerUntilMs = Long.MIN_VALUE;
  private long askedAtMs;
  private long askAtMs = Long.MIN_VALUE;
  private int step;
  private boolean hasTurn;
  private long couldStartAtMs;
  private long keepsUntilMs = Long.MIN_VALUE;
  private long grantedSinceMs;
  private long grantArrivesAtMs = Long.MIN_VALUE;
  private double idleSlots;
  private long idleCountedAtMs;

  Gathering(ShapeQueue queue) {
    this.queue = queue;
  }

  /** Once it is owed a start it stays so, or a dip in its lane's lag would undo the gathering. */
  boolean hasTurn() {
    return hasTurn;
  }

  void hear(Member peer, OwnerMessage.Price price) {
    if (open && price.round() == round && unanswered.remove(peer.id())) {
      quotes.add(new Quote(peer, price));
    }
  }

  /** Answers whether it takes the room that a member has freed, for its lane's next gang. */
  boolean keeps(Decider lane, Member peer, Offer.Terms terms) {
    LaneAccount account = lane.order.account;
    if (queue.claimed == 0 && lane.loop.nowMs() >= keepsUntilMs) {
      return false;
    }
    if (!queue.shape.fits(peer)
        || queue.shape.slotsOn(peer) != terms.keptSlots()
        || terms.occupancy().reserved() != null
        || (!account.modest && account.behindMs() < -KEEPS_AHEAD_MS)) {
      return false;
    }
    keepsUntilMs = lane.loop.nowMs() + SETTLES_MS;
    lookAroundNow();
    queue.search.reserved.add(peer.id());
    dateIfNew(lane);
    lane.peer.mail.tell(peer.id(), new WorkerMessage.Reserve(lane.order.bid(queue), true));
    return true;
  }

  void advance(Decider lane) {
    long nowMs = lane.loop.nowMs();
    lane.order.account.forfeit(idleSlots * (double) (nowMs - idleCountedAtMs));
    idleCountedAtMs = nowMs;
    if (!lane.order.mayStart(queue)) {
      open = false;
      idleSlots = 0;
      if (nowMs - couldStartAtMs > TURN_KEPT_MS && nowMs >= keepsUntilMs) {
        hasTurn = false;
        queue.search.reset();
        lane.reserve(queue, List.of());
      }
      return;
    }
    couldStartAtMs = nowMs;
    if (!hasTurn && lane.order.owed(queue)) {
      dateIfNew(lane);
      hasTurn = true;
      eagerUntilMs = nowMs + LOOK_AROUND_MS;
      lookAroundNow();
    }
    if (open && answered(nowMs)) {
      open = false;
      choose(lane);
    }
    if (open || nowMs < askAtMs || !lane.order.mayStart(queue)) {
      return;
    }
    if (nowMs >= lookAroundAtMs) {
      lookAroundAtMs = nowMs + (nowMs < eagerUntilMs ? 0 : LOOK_AROUND_MS);
      ask(lane, candidates(lane.pool));
      looksAround = true;
    } else if (queue.search.reserves()) {
      ask(lane, queue.search.reserved);
    }
  }

  private void lookAroundNow() {
    askAtMs = Long.MIN_VALUE;
    lookAroundAtMs = Long.MIN_VALUE;
  }

  private void dateIfNew(Decider lane) {
    sinceMs = hasTurn ? sinceMs : Math.max(lane.loop.wallMs(), grantedSinceMs + 1);
  }

  private boolean answered(long nowMs) {
    boolean needsMore =
        quotes.size() < queue.shape.members()
            || !Collections.disjoint(unanswered, queue.search.reserved);
    return unanswered.isEmpty()
        || nowMs - askedAtMs >= (needsMore ? NEEDED_PRICES_AWAITED_MS : PRICES_AWAITED_MS);
  }

  /** Those that it has reserved, some that have free slots, and the next along the ring. */
  private Set<PeerId> candidates(PoolPicture pool) {
    Ring ring = pool.ring();
    Set<PeerId> asked = new LinkedHashSet<>(queue.search.reserved);
    asked.removeIf(peer -> pool.peer(peer) == null);
    int place = (ring.after(queue.point) + step) % ring.size();
    BitSet places = queue.fit.places();
    int most = PEERS_ASKED + ASKED_FOR_A_MEMBER * queue.shape.members();
    if (queue.fit.peers() > most) {
      for (int from = place, left = PEERS_ASKED; left > 0; left--) {
        Member vacant =
            pool.vacancies().find(from, queue.shape, peer -> !asked.contains(peer.id()));
        if (vacant == null) {
          break;
        }
        asked.add(vacant.id());
        from = ring.placeOf(vacant.id());
      }
    }
    for (int left = Math.min(most, queue.fit.peers()); left > 0; left--) {
      int next = places.nextSetBit(place) < 0 ? places.nextSetBit(0) : places.nextSetBit(place);
      asked.add(ring.at(next).id());
      step = (step + Math.floorMod(next - place, ring.size()) + 1) % ring.size();
      place = (next + 1) % ring.size();
    }
    return asked;
  }

  private void ask(Decider lane, Collection<PeerId> peers) {
    round = lane.peer.nextSerial();
    open = true;
    looksAround = false;
    confirming = false;
    askedAtMs = lane.loop.nowMs();
    askAtMs = askedAtMs + ASK_EVERY_MS;
    quotes.clear();
    unanswered.clear();
    unanswered.addAll(peers);
    var question = new WorkerMessage.AskPrice(round, lane.order.bid(queue));
    peers.forEach(peer -> lane.peer.mail.tell(peer, question));
  }

  private void choose(Decider lane) {
    long nowMs = lane.loop.nowMs();
    boolean grantsOnTheirWay =
        quotes.removeIf(
            quote -> nowMs < grantArrivesAtMs && reservedSince(lane, quote) <= grantedSinceMs);
    // It takes over what an earlier decider has gathered, with its place.
    quotes.forEach(quote -> sinceMs = Math.min(sinceMs, reservedSince(lane, quote)));
    Bid bid = lane.order.bid(queue);
    long mostSlots = lane.order.roomInLimits(queue) / queue.shape.members();
    List<Quote> usable =
        quotes.stream()
            .filter(
                quote ->
                    lane.pool.peer(quote.peer().id()) != null
                        && queue.shape.slotsOn(quote.peer()) <= mostSlots)
            .filter(quote -> mayHave(bid, quote) && (hasTurn || isFree(quote)))
            .filter(quote -> !lane.avoids(queue, quote.peer().id()))
            .toList();
    List<Quote> chosen = best(lane, bid, usable);
    List<PeerId> peers = chosen.stream().map(quote -> quote.peer().id()).toList();
    List<Quote> blocked = chosen.stream().filter(quote -> !isClear(quote)).toList();
    boolean clear = !chosen.isEmpty() && blocked.isEmpty();
    awaitsEarlierTasks = blocked.stream().anyMatch(quote -> quote.price().clearsInMs() != 0);
    clearsInMs =
        blocked.stream()
            .map(quote -> quote.price().occupancy().reserved())
            .mapToLong(reserved -> reserved == null ? 0 : reserved.clearsInMs())
            .max()
            .orElse(0);
    boolean best =
        clear && chosen.stream().map(quote -> quote.peer().zone()).distinct().count() == 1;
    if ((grantsOnTheirWay && !best) || (chosen.isEmpty() && !looksAround)) {
      // It has not seen all that it could have.
      lookAroundNow();
      askAtMs = nowMs + LOOK_AGAIN_MS;
      lane.peer.decideAgain(lane, LOOK_AGAIN_MS);
      return;
    }
    idleSlots =
        clear || !lane.pool.full()
            ? 0
            : chosen.stream().mapToDouble(quote -> quote.price().occupancy().idleSlots()).sum();
    if (clear && chosen.stream().allMatch(quote -> reservedSince(lane, quote) != Long.MAX_VALUE)) {
      grant(lane, chosen, peers);
      return;
    }
    if (!clear && hasTurn) {
      queue.search.failed(List.of(), Decider.commonObstacle(queue, blocked), nowMs);
    }
    if (chosen.isEmpty() && nowMs < keepsUntilMs) {
      return;
    }
    dateIfNew(lane);
    lane.reserve(queue, peers);
    if (clear && !confirming) {
      ask(lane, peers);
      confirming = true;
    } else if (!blocked.isEmpty()) {
      lane.evictor.clearAll(queue, blocked);
    }
  }

  /** Each peer drops its reservation when the member comes. */
  private void grant(Decider lane, List<Quote> chosen, List<PeerId> peers) {
    lane.reserve(queue, peers);
    lane.grant(queue, chosen.stream().map(Quote::peer).toList(), Offer.NONE, Urgency.INSISTS, -1);
    hasTurn = false;
    grantedSinceMs = sinceMs;
    grantArrivesAtMs = lane.loop.nowMs() + SETTLES_MS;
    eagerUntilMs = lane.loop.nowMs() + LOOK_AROUND_MS;
    keepsUntilMs = Long.MIN_VALUE;
    lookAroundNow();
    dateIfNew(lane);
  }

  /** {@link Long#MAX_VALUE} unless the peer is reserved for such a gang of this lane. */
  private long reservedSince(Decider lane, Quote quote) {
    Occupancy.Reserved reserved = quote.price().occupancy().reserved();
    return reserved != null
            && reserved.bid().lane() == lane.lane
            && reserved.bid().shape().equals(queue.shape)
        ? requireNonNullElse(reserved.bid().sinceMs(), Long.MAX_VALUE)
        : Long.MAX_VALUE;
  }

  private static boolean mayHave(Bid bid, Quote quote) {
    Occupancy.Reserved reserved = quote.price().occupancy().reserved();
    return reserved == null || reserved.isFor(bid) || bid.overrules(reserved.bid());
  }

  private static boolean isClear(Quote quote) {
    return quote.price().obstacle() == null;
  }

  private boolean isFree(Quote quote) {
    return isClear(quote) && quote.price().freeSlots() >= queue.shape.slotsOn(quote.peer());
  }

  /** Empty if there are too few. They lie in one zone, unless only several have room. */
  private List<Quote> best(Decider lane, Bid bid, List<Quote> usable) {
    int members = queue.shape.members();
    if (usable.size() < members) {
      return List.of();
    }
    BitSet needed = lane.pool.dues().neededByOthers(queue.shape);
    Map<PeerId, Double> costs = new HashMap<>();
    usable.forEach(quote -> costs.put(quote.peer().id(), costOf(lane, bid, quote, needed)));
    ToDoubleFunction<Quote> cost = quote -> requireNonNull(costs.get(quote.peer().id()));
    List<Quote> sorted = usable.stream().sorted(Comparator.comparingDouble(cost)).toList();
    List<Quote> anywhere = sorted.subList(0, members);
    Map<String, List<Quote>> zones = new HashMap<>();
    for (Quote quote : sorted) {
      List<Quote> zone = zones.computeIfAbsent(quote.peer().zone(), _ -> new ArrayList<>());
      zone.add(quote);
      if (zone.size() == members) {
        Quote last = anywhere.getLast();
        boolean worthIt =
            isClear(quote)
                || (!isClear(last)
                    && cost.applyAsDouble(quote) <= 2 * cost.applyAsDouble(last) + ZONE_WORTH_MS);
        return worthIt ? zone : anywhere;
      }
    }
    return anywhere;
  }

  /** In milliseconds of waiting. Every peer that is clear costs less than any that is not. */
  private double costOf(Decider lane, Bid bid, Quote quote, BitSet needed) {
    Member peer = quote.peer();
    boolean scarce =
        needed.get(lane.pool.ring().placeOf(peer.id()))
            || lane.pool.ring().wastedOn(queue.shape, peer);
    boolean reserved = reservedSince(lane, quote) != Long.MAX_VALUE;
    if (isClear(quote)) {
      int slots = queue.shape.slotsOn(peer);
      double slowed = (double) Math.clamp(slots - quote.price().freeSlots(), 0, slots) / slots;
      return (scarce ? 4 : 0)
          + 2 * slowed
          + (lane.pool.slowWorkers().has(peer.id()) ? 1 : 0)
          + (reserved ? 0 : 0.5);
    }
    Clearance clearance = quote.price().clearance();
    boolean evictable =
        clearance != null
            && lane.evictor.looks(queue)
            && clearance.candidates().stream()
                    .filter(run -> run.victim().lane() != lane.lane)
                    .map(Clearance.Candidate::frees)
                    .reduce(clearance.coming(), Clearance.Space::plus)
                    .holds(bid, peer)
                > 0;
    double waitMs =
        quote.price().clearsInMs() < 0 ? OWN_GANG_MS : (double) quote.price().clearsInMs();
    // Of peers that evictions can clear, those with the youngest tasks lose the least.
    waitMs = evictable ? waitMs / 100 : waitMs;
    double costMs = WAITING_COSTS_MS + (scarce ? 4 * waitMs : waitMs);
    return reserved ? RESERVED_COUNTS * costMs : costMs;
  }
}
