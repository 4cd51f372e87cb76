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

  @Test
  void idleShareGoesToSiblingsBeforeItGoesUpTheTree() {
    WeightTree tree =
        new WeightTree(
            WorkloadFile.parse(
                """
                {"run_s": 1, "pool": [{"peers": 3, "slots": 1}],
                 "lanes": {"a": 1, "a/x": 3, "a/y": 1, "b": 1},
                 "streams": [{"lane": "b", "arrival": {"per_s": 1}, "duration_ms": {"fixed": 1}}]}
                """));

    // The nodes are the root, a, a/x, a/y and b.
    assertThat(tree.dues(new double[] {0, 0, 10, 99, 99}, 100))
        .containsExactly(100, 50, 10, 40, 50);
    assertThat(tree.dues(new double[] {0, 0, 10, 5, 99}, 100)).containsExactly(100, 15, 10, 5, 85);
  }
}
