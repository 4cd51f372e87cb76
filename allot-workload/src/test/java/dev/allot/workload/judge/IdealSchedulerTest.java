package dev.allot.workload.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Figures;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdealSchedulerTest {
  @Test
  void sharesAFullPoolAndServesALaneUnderItsShareFirst() {
    Workload workload = WorkloadFile.read(Path.of("../workloads/larkspur.json"));
    Figures ideal = IdealScheduler.figures(workload, List.of());

    assertThat(ideal.backloggedLanes()).isEqualTo(57);
    assertThat(ideal.utilisation()).isCloseTo(1.0, within(1e-9));
    assertThat(ideal.worstShareError()).isLessThan(0.005);
    // About 550 slots come free each second, and ln(100) / 550 is 8 ms.
    assertThat(ideal.startWaitP99Ms()).isBetween(6.0, 12.0);
  }

  @Test
  void repaysLanesThatWakeAmongSiblingsWithLongTasks() {
    Workload workload = WorkloadFile.read(Path.of("../workloads/stale-demand.json"));

    assertThat(IdealScheduler.figures(workload, List.of()).worstShareError()).isLessThan(0.02);
  }
}
