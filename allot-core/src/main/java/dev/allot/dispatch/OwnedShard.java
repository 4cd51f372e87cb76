package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Purse;
import dev.allot.scheduler.Partition;
import dev.allot.scheduler.PartitionLoad;
import dev.allot.scheduler.Scheduler;
import dev.allot.shard.Holder;
import dev.allot.shard.Shard;
import dev.allot.view.Charter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A shard, joined to the scheduler: one partition for each of its holders. */
final class OwnedShard {
  final Shard shard;
  final Map<Holder, Partition> partitions = new LinkedHashMap<>();

  private final Scheduler scheduler;
  private final Permits permits;
  private long holdersVersion = -1;
  private double sureSlots;

  OwnedShard(Shard shard, Scheduler scheduler, Permits permits) {
    this.shard = shard;
    this.scheduler = scheduler;
    this.permits = permits;
  }

  void followHolders() {
    if (holdersVersion == shard.holdersVersion()) {
      return;
    }
    holdersVersion = shard.holdersVersion();
    Set<Holder> live = Set.copyOf(shard.holders());
    if (partitions.keySet().retainAll(live)) {
      Set<Partition> kept = Set.copyOf(partitions.values());
      scheduler.remove(each -> each.shard() == shard.id() && !kept.contains(each));
    }
    for (Holder holder : shard.holders()) {
      partitions.computeIfAbsent(
          holder,
          _ ->
              scheduler.add(
                  shard.id(),
                  holder.lane(),
                  holder.purse(),
                  holder.meter(),
                  shard.backlogOf(holder),
                  shape -> permits.headroom(this, requireNonNull(partitions.get(holder)), shape)));
    }
  }

  /** The root keeps what it takes to start the sure share of every lane here, busy or not. */
  void followLanes(LaneTree tree) {
    sureSlots = 0;
    for (Lane lane : tree.all()) {
      if (lane.shards().contains(shard.id())) {
        sureSlots += scheduler.sureShares().of(lane.id()) / lane.shards().size();
      }
    }
  }

  long neededSlots() {
    long slots = 0;
    for (Map.Entry<Holder, Partition> entry : partitions.entrySet()) {
      slots +=
          Math.round(entry.getKey().meter().heldSlots()) + entry.getValue().wantedSlots(_ -> true);
    }
    return Math.max(slots, (long) Math.ceil(sureSlots));
  }

  /** Gives each partition its tick, and reports on them all. */
  ShardLoad tick(Charter charter, boolean topUps) {
    followHolders();
    List<PartitionLoad> lanes = new ArrayList<>();
    long spentMs = shard.books().spentByDeadMs();
    long floatsMs = 0;
    for (Map.Entry<Holder, Partition> entry : partitions.entrySet()) {
      PartitionLoad load = scheduler.tick(entry.getValue(), topUps);
      if (load != null) {
        lanes.add(load);
      }
      Purse purse = entry.getKey().purse();
      spentMs += purse.spentMs();
      // Credit is left out: it is spread too thinly to start anything, if there are many lanes.
      floatsMs += Math.clamp(purse.balanceMs(), 0, purse.floatMs());
    }
    return new ShardLoad(
        shard.id(),
        shard.freeMs(),
        floatsMs,
        charter.mint().mintedMs().get(shard.id()),
        neededSlots(),
        lanes,
        permits.wants(this),
        charter.lanes().version(),
        spentMs);
  }
}
