package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;

import dev.allot.scheduler.classic.LanePartLoad;
import dev.allot.scheduler.classic.ScheduledPart;
import dev.allot.scheduler.classic.Scheduler;
import dev.allot.shard.LanePart;
import dev.allot.shard.Shard;
import dev.allot.view.Charter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A shard, joined to the classic scheduler: a {@link ScheduledPart} for each {@link LanePart}. */
final class ClassicShard {
  final OwnedShard base;
  final Shard shard;
  final Map<LanePart, ScheduledPart> scheduledParts = new LinkedHashMap<>();

  private final Scheduler scheduler;
  private final Limits limits;
  private final Permits permits;

  /** By the lane that has the limit: each lane here, and each capped group above one. */
  private final Map<Integer, LimitedParts> limited = new HashMap<>();

  private long lanePartsVersion = -1;

  ClassicShard(OwnedShard base, Scheduler scheduler, Limits limits, Permits permits) {
    this.base = base;
    this.scheduler = scheduler;
    this.limits = limits;
    this.permits = permits;
    shard = base.shard;
  }

  void followLaneParts() {
    if (lanePartsVersion == shard.lanePartsVersion()) {
      return;
    }
    lanePartsVersion = shard.lanePartsVersion();
    Set<LanePart> live = Set.copyOf(shard.laneParts());
    if (scheduledParts.keySet().retainAll(live)) {
      Set<ScheduledPart> kept = Set.copyOf(scheduledParts.values());
      scheduler.remove(each -> each.shard() == shard.id() && !kept.contains(each));
    }
    for (LanePart lanePart : shard.laneParts()) {
      scheduledParts.computeIfAbsent(
          lanePart,
          _ ->
              scheduler.add(
                  shard.id(),
                  lanePart.lane(),
                  lanePart.purse(),
                  lanePart.meter(),
                  shard.backlogOf(lanePart),
                  shape ->
                      permits.headroom(this, requireNonNull(scheduledParts.get(lanePart)), shape)));
    }
    groupByLimit();
  }

  LimitedParts under(Limit limit) {
    return limited.getOrDefault(limit.lane().id(), LimitedParts.NONE);
  }

  void groupByLimit() {
    limited.clear();
    scheduledParts.forEach(
        (lanePart, scheduledPart) -> {
          groupsOf(lanePart).forEach(group -> group.all.add(scheduledPart));
          notePassing(lanePart, scheduledPart);
        });
  }

  private List<LimitedParts> groupsOf(LanePart lanePart) {
    return limits.limitedNodes(lanePart.lane()).stream()
        .map(id -> limited.computeIfAbsent(id, _ -> new LimitedParts()))
        .toList();
  }

  private void notePassing(LanePart lanePart, ScheduledPart scheduledPart) {
    if (scheduledPart.hasPassedLine()) {
      groupsOf(lanePart).forEach(group -> group.passed.add(scheduledPart));
    }
  }

  ShardLoad.Need need() {
    return base.need(
        scheduledParts.values().stream().mapToLong(part -> part.wantedSlots(_ -> true)).sum());
  }

  /** Gives each lane part its tick, and reports on them all. */
  ShardLoad tick(Charter charter, boolean topUps) {
    followLaneParts();
    List<LanePartLoad> lanes = new ArrayList<>();
    limited.values().forEach(group -> group.passed.clear());
    for (Map.Entry<LanePart, ScheduledPart> entry : scheduledParts.entrySet()) {
      LanePartLoad load = scheduler.tick(entry.getValue(), topUps);
      notePassing(entry.getKey(), entry.getValue());
      if (load != null) {
        lanes.add(load);
      }
    }
    return base.load(charter, need(), lanes, permits.wants(this));
  }
}
