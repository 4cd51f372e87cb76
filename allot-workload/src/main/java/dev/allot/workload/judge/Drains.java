package dev.allot.workload.judge;

import dev.allot.workload.dues.TaskKind;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.Workload.Group;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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

  /** By address, the long runs that are yet to start, in order. */
  private final Map<String, Deque<Occupant>> coming = new HashMap<>();

  private final ShareWalk shares;

  Drains(Snapshots snapshots, ShareWalk shares) {
    this.shares = shares;
    snapshots.runs().filter(run -> !run.brief()).forEach(run -> comingTo(run.address).add(run));
  }

  private Deque<Occupant> comingTo(String address) {
    return coming.computeIfAbsent(address, _ -> new ArrayDeque<>());
  }

  void take(PoolSnapshot pool) {
    for (PeerState site : pool.sites) {
      Deque<Occupant> next = comingTo(site.address());
      while (!next.isEmpty() && next.getFirst().since <= pool.second) {
        next.removeFirst();
      }
      long count = site.runs().stream().filter(run -> !run.brief()).count();
      Long before = longRuns.put(site.address(), count);
      if (site.runs().stream().anyMatch(run -> !run.brief() && run.since == pool.second)) {
        keepingRoom.remove(site.address());
      } else if (before != null && count < before && hasRoom(site)) {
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
        .filter(
            site -> Headroom.admits(pool, site, kind, run -> run.lane != lane && !stays(pool, run)))
        .filter(site -> !willBeGivenUp(pool, site, kind))
        .count();
  }

  /** A peer that only hosts a service is never refilled, and must not seem to drain for ever. */
  private static boolean stays(PoolSnapshot pool, Occupant run) {
    return pool.second - run.since > Workload.FULL_WINDOW_S;
  }

  /** On a large pool some peers always look as if they drained, until they are refilled. */
  private boolean willBeGivenUp(PoolSnapshot pool, PeerState site, int kind) {
    int lane = pool.layout.kinds.get(kind).lane();
    List<Occupant> refills = new ArrayList<>();
    for (Occupant run : comingTo(site.address())) {
      if (run.lane == lane) {
        return false;
      }
      refills.removeIf(earlier -> earlier.endedAt() <= run.startedAt());
      refills.add(run);
      if (!leaveRoom(refills, pool.layout.needs(kind), site.group())) {
        // It is rightly given up once the lane has found room elsewhere, or wants less.
        int width = pool.layout.width(kind);
        return shares.shortfall(lane, run.since) > Math.min(pool.shortfall(lane), width) / 2
            && shares.shortfall(lane, run.since) > pool.shortfall(lane) - width / 2.0;
      }
    }
    return false;
  }

  /** On an overfull peer, an end only lets the slowed tasks go faster. */
  private static boolean hasRoom(PeerState site) {
    return site.runs().stream().filter(run -> !run.brief()).mapToInt(run -> run.slots).sum()
        < site.group().slots();
  }

  /** Whether as many such tasks would fit beside those runs as on the empty peer. */
  private static boolean leaveRoom(List<Occupant> runs, TaskKind.Needs needs, Group peer) {
    return runs.stream().noneMatch(run -> run.profile.needs().sharesDevicesWith(needs))
        && runs.stream().mapToInt(run -> run.slots).sum() + needs.mostOn(peer) * needs.widthOn(peer)
            <= peer.slots();
  }
}
