package dev.allot.scheduler.classic;

import dev.allot.env.Loop;
import dev.allot.ledger.Purse;
import dev.allot.meter.Meter;
import dev.allot.meter.Run;
import dev.allot.scheduler.Backlog;
import dev.allot.scheduler.LaneSettings;
import dev.allot.scheduler.Renewals;
import dev.allot.task.Obstacle;
import dev.allot.task.Offer;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One lane on one shard, which is the unit that competes for slots. */
public final class ScheduledPart {
  /** A long task that is started in haste on an idle pool, and then slowed, cannot move. */
  private static final long DEFER_MS = 10;

  /** All of a peer's slots may be due to others, who must lose less than 5% of them. */
  private static final float MISPLACED = 0.04f;

  final Meter meter;
  final Refusals refusals = new Refusals();

  private final int shard;
  private final int lane;
  private final Backlog backlog;
  private final ToLongFunction<Shape> permits;
  private final Allowance allowance;
  private final Arrears arrears = new Arrears();
  private final StartPace pace = new StartPace();
  private final PassedLine passed;
  private final Lines lines;
  private final LineOrder order;
  private final SureUse sureUse;
  private final Renewals renewals;
  private final Scheduler pool;
  private final Loop loop;

  private LaneSettings rules = LaneSettings.UNKNOWN;
  private @Nullable PoolLoad followed;

  /** The line that has been passed for too long, and for which room and permits are kept. */
  private Backlog.@Nullable Line awaited;

  private long demand;
  private long tickedAtMs;
  private long wokeAtMs;
  private long wokeAtWallMs;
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
    lines = new Lines(pool::ring);
    order = new LineOrder(shard, lane, meter, allowance, lines, pool);
    passed = new PassedLine(lane, lines, pool, loop);
    sureUse = new SureUse(lane, meter, allowance, pool);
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
    return earliestMs(order::forSlotMs);
  }

  /** Its place in the order in which permits are handed out. */
  public float permitDeadlineMs() {
    return earliestMs(order::forPermitMs);
  }

  /** The slots of the widest such waiting task that some peer fits. */
  public int widestSlots(Predicate<Shape> which) {
    return lines.widestSlots(which);
  }

  /** The slots that such waiting tasks could use, and that it can pay for; at least one task's. */
  public long wantedSlots(Predicate<Shape> which) {
    long waiting = lines.slots(which);
    double paidFor = (allowance.target() - meter.heldSlots() - 1) / meter.efficiency() + 1;
    return waiting == 0 ? 0 : Math.max(widestSlots(which), Math.min(waiting, (long) paidFor));
  }

  /** Whether its narrow tasks start before a wide one, so that it may soon keep permits. */
  public boolean hasPassedLine() {
    return passed.sinceWallMs() != Long.MAX_VALUE;
  }

  /** The slots of the task for which it keeps what comes free, if that is such a task. */
  public int keptSlots(Predicate<Shape> which) {
    return awaited != null && which.test(awaited.shape()) ? lines.width(awaited) : 0;
  }

  /** Whether such a task is the one for which it keeps permits, or goes before that one. */
  public boolean mayUseKept(Shape shape) {
    Backlog.Line line = awaited == null ? null : lines.of(shape);
    return line != null && (awaits(line) || passed.outrankedBy(line));
  }

  boolean awaits(Backlog.Line line) {
    return awaited != null && awaited.shape().equals(line.shape());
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
    Backlog.Line first = lines.all().getFirst();
    if (!first.shape().pinned() && permits.applyAsLong(first.shape()) < lines.width(first)) {
      return Obstacle.CAP;
    }
    if (meter.congested()) {
      return Obstacle.STARTS;
    }
    Obstacle said = refusals.obstacle();
    return said == Obstacle.SLOTS && first.shape().holdsDevices() ? Obstacle.DEVICE : said;
  }

  int siblings() {
    return Math.max(1, rules.shards().size());
  }

  boolean hasWaiting() {
    return backlog.waitingTasks() > 0;
  }

  List<Backlog.Line> lines() {
    return lines.all();
  }

  /**
   * Brings the demand and the deadline up to date, before a round. Answers whether any task could
   * start.
   */
  boolean refresh(boolean shrink) {
    follow(pool.load());
    takeRefusals();
    boolean hadNone = lines.isEmpty();
    readLines();
    if (hadNone && lines.isEmpty() && !shrink) {
      return false;
    }
    wokeAtMs = demand == 0 ? loop.nowMs() : wokeAtMs;
    wokeAtWallMs = demand == 0 ? loop.wallMs() : wokeAtWallMs;
    demand = meter.activeSlots().size() + lines.demand();
    allowance.meet(demand, Math.max(1, widestSlots(_ -> true)), loop.nowMs(), shrink);
    order.refresh();
    return !lines.isEmpty();
  }

  float deadlineMs(Backlog.Line line) {
    return order.forSlotMs(line);
  }

  /**
   * The first line whose task the offer has room for. A wide task that can pay needs no more than a
   * foothold, or narrower ones of its lane would pass it for ever.
   */
  Backlog.@Nullable Line lineFor(Member peer, Offer offer, Predicate<Shape> which) {
    for (Backlog.Line line : lines.all()) {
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
    return rules.slowable(line.shape());
  }

  /** Whether such tasks are long, and cannot be squeezed. */
  boolean hasQuota(Backlog.Line line) {
    return order.hasQuota(line);
  }

  /** Whether it may start beside tasks on a peer that is due wholly to other lanes. */
  boolean mayIntrude(Backlog.Line line) {
    PoolLoad load = pool.load();
    boolean under = !load.backlogged(lane) || load.of(lane).serving < load.due(lane);
    return under && refusals.insisting() && slowable(line);
  }

  /** Half its slots are enough for a task that can be slowed. */
  private boolean vouches(Offer offer, Backlog.Line line, int slots) {
    return slots <= offer.slots() * (slowable(line) ? 2 : 1);
  }

  /** Its wants, once for each wait, if it is under its share and peers have lately had no room. */
  List<LanePartLoad.Want> takeUrgentWants() {
    boolean urgent = modest() && refusals.blockedLately() && Deadlines.calls(order.earnedMs());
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
        && !line.shuns(peer.id(), lines.fit(line).peers());
  }

  boolean mayPush(Backlog.Line line) {
    return refusals.mayPush() && mayStart(line, lines.width(line));
  }

  /**
   * Until gossip says that slots are short, lanes that wake together would each take their share of
   * an empty pool from the others.
   */
  boolean mayCall(Backlog.Line line) {
    int slots = lines.width(line);
    return (Deadlines.calls(deadlineMs(line)) || (slots > 1 && Deadlines.pays(deadlineMs(line))))
        && (pool.load().full() || pool.load().backlogged(lane) || !runs() || sure(line, slots));
  }

  /** For how much longer it leaves free slots to the sure shares of lanes that woke with it. */
  long defersMs(Backlog.Line line) {
    long leftMs = wokeAtMs + DEFER_MS - loop.nowMs();
    return leftMs > 0 && runs() && !sure(line, lines.width(line)) ? leftMs : 0;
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

  /** Whether it is time to ask a peer again to gather room for a line that has been passed. */
  boolean gathersForPassed(Backlog.Line line) {
    return awaits(line) && !refusals.gatheredInTick() && mayStart(line, lines.width(line));
  }

  /** Gathering idles slots, so a lane does it on no more peers than it is short of. */
  boolean gathersFor(Backlog.Line line) {
    if (!refusals.mayGather() || (lines.width(line) == 1 && !line.shape().needsSeveralDevices())) {
      return false;
    }
    double shortfall = pool.load().due(lane) - pool.load().of(lane).held;
    return hasQuota(line) || allowance.rank() * lines.width(line) < shortfall;
  }

  void grant(Backlog.Line line, Member peer, long offer, Urgency urgency) {
    int slots = line.shape().slotsOn(peer);
    boolean firm = !rules.maySlow() || sure(line, slots);
    double use = slots * lines.fit(line).scarcity();
    Standing standing =
        new Standing(
            allowance.weight(slots * meter.efficiency()),
            firm,
            allowance.modest(),
            !firm && sureUse.perhapsWithin(demand, use, loop.nowMs()),
            !order.runsLong(),
            0);
    passed.granted(line);
    boolean owed = pool.load().dues().spares(lane, line.shape()) || allowance.starved();
    line.grant(peer.id(), slots, owed ? standing.owed() : standing, urgency, offer);
    if (offer == Offer.NONE) {
      refusals.pushed(peer.id(), urgency.atLeast(Urgency.CALLS));
    }
    readLines();
    order.refresh();
  }

  private void takeRefusals() {
    for (Backlog.Refusal refusal : backlog.takeRefusals()) {
      refusals.refused(refusal, modest(), loop.nowMs());
      passed.refused(refusal.shape());
    }
  }

  /** Delegates, renews the runs, and gives what there is to gossip. */
  @Nullable LanePartLoad tick(boolean topUps) {
    long nowMs = loop.nowMs();
    long elapsedMs = nowMs - tickedAtMs;
    tickedAtMs = nowMs;
    meter.tick(elapsedMs);
    PoolLoad load = pool.load();
    follow(load);
    order.tick(
        elapsedMs,
        rules.capped()
            && lines.all().stream()
                .allMatch(line -> permits.applyAsLong(line.shape()) < lines.width(line)));
    pace.tick(load, lane, load.of(shard, lane), elapsedMs);
    arrears.tick(load, lane, elapsedMs);
    if (demand == 0 && !hasWaiting() && meter.claimedSlots() == 0 && allowance.settled()) {
      allowance.rest(nowMs);
      return null;
    }
    allowance.delegate(nowMs);
    backlog.accrueDue(allowance.dueMs(load.dueOfAll(lane), elapsedMs, obstacle() != null));
    takeRefusals();
    refusals.tick(nowMs, lines.mixed(nowMs));
    meter.countStranded(Math.min(1, allowance.weight(0)));
    refresh(true);
    passed.hearStarts();
    sureUse.tick(nowMs);
    renewals.renew(standings(nowMs), topUps, nowMs);
    return new LanePartLoad(
        lane,
        (float) meter.meanServingSlots(),
        (float) meter.gainedSlots(),
        (float) meter.heldSlots(),
        (float) sureUse.own(),
        (float) meter.slowedSlots(),
        meter.lender(),
        meter.suspendedSlots(),
        demand,
        lines.specialDemand(meter.activeSlots()),
        backlog.waitingTasks(),
        Math.max(wokeAtWallMs, meter.endedAtWallMs()),
        passed.takeStart(),
        passed.sinceWallMs(),
        allowance.lagMs(),
        queuesForCpu(),
        order.holdsFast(),
        !meter.runsLong(),
        arrears.owed(Math.min(Math.max(1, load.due(lane)), pool.sureShares().of(lane))),
        allowance.overdrawn(),
        obstacle(),
        wants());
  }

  /**
   * A lane's tasks stand alike, so that none is slowed more than it must be. But one that is on a
   * peer which is due wholly to other lanes is a borrower there. And a lane that waits only for
   * scarce things is due all that its other tasks ask for.
   */
  private Function<Run, Standing> standings(long nowMs) {
    boolean firm = !rules.maySlow() || sureUse.within(nowMs);
    boolean perhapsSure = !firm && sureUse.perhapsWithin(demand, 0, nowMs);
    Standing usual = new Standing(allowance.weight(0), firm, allowance.modest(), perhapsSure);
    Standing misplaced = new Standing(Math.min(MISPLACED, usual.weight()), firm, usual.modest());
    PoolLoad load = pool.load();
    return run ->
        load.dues().excludes(run.shape(), pool.ring().placeOf(run.worker()))
            ? misplaced
            : load.dues().spares(lane, run.shape())
                ? usual.owed()
                : usual.times(load.dues().paidPart(lane, run.shape()));
  }

  private boolean sure(Backlog.Line line, int slots) {
    return sureUse.withinWith(lines.fit(line), slots, loop.nowMs());
  }

  private float earliestMs(ToDoubleFunction<Backlog.Line> deadlineOf) {
    double earliestMs = lines.isEmpty() ? order.earnedMs() : Float.MAX_VALUE;
    for (Backlog.Line line : lines.all()) {
      earliestMs = Math.min(earliestMs, deadlineOf.applyAsDouble(line));
    }
    return (float) earliestMs;
  }

  private void follow(PoolLoad load) {
    if (load == followed) {
      return;
    }
    if (followed == null || followed.tree().version() != load.tree().version()) {
      rules = LaneSettings.of(load.tree(), lane);
    }
    followed = load;
    sureUse.follow(load, load.of(shard, lane), rules.cap());
    order.follow(load, rules, loop.wallMs());
    allowance.follow(load, shard, lane, rules.shards(), pool.sureShares().of(lane), loop.wallMs());
  }

  private void readLines() {
    lines.read(rules.paused() ? List.of() : backlog.lines(), rules.cap(), loop.nowMs());
    awaited = passed.overdue(rules.cap());
  }

  private boolean queuesForCpu() {
    return meter.congested() && pool.shortOfCpu();
  }

  private List<LanePartLoad.Want> wants() {
    List<LanePartLoad.Want> wants = new ArrayList<>(1);
    for (Backlog.Line line : lines.all()) {
      if (wants.size() < Lines.SHAPES_TOLD && mayStart(line, lines.width(line))) {
        Shape shape = line.shape();
        long slots =
            Deadlines.pays(deadlineMs(line))
                ? wantedSlots(shape::equals)
                : line.tasks() * lines.width(line);
        wants.add(
            new LanePartLoad.Want(
                deadlineMs(line),
                Math.clamp(Math.min(slots, permits.applyAsLong(shape)), 1, Integer.MAX_VALUE),
                shape.equals(Shape.PLAIN) ? null : shape));
      }
    }
    return wants;
  }

  private boolean mayStart(Backlog.Line line, int slots) {
    return slots <= permits.applyAsLong(line.shape())
        && (Deadlines.pays(deadlineMs(line)) || !pool.load().barred(lane))
        && !order.leavesRoomInCap(line)
        && !meter.windowFull()
        && (meter.heldSlots() < pace.mostSlots() || !queuesForCpu())
        && backlog.canFund();
  }
}
