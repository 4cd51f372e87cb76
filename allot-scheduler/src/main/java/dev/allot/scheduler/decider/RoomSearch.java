package dev.allot.scheduler.decider;

import dev.allot.env.PeerId;
import dev.allot.scheduler.Ring;
import dev.allot.task.Obstacle;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Shape;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A decider's search for room for one shape. It asks a few peers along the ring for their prices,
 * and remembers those that gather room for it.
 */
final class RoomSearch {
  private static final int PEERS_ASKED = 8;
  private static final int VACANCIES_ASKED = 3;

  /** It asks so many times on end, and then once more in each tick. */
  private static final int ROUNDS_AT_ONCE = 4;

  /** The peers that keep room for it. */
  final Set<PeerId> reserved = new LinkedHashSet<>();

  long reservingSinceMs;
  long renewedAtMs;

  /** Until then it is owed the room that one of its tasks has freed. */
  long keptUntilMs;

  private final Set<PeerId> unanswered = new HashSet<>();
  private final Map<PeerId, Quote> inVain = new LinkedHashMap<>();
  private List<Quote> quotes = new ArrayList<>();
  private long round;
  private long askedAtMs;
  private boolean open;
  private int step;
  private int seen;
  private int roundsInVain;
  private @Nullable Obstacle obstacle;
  private long blockedSinceMs;

  record Quote(Member peer, OwnerMessage.Price price) {
    /** What is left once such a task has started; null unless another surely fits. */
    @Nullable Quote less(Shape shape) {
      int slots = shape.slotsOn(peer);
      int free = price.freeSlots() - slots;
      return free < slots || !shape.devices().isEmpty()
          ? null
          : new Quote(
              peer,
              new OwnerMessage.Price(
                  price.lane(), price.round(), null, free, 0, price.occupancy(), null));
    }
  }

  boolean reserves() {
    return !reserved.isEmpty();
  }

  /** Whether it awaits prices, and has not been turned away yet. */
  boolean hopeful() {
    return open && obstacle == null;
  }

  boolean idle() {
    return !open && obstacle == null && !reserves();
  }

  boolean mayAsk(Ring.Fit fit) {
    return !open && roundsInVain < ROUNDS_AT_ONCE && seen < fit.peers();
  }

  /** Whether it has asked all the peers that it will ask for now. */
  boolean exhausted(Ring.Fit fit) {
    return seen >= fit.peers() || roundsInVain >= ROUNDS_AT_ONCE - 1;
  }

  /** Begins a round, and answers the peers to ask. {@code slow} ones would hold the round up. */
  Set<PeerId> begin(
      long serial,
      ShapeQueue queue,
      PoolPicture pool,
      Predicate<PeerId> wanted,
      Predicate<PeerId> slow,
      long nowMs) {
    Ring ring = pool.ring();
    Set<PeerId> asked = new LinkedHashSet<>(reserved);
    int first = ring.after(queue.point);
    for (int count = 0; count < VACANCIES_ASKED && queue.fit.peers() > PEERS_ASKED; count++) {
      Predicate<Member> open = peer -> !asked.contains(peer.id()) && wanted.test(peer.id());
      Member vacant =
          pool.vacancies().find(first, queue.shape, open.and(peer -> !slow.test(peer.id())));
      if (vacant == null && count == 0 && !pool.full()) {
        vacant = pool.vacancies().find(first, queue.shape, open);
      }
      if (vacant != null) {
        asked.add(vacant.id());
      }
    }
    BitSet places = queue.fit.places();
    int place = (first + step) % ring.size();
    int skips = queue.fit.peers() / 2 - PEERS_ASKED;
    for (int count = Math.min(PEERS_ASKED, queue.fit.peers()); count > 0; count--) {
      int next = places.nextSetBit(place) < 0 ? places.nextSetBit(0) : places.nextSetBit(place);
      step += Math.floorMod(next - place, ring.size()) + 1;
      place = (next + 1) % ring.size();
      if (slow.test(ring.at(next).id()) && skips-- > 0) {
        count++;
        continue;
      }
      seen++;
      if (wanted.test(ring.at(next).id())) {
        asked.add(ring.at(next).id());
      }
    }
    step %= ring.size();
    round = serial;
    askedAtMs = nowMs;
    open = true;
    unanswered.clear();
    unanswered.addAll(asked);
    return asked;
  }

  /** Answers whether the price belongs to this round. */
  boolean hear(Member peer, OwnerMessage.Price price) {
    if (!open || price.round() != round || !unanswered.remove(peer.id())) {
      return false;
    }
    quotes.add(new Quote(peer, price));
    return true;
  }

  /**
   * A silent peer holds the others up only for a moment, unless their prices are poor. A round is
   * given up in the end, and soon if most of a full one have answered. Among a few peers, the slow
   * one may have the only room.
   */
  boolean answered(long patienceMs, Predicate<List<Quote>> poor, long nowMs) {
    long waitedMs = nowMs - askedAtMs;
    return open
        && (unanswered.isEmpty()
            || waitedMs >= (quotes.size() > PEERS_ASKED / 2 ? 3 : 20) * patienceMs
            || (waitedMs >= patienceMs && !quotes.isEmpty() && !poor.test(quotes)));
  }

  List<Quote> end() {
    open = false;
    List<Quote> all = quotes;
    quotes = new ArrayList<>();
    return all;
  }

  /** A task has started, or none is owed a start any more. */
  void reset() {
    obstacle = null;
    inVain.clear();
    roundsInVain = 0;
    seen = 0;
  }

  /** Room has come free, which a later shape of its lane must not be the first to ask for. */
  void lookAgain() {
    if (!open) {
      roundsInVain = Math.min(roundsInVain, ROUNDS_AT_ONCE - 1);
      seen = 0;
    }
  }

  /** No peer is in its way, but it starts nothing now. It asks again in the next tick. */
  void rest() {
    reset();
    roundsInVain = ROUNDS_AT_ONCE;
  }

  /** The latest price of each peer that it has asked in vain in this tick. */
  List<Quote> inVain() {
    return List.copyOf(inVain.values());
  }

  void failed(List<Quote> prices, Obstacle cause, long nowMs) {
    prices.forEach(quote -> inVain.put(quote.peer().id(), quote));
    blockedSinceMs = obstacle == null ? nowMs : blockedSinceMs;
    obstacle = cause;
    roundsInVain++;
  }

  /** It looks at more peers if it has yet to choose some to reserve. */
  void tick(boolean chooses) {
    inVain.clear();
    roundsInVain = obstacle == null || chooses ? 0 : ROUNDS_AT_ONCE - 1;
    seen = 0;
  }

  /** Null unless the last round found no room. */
  @Nullable Obstacle obstacle() {
    return obstacle;
  }

  long blockedForMs(long nowMs) {
    return obstacle == null ? 0 : nowMs - blockedSinceMs;
  }
}
