package dev.allot.workload.format;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.allot.workload.format.Workload.Group;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The rules that tie one part of a workload to another. */
final class CrossChecks {
  private CrossChecks() {}

  static void check(
      List<Group> pool, Map<String, Double> lanes, List<TaskStream> streams, List<Fault> faults) {
    int peers = pool.stream().mapToInt(Group::peers).sum();
    checkArgument(peers >= 3, "pool has %s peers, and a pool needs 3 or more", peers);
    int stable = pool.stream().filter(group -> !group.workerOnly()).mapToInt(Group::peers).sum();
    checkArgument(
        stable >= 3, "pool has %s peers that are not worker_only, and needs 3 or more", stable);

    Map<String, Double> createdAtS = new HashMap<>();
    addLanes("lanes", lanes, 0, createdAtS);
    List<Fault> inOrder = faults.stream().sorted(Comparator.comparingDouble(Fault::atS)).toList();
    for (Fault fault : inOrder) {
      String where = "faults[" + faults.indexOf(fault) + "]";
      addLanes(where + ".lanes", fault.lanes(), fault.atS(), createdAtS);
      checkArgument(
          fault.workerOnly() == null || pool.stream().anyMatch(fault::mayPick),
          "%s.worker_only: no group of the pool is worker_only",
          where);
      checkArgument(
          fault.zone() == null || pool.stream().anyMatch(g -> g.zone().equals(fault.zone())),
          "%s.zone: no group of the pool is in zone %s",
          where,
          fault.zone());
    }

    Set<String> parents =
        createdAtS.keySet().stream().map(LanePaths::parent).collect(Collectors.toSet());
    for (int i = 0; i < streams.size(); i++) {
      TaskStream stream = streams.get(i);
      String lane = stream.lane();
      Double fromS = createdAtS.get(lane);
      checkArgument(fromS != null, "streams[%s].lane: there is no lane %s", i, lane);
      checkArgument(!parents.contains(lane), "streams[%s].lane: %s is not a leaf", i, lane);
      checkArgument(
          fromS <= stream.fromS(), "streams[%s] starts before a reweight creates %s", i, lane);
      checkArgument(
          pool.stream().anyMatch(group -> fits(stream, group)),
          "streams[%s]: no peer has the slots, labels, devices and memory that its tasks need",
          i);
      checkArgument(
          pool.stream().noneMatch(group -> fits(stream, group) && exceedsItsPart(stream, group)),
          "streams[%s].memory_mb: is over its slots' part of a peer's memory; give memory_limit_mb",
          i);
    }
  }

  static void checkSettings(
      Set<String> lanes,
      Map<String, Integer> caps,
      List<String> neverSuspended,
      List<TaskStream> streams) {
    for (String lane : neverSuspended) {
      checkArgument(lanes.contains(lane), "never_suspended: there is no lane %s", lane);
    }
    caps.forEach(
        (lane, cap) -> {
          checkArgument(lanes.contains(lane), "caps: there is no lane %s", lane);
          checkArgument(cap > 0, "caps: the cap of %s must be 1 or more", lane);
          checkArgument(
              streams.stream()
                  .noneMatch(
                      s ->
                          LanePaths.within(s.lane(), lane)
                              && s.machinesOrDefault() * s.slotsOrDefault() > cap),
              "caps: %s has tasks that are wider than its cap",
              lane);
        });
  }

  private static boolean fits(TaskStream stream, Group group) {
    return group.slots() >= stream.slotsOrDefault()
        && group.labels().containsAll(stream.needs())
        && group.has(stream.devices())
        && group.memoryMbOrDefault() >= requireNonNullElse(stream.memoryLimitMb(), 0);
  }

  private static boolean exceedsItsPart(TaskStream stream, Group group) {
    long partMb = group.memoryMbOrDefault() * stream.slotsOrDefault() / group.slots();
    return stream.memoryLimitMb() == null && stream.memoryMbOrDefault() > partMb;
  }

  private static void addLanes(
      String where, Map<String, Double> weights, double atS, Map<String, Double> createdAtS) {
    weights.keySet().forEach(path -> createdAtS.putIfAbsent(path, atS));
    weights.forEach(
        (path, weight) -> {
          checkArgument(
              path.matches("[^/]+(/[^/]+)*"), "%s: \"%s\" is not a lane's path", where, path);
          checkArgument(
              weight != null && weight > 0, "%s: the weight of %s must be over 0", where, path);
          String parent = LanePaths.parent(path);
          checkArgument(
              parent.isEmpty() || createdAtS.containsKey(parent),
              "%s: %s is listed without its parent",
              where,
              path);
        });
  }
}
