package dev.allot.scheduler.decider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.allot.api.Lanes;
import dev.allot.lane.LaneTree;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StartDivisionTest {
  private static final long TICK_MS = 250;

  private final LaneTree tree =
      LaneTree.of(new Lanes(Map.of("a", Lanes.Node.of(1), "b", Lanes.Node.of(1))), 1);

  @Test
  void aLeadThatAllLanesHaveFadesAndTheirDifferenceStays() {
    assertThat(afterAnEvenMinute(1_200, 800))
        .containsExactly(new double[] {200, -200}, within(5.0));
  }

  @Test
  void aLeadAtAnotherLanesCostIsNotForgiven() {
    assertThat(afterAnEvenMinute(200, -300)).containsExactly(200, -300);
  }

  /** Each lane gets one start in a millisecond. */
  private double[] afterAnEvenMinute(double... leads) {
    int[] ids = tree.leavesWithin("").stream().mapToInt(lane -> lane.id()).toArray();
    LaneReport[] reports = new LaneReport[tree.size()];
    Arrays.fill(reports, LaneReport.NONE);
    for (long ms = 0; ms < 60_000; ms += TICK_MS) {
      for (int i = 0; i < ids.length; i++) {
        reports[ids[i]] = report(ids[i], new LaneReport.Starts(1, 10, (float) leads[i]));
      }
      double[] parts = StartDivision.of(tree, reports, 100);
      Arrays.setAll(leads, i -> leads[i] + (1 - parts[ids[i]]) * TICK_MS);
    }
    return leads;
  }

  private static LaneReport report(int lane, LaneReport.Starts starts) {
    return new LaneReport(
        lane, 100, 0, List.of(), List.of(), 1, 0, false, false, 0, 0, 0, 0, List.of(), 0, 0, 0,
        starts, 0, false, List.of(), null);
  }
}
