package dev.allot.scheduler.decider;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.scheduler.LaneSettings;
import dev.allot.scheduler.Scarcity;
import dev.allot.scheduler.ShapeDemand;
import dev.allot.task.Bid;
import dev.allot.task.Obstacle;
import dev.allot.task.Occupancy;
import dev.allot.task.Offer;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import dev.allot.task.WorkerMessage;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides for one lane. It knows the lane's tasks exactly, and the other lanes by gossip.
 *
 * <ol>
 *   <li>Tasks start in the order of their deadlines, which follow from a bounded lag.
 *   <li>A task that cannot be slowed is owed a start only within the lane's due, which is rounded
 *       up while the lane is behind.
 *   <li>A wide task's room stays with its lane, up to its due.
 *   <li>A wide task that is owed a start reserves the peers that should clear soonest.
 *   <li>A task that is owed a start may slow only lanes that stay better off than its own.
 * </ol>
 */
final class Decider {
  /** A lane of plain tasks that is within this part of its due waits for tasks to end. */
  private static final double PATIENCE = 0.05;

  /** Counts of slots are off by this much of a task, for the time that claims spend in transit. */
  private static final double NEARLY = 0.05;

  private static final long PRICES_AWAITED_MS = 25;
  private static final long AVOIDED_MS = 300;

  /** A claim takes about this long to reach its worker, whose prices are wrong until then. */
  private static final long CLAIM_ARRIVES_MS = 10;

  /** A shard keeps the slots that its tasks free, until another has waited this long. */
  private static final long TURN_MS = 2_000;

  private static final long BUDGET_RENEWED_MS = 1_000;
  private static final double NOTICEABLE = 0.1;
  private static final int SHAPES_TOLD = 4;

  final int lane;

  private final Deciders peer;
  private final PoolPicture pool;
  private final Loop loop;
  private final LaneTally tally = new LaneTally();
  private final LaneAccount account = new LaneAccount();
  private final LaneDebt debt = new LaneDebt();
  private final LaneGauges gauges = new LaneGauges();
  private final Map<PeerId, Long> avoidedUntilMs = new HashMap<>();
  private LaneSettings settings = LaneSettings.UNKNOWN;
  private long askAgainAtMs;
  private long demand;
  private long wokeAtMs;
  private double entitlement;
  private double ownDue;

  Decider(int lane, Deciders peer, PoolPicture pool, Loop loop) {
    this.lane = lane;
    this.peer = peer;
    this.pool = pool;
    this.loop = loop;
  }

  void hear(PeerId from, PartReport report) {
    if (tally.post(from, report, loop.nowMs())) {
      report.avoid().forEach(worker -> avoidedUntilMs.put(worker, loop.nowMs() + AVOIDED_MS));
      count();
    }
  }

  void hear(Member worker, OwnerMessage.Price price) {
    tally.queues.forEach(queue -> queue.search.hear(worker, price));
  }

  /** Answers whether any shard still reports. */
  boolean tick() {
    long nowMs = loop.nowMs();
    tally.forgetSilent(nowMs);
    avoidedUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
    tally.queues.forEach(queue -> queue.search.tick(queue.wide() && queue.search.reserved.size() < peersWanted(queue)));
    count();
    boolean holdsFast =
        tally.queues.stream().anyMatch(queue -> !queue.slowable && queue.claimed > 0)
            || tally.parts.values().stream().anyMatch(part -> part.report.inTheWay());
    debt.tick(account, tally.served, holdsFast && pool.othersHeldUp(lane), nowMs);
    return !tally.parts.isEmpty();
  }

  /** Brings its lag, its demand and its due up to date. */
  void count() {
    long nowMs = loop.nowMs();
    account.advance(
        tally, tally.slowable() && !account.modest ? pool.driftMs() : 0, rounds(), nowMs);
    settings = pool.settings(lane);
    tally.count(pool.ring(), settings, nowMs);
    if (demand == 0 && !tally.queues.isEmpty()) {
      wokeAtMs = nowMs;
      peer.decideAgain(this, Budgets.WAKING_MS);
    }
    demand = 0;
    account.sure = pool.sureShares().of(lane);
    long asked = 0;
    long reach = 0;
    int widest = 0;
    boolean fluid = true;
    for (ShapeQueue queue : tally.queues) {
      demand += demandOf(queue);
      asked += queue.demand();
      account.sure = Math.min(account.sure, pool.sureShares(queue.fit.slots()).of(lane));
      widest = Math.max(widest, queue.width());
      fluid &= queue.fluid();
      reach = Math.max(reach, queue.fit.slots());
    }
    entitlement =
        Math.max(
            pool.due(lane),
            Math.min(pool.entitlement(lane), (double) (reach == 0 ? pool.ring().slots() : reach)));
    if (!fluid) {
      // Lanes that wake together each think themselves alone, and could not give this back.
      entitlement = Math.min(entitlement, Math.max(pool.due(lane) + widest, account.sure));
    }
    if (nowMs - wokeAtMs < Budgets.WAKING_MS && demand > account.sure) {
      entitlement = Math.min(entitlement, Math.max(account.sure, widest));
    }
    boolean modest = asked <= Math.max(entitlement, account.sure) * (1 + Scarcity.PRECISION);
    ownDue = modest ? (double) demand : Math.min((double) demand, entitlement);
    account.set(tally, ownDue + (settings.capped() ? peer.inherited(this) : 0), modest);
  }

  /** What it holds beyond its due; negative if it lacks that much, and only a cap stops it. */
  double overInCap() {
    double over = tally.held - ownDue;
    return over > 0
            || tally.queues.stream()
                .anyMatch(queue -> queue.tasks > 0 && peer.roomInCaps(lane) < queue.width())
        ? over
        : 0;
  }

  /** Asks for room, uses the prices that have come, and renews its shards' budgets. */
  void decide() {
    count();
    for (ShapeQueue queue : List.copyOf(tally.queues)) {
      if (queue.search.answered(PRICES_AWAITED_MS, loop.nowMs())) {
        usePrices(queue, queue.search.end());
      }
      if (!presses(queue)) {
        queue.search.reset();
        reserve(queue, List.of());
      } else if (queue.search.mayAsk(queue.fit) && loop.nowMs() >= askAgainAtMs) {
        askPrices(queue);
      }
    }
    tally.parts.values().forEach(this::renewBudget);
  }

  /** Those of the shapes that could start, in the order of their turns. */
  List<Bid> bids() {
    List<Bid> bids = new ArrayList<>(1);
    for (ShapeQueue queue : tally.queues) {
      if (bids.size() < SHAPES_TOLD && mayStart(queue)) {
        bids.add(bid(queue));
      }
    }
    return bids;
  }

  /** Its bid for an offer: the first in turn that fits, and an owed one before a borrower's. */
  @Nullable Bid bidFor(Offer offer, Member worker, Predicate<Bid> fits) {
    Bid first = null;
    if (!avoids(offer.worker())) {
      for (Bid bid : bids()) {
        boolean better = first == null || (bid.owed() && !first.owed());
        first =
            better && fits.test(bid) && (offer.free() || maySlow(bid, worker, offer)) ? bid : first;
      }
    }
    return first;
  }

  private boolean maySlow(Bid bid, Member worker, Offer offer) {
    ShapeQueue queue = queueOf(bid);
    Occupancy occupancy = requireNonNull(offer.terms()).occupancy();
    return presses(queue) && new Prices(pool, queue, account, bid).beside(worker, occupancy) > 0;
  }

  /** Starts a task in an offer's room, and answers what is left. */
  Offer take(Bid bid, Member worker, Offer offer, int shard) {
    Urgency urgency = !offer.free() ? Urgency.INSISTS : bid.owed() ? Urgency.PAYS : Urgency.BORROWS;
    grant(queueOf(bid), worker, offer.serial(), urgency, shard);
    return offer.less(bid.shape(), worker);
  }

  /** Puts a wide task where one has just ended, whatever the other bids. Answers what is left. */
  Offer keep(Member worker, Offer offer, int keptSlots, int shard) {
    for (ShapeQueue queue : tally.queues) {
      if (queue.width() > 1
          && queue.shape.fits(worker)
          && queue.shape.slotsOn(worker) <= keptSlots
          && !avoids(worker.id())
          && mayStart(queue)
          && keeps(queue)
          && holds(offer, bid(queue), worker)) {
        grant(queue, worker, offer.serial(), Urgency.INSISTS, shard);
        return offer.less(queue.shape, worker);
      }
    }
    return offer;
  }

  /** Whether the offer has all that such a task needs and that cannot be squeezed. */
  static boolean holds(Offer offer, Bid bid, Member worker) {
    return offer.holds(bid.shape(), worker)
        && (bid.firm() ? bid.shape().slotsOn(worker) : 1) <= offer.firmSlots();
  }

  LaneReport report() {
    List<ShapeDemand> special = new ArrayList<>(0);
    Obstacle obstacle = null;
    for (ShapeQueue queue : tally.queues) {
      boolean even = !queue.fit.scarce() && queue.fit.usable().even() && !queue.shape.pinned();
      if (!even && special.size() < SHAPES_TOLD) {
        special.add(new ShapeDemand(queue.shape, demandOf(queue), queue.claimed));
      }
      obstacle = obstacle == null ? obstacleTo(queue) : obstacle;
    }
    return gauges.report(lane, demand, special, bids(), tally, account, obstacle, loop);
  }

  long claimedSlots() {
    return tally.claimed;
  }

  /** The slots under caps that its owed tasks, of an earlier deadline than this, must be left. */
  long keptInCaps(float deadlineMs, @Nullable ShapeQueue asker) {
    long kept = 0;
    for (ShapeQueue queue : tally.queues) {
      if (queue == asker) {
        break;
      }
      if (queue.tasks > 0
          && withinPinnedLimit(queue)
          && !barred(queue)
          && owed(queue)
          && (asker != null || deadlineInCapsMs(queue) < deadlineMs)) {
        boolean lacks = peer.roomInCaps(lane) < queue.width();
        kept =
            Math.max(
                kept,
                lacks || queue.search.obstacle() == null || queue.search.reserves()
                    ? queue.width()
                    : 0);
      }
    }
    return kept;
  }

  // ---- The rules ----

  private boolean owed(ShapeQueue queue) {
    if (modest(queue)) {
      return true;
    }
    // A lane whose share other peers can fill only borrows the scarce ones.
    if (pool.dues().roomFor(lane, queue.shape) < 0.5) {
      return false;
    }
    // Narrow tasks fill the due slot by slot, and would never leave room for a wide one.
    if (queue.first && queue.held < account.due && account.behindMs() > -LaneAccount.BOUND_MS / 4) {
      return true;
    }
    if (queue.slowable) {
      return account.fill(Math.min(queue.width(), account.due) / 2) < 1;
    }
    double room = account.due - tally.served;
    return room >= queue.width() * (1 - NEARLY)
        || (account.behindMs() > 0 && (room > NEARLY * Math.min(1, account.due)));
  }

  /** A lane that waits only for scarce things is due all that its other tasks ask for. */
  private boolean modest(ShapeQueue queue) {
    return account.modest || pool.dues().spares(lane, queue.shape);
  }

  private boolean keeps(ShapeQueue queue) {
    double room = account.due - tally.served;
    boolean farAhead = account.behindMs() < 1_000 - LaneAccount.BOUND_MS;
    return account.modest || room >= queue.width() * (1 - NEARLY) || (room > NEARLY && !farAhead);
  }

  /** Whether it should look for room, and not only wait to be offered some. */
  private boolean presses(ShapeQueue queue) {
    return mayStart(queue)
        && owed(queue)
        && (modest(queue)
            || !queue.fluid()
            || pool.anyFarAhead()
            || account.fill(Math.min(1, account.due) / 2) < 1 - PATIENCE);
  }

  private float deadlineMs(ShapeQueue queue) {
    double fill = account.fill(Math.min(queue.width(), account.due) / 2);
    double deadlineMs = Math.clamp(fill - 1, -100, 100) * LaneAccount.REPAID_MS;
    return (float) (deadlineMs + (modest(queue) ? -Bid.CLASS_MS : owed(queue) ? 0 : Bid.CLASS_MS));
  }

  /** Narrow tasks of any lane under a cap would pass a wide one for ever. */
  private float deadlineInCapsMs(ShapeQueue queue) {
    return deadlineMs(queue) - (queue.first ? Bid.CLASS_MS / 4 : 0);
  }

  private boolean mayStart(ShapeQueue queue) {
    return queue.tasks > 0
        && withinPinnedLimit(queue)
        && !barred(queue)
        && roomInCaps(queue) >= queue.width();
  }

  private boolean barred(ShapeQueue queue) {
    return debt.bars(tally.held, queue.width(), account.due);
  }

  private long roomInCaps(ShapeQueue queue) {
    return settings.capped()
        ? peer.roomInCaps(this, queue, deadlineInCapsMs(queue))
        : Long.MAX_VALUE;
  }

  /** A task that is wider than the whole sure share runs alone. */
  private boolean withinPinnedLimit(ShapeQueue queue) {
    if (!queue.shape.pinned()) {
      return true;
    }
    long taken = tally.pinnedClaimed;
    for (ShapeQueue other : tally.queues) {
      taken +=
          other != queue && other.first && other.shape.pinned() && other.outweighs(queue)
              ? other.width()
              : 0;
    }
    return taken == 0 || taken + queue.width() <= pool.sureShares().pinnedSlots(lane);
  }

  private long demandOf(ShapeQueue queue) {
    if (!queue.shape.pinned()) {
      return queue.demand();
    }
    long tasks = Math.max(1, pool.sureShares().pinnedSlots(lane) / queue.width());
    return Math.min(queue.demand(), tasks * queue.width());
  }

  private boolean rounds() {
    for (ShapeQueue queue : tally.queues) {
      if ((!queue.slowable || tally.claimed == 0)
          && queue.tasks > 0
          && Math.abs(tally.served - account.due) < queue.width() - NEARLY) {
        return true;
      }
    }
    return false;
  }

  // ---- Carrying them out ----

  private Bid bid(ShapeQueue queue) {
    boolean owed = owed(queue);
    double wanted = account.modest ? (double) demand : owed ? account.target() - account.used() : 0;
    return new Bid(
        lane,
        queue.shape,
        deadlineMs(queue),
        (float) account.behindMs(),
        Math.clamp(
            Math.min(Math.round(wanted), queue.tasks * queue.width()),
            queue.width(),
            Integer.MAX_VALUE),
        !queue.slowable || demand <= account.sure,
        owed && queue.search.obstacle() != null,
        queue.usualMs);
  }

  private Standing standing(double more) {
    return new Standing(
        account.weight(more), !settings.maySlow() || demand <= account.sure, account.modest);
  }

  private void askPrices(ShapeQueue queue) {
    long round = peer.nextSerial();
    WorkerMessage.AskPrice ask = new WorkerMessage.AskPrice(round, bid(queue));
    for (PeerId worker :
        queue.search.begin(round, queue, pool, each -> !avoids(each), loop.nowMs())) {
      peer.mail.tell(worker, ask);
    }
    peer.decideAgain(this, PRICES_AWAITED_MS);
  }

  private void usePrices(ShapeQueue queue, List<RoomSearch.Quote> quotes) {
    quotes.removeIf(quote -> avoids(quote.peer().id()));
    double least = Double.NEGATIVE_INFINITY;
    while (presses(queue)) {
      quotes.removeIf(quote -> queue.shape.slotsOn(quote.peer()) > roomInCaps(queue));
      Prices prices = new Prices(pool, queue, account, bid(queue));
      RoomSearch.Quote best = prices.best(quotes);
      if (best == null && least == Double.NEGATIVE_INFINITY) {
        boolean lastRound = queue.search.exhausted(queue.fit);
        queue.search.failed(quotes, commonObstacle(queue, quotes), loop.nowMs());
        if (lastRound && queue.wide()) {
          reserve(queue, prices.toReserve(queue.search.inVain(), peersWanted(queue)));
        }
      }
      // The next round may find more of the better kind.
      if (best == null || prices.worth(best) < least) {
        return;
      }
      least = Math.max(least, prices.worth(best) - Prices.ALIKE);
      quotes.remove(best);
      RoomSearch.Quote rest = best.less(queue.shape);
      if (rest != null) {
        quotes.add(rest);
      }
      if (askAgainAtMs <= loop.nowMs()) {
        askAgainAtMs = loop.nowMs() + CLAIM_ARRIVES_MS;
        peer.decideAgain(this, CLAIM_ARRIVES_MS);
      }
      grant(queue, best.peer(), Offer.NONE, prices.urgency(best), -1);
    }
  }

  private static Obstacle commonObstacle(ShapeQueue queue, List<RoomSearch.Quote> quotes) {
    Map<Obstacle, Integer> counts = new TreeMap<>();
    for (RoomSearch.Quote quote : quotes) {
      counts.merge(requireNonNullElse(quote.price().obstacle(), Obstacle.SLOTS), 1, Integer::sum);
    }
    Obstacle most =
        counts.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(Obstacle.SLOTS);
    return most == Obstacle.SLOTS && queue.shape.holdsDevices() ? Obstacle.DEVICE : most;
  }

  /** Gathering idles slots, so it is done on no more peers than the lane is short of. */
  private long peersWanted(ShapeQueue queue) {
    long lacking = (long) Math.ceil((account.due - tally.served) / queue.width() - NEARLY);
    return Math.min(Math.min(queue.tasks, roomInCaps(queue) / queue.width()), Math.max(1, lacking));
  }

  private void reserve(ShapeQueue queue, List<PeerId> workers) {
    if (workers.isEmpty() && !queue.search.reserves()) {
      return;
    }
    Bid bid = bid(queue);
    for (PeerId worker : queue.search.reserved) {
      if (!workers.contains(worker)) {
        peer.mail.tell(worker, new WorkerMessage.Reserve(bid, false));
      }
    }
    workers.forEach(worker -> peer.mail.tell(worker, new WorkerMessage.Reserve(bid, true)));
    queue.search.reserved.clear();
    queue.search.reserved.addAll(workers);
  }

  /** {@code shard} is the one whose task freed the room, or a negative number. */
  private void grant(ShapeQueue queue, Member worker, long offer, Urgency urgency, int shard) {
    long nowMs = loop.nowMs();
    PartState part = nextPart(queue, shard);
    int slots = queue.shape.slotsOn(worker);
    Standing standing = standing(slots).usually(queue.usualMs);
    PartOrder.Grant grant =
        new PartOrder.Grant(queue.shape, worker.id(), slots, offer, urgency, standing);
    send(part, new PartOrder(part.shard, lane, peer.nextSerial(), null, 0, 0, grant));
    part.servedAtMs = nowMs;
    for (ShapeQueue other : tally.queues) {
      other.first |=
          other.tasks > 0
              && other.outweighs(queue)
              && (other.priority > queue.priority
                  || (other.priority == queue.priority && nowMs - other.waitsSinceMs >= TURN_MS));
    }
    queue.first = false;
    queue.waitsSinceMs = nowMs;
    if (offer == Offer.NONE) {
      queue.search.reset();
    }
    queue.search.reserved.remove(worker.id());
    count();
  }

  /** The highest priority goes first, and then the shard that has waited longest. */
  private PartState nextPart(ShapeQueue queue, int freedOn) {
    return tally.parts.values().stream()
        .filter(part -> part.tasks(queue.shape) > 0)
        .min(
            Comparator.<PartState>comparingInt(
                    part -> requireNonNull(part.of(queue.shape)).priority())
                .reversed()
                .thenComparingLong(part -> part.servedAtMs - (part.shard == freedOn ? TURN_MS : 0)))
        .orElseThrow();
  }

  private void renewBudget(PartState part) {
    List<ShapeQueue> waiting = tally.queues.stream().filter(queue -> queue.tasks > 0).toList();
    Budgets.Slots slots = Budgets.Slots.NONE;
    if (waiting.stream().anyMatch(queue -> barred(queue) || queue.search.obstacle() != null)) {
      slots = Budgets.Slots.NONE;
    } else if (account.modest) {
      slots =
          Budgets.ofModest(part, Math.max(entitlement, account.sure) - (double) demand, settings);
    } else if (waiting.size() == 1 && waiting.getFirst().fluid() && tally.queues.size() == 1) {
      slots = Budgets.ofBacklog(part, tally, waiting.getFirst(), account);
    }
    PartOrder.Budget budget =
        new PartOrder.Budget(
            slots.taken(), slots.called(), standing(0), waiting.stream().anyMatch(this::owed));
    long nowMs = loop.nowMs();
    if (part.budget != null
        && nowMs - part.budgetAtMs < BUDGET_RENEWED_MS
        && !differs(part, budget, part.budget)) {
      return;
    }
    part.budget = budget;
    part.budgetAtMs = nowMs;
    long delegateMs = account.delegate(part.lagMs(nowMs), tally.parts.size());
    send(
        part,
        new PartOrder(
            part.shard, lane, peer.nextSerial(), budget, delegateMs, account.takeDueMs(), null));
  }

  private static boolean differs(PartState part, PartOrder.Budget now, PartOrder.Budget told) {
    double held = part.heldSlots();
    boolean opens =
        part.report.waitingTasks() > 0
            && now.callSlots() >= held + 1
            && now.callSlots() > told.callSlots();
    return opens
        || Math.abs(now.slots() - told.slots()) > 1 + NOTICEABLE * told.slots()
        || (now.slots() == 0 && told.slots() > 0)
        || now.standing().firm() != told.standing().firm()
        || now.standing().modest() != told.standing().modest()
        || ((part.report.slowed() > 0 || now.standing().weight() < 1)
            && Math.abs(now.standing().weight() - told.standing().weight())
                > NOTICEABLE * told.standing().weight());
  }

  private void send(PartState part, PartOrder order) {
    part.sent(order, loop.nowMs());
    peer.mail.order(order);
  }

  private @Nullable Obstacle obstacleTo(ShapeQueue queue) {
    if (queue.tasks == 0 || !owed(queue) || !withinPinnedLimit(queue) || barred(queue)) {
      return null;
    }
    return mayStart(queue) ? queue.search.obstacle() : Obstacle.CAP;
  }

  private boolean avoids(PeerId worker) {
    return avoidedUntilMs.getOrDefault(worker, Long.MIN_VALUE) > loop.nowMs();
  }

  private ShapeQueue queueOf(Bid bid) {
    return tally.queues.stream()
        .filter(queue -> queue.shape.equals(bid.shape()))
        .findFirst()
        .orElseThrow();
  }
}
