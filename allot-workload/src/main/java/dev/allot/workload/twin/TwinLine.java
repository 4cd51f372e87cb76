package dev.allot.workload.twin;

import static dev.allot.workload.twin.TwinPool.TRACE;

import dev.allot.workload.dues.TaskKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** The waiting tasks of one kind, by their numbers, oldest first. */
final class TwinLine {
  static final Comparator<TwinLine> BY_DEADLINE =
      Comparator.<TwinLine>comparingDouble(line -> line.deadline).thenComparingInt(line -> line.id);

  /** Keeps modest lanes before all others, and borrowers after. */
  private static final double CLASS_APART = 1e6;

  private static final int TASKS_IN_MEAN = 20;
  private static final double BRIEF_S = 10;

  final int id;
  final TwinLane lane;
  final TaskKind kind;
  final TaskKind.Needs needs;
  final int width;
  final boolean rigid;
  final Deque<Integer> tasks = new ArrayDeque<>();
  final List<TwinPeer> peers = new ArrayList<>();

  int held;

  /** Of the tasks that ended lately; 0 until one has. */
  double meanLengthS;

  /** As of the last {@link #rank}. A line that is not owed a start only borrows. */
  boolean owed;

  double deadline;

  private int ended;

  TwinLine(int id, TwinLane lane, TaskKind kind, int width) {
    this.id = id;
    this.lane = lane;
    this.kind = kind;
    this.width = width;
    needs = kind.needs();
    rigid = !needs.slowable();
  }

  boolean waits() {
    return !tasks.isEmpty();
  }

  /** One task's end may not make room for it. */
  boolean wide() {
    return width > 1 || needs.severalDevices();
  }

  boolean brief() {
    return meanLengthS > 0 && meanLengthS < BRIEF_S;
  }

  /**
   * Whether it is further behind than the other, and needs labels or devices that the other does
   * not.
   */
  boolean hasBetterClaim(TwinLine other, TwinPeer peer, TwinPool pool) {
    return waits()
        && !lane.equals(other.lane)
        && lane.underDue()
        && lane.lagS >= Math.max(0, other.lane.lagS)
        && peers.size() < other.peers.size()
        && demands() > other.demands()
        && needs.fit(peer.group)
        && peer.hasDevices(this, peer.runs)
        && pool.permitsOf(lane) >= width
        && pool.mayHoldMore(this);
  }

  private int demands() {
    return needs.labels().size() + needs.devices().size();
  }

  void learn(double lengthS) {
    meanLengthS += (lengthS - meanLengthS) / Math.min(TASKS_IN_MEAN, ++ended);
  }

  /** Where its lane stands half-way through taking one more task. */
  double standing() {
    return lane.standing(Math.min(width, lane.due) / 2);
  }

  void rank(TwinPool pool) {
    owed = waits() && isOwed(pool);
    deadline = standing() + (lane.modest() ? -CLASS_APART : owed ? 0 : CLASS_APART);
  }

  private boolean isOwed(TwinPool pool) {
    if (lane.modest()) {
      return true;
    }
    for (TwinLine other : lane.lines) {
      if (yieldsTo(other) && pool.mayHoldMore(other)) {
        return false;
      }
    }
    if (rigid && pool.has(TwinRule.QUOTA)) {
      return lane.got + width <= lane.due + TRACE || (lane.underDue() && lane.lagS > 0);
    }
    return standing() < 1;
  }

  /** A lane fills its due with the tasks that need less, but lets no wide task be overtaken. */
  private boolean yieldsTo(TwinLine other) {
    return other.waits()
        && (other.peers.size() == peers.size()
            ? isBehindWider(other)
            : other.peers.size() > peers.size() && other.demands() < demands());
  }

  boolean isBehindWider(TwinLine other) {
    return other.width > width && other.waits() && other.tasks.getFirst() < tasks.getFirst();
  }
}
