package dev.allot.node.api;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.collect.Maps;
import dev.allot.api.Demand;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.gateway.pool.PeerReadings;
import dev.allot.lane.Lane;
import dev.allot.rpc.GossipSummary;
import dev.allot.shard.ShardReadings;
import dev.allot.shard.model.WaitCounts;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * Names the protocol's figures for Prometheus. A peer exports only the shards that it owns, so the
 * series of lanes and shards do not multiply with the peers.
 */
final class PoolMetrics {
  /** Every second bound up to 70 minutes: 1 ms, 4 ms, 16 ms and so on. */
  private static final int WAIT_BOUNDS = 12;

  private final Map<Labels, ShardReadings> shards = new LinkedHashMap<>();
  private final Map<Labels, ShardReadings.LanePart> lanes = new LinkedHashMap<>();
  private final List<MetricSnapshot> metrics = new ArrayList<>();

  private PoolMetrics(PeerReadings peer) {
    for (ShardReadings shard : peer.shards()) {
      Labels labels = labelsOf(shard.shard());
      shards.put(labels, shard);
      shard.lanes().forEach(lane -> lanes.put(labels.add("lane", lane.lane()), lane));
    }
    addPeer(Map.of(Labels.EMPTY, peer));
    // A peer with no view knows nothing of the pool, which is not the same as an empty pool.
    if (!peer.pool().equals(PeerReadings.Pool.UNKNOWN)) {
      addView(Map.of(Labels.EMPTY, peer));
    }
    addGone(peer.pool().gone());
    addPlacement(peer.pool().leaves());
    addShards();
    addTasks();
    addLanes();
    addWaits();
    addUse(peer.hearsay());
    addTroubles(peer.hearsay().troubles());
  }

  static List<MetricSnapshot> of(PeerReadings peer, Optional<Demand> demand) {
    var all = new PoolMetrics(peer);
    demand.ifPresent(all::addDemand);
    return all.metrics;
  }

  /** The plain shape is there even at 0, so that no demand differs from no answer. */
  private void addDemand(Demand demand) {
    Map<Labels, Long> tasks = new LinkedHashMap<>();
    tasks.put(labelsOf(new Demand.OfShape(1, 0, List.of(), Map.of(), null, false, 0, true, 0)), 0L);
    demand.shapes().forEach(shape -> tasks.merge(labelsOf(shape), shape.tasks(), Long::sum));
    gauge("allot_demand_tasks", "Tasks that only lack machines.", tasks, Long::doubleValue);
  }

  private void addPeer(Map<Labels, PeerReadings> peer) {
    gauge("allot_ready", "1 if this peer is a caught-up member.", peer, p -> flag(p.ready()));
    gauge("allot_waiting_for", "Things that status lists as stuck.", peer, p -> p.waitingFor());
    gauge(
        "allot_intake_tasks",
        "Submitted tasks that wait to be stored.",
        peer,
        p -> (double) p.intakeTasks());
  }

  private void addView(Map<Labels, PeerReadings> peer) {
    gauge("allot_epoch", "The epoch of this peer's view.", peer, p -> (double) p.pool().epoch());
    gauge("allot_peers", "Members of the pool.", peer, p -> p.pool().peers());
    gauge("allot_suspect_peers", "Members that are silent.", peer, p -> p.pool().suspects());
    gauge("allot_slots", "Slots of all members.", peer, p -> p.pool().slots());
    gauge("allot_shards", "Shards of the task store.", peer, p -> p.pool().shards());
    gauge(
        "allot_awaits_resume",
        "1 while the pool starts nothing, as it has gone back in time.",
        peer,
        p -> flag(p.pool().awaitsResume()));
    gauge("allot_minted_slot_seconds", "All minted.", peer, p -> seconds(p.pool().mintedMs()));
  }

  /** The target is what Prometheus calls the peer's instance, which it may still try to scrape. */
  private void addGone(List<PeerReadings.Gone> peers) {
    Map<Labels, Long> gone = new LinkedHashMap<>();
    for (PeerReadings.Gone each : peers) {
      Peers.Peer peer = each.peer();
      Labels labels =
          Labels.of("host", peer.host(), "target", ScrapeTargets.targetOf(peer))
              .add("state", peer.state())
              .add("cordoned", String.valueOf(peer.cordoned()))
              .add("stopped", String.valueOf(each.stopped()));
      gone.putIfAbsent(labels, requireNonNull(peer.sinceMs()));
    }
    gauge("allot_peer_gone_timestamp_seconds", "When it died or left.", gone, PoolMetrics::seconds);
  }

  /** Lets a query tell whether a sum over a lane's shards has them all. */
  private void addPlacement(List<Lane> leaves) {
    Map<Labels, Lane> placed = new LinkedHashMap<>();
    for (Lane leaf : leaves) {
      leaf.shards().stream()
          .map(PoolMetrics::labelsOf)
          .filter(shards::containsKey)
          .forEach(shard -> placed.put(shard.add("lane", leaf.path()), leaf));
    }
    gauge("allot_lane_shards", "How many shards hold the lane.", placed, l -> l.shards().size());
  }

  private static Labels labelsOf(Demand.OfShape shape) {
    return Labels.EMPTY
        .add("slots", String.valueOf(shape.slots()))
        .add("memory_mb", String.valueOf(shape.memoryMb()))
        .add("needs", String.join(",", shape.needs()))
        .add("devices", Joiner.on(",").withKeyValueSeparator("=").join(shape.devices()))
        .add("exclusive", String.valueOf(shape.exclusive()))
        .add("fits", String.valueOf(shape.fits()));
  }

  private static Labels labelsOf(int shard) {
    return Labels.of("shard", Integer.toString(shard));
  }

  private void addShards() {
    gauge("allot_shard_serving", "1 if it can store tasks.", shards, s -> flag(s.serving()));
    gauge("allot_shard_whole", "1 if 3 replicas have all of it.", shards, s -> flag(s.whole()));
    gauge(
        "allot_shard_fenced_epoch",
        "The last view whose removals it has acted on.",
        shards,
        s -> (double) s.fencedEpoch());
    gauge(
        "allot_shard_held_slot_seconds",
        "Allowance with its owner and its workers.",
        shards,
        s -> seconds(s.heldMs()));
    gauge(
        "allot_shard_held_by_removed_slot_seconds",
        "Allowance still with removed peers.",
        shards,
        s -> seconds(s.heldByRemovedMs()));
  }

  private void addTasks() {
    Map<Labels, ShardReadings.TaskCounts> tasks =
        Maps.transformValues(shards, ShardReadings::tasks);
    gauge(
        "allot_shard_inherited_tasks",
        "Tasks without a result when this owner took over.",
        tasks,
        t -> (double) t.inherited());
    gauge(
        "allot_shard_unfinished_tasks",
        "Tasks without a result.",
        tasks,
        t -> (double) t.unfinished());
    counter("allot_shard_accepted_tasks", "Tasks taken in.", tasks, t -> t.accepted());
    counter("allot_shard_results", "Results recorded.", tasks, t -> t.results());
    counter("allot_shard_reclaimed_runs", "Runs on removed peers.", tasks, t -> t.reclaimed());
  }

  /** Slot-time totals are gauges: they step back when a run or an uncommitted write is lost. */
  private void addLanes() {
    gauge(
        "allot_lane_slowed_slots",
        "Slots that its running tasks have given up.",
        lanes,
        ShardReadings.LanePart::slowedSlots);
    gauge(
        "allot_lane_suspended_slots",
        "Slots of suspended tasks.",
        lanes,
        l -> (double) l.suspendedSlots());
    gauge("allot_lane_waiting_tasks", "Tasks not started.", lanes, l -> (double) l.waitingTasks());
    gauge("allot_lane_due_slot_seconds", "Its share so far.", lanes, l -> seconds(l.dueMs()));
    gauge(
        "allot_lane_received_slot_seconds",
        "Charged so far, plus what running tasks have used.",
        lanes,
        l -> seconds(l.receivedMs()));
    gauge("allot_lane_spent_slot_seconds", "Charged so far.", lanes, l -> seconds(l.spentMs()));
    gauge(
        "allot_lane_evicted_slot_seconds",
        "Work lost to evictions so far.",
        lanes,
        l -> seconds(l.evictedMs()));
    counter("allot_lane_evictions", "Preemptible runs evicted.", lanes, l -> l.evictions());
  }

  private void addUse(GossipSummary heard) {
    Map<Labels, Long> running = new LinkedHashMap<>();
    Map<Labels, Double> borrowed = new LinkedHashMap<>();
    for (GossipSummary.LaneUse lane : heard.lanes()) {
      Labels labels = labelsOf(lane.firstShard()).add("lane", lane.lane());
      running.put(labels, lane.running());
      if (lane.borrowed() != null) {
        borrowed.put(labels, lane.borrowed());
      }
    }
    Map<Labels, Long> pool =
        heard.slotsInUse() == null ? Map.of() : Map.of(Labels.EMPTY, heard.slotsInUse());
    gauge("allot_slots_in_use", "By all lanes.", pool, Long::doubleValue);
    gauge(
        "allot_lane_running_slots", "Slots in use, on all its shards.", running, Long::doubleValue);
    gauge("allot_lane_borrowed_slots", "Beyond its due, while another waits.", borrowed, s -> s);
  }

  private void addTroubles(List<PoolStatus.Trouble> troubles) {
    Map<Labels, Integer> counts = new LinkedHashMap<>();
    troubles.forEach(
        each -> counts.merge(Labels.of("host", each.host(), "peer", each.peer()), 1, Integer::sum));
    gauge("allot_peer_troubles", "Reasons that status gives for avoiding it.", counts, n -> n);
  }

  private void addWaits() {
    HistogramSnapshot.Builder histogram =
        HistogramSnapshot.builder()
            .name("allot_lane_start_wait_seconds")
            .help("From a task's arrival at the pool to its first start.");
    lanes.forEach(
        (labels, lane) ->
            histogram.dataPoint(
                HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(coarsen(lane.waits()))
                    .sum(seconds(lane.waits().sumMs()))
                    .build()));
    metrics.add(histogram.build());
    CounterSnapshot.Builder stages =
        CounterSnapshot.builder()
            .name("allot_lane_slow_start_seconds")
            .help("Where the time of slow starts went, counted as their tasks end.");
    lanes.forEach(
        (labels, lane) ->
            lane.slowStagesMs()
                .forEach(
                    (stage, ms) ->
                        stages.dataPoint(
                            CounterDataPointSnapshot.builder()
                                .labels(labels.add("stage", stage))
                                .value(seconds(ms))
                                .build())));
    metrics.add(stages.build());
  }

  private static ClassicHistogramBuckets coarsen(WaitCounts waits) {
    double[] bounds = new double[WAIT_BOUNDS + 1];
    Arrays.setAll(bounds, i -> seconds(WaitCounts.boundMs(2 * i)));
    bounds[WAIT_BOUNDS] = Double.POSITIVE_INFINITY;
    long[] counts = new long[bounds.length];
    for (int bucket = 0; bucket < WaitCounts.BUCKETS; bucket++) {
      counts[Math.min(Math.ceilDiv(bucket, 2), WAIT_BOUNDS)] += waits.buckets()[bucket];
    }
    return ClassicHistogramBuckets.of(bounds, counts);
  }

  private <T> void gauge(
      String name, String help, Map<Labels, T> sources, ToDoubleFunction<T> value) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    sources.forEach(
        (labels, source) ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.applyAsDouble(source))
                    .build()));
    metrics.add(gauge.build());
  }

  private <T> void counter(
      String name, String help, Map<Labels, T> sources, ToLongFunction<T> value) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help);
    sources.forEach(
        (labels, source) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value((double) value.applyAsLong(source))
                    .build()));
    metrics.add(counter.build());
  }

  private static double seconds(long ms) {
    return ms / 1000.0;
  }

  private static double flag(boolean set) {
    return set ? 1 : 0;
  }
}
