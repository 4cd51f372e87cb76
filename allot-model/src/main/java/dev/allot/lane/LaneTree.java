package dev.allot.lane;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Table;
import dev.allot.api.ByteSizes;
import dev.allot.api.Lanes;
import dev.allot.api.Times;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The pool's lanes, by id. A removed lane stays, closed, for as long as shards hold its tasks or
 * their results. Then it dies, and its id is vacant until a new lane gets it.
 */
public final class LaneTree {
  /** The high half of a version is the epoch of the last forced recovery. */
  private static final long VERSIONS_PER_ERA = 1L << 32;

  private final Stored stored;
  private final List<Lane> byId = new ArrayList<>();
  private final List<List<Lane>> children = new ArrayList<>();
  private final Map<String, Lane> openByPath = new HashMap<>();
  private final Map<String, Lane> leafByPath = new HashMap<>();
  private final ListMultimap<String, Lane> leavesUnder = ArrayListMultimap.create();
  private final Set<String> passedOn = new HashSet<>();
  private final Table<Integer, Long, Lane> byPermits = HashBasedTable.create();

  /**
   * The tree's stored form. Data format 1 has no size or serial, as no lane ever died.
   *
   * @param lanes the living, in order of id
   * @param usedIdentities the words of a bit set, which {@link Identities} keeps
   */
  record Stored(
      long version, List<Lane> lanes, int size, long lastSerial, List<Long> usedIdentities) {
    Stored {
      usedIdentities = requireNonNullElse(usedIdentities, List.of());
      size =
          Math.max(
              size, Math.incrementExact(lanes.stream().mapToInt(Lane::id).max().orElseThrow()));
      lastSerial = Math.max(lastSerial, lanes.stream().mapToLong(Lane::serial).max().orElseThrow());
    }
  }

  /** The step from one version to the next: the lanes that are new or differ, and ids that die. */
  public record Change(List<Lane> lanes, List<Integer> dead) {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  LaneTree(Stored stored) {
    // Ids are used again, and each takes memory here.
    checkArgument(stored.size() <= 2 * LaneRules.MAX_LIVING, "no tree has %s ids", stored.size());
    this.stored = stored;
    for (Lane lane : stored.lanes()) {
      vacateUpTo(lane.id());
      byId.add(lane);
    }
    vacateUpTo(stored.size());
    byId.forEach(_ -> children.add(new ArrayList<>()));
    all().stream().skip(1).forEach(this::index);
  }

  private void vacateUpTo(int id) {
    while (byId.size() < id) {
      byId.add(Lane.vacant(byId.size(), version()));
    }
  }

  private void index(Lane lane) {
    children.get(lane.parent()).add(lane);
    if (lane.cap() != Lane.NO_CAP) {
      byPermits.put(lane.capMint().namesake(lane.id()), lane.capMint().version(), lane);
    }
    if (lane.leaf()) {
      leafByPath.put(lane.path(), lane);
      leavesUnder.put("", lane);
      String path = lane.path();
      for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
        leavesUnder.put(path.substring(0, end), lane);
      }
    }
    if (lane.open()) {
      openByPath.put(lane.path(), lane);
    } else if (Lane.isFormer(lane.path())) {
      passedOn.add(lane.sentTo());
    }
  }

  public static LaneTree of(Lanes lanes, int shardCount) {
    return empty().edit(lanes, shardCount);
  }

  public static LaneTree empty() {
    Lane root =
        new Lane(
            Lane.ROOT,
            Lane.ROOT,
            "",
            1,
            Lane.NO_CAP,
            0,
            false,
            List.of(),
            0,
            true,
            null,
            null,
            0,
            List.of(),
            false,
            0,
            CapMint.byId(0),
            0,
            null,
            null,
            null,
            null);
    return new LaneTree(new Stored(0, List.of(root), 1, 0, List.of()));
  }

  /** Throws an {@link ApiException} whose message starts with the path of the lane at fault. */
  public static void validate(Lanes lanes) {
    LaneRules.check(lanes);
  }

  /** What is allowed in these valid lanes, but probably not meant. Each starts with a path. */
  public static List<String> warnings(Lanes lanes) {
    return LaneRules.warnings(lanes);
  }

  /**
   * The change after which exactly these valid lanes are open. Throws as {@link #validate} does if
   * it cannot give what is asked.
   */
  public Change changeTo(Lanes lanes, int shardCount) {
    Change change = LaneEdit.of(this, lanes, shardCount);
    LaneRules.checkOutcome(lanes, with(change), shardCount);
    return change;
  }

  /**
   * Adds what only a proposer works out: new lanes' identities and predecessors, and caps' mints.
   *
   * @param inReach tests a shard
   */
  public Change complete(Change change, RandomGenerator random, IntPredicate inReach) {
    LaneTree next = with(change);
    Map<Boolean, List<Lane>> known =
        change.lanes().stream()
            .map(lane -> withCapMint(lane, next, inReach))
            .map(this::withPredecessor)
            .collect(Collectors.partitioningBy(lane -> has(lane.id())));
    List<Lane> lanes = new ArrayList<>(known.getOrDefault(true, List.of()));
    lanes.addAll(new Identities(stored).give(known.getOrDefault(false, List.of()), random));
    return new Change(lanes, change.dead());
  }

  /** A leaf that becomes a group, or the reverse, is a new lane of the same team. */
  private Lane withPredecessor(Lane lane) {
    Lane earlier = open(lane.path());
    return earlier == null || has(lane.id()) ? lane : lane.succeeding(earlier);
  }

  /** Permits go with the path, as a shard out of reach may still run tasks on them. */
  private Lane withCapMint(Lane lane, LaneTree next, IntPredicate inReach) {
    if (lane.cap() == Lane.NO_CAP) {
      return lane;
    }
    Lane old = lane.open() ? open(lane.path()) : get(lane.id());
    boolean bequeaths = !lane.open() && get(lane.id()).open() && next.open(lane.path()) != null;
    if (old == null || old.cap() == Lane.NO_CAP || bequeaths) {
      return lane.withCapMint(CapMint.first(lane, next, inReach));
    }
    return lane.withCapMint(
        old.id() == lane.id() ? old.capMint() : old.capMint().inheritedFrom(old.id()));
  }

  /** See {@link LaneEdit#ofStoredDecree}. */
  public Change changeOfStoredDecree(Lanes lanes, int shardCount) {
    return LaneEdit.ofStoredDecree(this, lanes, shardCount);
  }

  /** The next version, in which exactly these valid lanes are open. */
  public LaneTree edit(Lanes lanes, int shardCount) {
    return with(changeTo(lanes, shardCount));
  }

  public LaneTree with(Change change) {
    Map<Integer, Lane> next = new TreeMap<>();
    all().forEach(lane -> next.put(lane.id(), lane));
    change.lanes().forEach(lane -> next.put(lane.id(), lane));
    change.dead().forEach(next::remove);
    return new LaneTree(
        new Stored(
            version() + 1,
            List.copyOf(next.values()),
            size(),
            lastSerial(),
            Identities.usedWith(stored, change.lanes())));
  }

  /** The same lanes, as if this many versions had passed, and as many lanes had come and gone. */
  public LaneTree leap(int steps) {
    return new LaneTree(
        new Stored(
            version() + steps, all(), size(), lastSerial() + steps, stored.usedIdentities()));
  }

  /** The same lanes in a new era, which outdates every permit. */
  public LaneTree recoveredIn(long epoch) {
    long next = epoch * VERSIONS_PER_ERA;
    List<Lane> renewed = all().stream().map(lane -> lane.withCapVersion(next)).toList();
    return new LaneTree(new Stored(next, renewed, size(), lastSerial(), stored.usedIdentities()));
  }

  public long epochOfEra() {
    return version() / VERSIONS_PER_ERA;
  }

  /** The version at which the era of this one began: 0 until a recovery has been forced. */
  public static long eraOf(long version) {
    return version - version % VERSIONS_PER_ERA;
  }

  @JsonValue
  Stored stored() {
    return stored;
  }

  public long version() {
    return stored.version();
  }

  long lastSerial() {
    return stored.lastSerial();
  }

  /** Above every id that the pool has used. It never shrinks. */
  public int size() {
    return stored.size();
  }

  /** The living lanes in order of id, from the root. */
  public List<Lane> all() {
    return stored.lanes();
  }

  public boolean has(int id) {
    return get(id).serial() >= 0;
  }

  /**
   * For a vacant id, a closed lane with no shards. Messages may still name a dead lane, and shards
   * one that a forced recovery has forgotten.
   */
  public Lane get(int id) {
    return id < size() ? byId.get(id) : Lane.vacant(id, version());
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

  /** The lane whose cap has the permits that were minted for this id at this version. */
  public @Nullable Lane cappedBy(int namesake, long version) {
    return byPermits.get(namesake, version);
  }

  /** Whether a task that was sent to this path may belong to an earlier lane of the same name. */
  public boolean passedOn(String path) {
    return passedOn.contains(path);
  }

  /**
   * Whether this is a leaf that was given children. It keeps its tasks, keys and identity under the
   * group of its path, and opens again if that group becomes a leaf.
   */
  boolean dormant(Lane lane) {
    Lane parent = get(lane.parent());
    return lane.leaf() && parent.open() && parent.path().equals(lane.path());
  }

  /** Whether the lane is closed for good, and so may die. */
  public boolean removed(Lane lane) {
    return !lane.open() && !dormant(lane);
  }

  /** Whether a removed lane is paused for good: the lane file no longer has what pauses it. */
  public boolean stranded(int id) {
    return lineage(id).stream().anyMatch(lane -> lane.paused() && !inCharge(lane).open());
  }

  /** The lanes from the top level down to this one. */
  public List<Lane> lineage(int id) {
    List<Lane> lineage = new ArrayList<>();
    for (Lane lane = get(id); lane.id() != Lane.ROOT; lane = get(lane.parent())) {
      lineage.addFirst(lane);
    }
    return lineage;
  }

  /**
   * The lanes whose caps bind this one. A group that lost its children stays above them, closed,
   * and the cap of whatever has its path now takes the place of its own.
   */
  public List<Lane> capsOn(int id) {
    return lineage(id).stream()
        .map(this::inCharge)
        .filter(lane -> lane.cap() != Lane.NO_CAP)
        .toList();
  }

  /** The topmost lane whose pause holds this one, if any. */
  public @Nullable Lane pauseOn(int id) {
    return lineage(id).stream().map(this::inCharge).filter(Lane::paused).findFirst().orElse(null);
  }

  /** Whether other lanes run under this one or its permits, so that it must outlive them. */
  public boolean governsAny(Lane lane) {
    return !children(lane.id()).isEmpty()
        || children(lane.parent()).stream()
            .anyMatch(other -> other.id() != lane.id() && inCharge(other).id() == lane.id());
  }

  private Lane inCharge(Lane lane) {
    if (lane.open() || lane.leaf()) {
      return lane;
    }
    Lane leaf = leaf(lane.path());
    boolean removedAlike =
        leaf != null && leaf.cap() == lane.cap() && leaf.paused() == lane.paused();
    return requireNonNullElse(open(lane.path()), removedAlike ? leaf : lane);
  }

  /** The account that the lane, or the nearest group above it, names for its tasks. */
  public @Nullable String accountOf(int id) {
    return inherited(id, Lane::account);
  }

  /** The longest that a task may run, as the lane or the nearest group above it says. */
  public @Nullable Long timeLimitMsOf(int id) {
    return inherited(id, Lane::timeLimitMs);
  }

  /** False if the lane, or any group above it, has {@code suspend: false}. */
  public boolean slowable(int id) {
    return id == Lane.ROOT || (!get(id).neverSlowed() && slowable(get(id).parent()));
  }

  /** Whether all its tasks may be evicted, as the lane or the nearest group above it says. */
  public boolean preemptible(int id) {
    return Boolean.TRUE.equals(inherited(id, Lane::preemptible));
  }

  /** As the lane or the nearest group above it says. */
  public long fileQuotaBytesOf(int id) {
    String quota = inherited(id, Lane::fileQuota);
    return requireNonNull(ByteSizes.parse(quota == null ? Lane.DEFAULT_FILE_QUOTA : quota));
  }

  /** The longest that a task waits for its silent worker, as the lane or the nearest group says. */
  public long lostAfterMsOf(int id) {
    Long ms = inherited(id, Lane::lostAfterMs);
    return ms == null ? Lane.DEFAULT_LOST_AFTER_MS : ms;
  }

  /** As the lane or the nearest group above it says. Null if none does. */
  public @Nullable Boolean jobsMaySubmit(int id) {
    return inherited(id, Lane::jobsMaySubmit);
  }

  private <T> @Nullable T inherited(int id, Function<Lane, @Nullable T> setting) {
    T own = setting.apply(get(id));
    return own != null || id == Lane.ROOT ? own : inherited(get(id).parent(), setting);
  }

  /** The paths whose totals include this lane. A closed leaf may share one with its group. */
  public List<String> pathsTo(int id) {
    List<String> paths = new ArrayList<>();
    for (Lane lane : lineage(id)) {
      if (!paths.contains(lane.path()) && Lane.within(get(id).path(), lane.path())) {
        paths.add(lane.path());
      }
    }
    return paths;
  }

  /** The leaves at or under a path, closed ones too. */
  public List<Lane> leavesWithin(String path) {
    return List.copyOf(leavesUnder.get(path));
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
    boolean usualShards = !lane.leaf() || lane.shards().size() == Lane.DEFAULT_SHARDS;
    return new Lanes.Node(
        lane.weight(),
        lane.cap() == Lane.NO_CAP ? null : lane.cap(),
        lane.paused() ? true : null,
        usualShards ? null : lane.shards().size(),
        lane.leaf() ? null : nodesUnder(lane.id()),
        lane.maxWaiting() == Lane.DEFAULT_MAX_WAITING ? null : lane.maxWaiting(),
        lane.account(),
        lane.timeLimitMs() == null ? null : Times.format(lane.timeLimitMs()),
        lane.neverSlowed() ? false : null,
        lane.preemptible(),
        lane.fileQuota(),
        lane.lostAfterMs() == null ? null : Times.format(lane.lostAfterMs()),
        lane.jobsMaySubmit());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LaneTree tree && stored.equals(tree.stored);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(version());
  }

  /** Why the lane's tasks may not have this time limit, or null. */
  public @Nullable String timeLimitProblem(int lane, @Nullable Long askedMs) {
    Long limitMs = timeLimitMsOf(lane);
    return limitMs == null || askedMs == null || askedMs <= limitMs
        ? null
        : "time_limit_ms: %s is more than the %s that lane '%s' allows"
            .formatted(Times.format(askedMs), Times.format(limitMs), get(lane).path());
  }
}
