package dev.allot.sim.swarm;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.api.Peers;
import dev.allot.api.Reply;
import dev.allot.lane.Lane;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.view.Member;
import java.util.List;
import java.util.TreeMap;

/**
 * Edits the lanes while they are in use. The founding lanes are reweighted, paused and spread, and
 * keep their caps. A few guest lanes also come and go, change their caps, and are given children.
 * It also cordons hosts for a while.
 */
final class Admin {
  private static final List<String> GUESTS = List.of("guest1", "guest2");

  private final SimulatedPool pool;
  private final ViewCheck views;
  private final Scenario scenario;
  private final Dice dice;
  private final LanePlan plan;
  private long retentionMs = LanePlan.RETENTION_MS;

  Admin(SimulatedPool pool, ViewCheck views, Scenario scenario) {
    this.pool = pool;
    this.views = views;
    this.scenario = scenario;
    this.dice = new Dice(pool.world().forkRandom());
    this.plan = scenario.lanes().copy();
  }

  static boolean isGuest(String lane) {
    return GUESTS.stream().anyMatch(guest -> Lane.within(lane, guest));
  }

  /** The leaves as last asked for, which the pool may not have yet. */
  List<String> leaves() {
    return plan.leaves();
  }

  void edit() {
    String guest = dice.oneOf(GUESTS);
    switch (dice.between(1, 8)) {
      case 1 -> plan.nodes().keySet().removeIf(path -> Lane.within(path, guest));
      case 2 -> addLeaf(guest);
      case 3 -> addLeaf(guest + "/child");
      case 4, 5 ->
          dice.someOf(plan.leaves(), dice.between(1, plan.leaves().size())).forEach(this::spread);
      default ->
          change(
              dice.oneOf(List.copyOf(plan.nodes().keySet())),
              LanePlan.drawWeight(dice),
              dice.chance(0.3));
    }
    apply();
  }

  /** An earlier edit may still be decided late, so this is called until the work is done. */
  void resumeEveryLane() {
    if (views.latest().poolConfig().lanes().all().stream()
        .anyMatch(lane -> lane.open() && lane.paused())) {
      new TreeMap<>(plan.nodes()).forEach((path, node) -> change(path, node.weight(), false));
      apply();
    }
  }

  void setRetention(long newRetentionMs) {
    retentionMs = newRetentionMs;
    apply();
  }

  void setLostAfter(String path, String time) {
    plan.nodes().computeIfPresent(path, (_, node) -> node.withLostAfter(time));
    apply();
  }

  /** Cordons a host, or lets one in again. */
  void toggleCordon() {
    List<Member> cordons = views.latest().poolConfig().cordons();
    if (!cordons.isEmpty() && dice.chance(0.5)) {
      cordon(dice.oneOf(cordons).host(), false);
    } else {
      cordon(dice.oneOf(pool.hosts()).name(), true);
    }
  }

  /** As {@link #resumeEveryLane}, it is called until the work is done. */
  void liftEveryCordon() {
    views.latest().poolConfig().cordons().forEach(peer -> cordon(peer.host(), false));
  }

  /** A host may not have joined yet, or have been forgotten once its cordon was lifted. */
  private void cordon(String host, boolean on) {
    Reply<List<Peers.Peer>> answer =
        Reply.of(
            _ -> {},
            error -> {
              if (error.code() != ApiError.Code.NOT_FOUND) {
                Teams.expectUnavailable(error);
              }
            });
    dice.oneOf(pool.hosts()).call((api, reply) -> api.cordon(host, on, reply), answer);
  }

  private void addLeaf(String leaf) {
    plan.nodes().keySet().removeIf(path -> Lane.within(path, leaf));
    for (String path : List.of(leaf.replaceFirst("/.*", ""), leaf)) {
      Integer cap = dice.chance(0.3) ? scenario.widestTask() + dice.between(0, 4) : null;
      plan.nodes()
          .put(path, new Lanes.Node(LanePlan.drawWeight(dice), cap, null, null, null, null));
    }
  }

  private void change(String path, double weight, boolean paused) {
    Lanes.Node node = requireNonNull(plan.nodes().get(path));
    plan.nodes()
        .put(
            path,
            new Lanes.Node(weight, node.cap(), paused, node.shards(), null, node.maxWaiting())
                .withTimeLimit(node.timeLimit())
                .withLostAfter(node.lostAfter()));
  }

  /** A swarm's load is too light to make a lane spread by itself. */
  private void spread(String leaf) {
    Lanes.Node node = requireNonNull(plan.nodes().get(leaf));
    int width = 2 * requireNonNullElse(node.shards(), Lane.DEFAULT_SHARDS);
    if (width <= scenario.shards() && !isGuest(leaf)) {
      plan.nodes()
          .put(
              leaf,
              new Lanes.Node(
                      node.weight(), node.cap(), node.paused(), width, null, node.maxWaiting())
                  .withTimeLimit(node.timeLimit())
                  .withLostAfter(node.lostAfter()));
    }
  }

  private void apply() {
    Lanes tree = plan.toTree(retentionMs);
    Reply<Lanes> answer = Reply.of(_ -> {}, Teams::expectUnavailable);
    dice.oneOf(pool.hosts()).call((api, reply) -> api.setLanes(tree, true, reply), answer);
  }
}
