package dev.allot.scheduler;

import com.google.common.collect.Multiset;
import dev.allot.env.Loop;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Purse;
import dev.allot.task.Obstacle;
import dev.allot.task.Offer;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One lane on one shard, which is the unit that competes for slots. */
public final class ScheduledPart {
  /** A lane at the edge of its sure share would otherwise have all its workers told each tick. */
  private static final long SURE_AGAIN_AFTER_MS = 2_000;

  /** A long task that is started in haste on an idle pool, and then slowed, cannot move. */
  private static final long DEFER_MS = 10;

  /** A trickle of other tasks waits only for moments, so it is remembered. */
  private static final long MIXED_FOR_MS = 30_000;

  /** All of a peer's slots may be due to others, who must lose less than 5% of them. */
  private static final float MISPLACED = 0.04f;

  /** Gossip tells of this many of its shapes. */
  private static final int SHAPES_TOLD = 4;

  final Meter meter;
  final Refusals refusals = new Refusals();

  private final int shard;
  private final int lane;
  private final Backlog backlog;
  private final ToLongFunction<Shape> permits;
  private final Allowance allowance;
  private final Arrears arrears = new Arrears();
  private final Quota quota = new Quota();
  private final Pace pace = new Pace();
  private final Renewals renewals;
  private final Scheduler pool;
  private final Loop loop;

  private List<Integer> shards = List.of();
  private boolean paused;
  private boolean capped;
  private boolean holdsFast;
  private boolean maySlow;
  private @Nullable PoolLoad followed;
  private @Nullable LanePartLoad echo;
  private double siblingsSureUse;
  private long sureAgainAtMs = Long.MIN_VALUE;
  private long demand;
  private List<Backlog.Line> lines = List.of();
  private float deadlineMs = Float.MAX_VALUE;
  private long tickedAtMs;
  private long wokeAtMs;
  private long wokeAtWallMs;
  private long mixedUntilMs = Long.MIN_VALUE;
  private long announcedUntilMs = Long.MIN_VALUE;

  /** What it last announced and has yet to be offered. An announcement goes to every owner. */
  private long announcedSlots;

  ScheduledPart(
      int shard,
      int lane,
      Purse purse,
      Meter meter,
      Backlog backlog,
      ToLongFunction<Shape> permits,
      Scheduler pool,
      Loop loop) {
    this.shard = shard;
    this.lane = lane;
    this.meter = meter;
    this.backlog = backlog;
    this.permits = permits;
    this.pool = pool;
    this.loop = loop;
    allowance = new Allowance(purse, meter, loop.nowMs());
    renewals = new Renewals(meter, backlog);
    tickedAtMs = loop.nowMs();
  }

  public int shard() {
    return shard;
  }

  public int lane() {
    return lane;
  }

  /** That of its next task, as of the last round. */
  public float deadlineMs() {
    float earliestMs = lines.isEmpty() ? deadlineMs : Float.MAX_VALUE;
    for (Backlog.Line line : lines) {
      earliestMs = Math.min(earliestMs, deadlineMs(line));
    }
    return earliestMs;
  }

  /** Its place in the order in which permits are handed out. */
  public float permitDeadlineMs() {
    float earliestMs = lines.isEmpty() ? deadlineMs : Float.MAX_VALUE;
    for (Backlog.Line line : lines) {
      earliestMs = Math.min(earliestMs, orderMs(line));
    }
    return earliestMs;
  }

  /** The slots that such waiting tasks could use, and that it can pay for; at least one task's. */
  public long wantedSlots(Predicate<Shape> which) {
    long waiting = 0;
    for (Backlog.Line line : lines) {
      waiting += which.test(line.shape()) ? line.tasks() * width(line) : 0;
    }
    double paidFor = (allowance.target() - meter.heldSlots() - 1) / meter.efficiency() + 1;
    return waiting == 0 ? 0 : Math.max(widestSlots(which), Math.min(waiting, (long) paidFor));
  }

  /** The slots of the widest such waiting task that some peer fits. */
  public int widestSlots(Predicate<Shape> which) {
    int widest = 0;
    for (Backlog.Line line : lines) {
      widest = Math.max(widest, which.test(line.shape()) ? width(line) : 0);
    }
    return widest;
  }

  /** Whether its lane asks for no more than its share, or has only just woken. */
  public boolean modest() {
    return allowance.modest();
  }

  /** Whether it shows, by the tasks that it runs, that it can start one. */
  public boolean runs() {
    return !meter.activeSlots().isEmpty();
  }

  /** What keeps its next task from starting, though it is due. */
  public @Nullable Obstacle obstacle() {
    if (lines.isEmpty() || !Deadlines.pays(permitDeadlineMs())) {
      return null;
    }
    Backlog.Line first = lines.getFirst();
    if (!first.shape().pinned() && permits.applyAsLong(first.shape()) < width(first)) {
      return Obstacle.CAP;
    }
    if (meter.congested()) {
      return Obstacle.STARTS;
    }
    Obstacle said = refusals.obstacle();
    return said == Obstacle.SLOTS && first.shape().holdsDevices() ? Obstacle.DEVICE : said;
  }

  int siblings() {
    return Math.max(1, shards.size());
  }

  boolean hasWaiting() {
    return backlog.waitingTasks() > 0;
  }

  List<Backlog.Line> lines() {
    return lines;
  }

  /**
   * Brings the demand and the deadline up to date, before a round. Answers whether any task could
   * start.
   */
  boolean refresh(boolean shrink) {
    follow(pool.load());
    backlog.takeRefusals().forEach(refusal -> refusals.refused(refusal, loop.nowMs()));
    boolean hadNone = lines.isEmpty();
    readLines();
    if (hadNone && lines.isEmpty() && !shrink) {
      return false;
    }
    wokeAtMs = demand == 0 ? loop.nowMs() : wokeAtMs;
    wokeAtWallMs = demand == 0 ? loop.wallMs() : wokeAtWallMs;
    demand = meter.activeSlots().size();
    for (Backlog.Line line : lines) {
      demand += demandOf(line);
    }
    allowance.meet(demand, Math.max(1, widestSlots(_ -> true)), loop.nowMs(), shrink);
    deadlineMs = allowance.deadlineMs();
    return !lines.isEmpty();
  }

  /** A lane whose share other peers can fill only borrows the scarce ones. */
  float deadlineMs(Backlog.Line line) {
    // The order has then been kept in handing out the permits, and each of them is due a slot.
    boolean permitted =
        pool.load().atLimit(lane)
            && Double.isInfinite(pool.load().dues().roomFor(lane, line.shape()));
    return permitted ? Math.min(-Deadlines.MARGIN_MS, orderMs(line)) : orderMs(line);
  }

  private float orderMs(Backlog.Line line) {
    if (!hasQuota(line)) {
      boolean due = pool.load().dues().roomFor(lane, line.shape()) >= 0.5;
      // What cannot be squeezed lies unevenly on a lane's shards, and must not hold the rest up.
      float ownMs = holdsFast ? Math.min(deadlineMs, allowance.laneDeadlineMs()) : deadlineMs;
      return due ? ownMs : Deadlines.borrowing(ownMs);
    }
    float laneMs = allowance.laneDeadlineMs();
    return withinQuota(line) ? Math.min(0, laneMs) : Deadlines.borrowing(laneMs);
  }

  private boolean hasQuota(Backlog.Line line) {
    return (capped || !slowable(line) || meter.inTheWay()) && meter.runsLong();
  }

  private boolean withinQuota(Backlog.Line line) {
    PoolLoad load = pool.load();
    Shape shape = line.shape();
    // A trickle must not wait for gossip, and permits limit what asks never to be slowed.
    if (!load.backlogged(lane) && (!runs() || (shape.pinned() && !fit(line).scarce()))) {
      return true;
    }
    double due =
        load.backlogged(lane)
            ? load.allowed(lane)
            : Math.max(load.due(lane), allowance.entitlement() / fit(line).scarcity());
    double room = due - load.of(lane).held;
    double unheard = meter.heldSlots() - (echo == null ? 0 : echo.held());
    long unheardOfShape = meter.activeSlots().count(shape) - (echo == null ? 0 : echo.held(shape));
    return quota.admits(width(line), room, unheard)
        && quota.admits(width(line), load.dues().roomFor(lane, shape), (double) unheardOfShape);
  }

  /**
   * The first line whose task the offer has room for. A wide task that can pay needs no more than a
   * foothold, or narrower ones of its lane would pass it for ever.
   */
  Backlog.@Nullable Line lineFor(Member peer, Offer offer, Predicate<Shape> which) {
    for (Backlog.Line line : lines) {
      boolean pays = pays(line, peer);
      if ((pays || offer.free()) && offer.holds(line.shape(), peer) && which.test(line.shape())) {
        int slots = line.shape().slotsOn(peer);
        boolean room = vouches(offer, line, slots) || (pays && !refusals.by(peer.id()));
        if (room && mayStart(line, peer)) {
          return line;
        }
      }
    }
    return null;
  }

  /** On a peer that is due wholly to other lanes, it can only borrow. */
  private boolean pays(Backlog.Line line, Member peer) {
    return Deadlines.pays(deadlineMs(line))
        && !pool.load().dues().excludes(line.shape(), pool.ring().placeOf(peer.id()));
  }

  boolean slowable(Backlog.Line line) {
    return maySlow && line.shape().slowable();
  }

  /** Half its slots are enough for a task that can be slowed. */
  private boolean vouches(Offer offer, Backlog.Line line, int slots) {
    return slots <= offer.slots() * (slowable(line) ? 2 : 1);
  }

  /** Its wants, once for each wait, if it is under its share and peers have lately had no room. */
  List<LanePartLoad.Want> takeUrgentWants() {
    boolean urgent = modest() && refusals.blockedLately() && Deadlines.calls(deadlineMs);
    if (!urgent || loop.nowMs() < announcedUntilMs) {
      return List.of();
    }
    announcedUntilMs = loop.nowMs() + UrgentWants.KEPT_MS / 2;
    List<LanePartLoad.Want> wants = wants();
    announcedSlots = wants.stream().mapToLong(LanePartLoad.Want::slots).sum();
    return wants;
  }

  /** Whether a task may be sent to a peer that has not asked for it. */
  boolean tries(Backlog.Line line, Member peer) {
    // One that has died gives nothing back, and all that it was sent would count as attempted.
    return meter.ownersSlotsAt(peer.id()) < 2 * peer.slots()
        && !refusals.ofCallBy(peer.id())
        && mayStart(line, peer);
  }

  boolean mayStart(Backlog.Line line, Member peer) {
    return line.shape().fits(peer)
        && mayStart(line, line.shape().slotsOn(peer))
        && (pays(line, peer) || !pool.load().barredFrom(lane, pool.ring().placeOf(peer.id())))
        && !line.shuns(peer.id(), fit(line).peers());
  }

  boolean mayPush(Backlog.Line line) {
    return refusals.mayPush() && mayStart(line, width(line));
  }

  /**
   * Until gossip says that slots are short, lanes that wake together would each take their share of
   * an empty pool from the others.
   */
  boolean mayCall(Backlog.Line line) {
    int slots = width(line);
    return (Deadlines.calls(deadlineMs(line)) || (slots > 1 && Deadlines.pays(deadlineMs(line))))
        && (pool.load().full() || pool.load().backlogged(lane) || !runs() || sure(line, slots));
  }

  /** For how much longer it leaves free slots to the sure shares of lanes that woke with it. */
  long defersMs(Backlog.Line line) {
    long leftMs = wokeAtMs + DEFER_MS - loop.nowMs();
    return leftMs > 0 && runs() && !sure(line, width(line)) ? leftMs : 0;
  }

  /** Answers an offer with a task. */
  void grant(Backlog.Line line, Member peer, Offer offer) {
    announcedSlots -= line.shape().slotsOn(peer);
    announcedUntilMs = announcedSlots > 0 ? announcedUntilMs : Long.MIN_VALUE;
    boolean vouched = vouches(offer, line, line.shape().slotsOn(peer));
    grant(line, peer, offer.serial(), vouched ? urgency(line, peer) : Urgency.CALLS);
  }

  Urgency urgency(Backlog.Line line, Member peer) {
    return pays(line, peer) ? Urgency.PAYS : Urgency.BORROWS;
  }

  /**
   * Gathering idles slots, so a lane does it on no more peers than it is short of, and on one if
   * its own narrower tasks keep passing this one.
   */
  boolean gathersFor(Backlog.Line line) {
    if (!refusals.mayGather() || (width(line) == 1 && !line.shape().needsSeveralDevices())) {
      return false;
    }
    double shortfall = pool.load().due(lane) - pool.load().of(lane).held;
    boolean passed = lines.size() > 1 && line.equals(lines.getFirst());
    return hasQuota(line)
        || allowance.rank() * width(line) < shortfall
        || (passed && allowance.rank() == 0);
  }

  void grant(Backlog.Line line, Member peer, long offer, Urgency urgency) {
    int slots = line.shape().slotsOn(peer);
    float weight = allowance.weight(slots * meter.efficiency());
    line.grant(
        peer.id(),
        slots,
        new Standing(weight, !maySlow || sure(line, slots), allowance.modest()),
        urgency,
        offer);
    if (offer == Offer.NONE) {
      refusals.pushed(peer.id(), urgency.atLeast(Urgency.CALLS));
    }
    readLines();
    deadlineMs = allowance.deadlineMs();
  }

  /** Delegates, renews the runs, and gives what there is to gossip. */
  @Nullable LanePartLoad tick(boolean topUps) {
    long nowMs = loop.nowMs();
    long elapsedMs = nowMs - tickedAtMs;
    tickedAtMs = nowMs;
    meter.tick(elapsedMs);
    PoolLoad load = pool.load();
    follow(load);
    holdsFast = holdsFast();
    pace.tick(load, lane, echo, elapsedMs);
    arrears.tick(load, lane, elapsedMs);
    quota.tick(load, lane, Math.max(1, widestSlots(_ -> true)), elapsedMs);
    if (demand == 0 && !hasWaiting() && meter.claimedSlots() == 0 && allowance.settled()) {
      allowance.rest(nowMs);
      return null;
    }
    allowance.delegate(nowMs);
    backlog.accrueDue(allowance.dueMs(load.due(lane), elapsedMs, obstacle() != null));
    backlog.takeRefusals().forEach(refusal -> refusals.refused(refusal, nowMs));
    refusals.tick(nowMs, mixedUntilMs > nowMs);
    meter.countStranded(Math.min(1, allowance.weight(0)));
    refresh(true);
    double sureUse = sureUse();
    if (siblingsSureUse + sureUse > pool.sureShares().of(lane)) {
      sureAgainAtMs = nowMs + SURE_AGAIN_AFTER_MS;
    }
    renewals.renew(standings(nowMs), topUps, nowMs);
    return new LanePartLoad(
        lane,
        (float) meter.meanServingSlots(),
        (float) meter.heldSlots(),
        (float) sureUse,
        (float) meter.slowedSlots(),
        meter.lender(),
        meter.suspendedSlots(),
        demand,
        specialDemand(),
        backlog.waitingTasks(),
        Math.max(wokeAtWallMs, meter.endedAtWallMs()),
        allowance.lagMs(),
        queuesForCpu(),
        holdsFast,
        arrears.owed(Math.min(Math.max(1, load.due(lane)), pool.sureShares().of(lane))),
        obstacle(),
        wants());
  }

  /**
   * A lane's tasks stand alike, so that none is slowed more than it must be. But one that is on a
   * peer which is due wholly to other lanes is a borrower there.
   */
  private Function<Run, Standing> standings(long nowMs) {
    boolean firm = !maySlow || nowMs >= sureAgainAtMs;
    Standing usual = new Standing(allowance.weight(0), firm, allowance.modest());
    Standing misplaced = new Standing(Math.min(MISPLACED, usual.weight()), firm, false);
    PoolLoad load = pool.load();
    return run ->
        load.dues().excludes(run.shape, pool.ring().placeOf(run.worker))
            ? misplaced
            : usual.times(load.dues().paidPart(lane, run.shape));
  }

  /** Whether its lane stays within its sure share with this task. */
  private boolean sure(Backlog.Line line, int slots) {
    double more = slots * fit(line).scarcity();
    double use = sureUse() + more;
    return loop.nowMs() >= sureAgainAtMs
        && siblingsSureUse + use <= pool.sureShares().of(lane)
        && use <= allowance.mostOfSureShare(more);
  }

  private double sureUse() {
    double use = 0;
    for (Multiset.Entry<Shape> entry : meter.activeSlots().entrySet()) {
      use += entry.getCount() * pool.ring().fit(entry.getElement()).scarcity();
    }
    return use * meter.efficiency();
  }

  private boolean queuesForCpu() {
    return meter.congested() && pool.shortOfCpu();
  }

  private boolean holdsFast() {
    return runs()
        && (capped
            || !maySlow
            || meter.inTheWay()
            || meter.activeSlots().elementSet().stream().anyMatch(Shape::holdsDevices));
  }

  private List<LanePartLoad.Demand> specialDemand() {
    Map<Shape, Long> byShape = new LinkedHashMap<>();
    meter.activeSlots().forEachEntry((shape, slots) -> byShape.put(shape, (long) slots));
    lines.forEach(line -> byShape.merge(line.shape(), demandOf(line), Long::sum));
    return byShape.entrySet().stream()
        .filter(entry -> entry.getKey().pinned() || pool.ring().fit(entry.getKey()).scarce())
        .sorted(Map.Entry.<Shape, Long>comparingByValue().reversed())
        .limit(SHAPES_TOLD)
        .map(
            entry ->
                new LanePartLoad.Demand(
                    entry.getKey(), entry.getValue(), meter.activeSlots().count(entry.getKey())))
        .toList();
  }

  private List<LanePartLoad.Want> wants() {
    List<LanePartLoad.Want> wants = new ArrayList<>(1);
    for (Backlog.Line line : lines) {
      if (wants.size() < SHAPES_TOLD && mayStart(line, width(line))) {
        Shape shape = line.shape();
        long slots =
            Deadlines.pays(deadlineMs(line))
                ? wantedSlots(shape::equals)
                : line.tasks() * width(line);
        wants.add(
            new LanePartLoad.Want(
                deadlineMs(line),
                Math.clamp(Math.min(slots, permits.applyAsLong(shape)), 1, Integer.MAX_VALUE),
                shape.equals(Shape.PLAIN) ? null : shape));
      }
    }
    return wants;
  }

  private long demandOf(Backlog.Line line) {
    return Math.min(line.tasks() * width(line), fit(line).slots());
  }

  private void follow(PoolLoad load) {
    if (load == followed) {
      return;
    }
    LaneTree tree = load.tree();
    if (followed == null || followed.tree().version() != tree.version()) {
      shards = tree.get(lane).shards();
      paused = tree.lineage(lane).stream().anyMatch(Lane::paused);
      capped = tree.lineage(lane).stream().anyMatch(node -> node.cap() != Lane.NO_CAP);
      maySlow = tree.maySlow(lane);
    }
    followed = load;
    echo = load.of(shard, lane);
    siblingsSureUse = Math.max(0, load.of(lane).sureUse - (echo == null ? 0 : echo.sureUse()));
    quota.follow(load, shard, lane, shards, loop.wallMs());
    allowance.follow(load, shard, lane, shards, pool.sureShares().of(lane), loop.wallMs());
  }

  private void readLines() {
    lines = paused ? List.of() : backlog.lines();
    mixedUntilMs = lines.size() > 1 ? loop.nowMs() + MIXED_FOR_MS : mixedUntilMs;
    if (lines.stream().anyMatch(line -> fit(line).peers() == 0)) {
      lines = lines.stream().filter(line -> fit(line).peers() > 0).toList();
    }
  }

  private boolean mayStart(Backlog.Line line, int slots) {
    return slots <= permits.applyAsLong(line.shape())
        && (Deadlines.pays(deadlineMs(line)) || !pool.load().barred(lane))
        && !meter.windowFull()
        && (meter.heldSlots() < pace.mostSlots() || !queuesForCpu())
        && backlog.canFund(slots);
  }

  private Ring.Fit fit(Backlog.Line line) {
    return pool.ring().fit(line.shape());
  }

  private int width(Backlog.Line line) {
    return fit(line).width();
  }
}
