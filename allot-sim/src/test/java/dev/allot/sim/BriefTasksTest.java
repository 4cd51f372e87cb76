package dev.allot.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Report;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A flood of tasks too brief for the peers' CPU must not hold back the work that follows it. */
class BriefTasksTest {
  private static final String WORKLOAD =
      """
      {"seed": 1, "run_s": 15, "warmup_s": 6,
       "pool": [{"peers": 4, "slots": 16, "cpu_ms_per_task": 0.5}],
       "lanes": {"a": 1, "b": 1},
       "streams": [
         {"lane": "a", "arrival": {"outstanding": 2000}, "duration_ms": {"fixed": 2}, "to_s": 4},
         {"lane": "a", "arrival": {"outstanding": 500}, "duration_ms": {"fixed": 50}, "from_s": 4},
         {"lane": "SECOND", "arrival": {"outstanding": 500}, "duration_ms": {"fixed": 50}, "from_s": 4}]}
      """;

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  @Tag("sweep")
  void slotsStayBusyAfterTheFlood(String secondLane) {
    Report report =
        new Simulation(WorkloadFile.parse(WORKLOAD.replace("SECOND", secondLane))).run(_ -> {});

    assertThat(report.violations()).isEmpty();
    assertThat(report.figures().utilisation()).isGreaterThan(0.99);
  }
}
