package dev.allot.workload.dues;

import dev.allot.workload.format.Workload.Group;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * What each lane is due of one set of peers: weighted max-min down the tree, within caps, among the
 * slots that its tasks fit (Ghodsi and others, "Choosy", 2013).
 *
 * <p>All shares rise together until some set of slots is full of the work that fits nowhere else.
 * That work stops rising, and the rest goes on. By Hall's theorem, the tasks can be placed as long
 * as no such set is overfull. Devices, and places for whole tasks, run out in the same way.
 */
public final class Dues {
  private static final int HALVINGS = 40;

  /** A bottleneck under the present demand. By lane: what fits elsewhere, and the rest's cost. */
  private final class Load {
    final double capacity;
    final double[] elsewhere;
    final double[] costs = new double[tree.size()];

    Load(Bottleneck bottleneck, double[] kindDemand) {
      capacity = bottleneck.capacity();
      elsewhere = byLane(kindDemand, kind -> bottleneck.costs()[kind] == 0);
      for (int kind = 0; kind < kindDemand.length; kind++) {
        int lane = layout.kinds.get(kind).lane();
        double cost = kindDemand[kind] > 0 ? bottleneck.costs()[kind] : 0;
        if (cost > 0 && (costs[lane] == 0 || cost < costs[lane])) {
          costs[lane] = cost;
        }
      }
    }

    boolean overfull(double[] due) {
      double taken = 0;
      for (int lane : layout.leaves) {
        taken += costs[lane] * Math.max(0, due[lane] - elsewhere[lane]);
      }
      return taken > capacity + 1e-9;
    }
  }

  /**
   * The slots of each peer of a group that are numbered up to {@code last}, past the tier before.
   */
  private record Tier(Group group, int last, long slots) {}

  private final Layout layout;
  private final WeightTree tree;
  private final List<Tier> tiers = new ArrayList<>();
  private final List<BitSet> tiersOfKind;
  private final List<Bottleneck> bottlenecks = new ArrayList<>();
  private final double slots;
  private final double[] sureOfPool;
  private final double[] sure;

  Dues(Layout layout, WeightTree tree, Collection<Group> peers) {
    this.layout = layout;
    this.tree = tree;
    slots = peers.stream().mapToDouble(Group::slots).sum();
    layout.groups.forEach(group -> addTiers(group, Collections.frequency(peers, group)));
    tiersOfKind = layout.kinds.stream().map(kind -> tiersThatFit(kind.needs())).toList();
    for (BitSet set : setsThatCanFill()) {
      if (slotsOf(set) < slots) {
        bottlenecks.add(new Bottleneck(slotsOf(set), costsWithin(set)));
      }
    }
    Packing packing = new Packing(layout, peers);
    bottlenecks.addAll(packing.ofDevices());
    if (layout.rules == JudgeRules.MENDED) {
      bottlenecks.addAll(packing.ofSlots());
      bottlenecks.addAll(packing.ofCaps());
    }
    sureOfPool = tree.sureShares(slots);
    sure = sureOfPool.clone();
    Map<Double, double[]> sureOfPart = new HashMap<>();
    for (int kind = 0; kind < tiersOfKind.size(); kind++) {
      int lane = layout.kinds.get(kind).lane();
      double[] part = sureOfPart.computeIfAbsent(slotsOf(tiersOfKind.get(kind)), tree::sureShares);
      sure[lane] = Math.min(sure[lane], part[lane]);
    }
  }

  /** Tasks of 3 slots can use 6 of a peer's 8, so the other 2 are a tier that they do not fit. */
  private void addTiers(Group group, long peers) {
    int before = 0;
    for (int last :
        layout.kinds.stream().mapToInt(k -> k.needs().usableOn(group)).sorted().toArray()) {
      if (last > before) {
        tiers.add(new Tier(group, last, peers * (last - before)));
        before = last;
      }
    }
  }

  private BitSet tiersThatFit(TaskKind.Needs needs) {
    return numbersBelow(
        tiers.size(), t -> needs.usableOn(tiers.get(t).group()) >= tiers.get(t).last());
  }

  /** Only the kinds that fit no slot outside the set must take from it. */
  private double[] costsWithin(BitSet set) {
    return tiersOfKind.stream().mapToDouble(fit -> union(set, fit).equals(set) ? 1 : 0).toArray();
  }

  /** Sets that neither overlap nor share a lane fill apart, so their union need not be tried. */
  private List<BitSet> setsThatCanFill() {
    Map<BitSet, BitSet> reach = new LinkedHashMap<>();
    for (int kind = 0; kind < tiersOfKind.size(); kind++) {
      for (int sibling : layout.kindsOf(layout.kinds.get(kind).lane())) {
        reach.merge(tiersOfKind.get(kind), tiersOfKind.get(sibling), Dues::union);
      }
    }
    List<BitSet> sets = new ArrayList<>(reach.keySet());
    Set<BitSet> known = new HashSet<>(sets);
    for (int i = 0; i < sets.size(); i++) {
      BitSet set = sets.get(i);
      reach.forEach(
          (fit, touched) -> {
            if (touched.intersects(set) && known.add(union(set, fit))) {
              sets.add(union(set, fit));
            }
          });
    }
    return sets;
  }

  /** The slots of the live peers. */
  public double slots() {
    return slots;
  }

  /** Its share when every lane is busy, and wants the same peers as its most particular tasks. */
  public double sureShare(int lane) {
    return sure[lane];
  }

  /** The most slots that tasks sent with {@code --no-suspend} may hold. One may always run. */
  public double confinedTo(int kind) {
    int width = layout.width(kind);
    return width
        * Math.max(1, Math.floor(sureOfPool[layout.kinds.get(kind).lane()] / width + 1e-9));
  }

  /** Each node's due, given the slots of each kind's unfinished tasks. */
  public double[] of(double[] kindDemand) {
    double[] demand = byLane(kindDemand, _ -> true);
    List<Load> open = new ArrayList<>();
    bottlenecks.forEach(bottleneck -> open.add(new Load(bottleneck, kindDemand)));
    while (true) {
      double[] due = tree.dues(demand, slots);
      // Dues only grow with the total, so what holds them now holds them at any smaller one.
      List<Load> overfull = overfull(open, due);
      if (overfull.isEmpty()) {
        return due;
      }
      double fits = 0;
      double overflows = slots;
      for (int i = 0; i < HALVINGS; i++) {
        double total = (fits + overflows) / 2;
        List<Load> still = overfull(overfull, tree.dues(demand, total));
        if (still.isEmpty()) {
          fits = total;
        } else {
          overflows = total;
          overfull = still;
        }
      }
      double[] reached = tree.dues(demand, fits);
      for (Load full : overfull) {
        open.remove(full);
        for (int lane : layout.leaves) {
          demand[lane] = Math.min(demand[lane], Math.max(reached[lane], full.elsewhere[lane]));
        }
      }
    }
  }

  private static List<Load> overfull(List<Load> loads, double[] due) {
    List<Load> overfull = new ArrayList<>(0);
    for (Load load : loads) {
      if (load.overfull(due)) {
        overfull.add(load);
      }
    }
    return overfull;
  }

  private double[] byLane(double[] kindDemand, IntPredicate counted) {
    double[] demand = new double[tree.size()];
    for (int lane : layout.leaves) {
      double confined = 0;
      for (int kind : layout.kindsOf(lane)) {
        double asked = counted.test(kind) ? kindDemand[kind] : 0;
        if (layout.kinds.get(kind).confined()) {
          confined = Math.max(confined, Math.min(confined + asked, confinedTo(kind)));
        } else {
          demand[lane] += asked;
        }
      }
      demand[lane] += confined;
    }
    return demand;
  }

  private double slotsOf(BitSet set) {
    return set.stream().mapToDouble(tier -> (double) tiers.get(tier).slots()).sum();
  }

  private static BitSet numbersBelow(int count, IntPredicate wanted) {
    return IntStream.range(0, count).filter(wanted).collect(BitSet::new, BitSet::set, BitSet::or);
  }

  private static BitSet union(BitSet one, BitSet other) {
    BitSet both = (BitSet) one.clone();
    both.or(other);
    return both;
  }
}
