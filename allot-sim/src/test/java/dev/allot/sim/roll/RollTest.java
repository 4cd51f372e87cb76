package dev.allot.sim.roll;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.StopRequest;
import dev.allot.workload.format.WorkloadFile;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class RollTest {
  /** The target's tasks, but twenty times shorter, so its four hours are twelve minutes. */
  @Test
  @Tag("sweep")
  void aFullPoolRollsInTimeAndStaysBusy() {
    String workload =
        """
        {"seed": 1, "run_s": 750, "warmup_s": 30,
         "pool": [{"peers": 40, "slots": 8, "worker_only": true}, {"peers": 5, "slots": 0}],
         "lanes": {"a": 1},
         "streams": [{"lane": "a", "arrival": {"outstanding": 700},
                      "duration_ms": {"log_uniform": [3, 30000]}}]}
        """;

    Roll.Cost cost =
        new Roll(WorkloadFile.parse(workload)).run(StopRequest.DEFAULT_PERCENT, _ -> {});

    assertThat(cost.restarted()).isEqualTo(45);
    assertThat(cost.busy()).isGreaterThan(0.9);
    assertThat(List.of(cost.killed(), cost.startedAgain(), cost.refused())).containsOnly(0L);
  }
}
