package dev.allot.scheduler;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The whole pool's load as gossip last told it, and the shares that follow. An owner's own reports
 * count as they came back from a relay, so that every owner divides the same sum, however late.
 */
public final class PoolLoad {
  /** Lag that all lanes have in common is taken out in this time. */
  private static final double DRIFT_FADES_MS = 20_000;

  private static final double LEADER_CREDIT_MS = 500;

  private static final double STEADIED = 0.7;
  private static final Total NONE = new Total();

  private final LaneTree tree;
  private final Map<Integer, List<PartitionLoad>> shards;
  private final Total[] totals;
  private final Shares shares;
  private final double[] entitlements;
  private final boolean full;
  private final BitSet heldUp = new BitSet();
  private final boolean anyStuck;
  private final double busyPart;
  private final double dueScale;
  private double steadyPart;

  /** One lane, over its partitions. */
  static final class Total {
    double serving;
    double steadyServing;
    long suspended;
    boolean anyPinned;
    boolean stuck;
    long demand;
    long waitingTasks;
    long lagMs;

    private void add(PartitionLoad load) {
      serving += load.serving();
      steadyServing = serving;
      suspended += load.suspended();
      anyPinned |= load.pinned() != null;
      stuck |= load.stuck();
      demand += load.demand();
      waitingTasks += load.waitingTasks();
      lagMs += load.lagMs();
    }
  }

  /**
   * @param vacant slots that are known to be free
   * @param rationed the peers' CPU is the limit, so a free slot is no capacity
   */
  PoolLoad(
      LaneTree tree,
      Map<Integer, List<PartitionLoad>> shards,
      long slots,
      long vacant,
      boolean rationed) {
    this.tree = tree;
    this.shards = shards;
    totals = new Total[tree.size()];
    Arrays.fill(totals, NONE);
    double serving = 0;
    double lagMs = 0;
    for (List<PartitionLoad> loads : shards.values()) {
      for (PartitionLoad load : loads) {
        if (load.lane() < totals.length) {
          if (totals[load.lane()] == NONE) {
            totals[load.lane()] = new Total();
          }
          totals[load.lane()].add(load);
          serving += load.serving();
          lagMs += load.starved() ? 0 : (double) load.lagMs();
          if (load.heldUp()) {
            heldUp.set(load.lane());
          }
        }
      }
    }
    anyStuck = Arrays.stream(totals).anyMatch(total -> total.stuck);
    // Virtual time advances with service, so lanes are given in all what they get in all.
    double capacity = Math.min((double) slots, serving + (rationed ? 0 : vacant));
    double[] demand = new double[totals.length];
    Arrays.setAll(demand, lane -> (double) totals[lane].demand);
    double commonLagMs = rationed ? capacity * slackMs(demand, capacity) : lagMs;
    double given = Math.clamp(capacity - commonLagMs / DRIFT_FADES_MS, capacity / 2, 2 * capacity);
    shares = new Shares(tree, demand, Math.max(1, given));
    full = shares.usable(Lane.ROOT) >= capacity;
    entitlements = new double[totals.length];
    Arrays.fill(entitlements, Double.NaN);
    busyPart = serving / Math.max(1, (double) slots);
    double due = shares.share(Lane.ROOT);
    dueScale = due > 0 ? Math.min(shares.usable(Lane.ROOT), capacity) / due : 0;
  }

  /**
   * While loans are rationed, virtual time follows the lane that is furthest behind. It runs fast,
   * by the negative amount that this gives, until that lane has credit to take all that it can.
   */
  private double slackMs(double[] demand, double capacity) {
    Shares exact = new Shares(tree, demand, Math.max(1, capacity));
    double mostMs = Double.NEGATIVE_INFINITY;
    for (int lane = 0; lane < totals.length; lane++) {
      if (totals[lane].demand > 0 && exact.shortOfDemand(lane)) {
        mostMs = Math.max(mostMs, totals[lane].lagMs / Math.max(1, exact.share(lane)));
      }
    }
    return Math.clamp(4 * (mostMs - LEADER_CREDIT_MS), -DRIFT_FADES_MS, 0);
  }

  /** The slots in which the lane's tasks run. */
  public double running(int lane) {
    // A suspension is reported later than the start that caused it.
    return total(lane).steadyServing / Math.max(1, steadyPart);
  }

  /**
   * Each owner counts over a tick of its own, so while slots change hands between them, one sum is
   * off either way. Users read a mean over a few.
   */
  void steadyWith(PoolLoad previous, long slots) {
    double sum = 0;
    for (int lane = 0; lane < totals.length; lane++) {
      Total total = totals[lane];
      if (total.waitingTasks > 0) {
        total.steadyServing += STEADIED * (previous.total(lane).steadyServing - total.serving);
      }
      sum += total.steadyServing;
    }
    steadyPart = sum / Math.max(1, (double) slots);
  }

  public long suspended(int lane) {
    return total(lane).suspended;
  }

  public long waitingTasks(int lane) {
    return total(lane).waitingTasks;
  }

  /** Its share of the slots, as users should read it. */
  public double due(int lane) {
    return share(lane) * dueScale;
  }

  /** Whether it holds slots that are called, and cannot be freed for lack of memory. */
  public boolean stuck(int lane) {
    return total(lane).stuck;
  }

  boolean anyStuck() {
    return anyStuck;
  }

  public boolean idle() {
    return shares.usable(Lane.ROOT) == 0;
  }

  /** The rate at which allowance is delegated to the lane. */
  double share(int lane) {
    return lane < totals.length ? shares.share(lane) : 0;
  }

  /** The share that it would have if it asked for everything. */
  double entitlement(int lane) {
    if (lane >= totals.length) {
      return 0;
    }
    if (Double.isNaN(entitlements[lane])) {
      entitlements[lane] = shares.entitlement(lane);
    }
    return entitlements[lane];
  }

  boolean backlogged(int lane) {
    return lane < totals.length && shares.shortOfDemand(lane);
  }

  double busyPart() {
    return busyPart;
  }

  boolean full() {
    return full;
  }

  /** Whether at least two lanes ask for slots. */
  boolean contested() {
    return Arrays.stream(totals).filter(total -> total.demand > 0).count() > 1;
  }

  /** The lanes that the peers' CPU holds up. */
  IntStream heldUp() {
    return heldUp.stream();
  }

  LaneTree tree() {
    return tree;
  }

  Map<Integer, List<PartitionLoad>> shards() {
    return shards;
  }

  /** A lane that is newer than this load has none. */
  Total total(int lane) {
    return lane < totals.length ? totals[lane] : NONE;
  }

  @Nullable PartitionLoad of(int shard, int lane) {
    for (PartitionLoad load : shards.getOrDefault(shard, List.of())) {
      if (load.lane() == lane) {
        return load;
      }
    }
    return null;
  }
}
