package dev.allot.workload.twin;

import static dev.allot.workload.twin.TwinPool.TRACE;

import dev.allot.workload.format.Workload.Group;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One peer: what fits on it, and how its slots are divided when it is overfull. */
final class TwinPeer {
  /** How much more speed a lane's lag buys: a factor of e to this power at the most. */
  private static final double LAG_GAIN = 5;

  final String id;
  final Group group;
  final List<TwinRun> runs = new ArrayList<>();

  int held;

  /** How much it is wanted by tasks that fit few peers. */
  double scarcity;

  @Nullable TwinLine reservedFor;
  double clearsInS;
  long reservedAt;

  TwinPeer(String id, Group group) {
    this.id = id;
    this.group = group;
  }

  int idle() {
    return Math.max(0, group.slots() - held);
  }

  int widthOf(TwinLine line) {
    return line.needs.widthOn(group);
  }

  boolean admits(TwinLine line) {
    return admits(line, runs);
  }

  /**
   * Whether what cannot be squeezed fits beside those runs: memory, devices and guaranteed slots.
   */
  boolean admits(TwinLine line, List<TwinRun> beside) {
    double freeMb = (double) group.memoryMbOrDefault() - line.needs.limitMbOn(group);
    int guaranteedSlots = line.rigid || line.lane.withinSureShare() ? widthOf(line) : 1;
    for (TwinRun run : beside) {
      freeMb -= run.memoryMb();
      guaranteedSlots += run.guaranteed() ? run.slots : 0;
    }
    return freeMb >= -TRACE && guaranteedSlots <= group.slots() && hasDevices(line, beside);
  }

  boolean hasDevices(TwinLine line, List<TwinRun> beside) {
    for (Map.Entry<String, Integer> need : line.needs.devices().entrySet()) {
      int free = group.devices().getOrDefault(need.getKey(), 0);
      for (TwinRun run : beside) {
        free -= run.line.needs.devices().getOrDefault(need.getKey(), 0);
      }
      if (free < need.getValue()) {
        return false;
      }
    }
    return true;
  }

  /**
   * How well a task would do here by slowing those runs. It is higher where they borrow more, and
   * negative infinity if they cannot spare enough.
   *
   * @param harmless it may take from a lane only what leaves that lane better off than its own
   */
  double gainBySlowing(TwinLine line, List<TwinRun> beside, boolean harmless) {
    TwinLane lane = line.lane;
    int width = widthOf(line);
    double need =
        line.rigid || lane.modest()
            ? width
            : Math.clamp(lane.want(), Math.min(lane.due, 1) / 2, width);
    double level = lane.modest() || !harmless ? Double.NEGATIVE_INFINITY : lane.standing(need / 2);
    double spare = group.slots();
    double gain = 0;
    double ownSlowed = 0;
    Map<TwinLane, Double> slowable = new LinkedHashMap<>();
    for (TwinRun run : beside) {
      spare -= run.given();
      if (run.lane.equals(lane)) {
        ownSlowed += run.slots - run.given();
        continue;
      }
      if (run.slots > width) {
        if (harmless && !lane.modest() && costsItThePeer(line, run)) {
          return Double.NEGATIVE_INFINITY;
        }
        gain -= 2 * run.slots;
      }
      if (!run.guaranteed()) {
        slowable.merge(run.lane, run.given(), Double::sum);
      }
    }
    for (Map.Entry<TwinLane, Double> each : slowable.entrySet()) {
      TwinLane other = each.getKey();
      double has = each.getValue();
      spare += Math.clamp((other.standing(0) - level) * other.due, 0, has);
      gain +=
          has
              + Math.clamp(
                  (other.standing(0) - 1) * other.due - (other.modest() ? has : 0), -has, has);
    }
    // Where its own tasks are slowed, a lane gains by their speed and not by more of them.
    return spare >= need - TRACE && (lane.modest() || line.rigid || ownSlowed < need)
        ? (gain + spare) / group.slots()
        : Double.NEGATIVE_INFINITY;
  }

  /** A narrow task beside a wide one can keep that lane's next task off the peer. */
  private boolean costsItThePeer(TwinLine narrow, TwinRun wide) {
    return wide.line.needs.limitMbOn(group) + narrow.kind.lastMb()
            > (double) group.memoryMbOrDefault()
        && wide.lane.got - wide.slots < wide.lane.due - TRACE;
  }

  /** By run. Rigid ones have full speed, and the rest one multiple of their weights, up to 1. */
  double[] speeds() {
    double[] speeds = new double[runs.size()];
    Arrays.fill(speeds, 1);
    if (held <= group.slots()) {
      return speeds;
    }
    double[] weights = runs.stream().mapToDouble(TwinPeer::weightOf).toArray();
    double room =
        group.slots()
            - runs.stream().filter(run -> run.line.rigid).mapToInt(run -> run.slots).sum();
    for (boolean anyFull = true; anyFull; ) {
      anyFull = false;
      double weighted = 0;
      for (int i = 0; i < speeds.length; i++) {
        weighted += weights[i] * runs.get(i).slots;
      }
      double multiple = Math.max(0, room) / weighted;
      for (int i = 0; i < speeds.length; i++) {
        if (weights[i] > 0 && weights[i] * multiple > 1 - TRACE) {
          speeds[i] = 1;
          weights[i] = 0;
          room -= runs.get(i).slots;
          anyFull = true;
        } else if (weights[i] > 0) {
          // Rounded down to what the run log stores exactly.
          speeds[i] = Math.floor(weights[i] * multiple * 65536) / 65536;
        }
      }
    }
    return speeds;
  }

  /** The part of its lane's work that the due pays for, leaning towards lanes that lag. */
  private static double weightOf(TwinRun run) {
    if (run.line.rigid) {
      return 0;
    }
    TwinLane lane = run.lane;
    return Math.clamp(lane.due / lane.held, 1e-3, 1)
        * StrictMath.exp(LAG_GAIN * Math.clamp(lane.lagS / TwinLane.MOST_LAG_S, -1, 1))
        * (run.guaranteed() ? 1e12 : lane.modest() ? 1e3 : 1);
  }
}
