package dev.allot.lane;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.allot.api.Lanes;
import dev.allot.api.Times;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Every lane that the pool ever had, by id. Lanes are closed, never deleted: they may hold tasks.
 */
public final class LaneTree {
  private final Stored stored;
  private final List<List<Lane>> children = new ArrayList<>();
  private final Map<String, Lane> openByPath = new HashMap<>();
  private final Map<String, Lane> leafByPath = new HashMap<>();

  /** The tree's stored form. */
  record Stored(long version, List<Lane> lanes) {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  LaneTree(Stored stored) {
    this.stored = stored;
    stored.lanes().forEach(_ -> children.add(new ArrayList<>()));
    for (Lane lane : stored.lanes().subList(1, size())) {
      children.get(lane.parent()).add(lane);
      if (lane.leaf()) {
        leafByPath.put(lane.path(), lane);
      }
      if (lane.open()) {
        openByPath.put(lane.path(), lane);
      }
    }
  }

  public static LaneTree of(Lanes lanes, int shardCount) {
    Lane root =
        new Lane(
            Lane.ROOT, Lane.ROOT, "", 1, Lane.NO_CAP, 0, false, List.of(), 0, true, null, null, 0);
    return new LaneTree(new Stored(0, List.of(root))).edit(lanes, shardCount);
  }

  /** Throws an {@link ApiException} whose message starts with the path of the lane at fault. */
  public static void validate(Lanes lanes) {
    LaneRules.check(lanes);
  }

  /** As {@link #edit}, but throws as {@link #validate} does if it cannot give what is asked. */
  public LaneTree editAsAsked(Lanes lanes, int shardCount) {
    LaneTree next = edit(lanes, shardCount);
    LaneRules.checkOutcome(lanes, next, shardCount);
    return next;
  }

  /** The next version, in which exactly these valid lanes are open. */
  public LaneTree edit(Lanes lanes, int shardCount) {
    return new LaneTree(new Stored(version() + 1, new LaneEdit(this, shardCount).apply(lanes)));
  }

  @JsonValue
  Stored stored() {
    return stored;
  }

  public long version() {
    return stored.version();
  }

  public int size() {
    return stored.lanes().size();
  }

  public List<Lane> all() {
    return stored.lanes();
  }

  public Lane get(int id) {
    return stored.lanes().get(id);
  }

  public List<Lane> children(int id) {
    return children.get(id);
  }

  public @Nullable Lane open(String path) {
    return openByPath.get(path);
  }

  /** The lane that holds the tasks sent to this path, open or closed. */
  public @Nullable Lane leaf(String path) {
    return leafByPath.get(path);
  }

  /** The lanes from the top level down to this one. */
  public List<Lane> lineage(int id) {
    List<Lane> lineage = new ArrayList<>();
    for (Lane lane = get(id); lane.id() != Lane.ROOT; lane = get(lane.parent())) {
      lineage.addFirst(lane);
    }
    return lineage;
  }

  /** The account that the lane, or the nearest group above it, names for its tasks. */
  public @Nullable String accountOf(int id) {
    return inherited(id, Lane::account);
  }

  /** The longest that a task may run, as the lane or the nearest group above it says. */
  public @Nullable Long timeLimitMsOf(int id) {
    return inherited(id, Lane::timeLimitMs);
  }

  private <T> @Nullable T inherited(int id, Function<Lane, @Nullable T> setting) {
    T own = setting.apply(get(id));
    return own != null || id == Lane.ROOT ? own : inherited(get(id).parent(), setting);
  }

  /** The paths whose totals include this lane. A closed leaf may share one with its group. */
  public List<String> pathsTo(int id) {
    List<String> paths = new ArrayList<>();
    for (Lane lane : lineage(id)) {
      if (!paths.contains(lane.path())) {
        paths.add(lane.path());
      }
    }
    return paths;
  }

  /** The leaves at or under a path, closed ones too. */
  public List<Lane> leavesWithin(String path) {
    return all().stream().filter(lane -> lane.leaf() && Lane.within(lane.path(), path)).toList();
  }

  /** The open lanes, as users write them. */
  public Lanes toLanes() {
    return new Lanes(nodesUnder(Lane.ROOT));
  }

  private Map<String, Lanes.Node> nodesUnder(int id) {
    Map<String, Lanes.Node> nodes = new LinkedHashMap<>();
    for (Lane lane : children(id)) {
      if (lane.open()) {
        nodes.put(lane.path().substring(lane.path().lastIndexOf('/') + 1), toNode(lane));
      }
    }
    return nodes;
  }

  private Lanes.Node toNode(Lane lane) {
    boolean usualShards = !lane.leaf() || lane.shards().size() == LaneEdit.DEFAULT_SHARDS;
    return new Lanes.Node(
        lane.weight(),
        lane.cap() == Lane.NO_CAP ? null : lane.cap(),
        lane.paused() ? true : null,
        usualShards ? null : lane.shards().size(),
        lane.leaf() ? null : nodesUnder(lane.id()),
        lane.maxWaiting() == Lane.DEFAULT_MAX_WAITING ? null : lane.maxWaiting(),
        lane.account(),
        lane.timeLimitMs() == null ? null : Times.format(lane.timeLimitMs()));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LaneTree tree && stored.equals(tree.stored);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(version());
  }
}
