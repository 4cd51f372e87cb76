package dev.allot.workload.judge;

import dev.allot.workload.dues.TaskKind;
import dev.allot.workload.format.Workload.Group;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Tells which peers are draining for a wide task. Brief tasks may backfill them meanwhile. */
final class Drains {
  private final Map<String, Long> longRuns = new HashMap<>();

  /** The peers on which a long task has ended, and none has started since. */
  private final Set<String> keepingRoom = new HashSet<>();

  void take(PoolSnapshot pool) {
    for (PeerState site : pool.sites) {
      long count = site.runs().stream().filter(run -> !run.brief()).count();
      Long before = longRuns.put(site.address(), count);
      if (site.runs().stream().anyMatch(run -> !run.brief() && run.since == pool.second)) {
        keepingRoom.remove(site.address());
      } else if (before != null && count < before) {
        keepingRoom.add(site.address());
      }
    }
  }

  /**
   * The peers on which other lanes' long tasks keep a task of the kind out, and which are not
   * refilled: they keep the room that last came free, or what came later is not in the way.
   */
  long countFor(PoolSnapshot pool, int kind, Predicate<Occupant> cameLater) {
    int lane = pool.layout.kinds.get(kind).lane();
    return pool.sites.stream()
        .filter(
            site ->
                keepingRoom.contains(site.address())
                    || leaveRoom(
                        site.runs().stream()
                            .filter(run -> !run.brief() && cameLater.test(run))
                            .toList(),
                        pool.layout.needs(kind),
                        site.group()))
        .filter(site -> !Headroom.admits(pool, site, kind, Occupant::brief))
        .filter(site -> Headroom.admits(pool, site, kind, run -> run.lane != lane))
        .count();
  }

  /** Whether as many such tasks would fit beside those runs as on the empty peer. */
  private static boolean leaveRoom(List<Occupant> runs, TaskKind.Needs needs, Group peer) {
    return runs.stream().noneMatch(run -> run.profile.needs().sharesDevicesWith(needs))
        && runs.stream().mapToInt(run -> run.slots).sum() + needs.mostOn(peer) * needs.widthOn(peer)
            <= peer.slots();
  }
}
