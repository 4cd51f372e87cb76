package dev.allot.sim;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.LaneShare;
import dev.allot.workload.report.Report;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The peers have CPU for 1,500 starts a second, and slots for 4,800. */
class SharedStartsTest {
  private static final List<Integer> WEIGHTS = List.of(80, 40, 27, 20, 16, 13, 11, 9, 8, 7, 5, 4);
  private static final Supplier<Report> REPORT = Suppliers.memoize(SharedStartsTest::run);

  private static Report run() {
    String lanes =
        WEIGHTS.stream().map(weight -> "\"w%1$d\": %1$d".formatted(weight)).collect(joining(","));
    // Light lanes keep more tasks outstanding for their weight, which must not win them starts.
    String streams =
        WEIGHTS.stream()
            .map(
                weight ->
                    """
      {"lane": "w%d", "arrival": {"outstanding": %d}, "duration_ms": {"fixed": 50}}
      """
                        .formatted(weight, 30 + 3 * weight))
            .collect(joining(","));

    return Simulation.run(
        WorkloadFile.parse(
            """
      {"seed": 1, "run_s": 70, "warmup_s": 10,
       "pool": [{"peers": 6, "slots": 40, "cpu_ms_per_task": 4}],
       "lanes": {%s}, "streams": [%s]}
      """
                .formatted(lanes, streams)));
  }

  @Test
  @ExpectedToFail("pacing leaves some CPU idle, and 0.6.0 started 1,350 tasks a second")
  void sharingCostsHardlyAnyStarts() {
    assertThat(REPORT.get().tasksPerS()).isGreaterThan(1_300);
  }

  @Test
  void manyLanesShareTheStartsByWeight() {
    Report report = REPORT.get();

    assertThat(report.violations()).isEmpty();
    assertThat(report.tasksPerS()).isGreaterThan(1_150);
    assertThat(report.lanes())
        .hasSameSizeAs(WEIGHTS)
        .allMatch(LaneShare::limitedByCpu)
        .allSatisfy(lane -> assertThat(errorByWeight(lane)).as(lane.lane()).isBetween(-0.05, 0.05));
  }

  /**
   * The judge lowers a lane's due while its backlog is on the way in, and raises the others'. Here
   * every lane always has more to send, so it is due its weight, which is also its slots.
   */
  private static double errorByWeight(LaneShare lane) {
    return (1 + lane.error()) * lane.dueSlots() / Integer.parseInt(lane.lane().substring(1)) - 1;
  }
}
