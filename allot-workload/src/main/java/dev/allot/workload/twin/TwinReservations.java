package dev.allot.workload.twin;

import static dev.allot.workload.twin.TwinPool.TRACE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds peers for the wide tasks that are owed a start and fit nowhere. A reservation stays until
 * it is used, as moving it on a guess throws away the room that it has gathered.
 */
final class TwinReservations {
  /** A lane that is this far behind gives its reservations up to no lane that is less so. */
  private static final double STARVED_S = 60;

  private record Candidate(TwinPeer peer, double clearsInS, boolean hasIt, double cost) {}

  private final TwinPool pool;

  TwinReservations(TwinPool pool) {
    this.pool = pool;
  }

  void renew() {
    if (!pool.has(TwinRule.RESERVE)) {
      return;
    }
    Map<TwinPeer, @Nullable TwinLine> before = new HashMap<>();
    for (TwinPeer peer : pool.peers) {
      before.put(peer, peer.reservedFor);
      peer.reservedFor = null;
    }
    List<TwinLine> wide = new ArrayList<>(pool.lines.stream().filter(TwinLine::wide).toList());
    wide.forEach(line -> line.rank(pool));
    wide.sort(TwinLine.BY_DEADLINE);
    for (TwinLine line : wide) {
      int wanted = peersWanted(line);
      if (wanted > 0) {
        line.peers.stream()
            .filter(peer -> peer.reservedFor == null)
            .map(peer -> candidate(line, peer, line.equals(before.get(peer))))
            .filter(candidate -> Double.isFinite(candidate.cost()))
            .sorted(
                Comparator.comparing((Candidate each) -> !each.hasIt())
                    .thenComparingDouble(Candidate::cost))
            .limit(wanted)
            .forEach(
                chosen -> {
                  chosen.peer().reservedFor = line;
                  if (!chosen.hasIt()) {
                    chosen.peer().reservedAt = pool.now;
                  }
                  chosen.peer().clearsInS = chosen.clearsInS();
                });
      }
    }
  }

  private static boolean mayTakeOver(TwinLine line, TwinLine wide) {
    boolean starved = wide.lane.lagS > Math.max(STARVED_S, line.lane.lagS);
    return line.deadline < wide.deadline && !starved;
  }

  /** One for each task that its lane is short of. */
  private int peersWanted(TwinLine line) {
    if (!line.owed || !pool.mayHoldMore(line)) {
      return 0;
    }
    double lacking = Math.ceil((line.lane.due - line.lane.got) / line.width - TRACE);
    return (int)
        Math.min(Math.min(line.tasks.size(), lacking), pool.permitsOf(line.lane) / line.width);
  }

  private Candidate candidate(TwinLine line, TwinPeer peer, boolean hasIt) {
    double clearsInS = clearsInS(line, peer);
    return new Candidate(peer, clearsInS, hasIt, clearsInS * (1 + 4 * peer.scarcity));
  }

  /** A guess from the tasks' ages. The end of one of the line's own tasks gains it nothing. */
  private double clearsInS(TwinLine line, TwinPeer peer) {
    List<TwinRun> left = new ArrayList<>(peer.runs);
    List<TwinRun> soonestFirst = new ArrayList<>(left);
    soonestFirst.removeIf(run -> run.line.equals(line));
    soonestFirst.sort(Comparator.comparingDouble(run -> run.likelyLeftS(pool.now)));
    double seconds = 0;
    for (TwinRun run : soonestFirst) {
      if (peer.admits(line, left)) {
        return seconds;
      }
      left.remove(run);
      seconds = run.likelyLeftS(pool.now);
    }
    return peer.admits(line, left) ? seconds : Double.POSITIVE_INFINITY;
  }

  /**
   * Whether a task of the line may use the peer. A reserved one is open to tasks that will not be
   * in the way, and as a last resort to lanes that are worse off.
   */
  boolean lets(TwinLine line, TwinPeer peer, boolean lastResort) {
    if (!line.needs.fit(peer.group) || pool.permitsOf(line.lane) < peer.widthOf(line)) {
      return false;
    }
    TwinLine wide = peer.reservedFor;
    if (wide == null
        || wide.equals(line)
        || !wide.waits()
        || (lastResort && mayTakeOver(line, wide))) {
      return true;
    }
    boolean yields =
        !line.rigid
            && (double) line.kind.lastMb() * peer.group.slots() + wide.needs.limitMbOn(peer.group)
                <= (double) peer.group.memoryMbOrDefault();
    boolean endsFirst = line.brief() && 2 * line.meanLengthS < peer.clearsInS;
    return pool.has(TwinRule.BACKFILL) && (yields || endsFirst || leavesRoom(line, peer, wide));
  }

  /** Whether the wide tasks will fit beside this one and all others that came after their claim. */
  private boolean leavesRoom(TwinLine line, TwinPeer peer, TwinLine wide) {
    List<TwinRun> later = new ArrayList<>(peer.runs);
    later.removeIf(run -> run.startedAt < peer.reservedAt);
    later.add(new TwinRun(line.tasks.getFirst(), 1, line, peer, pool.now));
    int kept = wide.needs.mostOn(peer.group) * peer.widthOf(wide);
    return later.stream().mapToInt(run -> run.slots).sum() + kept <= peer.group.slots()
        && !line.needs.sharesDevicesWith(wide.needs)
        && peer.admits(wide, later);
  }
}
