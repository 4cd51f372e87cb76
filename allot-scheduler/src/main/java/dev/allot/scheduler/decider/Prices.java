package dev.allot.scheduler.decider;

import dev.allot.env.PeerId;
import dev.allot.scheduler.Shares;
import dev.allot.task.Bid;
import dev.allot.task.Occupancy;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import dev.allot.view.Member;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Weighs what it would cost other lanes to start a task on a peer. */
final class Prices {
  /** Any free slot is better than slowing a task. */
  private static final double FREE = 1_000;

  private static final double BY_SLOWING = 15;

  /** This is more than a peer's crowding can add to its worth. */
  private static final double LAST_RESORT = 3;

  /** Both are parts of a due. */
  private static final double FAR_WORSE_OFF = 0.5;

  private static final double WELL_SHORT = 0.15;

  /**
   * The logarithm of a peer's crowding is divided by this, so that it counts for about 1 at most.
   */
  private static final double CROWDING_SCALE = 5;

  /** Slowing undoes what a plain task takes, so a peer that others need only seems more crowded. */
  private static final double NEEDED_IF_SLOWING = 0.7;

  /**
   * A reservation moves only to a peer that should clear in this part of the time, and sooner
   * still.
   */
  private static final double MOVES_AT = 0.3;

  private static final double MOVE_COSTS_MS = 10_000;
  private static final double NEEDED_COSTS_MS = 120_000;

  /** Places whose worth differs by less are of one kind. */
  static final double ALIKE = 25;

  /** A peer that others need counts for less than all but a free slot. */
  private static final double NEEDED = 100;

  private final PoolPicture pool;
  private final ShapeQueue queue;
  private final FairOrder order;
  private final LaneAccount account;
  private final Bid bid;
  private final boolean maySlowAny;
  private final BitSet needed;

  Prices(PoolPicture pool, ShapeQueue queue, FairOrder order, Bid bid) {
    this.pool = pool;
    this.queue = queue;
    this.order = order;
    account = order.account;
    maySlowAny = order.maySlowAny(queue);
    this.bid = bid;
    needed = pool.dues().neededByOthers(queue.shape);
  }

  /** The best of these peers; null if none will do. A reserved one is the last resort. */
  RoomSearch.@Nullable Quote best(List<RoomSearch.Quote> quotes) {
    RoomSearch.Quote best = null;
    double top = Double.NEGATIVE_INFINITY;
    for (RoomSearch.Quote quote : quotes) {
      double worth = worth(quote);
      if (worth > top) {
        top = worth;
        best = quote;
      }
    }
    return best;
  }

  /** A worker checks for itself that a slot is still free. */
  Urgency urgency(RoomSearch.Quote quote) {
    boolean plain = free(quote) && quote.price().occupancy().reserved() == null;
    return plain ? Urgency.PAYS : hasChoice() && !stops(quote) ? Urgency.WEIGHED : Urgency.INSISTS;
  }

  /** Whether the best of these would stop other tasks, which a later price may spare. */
  boolean bestStops(List<RoomSearch.Quote> quotes) {
    RoomSearch.Quote best = hasChoice() ? best(quotes) : null;
    return best != null && stops(best);
  }

  /** A wide task may have to fill a peer wherever it goes. */
  private boolean hasChoice() {
    return bid.guaranteed() && !queue.wide();
  }

  private boolean stops(RoomSearch.Quote quote) {
    return !free(quote) && stops(quote.peer(), quote.price().occupancy());
  }

  private static double unguaranteedSlots(Occupancy occupancy) {
    return occupancy.idleSlots()
        + occupancy.slowable().stream().mapToDouble(Occupancy.Tenancy::givenSlots).sum();
  }

  private boolean stops(Member peer, Occupancy occupancy) {
    return bid.guaranteed()
        && unguaranteedSlots(occupancy) < queue.shape.slotsOn(peer) + 0.5
        && !occupancy.slowable().isEmpty();
  }

  private boolean free(RoomSearch.Quote quote) {
    return quote.price().freeSlots() >= queue.shape.slotsOn(quote.peer());
  }

  /**
   * Positive if the task may start beside those on the peer, and the more so the less crowded it
   * is. It may slow only lanes that stay better off than its own.
   */
  double beside(Member peer, Occupancy occupancy) {
    boolean curbs = servesOverserved(occupancy);
    if (!maySlowAny && !curbs) {
      return -1;
    }
    int width = queue.shape.slotsOn(peer);
    long limitMb = queue.shape.limitMb(peer.memoryMb(), peer.slots());
    double least = Math.min(Math.min(account.due, 1) / 2, width);
    // A lane that is far behind takes what it can get, and gains speed as other tasks end.
    int most = account.behindMs() > LaneAccount.BOUND_MS / 2 ? 1 : width;
    double need =
        bid.guaranteed() || (bid.modest() && most == width)
            ? width
            : Math.clamp(Math.min(account.target(), account.due) - account.used(), least, most);
    double level =
        bid.modest()
            ? Double.NEGATIVE_INFINITY
            : account.fill(Math.min(need, account.due) / 2)
                - (queue.fluid() ? 0 : account.starved());
    double supply = occupancy.idleSlots();
    boolean stops = stops(peer, occupancy);
    double harm = stops ? LAST_RESORT * peer.slots() : 0;
    for (Occupancy.Tenancy tenants : occupancy.slowable()) {
      double given = tenants.givenSlots();
      double slowed = Math.max(0, tenants.slots() - given);
      if (tenants.lane() == bid.lane()) {
        if (queue.first && tenants.widest() < width) {
          supply += given;
        } else if (!bid.guaranteed() && slowed >= need) {
          // Where its own tasks are slowed, a lane gains by their speed and not by more of them.
          return -1;
        }
        continue;
      }
      LaneReport other = pool.of(tenants.lane());
      double due = Math.max(pool.due(tenants.lane()), Shares.ROUNDING);
      if (tenants.widest() > width) {
        // Its lane could not start its next task here, and so would lose the whole peer.
        boolean shuts =
            limitMb > tenants.spareMb()
                && other.serving() - tenants.widest() < due - Shares.ROUNDING;
        if (shuts && !bid.brief() && level > other.fill() - FAR_WORSE_OFF) {
          return -1;
        }
        harm += 2 * tenants.widest() + (shuts ? LAST_RESORT * peer.slots() : 0);
      }

      boolean modest = !pool.backlogged(tenants.lane());
      // Its own count may not have this peer's latest speeds yet.
      double fill = Math.max(other.fill(), given / due - other.behindMs() / LaneAccount.REPAID_MS);
      double yields = modest && !bid.guaranteed() ? 0 : (fill - level) * due;
      // A lane that is worse off has the first right to the idle slots, too.
      supply += Math.clamp(yields, -slowed, stops && strands(other, slowed, width) ? 0 : given);
    }
    double worth =
        BY_SLOWING
            + (Math.min(width, occupancy.idleSlots()) - harm) / peer.slots()
            - StrictMath.log(Math.max(Standing.LEAST_WEIGHT, occupancy.crowding()))
                / CROWDING_SCALE;

    // What overserved lanes should give up is often less than a slot.
    need /= queue.fluid() && !bid.modest() && curbs ? 2 : 1;
    return supply >= need - 1e-3 ? Math.max(0.1, worth) : -1;
  }

  boolean servesOverserved(Occupancy occupancy) {
    double given = 0;
    double slots = 0;
    for (Occupancy.Tenancy tenants : occupancy.slowable()) {
      if (tenants.lane() != bid.lane() && pool.of(tenants.lane()).overserved()) {
        given += tenants.givenSlots();
        slots += tenants.slots();
      }
    }
    return Math.min(slots, given + occupancy.idleSlots()) > 2 * Standing.FLOOR;
  }

  /**
   * Whether to stop the other's tasks would cost it what it cannot make up on other peers, for long
   * after the lags have changed. A lane that is well short of its own due may do so all the same.
   */
  private boolean strands(LaneReport other, double slowedHere, int width) {
    boolean makesUp =
        (other.waitingTasks() > 0 && other.obstacle() == null)
            || other.slowed() >= slowedHere + 0.5;
    boolean wellShort =
        account.used() + width <= account.sure
            || account.used() <= account.due / 2
            || account.latelyShort > WELL_SHORT;
    return !queue.slowable && !bid.brief() && !makesUp && !wellShort;
  }

  /**
   * The peers that should clear soonest, of those that no earlier deadline has reserved. Each
   * search adds only its best.
   */
  List<PeerId> toReserve(List<RoomSearch.Quote> quotes, long count) {
    return quotes.stream()
        .filter(quote -> quote.price().obstacle() != null || bid.guaranteed() || reserves(quote))
        .filter(quote -> quote.price().clearsInMs() >= 0 && mayOverrule(quote))
        .filter(quote -> !pool.keptFrom(bid, pool.ring().placeOf(quote.peer().id()), 0))
        .sorted(Comparator.comparingDouble(this::waitMs))
        .limit(Math.min(count, queue.search.reserved.size() + 1L))
        .map(quote -> quote.peer().id())
        .toList();
  }

  private double waitMs(RoomSearch.Quote quote) {
    // To move a reservation on a guess would throw away the room that it has gathered.
    double waitMs = (double) quote.price().clearsInMs();
    double costMs = needed(quote.peer()) ? 4 * waitMs + NEEDED_COSTS_MS : waitMs;
    return reserves(quote) ? MOVES_AT * costMs - MOVE_COSTS_MS : costMs;
  }

  private boolean reserves(RoomSearch.Quote quote) {
    return queue.search.reserved.contains(quote.peer().id());
  }

  double worth(RoomSearch.Quote quote) {
    Occupancy occupancy = quote.price().occupancy();
    boolean admitted = occupancy.admits(bid, quote.peer());
    boolean lastResort = queue.search.exhausted(queue.fit);
    if (quote.price().obstacle() != null
        || order.wouldStaySlowed(queue, bid, unguaranteedSlots(occupancy), occupancy)
        || pool.keptFrom(bid, pool.ring().placeOf(quote.peer().id()), 0)
        || (!admitted && !(lastResort && mayOverrule(quote)))) {
      return Double.NEGATIVE_INFINITY;
    }
    // Tasks are packed tightly, which leaves whole peers for the wide.
    double worth =
        free(quote) ? FREE - 0.01 * quote.price().freeSlots() : beside(quote.peer(), occupancy);
    if (worth < 0) {
      return Double.NEGATIVE_INFINITY;
    }
    worth -= hasChoice() && stops(quote) ? ALIKE : 0;
    if (account.modest && pool.slowWorkers().has(quote.peer().id())) {
      // Backlogs will fill the slots that it leaves free there.
      worth -= free(quote) && pool.full() ? FREE : ALIKE / 2;
    }
    return worth - costOfScarcity(quote) - (admitted ? 0 : 2 * FREE);
  }

  /** What it costs that other tasks may need this peer, and this one does not. */
  private double costOfScarcity(RoomSearch.Quote quote) {
    if (!free(quote) && queue.fluid() && !bid.guaranteed()) {
      return needed(quote.peer()) ? NEEDED_IF_SLOWING : 0;
    }
    double cost = pool.ring().wastedOn(queue.shape, quote.peer()) ? NEEDED / 2 : 0;
    // A task that would never make way had better slow others elsewhere than take a free slot here.
    boolean stays = free(quote) && !queue.slowable && !bid.brief();
    return needed(quote.peer()) ? cost + (stays ? FREE : NEEDED) : cost;
  }

  boolean mayOverrule(RoomSearch.Quote quote) {
    Occupancy.Reserved reserved = quote.price().occupancy().reserved();

    return reserved == null
        || reserved.isFor(bid)
        || bid.overrules(reserved.bid())
        || (queue.first && reserved.bid().lane() == bid.lane() && goesBefore(reserved.bid()));
  }

  private boolean goesBefore(Bid ofSameLane) {
    return order.tally.front.stream()
        .takeWhile(before -> before != queue)
        .noneMatch(before -> before.shape.equals(ofSameLane.shape()));
  }

  private boolean needed(Member peer) {
    int place = pool.ring().placeOf(peer.id());
    return place >= 0 && needed.get(place);
  }
}
