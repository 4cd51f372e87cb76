package dev.allot.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.allot.api.Lanes;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Checks shares against a twin that hands out slots a drop at a time. */
class SharesTest {
  private static final double DROP = 0.01;
  private static final int SLOTS = 60;

  @Property(seed = "1", tries = 100)
  void sharesAndEntitlementsMatchTheSlowTwin(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    LaneTree tree = LaneTree.of(new Lanes(anyNodes(random, 3)), 8);
    double[] demand = new double[tree.size()];
    List<Lane> leaves = tree.leavesWithin("");
    leaves.forEach(
        leaf -> demand[leaf.id()] = random.nextBoolean() ? random.nextInt(5) : random.nextInt(100));
    Shares shares = new Shares(tree, demand, SLOTS);

    double[] poured = pour(tree, demand);
    tree.all()
        .forEach(
            lane -> assertThat(shares.share(lane.id())).isCloseTo(poured[lane.id()], within(0.1)));

    int greedy = leaves.get(random.nextInt(leaves.size())).id();
    demand[greedy] = SLOTS;
    assertThat(shares.entitlement(greedy)).isCloseTo(pour(tree, demand)[greedy], within(0.1));
  }

  /**
   * Each drop goes down the tree to the child that has the least for its weight and can take it.
   */
  private static double[] pour(LaneTree tree, double[] demand) {
    double[] got = new double[tree.size()];
    while (got[Lane.ROOT] < SLOTS - DROP / 2 && thirsty(tree, tree.get(Lane.ROOT), demand, got)) {
      Lane lane = tree.get(Lane.ROOT);
      got[lane.id()] += DROP;
      while (!lane.leaf()) {
        lane =
            tree.children(lane.id()).stream()
                .filter(child -> thirsty(tree, child, demand, got))
                .min(Comparator.comparingDouble(child -> got[child.id()] / child.weight()))
                .orElseThrow();
        got[lane.id()] += DROP;
      }
    }
    return got;
  }

  private static boolean thirsty(LaneTree tree, Lane lane, double[] demand, double[] got) {
    double next = got[lane.id()] + DROP / 2;
    if (next > lane.cap()) {
      return false;
    }
    return lane.leaf()
        ? next < demand[lane.id()]
        : tree.children(lane.id()).stream().anyMatch(child -> thirsty(tree, child, demand, got));
  }

  private static Map<String, Lanes.Node> anyNodes(RandomGenerator random, int depth) {
    Map<String, Lanes.Node> nodes = new LinkedHashMap<>();
    for (int count = random.nextInt(2, 4); count > 0; count--) {
      Integer cap = random.nextInt(5) == 0 ? random.nextInt(1, 20) : null;
      Map<String, Lanes.Node> children =
          depth > 1 && random.nextBoolean() ? anyNodes(random, depth - 1) : null;
      nodes.put("n" + count, new Lanes.Node(random.nextInt(1, 6), cap, null, null, children));
    }
    return nodes;
  }
}
