package dev.allot.workload.twin;

import static dev.allot.workload.twin.TwinPool.TRACE;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Chooses which task starts next, and where. */
final class TwinStarts {
  private static final double UNFIT = Double.NEGATIVE_INFINITY;

  /** Puts a peer's scarcity before its fit, and a task's own reservation before both. */
  private static final double SCARCITY_WEIGHT = 100;

  private static final double OWN_RESERVATION = 1e6;

  private final TwinPool pool;
  private final TwinReservations reservations;
  private final TwinEvictions evictions;

  TwinStarts(TwinPool pool, TwinReservations reservations, TwinEvictions evictions) {
    this.pool = pool;
    this.reservations = reservations;
    this.evictions = evictions;
  }

  /** Room that was hard to get stays with its lane from one task to the next, up to its due. */
  void keepRoomOf(TwinRun ended) {
    TwinLine line = ended.line;
    TwinLane lane = ended.lane;
    TwinPeer peer = ended.peer;
    TwinLine claimant = peer.reservedFor;
    if (pool.has(TwinRule.KEEP)
        && line.wide()
        && line.waits()
        && lane.underDue()
        && (lane.got + ended.slots <= lane.due + TRACE || lane.lagS >= 1 - TwinLane.MOST_LAG_S)
        && lane.lines.stream().noneMatch(line::isBehindWider)
        && !mustSpare(peer, line)
        && (claimant == null
            || claimant.width <= line.width
            || reservations.lets(line, peer, false))
        && pool.mayHoldMore(line)
        && pool.permitsOf(lane) >= ended.slots
        && peer.admits(line)) {
      pool.start(line, peer);
    }
  }

  /**
   * Starts all that can start, earliest deadline first. Between ticks, a lane that has not changed
   * looks for room to take only on the peers that were freed.
   */
  void startAll(boolean ticks, Set<TwinPeer> freed, Set<TwinLane> changed) {
    PriorityQueue<TwinLine> order = new PriorityQueue<>(TwinLine.BY_DEADLINE);
    pool.lines.forEach(line -> enqueue(line, order));
    List<TwinPeer> open = pool.peers.stream().filter(peer -> peer.idle() > 0).toList();
    BitSet heldCaps = new BitSet();
    while (!order.isEmpty()) {
      TwinLine line = order.remove();
      double queuedAt = line.deadline;
      line.rank(pool);
      if (line.deadline > queuedAt + TRACE) {
        order.add(line);
      } else if (pool.mayHoldMore(line) && getsPermits(line, heldCaps, ticks)) {
        TwinPeer peer =
            place(line, open, ticks || changed.contains(line.lane) ? line.peers : freed);
        if (peer == null && ticks) {
          peer = evictions.makeRoom(line);
        }
        if (peer != null) {
          pool.start(line, peer);
          enqueue(line, order);
        }
      }
    }
  }

  private void enqueue(TwinLine line, PriorityQueue<TwinLine> order) {
    if (line.waits()) {
      line.rank(pool);
      order.add(line);
    }
  }

  /** A line that is owed a start and lacks permits holds their cap against the later ones. */
  private boolean getsPermits(TwinLine line, BitSet heldCaps, boolean ticks) {
    boolean gets = true;
    for (int cap : line.lane.caps) {
      if (ticks && pool.permits[cap] < line.width && !heldCaps.get(cap)) {
        evictions.freePermits(line, cap);
      }
      boolean lacks = pool.permits[cap] < line.width;
      gets &= !lacks && !heldCaps.get(cap);
      if (lacks
          && line.owed
          && line.lane.held < line.lane.due - TRACE
          && pool.has(TwinRule.RESERVE)) {
        heldCaps.set(cap);
      }
    }
    return gets;
  }

  /** Idle slots come first, then slowing, and last the peers that are reserved for others. */
  private @Nullable TwinPeer place(
      TwinLine line, List<TwinPeer> open, Collection<TwinPeer> callable) {
    TwinPeer peer = place(line, open, callable, false);
    return peer == null && line.owed ? place(line, open, callable, true) : peer;
  }

  private @Nullable TwinPeer place(
      TwinLine line, List<TwinPeer> open, Collection<TwinPeer> callable, boolean lastResort) {
    TwinPeer idle = best(line, open, lastResort, peer -> fit(line, peer));
    if (idle != null || !line.owed || !pool.has(TwinRule.SLOW)) {
      return idle;
    }
    return best(
        line,
        callable,
        lastResort,
        peer -> peer.gainBySlowing(line, peer.runs, pool.has(TwinRule.NO_HARM)));
  }

  private boolean mustSpare(TwinPeer peer, TwinLine line) {
    return pool.has(TwinRule.SPARE)
        && peer.scarcity > 0
        && pool.lines.stream().anyMatch(other -> other.hasBetterClaim(line, peer, pool));
  }

  private double fit(TwinLine line, TwinPeer peer) {
    if (peer.idle() < peer.widthOf(line)) {
      return UNFIT;
    }
    return (line.equals(peer.reservedFor) ? OWN_RESERVATION : 0)
        + (pool.has(TwinRule.PACK) ? -0.01 : 0.01) * peer.idle();
  }

  private @Nullable TwinPeer best(
      TwinLine line,
      Collection<TwinPeer> peers,
      boolean lastResort,
      ToDoubleFunction<TwinPeer> merit) {
    TwinPeer best = null;
    double top = UNFIT;
    for (TwinPeer peer : peers) {
      if (reservations.lets(line, peer, lastResort)
          && peer.admits(line)
          && (line.brief() || line.lane.modest() || !mustSpare(peer, line))) {
        double score = merit.applyAsDouble(peer) - SCARCITY_WEIGHT * peer.scarcity;
        if (score > top) {
          top = score;
          best = peer;
        }
      }
    }
    return best;
  }
}
