package dev.allot.dispatch;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.Shard;
import dev.allot.shard.queue.LanePart;
import dev.allot.view.PoolConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A shard, with the running counts that its limits and its load report need. */
final class OwnedShard {
  final Shard shard;

  private final Limits limits;

  /** By the lane that has the limit: each lane here, and each capped group above one. */
  private final Map<Integer, Claimed> claimed = new HashMap<>();

  private long lanePartsVersion = -1;
  private @Nullable LaneTree countedFor;
  private double sureSlots;

  // As of the last sum.
  private ShardLoad.Need need = new ShardLoad.Need(0, 0);
  private long spentMs;
  private final List<Trouble> troubles = new ArrayList<>();

  /** The slots of the claims under one limit. */
  private static final class Claimed {
    long slots;
    long neverSlowedSlots;
  }

  OwnedShard(Shard shard, Limits limits) {
    this.shard = shard;
    this.limits = limits;
  }

  /** The root keeps what it takes to start the sure share of every lane here, busy or not. */
  void followLanes(LaneTree tree) {
    if (!tree.equals(countedFor)) {
      countedFor = tree;
      countClaims();
    }
    sureSlots = 0;
    for (Lane lane : tree.all()) {
      if (lane.shards().contains(shard.id())) {
        sureSlots += limits.sureShares().of(lane.id()) / lane.shards().size();
      }
    }
  }

  /** The permits that its claims take. */
  long used(Limit limit) {
    if (lanePartsVersion != shard.lanePartsVersion()) {
      countClaims();
    }
    Claimed under = claimed.get(limit.lane().id());
    return under == null ? 0 : limit.usedBy(under.slots, under.neverSlowedSlots);
  }

  private void countClaims() {
    lanePartsVersion = shard.lanePartsVersion();
    claimed.clear();
    for (LanePart lanePart : shard.laneParts()) {
      List<Claimed> groups =
          limits.limitedNodes(lanePart.lane()).stream()
              .map(id -> claimed.computeIfAbsent(id, _ -> new Claimed()))
              .toList();
      lanePart
          .meter()
          .tellClaims(
              (shape, slots) -> {
                groups.getFirst().neverSlowedSlots += shape.neverSlowed() ? slots : 0;
                groups.forEach(group -> group.slots += slots);
              });
    }
  }

  /** Takes the slots that its waiting tasks could pay for. */
  ShardLoad.Need need(long waiting) {
    long running = 0;
    for (LanePart lanePart : shard.laneParts()) {
      running += Math.round(lanePart.meter().heldSlots());
    }
    return new ShardLoad.Need(running, Math.max(waiting, (long) Math.ceil(sureSlots) - running));
  }

  /** Looks at every lane, for the next load reports. */
  void sum(ShardLoad.Need now, LaneTree tree, long nowMs) {
    need = now;
    spentMs = shard.ledgers().spentByDeadMs();
    troubles.clear();
    for (LanePart lanePart : shard.laneParts()) {
      spentMs += lanePart.purse().spentMs();
      for (LanePart.Failing failing : lanePart.failing(nowMs)) {
        troubles.add(
            new Trouble(
                failing.worker(),
                "fails tasks of lane "
                    + tree.get(lanePart.lane()).path()
                    + " that succeed on other peers, so it is given few of them. Look at"
                    + " those tasks' output, and at the machine's mounts and programs"));
      }
    }
  }

  List<Trouble> troubles() {
    return troubles;
  }

  ShardLoad load(PoolConfig poolConfig, List<ShardLoad.PermitWant> permitWants) {
    return new ShardLoad(
        shard.id(),
        shard.freeMs(),
        poolConfig.mint().mintedMs().get(shard.id()),
        need,
        permitWants,
        poolConfig.lanes().version(),
        spentMs);
  }
}
