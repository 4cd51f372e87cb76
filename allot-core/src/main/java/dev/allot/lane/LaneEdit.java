package dev.allot.lane;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Lanes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Turns one version of the tree into the next, keeping the id and shards of every lane. */
final class LaneEdit {
  static final int DEFAULT_SHARDS = 4;

  private final long version;
  private final List<Lane> lanes;
  private final Map<Identity, Lane> known = new HashMap<>();
  private final BitSet listed = new BitSet();
  private final double[] shardLoad;

  /** A leaf that is given children stays a leaf, closed, under a new group of the same path. */
  private record Identity(String path, boolean leaf) {}

  private record Listed(int id, int parent, String path, Lanes.Node node, double share) {}

  LaneEdit(LaneTree before, int shardCount) {
    version = before.version() + 1;
    lanes = new ArrayList<>(before.all());
    lanes.forEach(lane -> known.put(new Identity(lane.path(), lane.leaf()), lane));
    shardLoad = new double[shardCount];
  }

  List<Lane> apply(Lanes wanted) {
    List<Listed> newLeaves = new ArrayList<>();
    list(wanted.lanes(), lanes.get(Lane.ROOT), 1, newLeaves);
    newLeaves.sort(Comparator.comparingDouble(Listed::share).reversed());
    newLeaves.forEach(leaf -> put(leaf, quietestShards(leaf.node())));
    for (int id = 1; id < lanes.size(); id++) {
      if (!listed.get(id)) {
        close(lanes.get(id));
      }
    }
    return List.copyOf(lanes);
  }

  private void list(
      Map<String, Lanes.Node> nodes, Lane parent, double parentShare, List<Listed> newLeaves) {
    double weights = nodes.values().stream().mapToDouble(Lanes.Node::weight).sum();
    for (Map.Entry<String, Lanes.Node> entry : nodes.entrySet()) {
      Lanes.Node node = entry.getValue();
      Map<String, Lanes.Node> children = node.children();
      String path = LaneRules.join(parent.path(), entry.getKey());
      Lane old = known.get(new Identity(path, children.isEmpty()));
      int id = old == null ? lanes.size() : old.id();
      Listed lane = new Listed(id, parent.id(), path, node, parentShare * node.weight() / weights);
      Lane placed = put(lane, old == null ? List.of() : old.shards());
      if (!children.isEmpty()) {
        list(children, placed, lane.share(), newLeaves);
      } else if (old == null) {
        newLeaves.add(lane);
      }
    }
  }

  private Lane put(Listed entry, List<Integer> shards) {
    Lanes.Node node = entry.node();
    int cap = requireNonNullElse(node.cap(), Lane.NO_CAP);
    Lane old = entry.id() < lanes.size() ? lanes.get(entry.id()) : null;
    Lane lane =
        new Lane(
            entry.id(),
            entry.parent(),
            entry.path(),
            node.weight(),
            cap,
            old != null && old.cap() == cap ? old.capVersion() : version,
            Boolean.TRUE.equals(node.paused()),
            shards,
            requireNonNullElse(node.maxWaiting(), Lane.DEFAULT_MAX_WAITING),
            true,
            node.account(),
            LaneRules.timeLimitMs(node),
            entry.id());
    if (old == null) {
      lanes.add(lane);
      known.put(new Identity(lane.path(), node.isLeaf()), lane);
    } else {
      lanes.set(lane.id(), lane);
    }
    listed.set(lane.id());
    shards.forEach(shard -> shardLoad[shard] += entry.share() / shards.size());
    return lane;
  }

  /** Consecutive shards, as those have different owners. */
  private List<Integer> quietestShards(Lanes.Node node) {
    int count = Math.min(requireNonNullElse(node.shards(), DEFAULT_SHARDS), shardLoad.length);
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

  /** Rounds as it always has, as a replayed decree must place its lanes on the same shards. */
  private double loadFrom(int first, int count) {
    DoubleSummaryStatistics load = new DoubleSummaryStatistics();
    for (int shard = first; shard < first + count; shard++) {
      load.accept(shardLoad[shard % shardLoad.length]);
    }
    return load.getSum();
  }

  /** A closed lane is never paused: nobody could resume it, and its tasks would wait for good. */
  private void close(Lane lane) {
    Lane group = lane.leaf() ? known.get(new Identity(lane.path(), false)) : null;
    int parent = group != null && listed.get(group.id()) ? group.id() : lane.parent();
    lanes.set(
        lane.id(),
        new Lane(
            lane.id(),
            parent,
            lane.path(),
            lane.weight(),
            lane.cap(),
            lane.capVersion(),
            false,
            lane.shards(),
            lane.maxWaiting(),
            false,
            lane.account(),
            lane.timeLimitMs(),
            lane.serial()));
  }
}
