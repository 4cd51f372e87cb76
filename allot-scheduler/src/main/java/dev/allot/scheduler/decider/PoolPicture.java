package dev.allot.scheduler.decider;

import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.scheduler.LaneReadings;
import dev.allot.scheduler.LaneSettings;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.Scarcity;
import dev.allot.scheduler.Shares;
import dev.allot.scheduler.SlowWorkers;
import dev.allot.scheduler.SureShares;
import dev.allot.scheduler.Vacancy;
import dev.allot.task.Bid;
import dev.allot.task.Obstacle;
import dev.allot.task.Shape;
import dev.allot.task.ShapeDemand;
import dev.allot.view.Member;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The pool as one owner last heard of it: its peers, its lanes' deciders, and the dues. */
public final class PoolPicture implements LaneReadings {
  /** A lane that is itself slowed by this much more has ceased to gain by slowing another. */
  private static final double CLEARLY_MORE = 0.1;

  /** A width leaves under half of a peer over. */
  private static final double MOST_STRETCH = 1.9;

  /** In this time every owner has heard that a lane waits. */
  public static final long NEWS_MS = 600;

  private static final double NEARLY_FULL = 0.9;

  private static final double FAR_AHEAD_MS = 2_500;

  private final Rushes rushes = new Rushes(this);
  private final SlowWorkers slowWorkers = new SlowWorkers();
  private final Map<Long, SureShares> sureBySlots = new HashMap<>();
  private @Nullable LaneSettings[] settings = {};
  private @Nullable SureShares sureOfAll;
  private boolean paused;
  private int level;
  private @Nullable Predicate<PeerId> linked;

  /** The scarce peers that some lane needs, and finds no room on. */
  private final BitSet awaited = new BitSet();

  private final BooleanSupplier complete;
  private LaneTree tree;

  private Ring ring = new Ring();
  private DeciderRing deciders;
  private List<LaneReport> heard = List.of();
  private List<Vacancy> vacant = List.of();
  private LaneReport[] lanes;
  private Scarcity.Division dues;
  private Shares duesWithClosed;
  private double[] starts;
  private double[] entitlements;
  private List<LaneReport> heldUp = List.of();
  private double slotsMeanwhile;
  private double driftMs;
  private double commonLagMs;
  private double stretch = 1;
  private boolean manyIdle;
  private boolean slotsToSpare;
  private boolean anyFarAhead;
  private boolean anyOverserved;
  private boolean anyOverDue;
  private boolean anyEvictable;
  private @Nullable Vacancies vacancies;

  /** It knows no peer until it is told of a view. */
  public PoolPicture(LaneTree tree, BooleanSupplier complete) {
    this.complete = complete;
    this.tree = tree;
    deciders = new DeciderRing(tree, List.of());
    settings = new LaneSettings[tree.size()];
    divide();
  }

  public void setLevel(int ofPool) {
    level = ofPool;
  }

  public int level() {
    return level;
  }

  /** Pauses every lane, or ends that. */
  public void setPaused(boolean on) {
    paused = on;
    Arrays.fill(settings, null);
  }

  /** {@code candidates} are the peers that may decide. */
  public void follow(LaneTree newTree, Ring newRing, List<PeerId> candidates) {

    tree = newTree;
    ring = newRing;
    deciders = deciders.follows(tree, candidates) ? deciders : new DeciderRing(tree, candidates);
    sureBySlots.clear();
    sureOfAll = null;
    settings = new LaneSettings[tree.size()];
    divide();
  }

  /** Of two reports of one lane, the later in the list counts. */
  public void hear(List<LaneReport> reports, List<Vacancy> free) {
    heard = reports;
    vacant = free;
    divide();
  }

  private void divide() {
    lanes = new LaneReport[tree.size()];
    Arrays.fill(lanes, LaneReport.NONE);
    double[] demand = new double[lanes.length];
    Map<Integer, Collection<ShapeDemand>> special = new TreeMap<>();
    for (LaneReport report : heard) {
      if (report.lane() < lanes.length) {
        lanes[report.lane()] = report;
        demand[report.lane()] = (double) (report.demand() - neverSlowedBeyondLimit(report));
        if (!report.special().isEmpty()) {
          special.put(report.lane(), report.special());
        }
      }
    }
    Scarcity scarcity = new Scarcity(ring, special, lane -> lanes[lane].demand(), sureShares());
    double slots = (double) ring.slots();
    dues = scarcity.divide(tree, demand, slots);
    double inUse = heard.stream().mapToDouble(LaneReport::serving).sum();
    double closedInUse = Math.clamp(inUse - slots, 0, (double) ring.closedSlots());
    duesWithClosed =
        closedInUse > 0 ? scarcity.divide(tree, demand, slots + closedInUse).shares : dues.shares;
    manyIdle = inUse < NEARLY_FULL * slots;
    slotsToSpare =
        manyIdle
            && heard.stream()
                .flatMap(report -> report.bids().stream())
                .allMatch(this::refillsItself);
    starts = StartDivision.of(tree, lanes, slots);
    entitlements = new double[lanes.length];
    Arrays.fill(entitlements, Double.NaN);
    heldUp = heard.stream().filter(LaneReport::lacksRoom).toList();
    anyEvictable = heard.stream().anyMatch(report -> report.evictable() != null);
    anyOverserved = heard.stream().anyMatch(LaneReport::overserved);
    measureDrift();
    measureStretch(closedInUse);
    anyOverDue = heard.stream().anyMatch(this::overDue);
    awaited.clear();
    for (LaneReport report : heard) {
      for (Bid bid : report.bids()) {
        if (bid.blocked() && ring.fit(bid.shape()).scarce()) {
          awaited.or(ring.fit(bid.shape()).places());
        }
      }
    }
    vacancies = null;
  }

  /** Each shape keeps to the limit on tasks that are never slowed, but they all share it. */
  private long neverSlowedBeyondLimit(LaneReport report) {
    long all = 0;
    long limit = sureShares().neverSlowedSlots(report.lane());
    for (ShapeDemand part : report.special()) {
      if (part.shape().neverSlowed()) {
        all += part.slots();
        limit = Math.max(limit, ring.fit(part.shape()).width());
      }
    }
    return Math.max(0, all - limit);
  }

  /** Workers offer such tasks' shards more slots than the tasks free, many times a second. */
  private boolean refillsItself(Bid bid) {
    return bid.usualMs() > 0
        && bid.usualMs() < NEWS_MS
        && Budgets.cover(bid.shape(), ring.fit(bid.shape()), settings(bid.lane()));
  }

  private boolean overDue(LaneReport report) {
    return !report.congested() && report.serving() > due(report.lane()) * (1 + CLEARLY_MORE) + 1;
  }

  /**
   * Lanes cannot all be repaid for slots that idled, so that much of their lag is drift. So is the
   * lag that every one of them has, if no other backlog could owe it. Only lanes of brief tasks
   * could spend that, and at the others' cost.
   */
  private void measureDrift() {
    double lagMs = 0;
    double slots = Shares.ROUNDING;
    double idle = 0;
    boolean othersMayOwe = false;
    double earliestMs = Double.POSITIVE_INFINITY;
    for (LaneReport report : heard) {
      idle += due(report.lane()) - report.serving();
      othersMayOwe |= !report.evensOut() && backlogged(report.lane());
      if (report.evensOut()) {
        lagMs += report.behindMs() * due(report.lane());
        slots += due(report.lane());
      }
      if (report.evensOut() || (report.slowed() > Shares.ROUNDING && backlogged(report.lane()))) {
        earliestMs = Math.min(earliestMs, report.behindMs());
      }
    }
    double meanMs = Math.clamp(lagMs / slots, -LaneAccount.BOUND_MS, LaneAccount.BOUND_MS);
    commonLagMs = Math.max(0, meanMs);
    anyFarAhead = earliestMs < meanMs - FAR_AHEAD_MS;
    double idledMs = Math.max(0, idle / slots) * LaneAccount.DRIFT_FADES_MS;
    driftMs = Math.min(meanMs, othersMayOwe ? idledMs : Math.max(idledMs, earliestMs));
  }

  /** Slowed tasks fill the slots that their widths leave over, and commands that wait need none. */
  private void measureStretch(double closedInUse) {
    double beyond = -closedInUse;
    double slots = Shares.ROUNDING;
    for (LaneReport report : heard) {
      beyond += report.surplus();
      slots += stretches(report.lane()) ? due(report.lane()) : 0;
    }
    stretch = Math.clamp(1 + beyond / slots, 1, MOST_STRETCH);
  }

  private boolean stretches(int lane) {
    return backlogged(lane)
        && settings(lane).slowable()
        && of(lane).special().stream().allMatch(part -> part.shape().slowable())
        && due(lane) < (double) settings(lane).cap() * (1 - Scarcity.PRECISION);
  }

  /** How many times its share the lane is due, where the pool serves more than all the shares. */
  double stretch(int lane) {
    return stretch > 1 && stretches(lane) ? stretch : 1;
  }

  public LaneTree tree() {
    return tree;
  }

  public Ring ring() {
    return ring;
  }

  /** Which peers this owner reaches with no relay. Null if it reaches all so. */
  public @Nullable Predicate<PeerId> linked() {
    return linked;
  }

  public void setLinked(@Nullable Predicate<PeerId> next) {
    linked = next;
  }

  public Rushes rushes() {
    return rushes;
  }

  public SlowWorkers slowWorkers() {
    return slowWorkers;
  }

  public DeciderRing deciders() {
    return deciders;
  }

  public Scarcity.Division dues() {
    return dues;
  }

  public Vacancies vacancies() {
    if (vacancies == null) {
      vacancies = new Vacancies(ring, vacant);
    }
    return vacancies;
  }

  public LaneSettings settings(int lane) {
    LaneSettings known = lane < settings.length ? settings[lane] : LaneSettings.UNKNOWN;
    if (known == null) {
      known = LaneSettings.of(tree, lane, paused);
      settings[lane] = known;
    }
    return known;
  }

  public SureShares sureShares() {
    if (sureOfAll == null) {
      sureOfAll = new SureShares(tree, ring.slots());
    }
    return sureOfAll;
  }

  /** The sure shares of tasks that fit only so many of the slots. */
  public SureShares sureShares(long slots) {
    return slots == ring.slots()
        ? sureShares()
        : sureBySlots.computeIfAbsent(slots, _ -> new SureShares(tree, slots));
  }

  /** Null if the peer takes no tasks. */
  public @Nullable Member peer(PeerId id) {
    int place = ring.placeOf(id);
    return place < 0 ? null : ring.at(place);
  }

  /** What the lane would be due if it asked for everything, and the others as they do. */
  public double entitlement(int lane) {
    if (lane >= lanes.length || backlogged(lane)) {
      return due(lane);
    }
    if (Double.isNaN(entitlements[lane])) {
      entitlements[lane] = dues.shares.entitlement(lane);
    }
    return entitlements[lane];
  }

  /** The slots that count against a cap at this node. */
  public long claimedSlots(Lane node) {
    return tree.leavesWithin(node.path()).stream().mapToLong(leaf -> of(leaf.id()).claimed()).sum();
  }

  /** The slots of the lane's tasks that ask never to be slowed. */
  public long neverSlowedSlots(int lane) {
    return of(lane).special().stream()
        .filter(part -> part.shape().neverSlowed())
        .mapToLong(ShapeDemand::held)
        .sum();
  }

  /** False while it may lack some busy lanes, and so overstate the others' dues. */
  public boolean complete() {
    return complete.getAsBoolean();
  }

  /** Whether a lane that does not lack CPU is clearly over its due. */
  public boolean anyOverDue() {
    return anyOverDue;
  }

  boolean hasManyIdleSlots() {
    return manyIdle;
  }

  /** Whether many slots are idle, and no lane depends on offers that others pass on. */
  public boolean hasSlotsToSpare() {
    return slotsToSpare;
  }

  /** Whether the lanes ask for all the slots. */
  public boolean full() {
    return dues.shares.usable(Lane.ROOT) >= ring.slots();
  }

  /** Its part of the congested lanes' starts in a millisecond; 0 if it need not be paced. */
  double shareOfStarts(int lane) {
    return lane < lanes.length ? starts[lane] : 0;
  }

  /** Its part of the slots in use on peers that start nothing new, for usage reports. */
  double dueOfClosed(int lane) {
    return lane < lanes.length ? duesWithClosed.share(lane) - dues.shares.share(lane) : 0;
  }

  /** Takes the slots that were offered to this peer's deciders in a tick. */
  void handedOut(long slots) {
    slotsMeanwhile = (slotsMeanwhile + (double) slots * deciders.peers()) / 2;
  }

  /** About how many slots all owners hand out between two rounds of gossip. */
  double slotsMeanwhile() {
    return slotsMeanwhile;
  }

  /** The shapes that other lanes cannot start, though they are under their dues. */
  Set<Shape> heldUpBeside(int lane) {
    Set<Shape> shapes = new LinkedHashSet<>();
    for (LaneReport report : heldUp) {
      if (report.lane() != lane) {
        // A cap's permits are taken on any peer.
        report
            .blocked()
            .forEach(
                each -> shapes.add(each.obstacle() == Obstacle.CAP ? Shape.ANY : each.shape()));
      }
    }
    // Or one debt would count twice on the same peers.
    if (shapes.contains(Shape.ANY)) {
      shapes.remove(Shape.PLAIN);
    }
    return shapes;
  }

  /** How far the lanes that slowing evens out are behind, on average. */
  double driftMs() {
    return driftMs;
  }

  /** The lag that those lanes have on average, which is no reason for one to slow another. */
  double commonLagMs() {
    return commonLagMs;
  }

  /** Whether some lane's tasks have too little beside them to be slowed to its due. */
  boolean anyFarAhead() {
    return anyFarAhead;
  }

  boolean anyOverserved() {
    return anyOverserved;
  }

  /** The work that the lane has lost to evictions, and that still counts against its budget. */
  public double wastedMs(int lane) {
    Evictable evictable = of(lane).evictable();
    return evictable == null ? 0 : evictable.wastedMs();
  }

  boolean anyEvictable() {
    return anyEvictable;
  }

  @Override
  public boolean sparedEvictions(int lane) {
    Evictable evictable = of(lane).evictable();
    return evictable != null && !evictable.mayOverdraw();
  }

  /** Whether it would take room that is due to other tasks, which wait there or soon may. */
  boolean keptFrom(Bid bid, int place, long idleMs) {
    return place >= 0
        && (awaited.get(place) || (!bid.modest() && idleMs < NEWS_MS))
        && !bid.brief()
        && dues.excludes(bid.shape(), place);
  }

  public boolean backlogged(int lane) {
    return due(lane) < of(lane).demand() * (1 - Scarcity.PRECISION);
  }

  LaneReport of(int lane) {
    return lane < lanes.length ? lanes[lane] : LaneReport.NONE;
  }

  List<LaneReport> reports() {
    return heard;
  }

  @Override
  public double running(int lane) {
    return of(lane).serving();
  }

  @Override
  public double due(int lane) {
    return lane < lanes.length ? dues.shares.share(lane) : 0;
  }

  @Override
  public long slowed(int lane) {
    return Math.round(of(lane).slowed());
  }

  @Override
  public long slowedSinceMs(int lane) {
    return of(lane).slowedSinceMs();
  }

  @Override
  public List<Lane> lenders(int lane) {
    return of(lane).lenders().stream()
        .filter(lender -> tree.has(lender) && of(lender).demand() > 0)
        .filter(lender -> of(lender).slowedPart() < of(lane).slowedPart() + CLEARLY_MORE)
        .filter(lender -> !of(lender).lenders().contains(lane) || givesUpMore(lane, lender))
        .map(tree::get)
        .toList();
  }

  /** Of two lanes that have each made room for the other, only one is said to be slowed for it. */
  private boolean givesUpMore(int lane, int other) {
    return of(lane).slowedPart() > of(other).slowedPart();
  }

  @Override
  public long suspended(int lane) {
    return of(lane).suspended();
  }

  @Override
  public long waitingTasks(int lane) {
    return of(lane).waitingTasks();
  }

  @Override
  public @Nullable Obstacle obstacle(int lane) {
    return of(lane).obstacle();
  }

  @Override
  public @Nullable Obstacle obstacle(int lane, Shape shape) {
    return of(lane).blocked().stream()
        .filter(each -> each.shape().equals(shape))
        .map(LaneReport.Blocked::obstacle)
        .findFirst()
        .orElse(null);
  }

  @Override
  public long stalledForMs(int lane) {
    return of(lane).stalledForMs();
  }

  @Override
  public boolean barred(int lane) {
    return of(lane).barred();
  }

  @Override
  public boolean idle() {
    return dues.shares.usable(Lane.ROOT) == 0;
  }
}
