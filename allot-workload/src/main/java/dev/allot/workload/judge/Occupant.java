package dev.allot.workload.judge;

import dev.allot.workload.dues.Layout;
import dev.allot.workload.dues.TaskKind;
import java.util.List;

/** A run on its peer, as a snapshot finds it. Snapshots must come in order. */
final class Occupant {
  private static final int BRIEF_MS = 10_000;

  final int kind;
  final int lane;
  final int slots;
  final String address;
  final TaskKind profile;

  /** The first snapshot that finds it. */
  final int since;

  /** The slots that its lane already held when it started, and their part of the lane's due. */
  double heldAtStart;

  double fillAtStart;

  /** It was a loan to a lane that had yet to repay an earlier one. */
  boolean lentToDebtor;

  private final List<Leg> legs;
  private final int lengthMs;
  private int leg;
  private double ranBeforeLegMicros;
  private double ranMicros;

  Occupant(Layout layout, int stream, String address, int slots, List<Leg> legs, int lengthMs) {
    kind = layout.kindOf(stream);
    profile = layout.kinds.get(kind);
    lane = profile.lane();
    this.address = address;
    this.slots = slots;
    this.legs = legs;
    this.lengthMs = lengthMs;
    since = Snapshots.firstFrom(startedAt());
  }

  /** It is short enough to backfill a peer that drains. */
  boolean brief() {
    return lengthMs <= BRIEF_MS;
  }

  long startedAt() {
    return legs.getFirst().fromMicros();
  }

  long endedAt() {
    return legs.getLast().toMicros();
  }

  /** False if it has ended by then. */
  boolean advanceTo(long micros) {
    while (legs.get(leg).toMicros() <= micros) {
      ranBeforeLegMicros += legs.get(leg).ranMicros();
      if (++leg == legs.size()) {
        return false;
      }
    }
    ranMicros = ranBeforeLegMicros + speed() * (double) (micros - legs.get(leg).fromMicros());
    return true;
  }

  double speed() {
    return legs.get(leg).speed();
  }

  double given() {
    return slots * speed();
  }

  boolean paused() {
    return legs.get(leg).paused();
  }

  double usedMb() {
    double grown = Math.min(1, ranMicros / 1e3 / lengthMs);
    return profile.firstMb() + grown * (profile.lastMb() - profile.firstMb());
  }
}
