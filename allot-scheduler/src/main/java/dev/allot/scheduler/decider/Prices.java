package dev.allot.scheduler.decider;

import dev.allot.env.PeerId;
import dev.allot.scheduler.Shares;
import dev.allot.task.Bid;
import dev.allot.task.Occupancy;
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

  /** Places whose worth differs by less are of one kind. */
  static final double ALIKE = 25;

  /** A peer that others need counts for less than all but a free slot. */
  private static final double NEEDED = 100;

  /** A reservation stays, so only the best of this many peers gets one. */
  private static final int ASKED_FOR_EACH = 24;

  private final PoolPicture pool;
  private final ShapeQueue queue;
  private final LaneAccount account;
  private final Bid bid;
  private final BitSet needed;

  Prices(PoolPicture pool, ShapeQueue queue, LaneAccount account, Bid bid) {
    this.pool = pool;
    this.queue = queue;
    this.account = account;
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
    return plain ? Urgency.PAYS : Urgency.INSISTS;
  }

  private boolean free(RoomSearch.Quote quote) {
    return quote.price().freeSlots() >= queue.shape.slotsOn(quote.peer());
  }

  /**
   * Positive if the task may start beside those on the peer, and the more so the better off their
   * lanes are. It may slow only lanes that stay better off than its own.
   */
  double beside(Member peer, Occupancy occupancy) {
    int width = queue.shape.slotsOn(peer);
    long limitMb = queue.shape.limitMb(peer.memoryMb(), peer.slots());
    double least = Math.min(Math.min(account.due, 1) / 2, width);
    double need =
        bid.firm() || bid.modest()
            ? width
            : Math.clamp(account.target() - account.used(), least, width);
    double level = bid.modest() ? Double.NEGATIVE_INFINITY : account.fill(need / 2);
    double supply = occupancy.idleSlots();
    double surplus = 0;
    double unfirm =
        supply + occupancy.slowable().stream().mapToDouble(Occupancy.Tenancy::givenSlots).sum();
    // The others would stand still until it ends, long after the lags have changed.
    boolean strands =
        !queue.slowable && account.used() + width > account.sure && unfirm < width + 0.5;
    for (Occupancy.Tenancy tenants : occupancy.slowable()) {
      if (tenants.lane() == bid.lane()) {
        if (queue.first && tenants.widest() < width) {
          supply += tenants.givenSlots();
          continue;
        }
        // Where its own tasks are slowed, a lane gains by their speed and not by more of them.
        if (!bid.firm() && tenants.slots() - tenants.givenSlots() >= need) {
          return -1;
        }
        continue;
      }
      LaneReport other = pool.of(tenants.lane());
      double due = Math.max(pool.due(tenants.lane()), Shares.ROUNDING);
      double given = tenants.givenSlots();
      if (tenants.widest() > width) {
        // Its lane could not start its next task here, and so would lose the whole peer.
        boolean shuts = tenants.mostLimitMb() + limitMb > peer.memoryMb();
        if (shuts && !bid.modest() && other.serving() - tenants.widest() < due - Shares.ROUNDING) {
          return -1;
        }
        surplus -= 2 * tenants.widest();
      }
      boolean modest = !pool.backlogged(tenants.lane());
      // Its own count may not have this peer's latest speeds yet.
      double fill = Math.max(other.fill(), given / due - other.behindMs() / LaneAccount.REPAID_MS);
      double yields = modest && !bid.firm() ? 0 : (fill - level) * due;
      if (strands && other.serving() - given < due / 2) {
        yields = Math.min(yields, other.serving() - due);
      }
      supply += Math.clamp(yields, 0, given);
      surplus += given + Math.clamp((other.fill() - 1) * due - (modest ? given : 0), -given, given);
    }
    return supply >= need - 1e-3 ? 10 + (surplus + supply) / peer.slots() : -1;
  }

  /** The peers that should clear soonest, of those that no earlier deadline has reserved. */
  List<PeerId> toReserve(List<RoomSearch.Quote> quotes, long count) {
    return quotes.stream()
        .filter(quote -> quote.price().obstacle() != null || bid.firm())
        .filter(quote -> quote.price().clearsInMs() >= 0 && mayOverrule(quote))
        .sorted(Comparator.comparingDouble(this::waitMs))
        .limit(Math.min(count, queue.search.reserved.size() + 1L + quotes.size() / ASKED_FOR_EACH))
        .map(quote -> quote.peer().id())
        .toList();
  }

  private double waitMs(RoomSearch.Quote quote) {
    // To move a reservation on a guess would throw away the room that it has gathered.
    return queue.search.reserved.contains(quote.peer().id())
        ? -1
        : (double) quote.price().clearsInMs() * (needed(quote.peer()) ? 4 : 1);
  }

  double worth(RoomSearch.Quote quote) {
    Occupancy occupancy = quote.price().occupancy();
    boolean admitted = occupancy.admits(bid, quote.peer());
    boolean lastResort = queue.search.exhausted(queue.fit);
    if (quote.price().obstacle() != null
        || pool.keptFrom(bid, pool.ring().placeOf(quote.peer().id()))
        || (!admitted && !(lastResort && mayOverrule(quote)))) {
      return Double.NEGATIVE_INFINITY;
    }
    // Tasks are packed tightly, which leaves whole peers for the wide.
    double worth =
        free(quote) ? FREE - 0.01 * quote.price().freeSlots() : beside(quote.peer(), occupancy);
    if (worth < 0) {
      return Double.NEGATIVE_INFINITY;
    }
    worth -= labelled(quote.peer()) ? NEEDED / 2 : 0;
    return worth - (needed(quote.peer()) ? NEEDED : 0) - (admitted ? 0 : 2 * FREE);
  }

  boolean mayOverrule(RoomSearch.Quote quote) {
    Occupancy.Reserved reserved = quote.price().occupancy().reserved();

    return reserved == null || reserved.isFor(bid) || bid.overrules(reserved.bid());
  }

  /** Whether the peer has something that other tasks may come to need, and this one does not. */
  private boolean labelled(Member peer) {
    return peer.labels().size() + peer.devices().size()
        > queue.shape.labels().size() + queue.shape.devices().size();
  }

  private boolean needed(Member peer) {
    int place = pool.ring().placeOf(peer.id());
    return place >= 0 && needed.get(place);
  }
}
