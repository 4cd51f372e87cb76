package dev.allot.scheduler.classic;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.scheduler.LaneReadings;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.Scarcity;
import dev.allot.scheduler.ShapeDemand;
import dev.allot.scheduler.Shares;
import dev.allot.scheduler.SureShares;
import dev.allot.task.Obstacle;
import dev.allot.task.Shape;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The whole pool's load as gossip last told it, and the shares that follow. An owner's own reports
 * count as they came back from a relay, so that every owner divides the same sum, however late.
 *
 * <p>A lane's <em>due</em> is its share of the live slots. Its <em>share</em>, at which it earns
 * allowance, is that of the service that is really given, among the lanes that can use more.
 */
public final class PoolLoad implements LaneReadings {
  /** Lag that all lanes have in common is taken out in this time. */
  private static final double DRIFT_FADES_MS = 20_000;

  /** A lane is over or under its due if it is off by this part. */
  private static final double OFF = 0.1;

  private static final double STEADIED = 0.7;

  /** A lane's shards report at different moments, so for less than this it may only seem short. */
  private static final long HELD_UP_AFTER_MS = 400;

  private final LaneTree tree;
  private final Map<Integer, List<LanePartLoad>> shards;
  private final LaneLoad[] lanes;
  private final Scarcity.Division dues;
  private final Shares given;
  private final Shares starts;
  private final double[] allowed;
  private final double[] inherited;
  private final double[] shares;
  private final double[] gains;
  private final double[] entitlements;
  private final BitSet stuck = new BitSet();
  private final BitSet barred = new BitSet();
  private final Map<Integer, BitSet> keptFrom = new HashMap<>();
  private final BitSet atLimit = new BitSet();
  private final boolean full;
  private final long grabbingLanes;
  private final int[] longGrabbers;
  private final boolean anyOverDue;
  private final double commonLagMs;
  private final Shares duesOfAll;
  private double steadyPart;
  private long heardAtWallMs;

  /** {@code vacant} counts the slots that are known to be free. */
  PoolLoad(
      LaneTree tree,
      Map<Integer, List<LanePartLoad>> shards,
      Ring ring,
      SureShares sure,
      long vacant,
      LaneHistory history,
      long nowMs) {
    this.tree = tree;
    this.shards = shards;
    lanes = sum(shards, tree.size());
    double[] demand = new double[lanes.length];
    Map<Integer, Collection<ShapeDemand>> special = new LinkedHashMap<>();
    for (int lane = 0; lane < lanes.length; lane++) {
      demand[lane] = lanes[lane].demandWithin(sure.pinnedSlots(lane), ring);
      if (!lanes[lane].special.isEmpty()) {
        special.put(lane, lanes[lane].special.values());
      }
    }
    Scarcity scarcity = new Scarcity(ring, special, lane -> lanes[lane].demand, sure);
    double slots = (double) ring.slots();
    dues = scarcity.divide(tree, demand, slots);
    double inUse = Arrays.stream(lanes).mapToDouble(load -> load.serving).sum();
    double closedInUse = Math.clamp(inUse - slots, 0, (double) ring.closedSlots());
    duesOfAll =
        closedInUse > 0 ? scarcity.divide(tree, demand, slots + closedInUse).shares : dues.shares;

    inherited = CapDues.inherited(tree, lanes, this::due);

    history.forgetOldBlocks(nowMs);
    boolean anyBlocked = false;
    for (int lane = 0; lane < lanes.length; lane++) {
      boolean blocked = blocked(lane);
      anyBlocked |= blocked;
      if (blocked) {
        for (Shape shape : lanes[lane].blocked) {
          history.blocked(lane, shape, nowMs);
        }
      }
      if (blocked || due(lane) < demand[lane] * (1 - OFF)) {
        history.waited(lane, demand[lane], nowMs);
      }
    }
    allowed = allowed(scarcity, ring, demand, slots, history, nowMs);
    // A lane that is far behind or far ahead for reasons of its own must not move the others.
    BitSet apart = new BitSet();
    double[] asked = demand.clone();
    int[] caps = bindingCaps();
    double[] withheldInCap = new double[lanes.length];
    double serving = 0;
    double[] withheld = new double[lanes.length];
    for (int lane = 0; lane < lanes.length; lane++) {
      LaneLoad load = lanes[lane];
      boolean atBound = load.demand > 0 && Allowance.nearBound((double) load.lagMs, due(lane));
      stuck.set(lane, anyBlocked && load.holdsFast && overDue(lane) && due(lane) < load.demand);
      apart.set(lane, (atBound && load.serving < due(lane) * (1 - OFF)) || stuck.get(lane));
      asked[lane] = barred.get(lane) ? Math.min(asked[lane], allowed[lane]) : asked[lane];
      boolean confined = demand[lane] < load.demand && due(lane) >= demand[lane] - Shares.ROUNDING;
      atLimit.set(lane, caps[lane] != Lane.ROOT || confined);
      serving += load.serving;
      boolean deepInDebt = load.overdrawn && -load.lagMs > Allowance.boundMs(due(lane));
      if (caps[lane] != Lane.ROOT) {
        withheldInCap[caps[lane]] += load.lagMs / DRIFT_FADES_MS;
      } else if (!apart.get(lane) && !deepInDebt) {
        withheld[lane] = load.lagMs / DRIFT_FADES_MS;
      }
    }
    // Virtual time advances with service, so that lanes earn in all what they are given in all.
    double capacity = Math.min(slots, serving + vacant);
    double earned = Scarcity.lowered(capacity, Arrays.stream(withheld).sum());
    Scarcity.Division division = scarcity.divide(tree, asked, Math.max(1, earned), withheld);
    given = division.shares;
    starts = divideStarts();
    commonLagMs = Math.max(0, Arrays.stream(withheld).sum() * DRIFT_FADES_MS / Math.max(1, slots));
    full = given.usable(Lane.ROOT) >= capacity;
    grabbingLanes = Arrays.stream(lanes).filter(LaneLoad::grabs).count();
    longGrabbers =
        IntStream.range(0, lanes.length)
            .filter(lane -> lanes[lane].grabs() && !lanes[lane].brief)
            .toArray();
    anyOverDue = IntStream.range(0, lanes.length).anyMatch(this::overDue);
    shares = new double[lanes.length];
    Arrays.setAll(shares, lane -> apart.get(lane) ? allowed[lane] : given.share(lane));
    for (int lane = 0; lane < lanes.length; lane++) {
      // Credit that all the lanes under a cap have, none of them can ever spend.
      if (caps[lane] != Lane.ROOT && withheldInCap[caps[lane]] > 0 && due(lane) > 0) {
        double cap = tree.get(caps[lane]).cap();
        shares[lane] *= Scarcity.lowered(cap, withheldInCap[caps[lane]]) / cap;
      }
    }
    gains = new double[lanes.length];
    double unshared = earned - given.share(Lane.ROOT);
    for (List<Integer> bound : division.boundByWidth()) {
      unshared -= shareOutLeftOver(bound, unshared);
    }
    shareOutGains();
    entitlements = new double[lanes.length];
    Arrays.fill(entitlements, Double.NaN);
  }

  /**
   * Wide tasks can be slowed into the slots that their width leaves over. If no other lane is due
   * those, their lanes must earn them, or all would sink into debt and lose their weights.
   */
  private double shareOutLeftOver(List<Integer> bound, double unshared) {
    int[] takers =
        bound.stream()
            .mapToInt(lane -> lane)
            .filter(lane -> backlogged(lane) && !atLimit(lane) && slowable(lane))
            .toArray();
    double over =
        Arrays.stream(takers).mapToDouble(lane -> lanes[lane].serving - shares[lane]).sum();
    double used = Math.max(0, Math.min(over, unshared));
    shareOut(used, takers);
    return used;
  }

  private boolean slowable(int lane) {
    return tree.maySlow(lane) && lanes[lane].special.keySet().stream().anyMatch(Shape::slowable);
  }

  /**
   * Slowed commands use more than they are given, and lanes must earn that too. It goes to the
   * backlogged in proportion, and no lane gets what another cannot use, as that is no idle slot.
   */
  private void shareOutGains() {
    double gained = Arrays.stream(lanes).mapToDouble(load -> load.gained).sum();
    if (gained == 0) {
      return;
    }
    int[] takers =
        IntStream.range(0, lanes.length)
            .filter(lane -> backlogged(lane) && !atLimit(lane))
            .toArray();
    shareOut(gained, takers);
  }

  private void shareOut(double slots, int[] takers) {
    double all = Arrays.stream(takers).mapToDouble(lane -> shares[lane]).sum() + Shares.ROUNDING;
    for (int lane : takers) {
      double stillBacklogged = lanes[lane].demand * (1 - 2 * Scarcity.PRECISION);
      double more = Math.clamp(stillBacklogged - shares[lane], 0, slots * shares[lane] / all);
      gains[lane] += more;
      shares[lane] += more;
    }
  }

  /** Divides what the congested lanes get in all. */
  private Shares divideStarts() {
    double[] demand = new double[lanes.length];
    double serving = 0;
    for (int lane = 0; lane < lanes.length; lane++) {
      demand[lane] = lanes[lane].congested ? (double) lanes[lane].demand : 0;
      serving += lanes[lane].congested ? lanes[lane].serving : 0;
    }
    return new Shares(tree, demand, serving);
  }

  private static LaneLoad[] sum(Map<Integer, List<LanePartLoad>> shards, int laneCount) {
    LaneLoad[] lanes = new LaneLoad[laneCount];
    Arrays.fill(lanes, LaneLoad.NONE);
    for (List<LanePartLoad> loads : shards.values()) {
      for (LanePartLoad load : loads) {
        if (load.lane() < laneCount) {
          if (lanes[load.lane()] == LaneLoad.NONE) {
            lanes[load.lane()] = new LaneLoad();
          }
          lanes[load.lane()].add(load);
        }
      }
    }
    return lanes;
  }

  /** Each lane's due, but a debtor's as if the lanes that have lately waited were all back. */
  private double[] allowed(
      Scarcity scarcity,
      Ring ring,
      double[] demand,
      double slots,
      LaneHistory history,
      long nowMs) {
    double[] allowed = new double[lanes.length];
    Arrays.setAll(allowed, this::due);
    if (Arrays.stream(lanes).anyMatch(load -> load.debtor)) {
      double[] back = new double[lanes.length];
      Arrays.setAll(back, lane -> Math.max(demand[lane], history.recentDemand(lane, nowMs)));
      Shares contested = scarcity.divide(tree, back, slots).shares;
      for (int lane = 0; lane < lanes.length; lane++) {
        if (lanes[lane].debtor) {
          keptFrom.put(lane, history.wantedByOthers(lane, ring));
        }
        if (lanes[lane].debtor && contested.share(lane) < due(lane) * (1 - OFF)) {
          allowed[lane] = contested.share(lane);
          barred.set(lane);
        }
      }
    }
    return allowed;
  }

  /** For each lane with a backlog, the nearest node at or above it that is due all of its cap. */
  private int[] bindingCaps() {
    int[] caps = new int[lanes.length];
    for (int lane = 0; lane < lanes.length; lane++) {
      int node = due(lane) < lanes[lane].demand ? lane : Lane.ROOT;
      while (node != Lane.ROOT && due(node) < tree.get(node).cap() - Shares.ROUNDING) {
        node = tree.get(node).parent();
      }
      caps[lane] = node;
    }
    return caps;
  }

  private boolean overDue(int lane) {
    return lanes[lane].serving > Math.max(due(lane) * (1 + OFF), due(lane) + 1 - OFF);
  }

  private boolean blocked(int lane) {
    Obstacle obstacle = lanes[lane].obstacle;
    return obstacle != null
        && obstacle != Obstacle.STARTS
        && lanes[lane].serving < due(lane) * (1 - OFF);
  }

  @Override
  public double running(int lane) {
    // That a task was slowed is reported later than the start that caused it.
    return of(lane).steadyServing / Math.max(1, steadyPart);
  }

  /**
   * Each owner counts over a tick of its own, so while slots change hands between them, one sum is
   * off either way. Users read a mean over a few.
   */
  void steadyWith(PoolLoad previous, long slots, long wallMs) {
    heardAtWallMs = wallMs;
    double sum = 0;
    for (int lane = 0; lane < lanes.length; lane++) {
      LaneLoad load = lanes[lane];
      if (load.waitingTasks > 0) {
        load.steadyServing += STEADIED * (previous.of(lane).steadyServing - load.serving);
      }
      if (slowed(lane) > 0) {
        load.slowedSinceMs = previous.slowed(lane) > 0 ? previous.slowedSinceMs(lane) : wallMs;
      }
      if (load.obstacle != null && load.serving < due(lane) * (1 - OFF)) {
        load.heldUpSinceMs = Math.min(previous.of(lane).heldUpSinceMs, wallMs);
      }
      sum += load.steadyServing;
    }
    steadyPart = sum / Math.max(1, (double) slots);
  }

  @Override
  public long slowed(int lane) {
    return Math.round(of(lane).slowed);
  }

  @Override
  public long slowedSinceMs(int lane) {
    return of(lane).slowedSinceMs;
  }

  /**
   * Some of the lanes for which its tasks are slowed. Workers name the lane that they last made
   * room for, which has ceased to gain by that if it is now idle, or is itself slowed clearly more.
   */
  @Override
  public List<Lane> lenders(int lane) {
    return of(lane).lenders.stream()
        .filter(tree::has)
        .filter(
            lender -> of(lender).active() && of(lender).slowedPart() < of(lane).slowedPart() + OFF)
        .map(tree::get)
        .toList();
  }

  @Override
  public long suspended(int lane) {
    return of(lane).suspended;
  }

  @Override
  public long waitingTasks(int lane) {
    return of(lane).waitingTasks;
  }

  @Override
  public double due(int lane) {
    return lane < lanes.length ? dues.shares.share(lane) : 0;
  }

  /** As {@link #due}, but also of the slots in use on peers that start nothing new, for reports. */
  double dueOfAll(int lane) {
    return (lane < lanes.length ? duesOfAll.share(lane) : 0)
        + (lane < lanes.length ? gains[lane] : 0);
  }

  @Override
  public @Nullable Obstacle obstacle(int lane) {
    return of(lane).heldUpSinceMs <= heardAtWallMs - HELD_UP_AFTER_MS ? of(lane).obstacle : null;
  }

  @Override
  public long stalledForMs(int lane) {
    LaneLoad load = of(lane);
    long stillMs = heardAtWallMs - load.movedAtMs;
    boolean full = load.held > 0 && load.held >= due(lane) * (1 - OFF);
    boolean waits = load.waitingTasks > 0 && load.demand > Math.ceil(load.held);
    return full && waits && stillMs >= STALLED_AFTER_MS ? stillMs : 0;
  }

  /** Whether it is over its due with tasks that cannot be squeezed, while another lane waits. */
  public boolean stuck(int lane) {
    return stuck.get(lane);
  }

  @Override
  public boolean barred(int lane) {
    return barred.get(lane);
  }

  /** Whether it may not borrow on this peer, as it has yet to repay. */
  boolean barredFrom(int lane, int place) {
    BitSet places = keptFrom.get(lane);
    return barred(lane) || (places != null && places.get(place));
  }

  @Override
  public boolean idle() {
    return dues.shares.usable(Lane.ROOT) == 0;
  }

  /** The rate at which allowance is delegated to the lane. */
  double share(int lane) {
    return lane < lanes.length ? shares[lane] : 0;
  }

  /** Its part of the slots that the peers' CPU lets congested lanes fill; 0 if it is not one. */
  double shareOfStarts(int lane) {
    return lane < lanes.length ? starts.share(lane) : 0;
  }

  /** The share that it would have if it asked for everything. */
  double entitlement(int lane) {
    if (lane >= lanes.length || backlogged(lane)) {
      return share(lane);
    }
    if (Double.isNaN(entitlements[lane])) {
      entitlements[lane] = given.entitlement(lane);
    }
    return entitlements[lane];
  }

  boolean backlogged(int lane) {
    return Math.max(share(lane), barred(lane) ? 0 : due(lane))
        < of(lane).demand * (1 - Scarcity.PRECISION);
  }

  /** Its due, less the room that it must leave as a debtor. */
  double allowed(int lane) {
    return lane < lanes.length ? allowed[lane] : 0;
  }

  /** The dues of lanes that it keeps from starting by filling a cap. */
  double inherited(int lane) {
    return lane < lanes.length ? inherited[lane] : 0;
  }

  /** Whether permits, and not the other lanes, are what limit it. */
  boolean atLimit(int lane) {
    return atLimit.get(lane);
  }

  /** The credit that lanes have on average, for each slot of their dues. */
  double commonLagMs() {
    return commonLagMs;
  }

  /** Whether another lane might take what this one frees, and could not be made to return it. */
  boolean othersGrab(int lane) {
    return grabbingLanes > (of(lane).grabs() ? 1 : 0);
  }

  /**
   * Whether a lane or group is due all of its cap, or of what may be {@code pinned}, and a lane
   * outside it might take a slot that it frees for a long task that cannot be squeezed.
   */
  public boolean losesWhatItFrees(Lane limited, boolean pinned) {
    return longGrabbers.length > 0
        && (pinned ? atLimit(limited.id()) : due(limited.id()) >= limited.cap() - Shares.ROUNDING)
        && Arrays.stream(longGrabbers)
            .anyMatch(lane -> !Lane.within(tree.get(lane).path(), limited.path()));
  }

  boolean anyOverDue() {
    return anyOverDue;
  }

  boolean full() {
    return full;
  }

  Scarcity.Division dues() {
    return dues;
  }

  LaneTree tree() {
    return tree;
  }

  Map<Integer, List<LanePartLoad>> shards() {
    return shards;
  }

  /** A lane that is newer than this load has none. */
  LaneLoad of(int lane) {
    return lane < lanes.length ? lanes[lane] : LaneLoad.NONE;
  }

  @Nullable LanePartLoad of(int shard, int lane) {
    for (LanePartLoad load : shards.getOrDefault(shard, List.of())) {
      if (load.lane() == lane) {
        return load;
      }
    }
    return null;
  }
}
