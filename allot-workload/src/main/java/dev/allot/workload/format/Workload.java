package dev.allot.workload.format;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.Maps;
import dev.allot.api.Lanes;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A pool, its lanes, what they submit and what goes wrong. Times count from the first submission.
 *
 * @param lanes every node of the weight tree, by path, with its weight among its siblings
 * @param caps the most slots that may be in use under a node, by its path
 * @param neverSuspended the nodes that have {@code suspend: false}
 * @param shards the setting of that name for every lane
 * @param zoneRoundTripMs what the simulator adds to a round trip between two zones
 * @param clients how many clients that are told of no fault send each watched stream, or 0
 */
public record Workload(
    @Nullable String about,
    long seed,
    double runS,
    double warmupS,
    List<Group> pool,
    Map<String, Double> lanes,
    Map<String, Integer> caps,
    List<String> neverSuspended,
    @Nullable Integer shards,
    List<TaskStream> streams,
    List<Fault> faults,
    double zoneRoundTripMs,
    int clients) {

  /** The longest window over which figures are taken, and the span of the fairness promise. */
  public static final double FULL_WINDOW_S = 600;

  /**
   * Peers that are alike.
   *
   * @param memoryMb what each simulated peer has for its tasks
   * @param cpuMsPerTask how long a task keeps the simulated peers' own threads busy
   * @param devices how many each peer has of each kind
   * @param workerOnly they hold no shard and no vote, and the load sends no call to them
   */
  public record Group(
      int peers,
      @JsonProperty(required = true) int slots,
      List<String> labels,
      String zone,
      @Nullable Long memoryMb,
      double cpuMsPerTask,
      Map<String, Integer> devices,
      boolean workerOnly) {
    private static final long DEFAULT_SLOT_MEMORY_MB = 4096;

    public Group {
      checkArgument(peers > 0, "peers must be 1 or more");
      checkArgument(slots >= 0, "slots must not be negative");
      labels = List.copyOf(requireNonNullElse(labels, List.of()));
      zone = requireNonNullElse(zone, "");
      devices = DeviceCounts.checked(devices);
      checkArgument(memoryMb == null || memoryMb > 0, "memory_mb must be 1 or more");
      checkArgument(
          cpuMsPerTask >= 0 && cpuMsPerTask <= 1000, "cpu_ms_per_task must be from 0 to 1,000");
    }

    public Group(int peers, int slots, List<String> labels, String zone) {
      this(peers, slots, labels, zone, null, 0);
    }

    public Group(
        int peers,
        int slots,
        List<String> labels,
        String zone,
        @Nullable Long memoryMb,
        double cpuMsPerTask) {
      this(peers, slots, labels, zone, memoryMb, cpuMsPerTask, Map.of());
    }

    public Group(
        int peers,
        int slots,
        List<String> labels,
        String zone,
        @Nullable Long memoryMb,
        double cpuMsPerTask,
        Map<String, Integer> devices) {
      this(peers, slots, labels, zone, memoryMb, cpuMsPerTask, devices, false);
    }

    public Group asWorkerOnly() {
      return new Group(peers, slots, labels, zone, memoryMb, cpuMsPerTask, devices, true);
    }

    public boolean has(Map<String, Integer> needed) {
      return needed.isEmpty()
          || needed.entrySet().stream()
              .allMatch(need -> need.getValue() <= devices.getOrDefault(need.getKey(), 0));
    }

    /** A peer's devices of each kind are numbered from 0. */
    public Map<String, List<String>> deviceNames() {
      return new TreeMap<>(
          Maps.transformValues(
              devices, count -> IntStream.range(0, count).mapToObj(Integer::toString).toList()));
    }

    public long memoryMbOrDefault() {
      return memoryMb == null ? DEFAULT_SLOT_MEMORY_MB * slots : memoryMb;
    }
  }

  public Workload {
    checkArgument(runS > 0, "run_s must be more than 0");
    checkArgument(warmupS >= 0 && warmupS < runS, "warmup_s must be from 0 to less than run_s");
    checkArgument(pool != null && !pool.isEmpty(), "pool must have a group of peers");
    checkArgument(lanes != null && !lanes.isEmpty(), "lanes must have a lane");
    checkArgument(streams != null && !streams.isEmpty(), "streams must have a stream");
    checkArgument(shards == null || shards > 0, "shards must be 1 or more");
    checkArgument(
        zoneRoundTripMs >= 0 && zoneRoundTripMs <= 1000,
        "zone_round_trip_ms must be from 0 to 1,000");
    checkArgument(clients >= 0, "clients must not be negative");
    pool = List.copyOf(pool);
    lanes = Collections.unmodifiableMap(new LinkedHashMap<>(lanes));
    caps = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(caps, Map.of())));
    neverSuspended = List.copyOf(requireNonNullElse(neverSuspended, List.of()));
    streams = List.copyOf(streams);
    faults = List.copyOf(requireNonNullElse(faults, List.of()));
    CrossChecks.check(pool, lanes, streams, faults);
    CrossChecks.checkSettings(lanes.keySet(), caps, neverSuspended, streams);
  }

  /** The group of each peer that the pool starts with, by the peer's number. */
  public List<Group> initialPeers() {
    return pool.stream()
        .flatMap(group -> Collections.nCopies(group.peers(), group).stream())
        .toList();
  }

  public long initialSlots() {
    return pool.stream().mapToLong(group -> (long) group.peers() * group.slots()).sum();
  }

  /** The group of any peer. Those that join later are numbered on, and are like the first group. */
  public Group groupOf(int peer) {
    int first = 0;
    for (Group group : pool) {
      first += group.peers();
      if (peer < first) {
        return group;
      }
    }
    return pool.getFirst();
  }

  /** The tree with which the pool is founded. */
  public Lanes initialLanes() {
    return lanesWith(lanes);
  }

  /** The tree with these weights, and the workload's other settings. */
  public Lanes lanesWith(Map<String, Double> weights) {
    Set<String> groups = weights.keySet().stream().map(LanePaths::parent).collect(toSet());
    return LanePaths.nest(
        Maps.transformEntries(
            weights,
            (path, weight) ->
                new Lanes.Node(
                        weight, caps.get(path), null, groups.contains(path) ? null : shards, null)
                    .withSuspend(neverSuspended.contains(path) ? false : null)));
  }

  /** False if the stream's tasks, or their lane, ask never to be slowed, or they hold devices. */
  public boolean slowable(TaskStream stream) {
    return stream.maySuspend()
        && !stream.holdsDevices()
        && stream.machinesOrDefault() == 1
        && neverSuspended.stream().noneMatch(path -> LanePaths.within(stream.lane(), path));
  }

  /** Every node of the tree, those that a reweight creates included. Parents come first. */
  public List<String> allLanes() {
    TreeSet<String> paths = new TreeSet<>(lanes.keySet());
    faults.forEach(fault -> paths.addAll(fault.lanes().keySet()));
    return List.copyOf(paths);
  }

  /** The span over which figures are taken. */
  public Span window() {
    return new Span(micros(warmupS), micros(Math.min(runS, warmupS + FULL_WINDOW_S)));
  }

  /** What a stream's tasks declare: as users must, they ask for more than the default gives. */
  public @Nullable Integer memoryLimitMb(TaskStream stream) {
    boolean overDefault =
        pool.stream()
            .anyMatch(
                group ->
                    4L * stream.memoryMbOrDefault() * group.slots()
                        > 3 * group.memoryMbOrDefault() * stream.slotsOrDefault());
    return stream.memoryLimitMb() == null && overDefault
        ? Integer.valueOf(stream.memoryMbOrDefault())
        : stream.memoryLimitMb();
  }

  public Workload withSeed(long newSeed) {
    return new Workload(
        about,
        newSeed,
        runS,
        warmupS,
        pool,
        lanes,
        caps,
        neverSuspended,
        shards,
        streams,
        faults,
        zoneRoundTripMs,
        clients);
  }

  public Workload withShards(int count) {
    return new Workload(
        about,
        seed,
        runS,
        warmupS,
        pool,
        lanes,
        caps,
        neverSuspended,
        count,
        streams,
        faults,
        zoneRoundTripMs,
        clients);
  }

  /** With every stream preemptible. */
  public Workload allPreemptible() {
    List<TaskStream> changed = streams.stream().map(TaskStream::asPreemptible).toList();
    return new Workload(
        about,
        seed,
        runS,
        warmupS,
        pool,
        lanes,
        caps,
        neverSuspended,
        shards,
        changed,
        faults,
        zoneRoundTripMs,
        clients);
  }

  /** The file's seconds in the unit of every clock and record. */
  public static long micros(double seconds) {
    return Math.round(seconds * 1e6);
  }

  public boolean hasGangs() {
    return streams.stream().anyMatch(stream -> stream.machinesOrDefault() > 1);
  }
}
