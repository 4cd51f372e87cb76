package dev.allot.scheduler.decider;

import static java.util.Objects.requireNonNull;

import dev.allot.lane.LaneTree;
import dev.allot.scheduler.Shares;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Divides the starts that congested lanes get in all, in proportion to their shares of slots. */
final class StartDivision {
  /** A lead that all rivals have in common is forgiven in about this time. */
  private static final double FORGIVEN_MS = 10_000;

  private StartDivision() {}

  private record Claimant(int lane, double weight, LaneReport.Starts starts) {}

  /**
   * Each lane's part in starts a millisecond, or 0 if it need not be paced. Both are by lane id.
   */
  static double[] of(LaneTree tree, LaneReport[] lanes, double slots) {
    double[] parts = new double[lanes.length];
    List<Claimant> rivals = claimants(tree, lanes, slots);
    double starts = rivals.stream().mapToDouble(each -> each.starts.perMs()).sum();
    double weight = rivals.stream().mapToDouble(Claimant::weight).sum();
    while (!rivals.isEmpty()
        && rivals.getLast().starts.wantedPerMs() <= starts * rivals.getLast().weight / weight) {
      Claimant content = rivals.removeLast();
      starts -= content.starts.perMs();
      weight -= content.weight;
    }
    // A lane's part follows what it gets, so one with no rival would hold itself ever further back.
    if (rivals.size() > 1) {
      // Errors add up in the leads, until every lane would be ahead and held back.
      starts +=
          Math.max(0, rivals.stream().mapToDouble(each -> each.starts.lead()).sum()) / FORGIVEN_MS;
      for (Claimant each : rivals) {
        parts[each.lane] = Math.max(0, starts) * each.weight / weight;
      }
    }
    return parts;
  }

  /** Those that want most for their weight come first. */
  private static List<Claimant> claimants(LaneTree tree, LaneReport[] lanes, double slots) {
    List<Claimant> claimants = new ArrayList<>();
    List<LaneReport> congested = Arrays.stream(lanes).filter(LaneReport::congested).toList();
    if (congested.size() > 1) {
      double[] demand = new double[lanes.length];
      Arrays.setAll(demand, id -> lanes[id].congested() ? slots : (double) lanes[id].demand());
      Shares shares = new Shares(tree, demand, slots);
      for (LaneReport each : congested) {
        double weight = shares.share(each.lane());
        if (weight > Shares.ROUNDING) {
          claimants.add(new Claimant(each.lane(), weight, requireNonNull(each.starts())));
        }
      }
      claimants.sort(Comparator.comparingDouble(each -> -each.starts.wantedPerMs() / each.weight));
    }
    return claimants;
  }
}
