package dev.allot.fair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.allot.api.Lanes;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Purse;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Checks shares and the order of starts against a twin that hands out slots a drop at a time. */
class FairOrderTest {
  private static final double DROP = 0.01;
  private static final int SLOTS = 60;

  @Property(seed = "1", tries = 100)
  void sharesAndEntitlementsMatchTheSlowTwin(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    LaneTree tree = LaneTree.of(new Lanes(anyNodes(random, 3, true)), 8);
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

  /** Task lengths are unknown to the order, and differ a hundredfold between lanes. */
  @Property(seed = "2", tries = 20)
  void earliestDeadlineFirstGivesEachLaneTheSlotTimeOfTheTwin(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    LaneTree tree = LaneTree.of(new Lanes(anyNodes(random, 2, false)), 8);
    double[] demand = new double[tree.size()];
    tree.leavesWithin("").forEach(leaf -> demand[leaf.id()] = 1_000);
    Shares shares = new Shares(tree, demand, SLOTS);
    List<Team> teams =
        tree.leavesWithin("").stream()
            .map(
                leaf ->
                    new Team(leaf.id(), shares.share(leaf.id()), random.nextBoolean() ? 4 : 400))
            .toList();

    int steps = 12_000;
    for (int step = 0; step < steps; step++) {
      for (long free = SLOTS - teams.stream().mapToLong(team -> team.endsAt.size()).sum();
          free > 0;
          free--) {
        Team next = Collections.min(teams, Comparator.comparing(Team::standing));
        next.endsAt.add(step + 1 + random.nextInt(next.longestSteps));
      }
      for (Team team : teams) {
        team.run(step + 1);
      }
    }

    double[] poured = pour(tree, demand);
    for (Team team : teams) {
      assertThat((double) team.slotSteps / steps)
          .isCloseTo(poured[team.lane], within(0.03 + 0.01 * poured[team.lane]));
    }
  }

  @Test
  void idlenessBanksNoCreditButWorksOffDebt() {
    Lag idle = new Lag(0);
    Lag indebted = new Lag(-5_000);

    idle.advance(3_600_000, 36_000_000, 0, 10, false);
    indebted.advance(100, 1_000, 0, 10, false);

    assertThat(idle.ms()).isZero();
    assertThat(indebted.ms()).isEqualTo(-4_000);
  }

  @Test
  void aSlotPastTheRoundedUpRateCostsADepositMore() {
    assertThat(Standing.target(4.5, -Purse.DEPOSIT_MS)).isEqualTo(3.5);
    assertThat(Standing.target(4.5, 0.5 * Purse.DEPOSIT_MS)).isEqualTo(5);
    assertThat(Standing.target(4.5, 1.5 * Purse.DEPOSIT_MS)).isEqualTo(5);
    assertThat(Standing.target(4.5, 2.5 * Purse.DEPOSIT_MS)).isEqualTo(6);
    // At a whole rate, only a slot more can work off a lag.
    assertThat(Standing.target(5, Purse.DEPOSIT_MS)).isEqualTo(6);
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
    if (lane.paused() || next > lane.cap()) {
      return false;
    }
    return lane.leaf()
        ? next < demand[lane.id()]
        : tree.children(lane.id()).stream().anyMatch(child -> thirsty(tree, child, demand, got));
  }

  private static Map<String, Lanes.Node> anyNodes(
      RandomGenerator random, int depth, boolean limits) {
    Map<String, Lanes.Node> nodes = new LinkedHashMap<>();
    for (int count = random.nextInt(2, 4); count > 0; count--) {
      Integer cap = limits && random.nextInt(5) == 0 ? random.nextInt(1, 20) : null;
      boolean paused = limits && random.nextInt(10) == 0;
      Map<String, Lanes.Node> children =
          depth > 1 && random.nextBoolean() ? anyNodes(random, depth - 1, limits) : null;
      nodes.put("n" + count, new Lanes.Node(random.nextInt(1, 6), cap, paused, null, children));
    }
    return nodes;
  }

  /** A backlogged lane under one central order, in steps of a tenth of a second. */
  private static final class Team {
    static final long STEP_MS = 100;

    final int lane;
    final double rate;
    final int longestSteps;
    final Lag lag = new Lag(0);
    final PriorityQueue<Integer> endsAt = new PriorityQueue<>();
    long slotSteps;

    Team(int lane, double rate, int longestSteps) {
      this.lane = lane;
      this.rate = rate;
      this.longestSteps = longestSteps;
    }

    Standing standing() {
      double target = Standing.target(rate, lag.ms());
      return Standing.of(endsAt.size(), target, rate, endsAt.size() < target, false);
    }

    void run(int untilStep) {
      slotSteps += endsAt.size();
      lag.advance(STEP_MS, rate * STEP_MS, (double) (endsAt.size() * STEP_MS), rate, true);
      endsAt.removeIf(end -> end <= untilStep);
    }
  }
}
