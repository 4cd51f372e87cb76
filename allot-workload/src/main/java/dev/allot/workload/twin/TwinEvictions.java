package dev.allot.workload.twin;

import static dev.allot.workload.twin.TwinPool.TRACE;

import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evicts preemptible borrowers, youngest first, for a lane that is owed what slowing cannot give
 * it. An evicted run is no service, so a victim's lane must keep most of its due and lose little
 * work, or it would miss its own share.
 */
final class TwinEvictions {
  private static final double VICTIM_KEEPS = 0.9;

  /** An evicted task is the youngest when it runs again, so it could be the victim for ever. */
  private static final int MOST_EVICTIONS = 10;

  /** A lane with a backlog first waits this long for room to come free by itself. */
  private static final double PATIENCE_S = 5;

  private final TwinPool pool;
  private final TwinReservations reservations;
  private final boolean anyPreemptible;

  TwinEvictions(TwinPool pool, TwinReservations reservations) {
    this.pool = pool;
    this.reservations = reservations;
    anyPreemptible = pool.lines.stream().anyMatch(line -> line.kind.preemptible());
  }

  /** Clears the peer on which the least work is lost, if there is one that may be cleared. */
  @Nullable TwinPeer makeRoom(TwinLine line) {
    if (!mayEvict(line)) {
      return null;
    }
    List<TwinRun> victims =
        line.peers.stream()
            .filter(peer -> reservations.lets(line, peer, true) && !peer.admits(line))
            .map(peer -> victimsOn(peer, line))
            .filter(runs -> !runs.isEmpty())
            .min(Comparator.comparingDouble(this::work))
            .orElse(List.of());
    TwinLane lane = line.lane;
    // A lane with a backlog destroys no more work than it has gone without.
    if (victims.isEmpty()
        || (budgeted() && !lane.modest() && work(victims) > lane.missedSlotSeconds)) {
      return null;
    }
    lane.missedSlotSeconds = Math.max(0, lane.missedSlotSeconds - work(victims));
    victims.forEach(pool::evict);
    return victims.getFirst().peer;
  }

  void freePermits(TwinLine line, int cap) {
    if (!mayEvict(line) || line.lane.held >= line.lane.due) {
      return;
    }
    List<TwinRun> victims = new ArrayList<>();
    double free = pool.permits[cap];
    for (TwinRun run : youngestFirst(pool.peers.stream().flatMap(peer -> peer.runs.stream()))) {
      if (free < line.width
          && Arrays.stream(run.lane.caps).anyMatch(its -> its == cap)
          && mayGo(run, line, victims)) {
        victims.add(run);
        free += run.slots;
      }
    }
    if (free >= line.width) {
      victims.forEach(pool::evict);
      victims.forEach(run -> pool.pace(run.peer));
    }
  }

  private boolean mayEvict(TwinLine line) {
    TwinLane lane = line.lane;
    return anyPreemptible
        && line.owed
        && lane.underDue()
        && (lane.modest() || lane.lagS >= PATIENCE_S);
  }

  /** Empty if too few may go. */
  private List<TwinRun> victimsOn(TwinPeer peer, TwinLine line) {
    List<TwinRun> left = new ArrayList<>(peer.runs);
    List<TwinRun> victims = new ArrayList<>();
    for (TwinRun run : youngestFirst(peer.runs.stream())) {
      if (!peer.admits(line, left) && mayGo(run, line, victims)) {
        left.remove(run);
        victims.add(run);
      }
    }
    if (!startsBeside(left, peer, line)) {
      return List.of();
    }
    // The youngest may have gone for nothing, if it was an older one that was in the way.
    for (TwinRun run : List.copyOf(victims).reversed()) {
      left.add(run);
      if (startsBeside(left, peer, line)) {
        victims.remove(run);
      } else {
        left.removeLast();
      }
    }
    return victims;
  }

  private static boolean startsBeside(List<TwinRun> runs, TwinPeer peer, TwinLine line) {
    return peer.admits(line, runs) && Double.isFinite(peer.gainBySlowing(line, runs, true));
  }

  private boolean mayGo(TwinRun run, TwinLine evictor, List<TwinRun> chosen) {
    TwinLane lane = run.lane;
    if (!run.line.kind.preemptible()
        || lane.equals(evictor.lane)
        || lane.modest()
        || run.attempt > MOST_EVICTIONS) {
      return false;
    }
    List<TwinRun> gone =
        Stream.concat(chosen.stream(), Stream.of(run))
            .filter(each -> each.lane.equals(lane))
            .toList();
    double savedUp = TwinLane.EVICTION_BUDGET * Workload.FULL_WINDOW_S * lane.due;
    return lane.got - gone.stream().mapToDouble(TwinRun::given).sum()
            >= VICTIM_KEEPS * lane.due - TRACE
        && (!budgeted() || lane.evictedSlotSeconds + work(gone) <= savedUp);
  }

  private boolean budgeted() {
    return pool.has(TwinRule.BUDGET);
  }

  private List<TwinRun> youngestFirst(Stream<TwinRun> runs) {
    return runs.sorted(Comparator.comparingDouble(run -> run.doneS(pool.now))).toList();
  }

  /** In slot-seconds. */
  private double work(List<TwinRun> runs) {
    return runs.stream().mapToDouble(run -> run.slots * run.doneS(pool.now)).sum();
  }
}
