package dev.allot.workload.judge;

import com.google.common.primitives.Doubles;
import dev.allot.workload.dues.Layout;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.TaskLog;
import java.util.BitSet;
import java.util.List;

/**
 * The lanes whose tasks all arrive one by one, whatever the pool does. Such a lane is short only by
 * the time that its tasks wait, so it is held to a wait in place of a share.
 */
final class Trickles {
  private static final double TIMES_THE_IDEAL = 3;
  private static final double LEAST_PART_HELD_UP = 0.1;

  private final BitSet lanes = new BitSet();

  /** By lane, the slot-seconds that its new tasks asked for. */
  private final List<Totals> work;

  /** By lane, the slot-seconds that it was short in its worst window under the ideal scheduler. */
  private final double[] idealWait;

  Trickles(Layout layout, TaskLog tasks, ShareWalk ideal, List<Span> windows) {

    work = Totals.byLane(layout);
    idealWait = new double[layout.tree.size()];
    lanes.set(0, idealWait.length);
    for (int stream = 0; stream < layout.workload.streams().size(); stream++) {
      if (layout.workload.streams().get(stream).arrival().perS() == null) {
        lanes.clear(layout.laneOf(stream));
      }
    }
    for (int task = 0; task < tasks.size(); task++) {
      int lane = layout.laneOf(tasks.stream(task));
      if (lanes.get(lane) && tasks.meantAt(task) < Workload.micros(layout.seconds)) {
        int second = (int) (tasks.meantAt(task) / 1_000_000);
        int width = layout.width(layout.kindOf(tasks.stream(task)));

        work.get(lane).add(second, width * (tasks.durationMs(task) / 1e3));
      }
    }
    for (ShareWalk.Tally lane : ideal.tallies()) {
      idealWait[lane.meter.node] =
          windows.stream()
              .mapToDouble(span -> lane.due.over(span) - lane.got.over(span))
              .reduce(0, Math::max);
    }
  }

  /** One that sends more work than it is due has a backlog like any other lane. */
  boolean keepsUp(int lane, Span span, double due) {
    return lanes.get(lane) && work.get(lane).over(span) <= due;
  }

  /**
   * The slot-seconds for which a trickle may wait. The ideal slows nothing, so its waits are a fair
   * measure only for the time in which slowing could not have helped.
   */
  double mayWait(int lane, Span span, Excuses excuses) {
    return lanes.get(lane)
        ? Doubles.min(
            TIMES_THE_IDEAL * idealWait[lane],
            excuses.heldUp(lane, span) / LEAST_PART_HELD_UP,
            excuses.withoutRoom(lane, span))
        : 0;
  }
}
