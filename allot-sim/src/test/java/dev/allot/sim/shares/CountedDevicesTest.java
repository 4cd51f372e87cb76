package dev.allot.sim.shares;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.allot.lane.LaneTree;
import dev.allot.sim.Simulation;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.LaneShare;
import dev.allot.workload.report.Report;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CountedDevicesTest {
  @Test
  void peersAndTheIdealBothRunOutOfDevicesBeforeSlots() {
    Report report =
        Simulation.run(
            WorkloadFile.parse(
                """
                {"run_s": 60, "warmup_s": 10, "lanes": {"a": 1},
                 "pool": [{"peers": 3, "slots": 8, "devices": {"gpu": 2}}],
                 "streams": [{"lane": "a", "arrival": {"outstanding": 20}, "duration_ms": {"fixed": 3000}, "slots": 2, "devices": {"gpu": 1}}]}
                """));

    LaneShare lane = report.lanes().getFirst();
    assertThat(report.violations()).isEmpty();
    assertThat(lane.dueSlots()).isCloseTo(12, within(0.01));
    assertThat(lane.servedSlots()).isCloseTo(12, within(0.2));
    assertThat(report.ideal().utilisation()).isCloseTo(0.5, within(0.01));
    assertThat(report.idleSlotSeconds().unexplained()).isLessThan(0.01 * 24 * 50);
  }

  @ParameterizedTest
  @EnumSource(names = {"LARGE_POOL", "LARGE_MACHINES"})
  @Tag("sweep")
  void theLargeFamiliesDrawTheSameValidFileEachTime(Family family) {
    for (long seed = 1; seed <= 200; seed++) {
      LaneTree.validate(WorkloadFile.parse(family.json(seed)).initialLanes());
      assertThat(family.json(seed)).isEqualTo(family.json(seed));
    }
  }
}
