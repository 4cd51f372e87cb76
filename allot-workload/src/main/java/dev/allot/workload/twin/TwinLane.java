package dev.allot.workload.twin;

import static dev.allot.workload.twin.TwinPool.TRACE;

import java.util.ArrayList;
import java.util.List;

/** One lane's account. Amounts are in slots unless their names say otherwise. */
final class TwinLane {
  /** Repaying more than this would spoil a later ten minutes. */
  static final double MOST_LAG_S = 8;

  /** A due of 2.5 whole tasks can only be met by turns of 2 and 3, which takes a longer memory. */
  private static final double MOST_ROUNDING_LAG_S = 300;

  /** A lane may catch up at the pace that clears its lag in this time. */
  private static final double CATCH_UP_S = 10;

  private static final double IDLE_FORGETS_IN_S = 60;

  /** The part of its due that a lane may lose to evictions. */
  static final double EVICTION_BUDGET = 0.015;

  final int node;
  final int[] caps;
  final List<TwinLine> lines = new ArrayList<>();

  double due;
  double sureShare;
  double demand;
  double held;

  /** What it holds, times the speeds. */
  double got;

  /** How far it is behind, in seconds of its due. */
  double lagS;

  /** What it has gone without since it was last level, and what evictions have lately cost it. */
  double missedSlotSeconds;

  double evictedSlotSeconds;

  private final boolean remembers;
  private long meteredAt;

  TwinLane(int node, int[] caps, boolean remembers) {
    this.node = node;
    this.caps = caps;
    this.remembers = remembers;
  }

  /** How well off it would be with so many more slots. Its due is 1, and the lowest goes first. */
  double standing(double more) {
    return (got + more) / Math.max(due, 1e-3) - lagS / CATCH_UP_S;
  }

  /** The slots that it lacks, counting its lag. */
  double want() {
    return due * (1 + lagS / CATCH_UP_S) - got;
  }

  /** It asks for no more than its share. */
  boolean modest() {
    return demand <= due + TRACE;
  }

  boolean withinSureShare() {
    return demand <= sureShare + TRACE;
  }

  boolean underDue() {
    return got < due - TRACE;
  }

  /** Call it before the due or the service changes. */
  void meter(long now) {
    double seconds = (now - meteredAt) / 1e6;
    meteredAt = now;
    if (seconds == 0 || !remembers) {
      return;
    }
    if (due <= TRACE) {
      lagS *= StrictMath.exp(-seconds / IDLE_FORGETS_IN_S);
      return;
    }
    evictedSlotSeconds = Math.max(0, evictedSlotSeconds - EVICTION_BUDGET * due * seconds);
    missedSlotSeconds = lagS <= 0 ? 0 : Math.max(0, missedSlotSeconds + (due - got) * seconds);
    double most =
        rounds() ? MOST_ROUNDING_LAG_S : Math.max(MOST_LAG_S, Math.abs(lagS) - seconds / 10);
    lagS = Math.clamp(lagS + (1 - got / due) * seconds, -most, most);
  }

  /** Whether it is off its due only because its tasks come whole, or it runs none. */
  private boolean rounds() {
    for (TwinLine line : lines) {
      if ((line.rigid || held == 0) && line.waits() && Math.abs(got - due) < line.width - TRACE) {
        return true;
      }
    }
    return false;
  }
}
