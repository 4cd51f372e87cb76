package dev.allot.lane;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Lanes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives each lane of a lane file its id, serial and shards: those that it has, or new ones. */
final class LaneListing {
  private final LaneTree before;
  private final Map<Identity, Lane> known = new HashMap<>();
  private final SortedMap<Integer, Lane> listed = new TreeMap<>();
  private final double[] shardLoad;
  private long lastSerial;
  private int lastNewId;

  /** A leaf that is given children stays a leaf, closed, under a new group of the same path. */
  private record Identity(String path, boolean leaf) {}

  private record Entry(
      int id,
      long serial,
      int parent,
      String path,
      Lanes.Node node,
      double share,
      @Nullable Lane old) {}

  private LaneListing(LaneTree before, List<Lane> continued, int shardCount) {
    this.before = before;
    continued.forEach(lane -> known.put(new Identity(lane.path(), lane.leaf()), lane));
    shardLoad = new double[shardCount];
    lastSerial = before.lastSerial();
  }

  /** The open lanes of the next tree, by id. Only those in {@code continued} can be old ones. */
  static SortedMap<Integer, Lane> of(
      Lanes wanted, LaneTree before, List<Lane> continued, int shardCount) {
    LaneListing listing = new LaneListing(before, continued, shardCount);
    List<Entry> newLeaves = new ArrayList<>();
    listing.list(wanted.lanes(), before.get(Lane.ROOT), 1, newLeaves);
    newLeaves.sort(Comparator.comparingDouble(Entry::share).reversed());
    newLeaves.forEach(leaf -> listing.put(leaf, listing.quietestShards(leaf.node())));
    return listing.listed;
  }

  private void list(
      Map<String, Lanes.Node> nodes, Lane parent, double parentShare, List<Entry> newLeaves) {
    double weights = nodes.values().stream().mapToDouble(Lanes.Node::weight).sum();
    nodes.forEach(
        (name, node) -> {
          String path = LaneRules.join(parent.path(), name);
          Lane old = known.get(new Identity(path, node.isLeaf()));
          int id = old == null ? nextVacantId() : old.id();
          long serial = old == null ? ++lastSerial : old.serial();
          double share = parentShare * node.weight() / weights;
          Entry entry = new Entry(id, serial, parent.id(), path, node, share, old);
          Lane placed = put(entry, old == null ? List.of() : old.shards());
          if (!node.isLeaf()) {
            list(node.children(), placed, share, newLeaves);
          } else if (old == null) {
            newLeaves.add(entry);
          }
        });
  }

  private int nextVacantId() {
    do {
      lastNewId++;
    } while (before.has(lastNewId));
    return lastNewId;
  }

  private Lane put(Entry entry, List<Integer> shards) {
    Lanes.Node node = entry.node();
    int cap = requireNonNullElse(node.cap(), Lane.NO_CAP);
    Lane old = entry.old();
    Lane lane =
        new Lane(
            entry.id(),
            entry.parent(),
            entry.path(),
            node.weight(),
            cap,
            old != null && old.cap() == cap ? old.capVersion() : before.version() + 1,
            Boolean.TRUE.equals(node.paused()),
            shards,
            requireNonNullElse(node.maxWaiting(), Lane.DEFAULT_MAX_WAITING),
            true,
            node.account(),
            LaneRules.timeLimitMs(node),
            entry.serial(),
            old == null ? List.of() : old.formerWidths(),
            Boolean.FALSE.equals(node.suspend()),
            old == null ? entry.serial() : old.identity(),
            old != null && old.cap() == cap ? old.capMint() : CapMint.byId(before.version() + 1),
            old == null ? entry.serial() : old.heldSince(),
            node.preemptible(),
            node.fileQuota(),
            LaneRules.lostAfterMs(node),
            node.jobsMaySubmit());
    listed.put(lane.id(), lane);
    shards.forEach(shard -> shardLoad[shard] += entry.share() / shards.size());
    return lane;
  }

  /** Consecutive shards, as those have different owners. */
  private List<Integer> quietestShards(Lanes.Node node) {
    int count = Math.min(requireNonNullElse(node.shards(), Lane.DEFAULT_SHARDS), shardLoad.length);
    int quietest = 0;
    double leastLoad = Double.POSITIVE_INFINITY;
    for (int first = 0; first < shardLoad.length; first++) {
      double load = loadFrom(first, count);
      if (load < leastLoad) {
        quietest = first;
        leastLoad = load;
      }
    }
    return shardsFrom(quietest, count);
  }

  private List<Integer> shardsFrom(int first, int count) {
    return IntStream.range(first, first + count).mapToObj(i -> i % shardLoad.length).toList();
  }

  /** Rounds as it always has, for {@link LaneEdit#ofStoredDecree}. */
  private double loadFrom(int first, int count) {
    DoubleSummaryStatistics load = new DoubleSummaryStatistics();
    for (int shard = first; shard < first + count; shard++) {
      load.accept(shardLoad[shard % shardLoad.length]);
    }
    return load.getSum();
  }
}
