package dev.allot.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.FaultWaits;
import dev.allot.workload.report.Report;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nine peers in three zones, and clients that are told of no fault. All times are simulated. */
class QuickTakeoverTest {
  private static final int SHARDS = 64;

  private static FaultWaits run(int runS, int roundTripMs, String faults) {
    Report report =
        Simulation.run(
            WorkloadFile.parse(
                """
        {"seed": 1, "run_s": %d, "warmup_s": 6, "zone_round_trip_ms": %d, "clients": 4,
         "pool": [{"peers": 3, "slots": 8, "zone": "a"}, {"peers": 3, "slots": 8, "zone": "b"},
                  {"peers": 3, "slots": 8, "zone": "c"}],
         "lanes": {"web": 1}, "shards": 8,
         "streams": [{"lane": "web", "arrival": {"per_s": 60}, "duration_ms": {"fixed": 50},
                      "watch_wait": true}],
         "faults": [%s]}
        """
                    .formatted(runS, roundTripMs, faults.replace('\'', '"'))));
    assertThat(report.violations()).isEmpty();
    return report.faultWaits();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'zone': 'a'", "'zone': 'b'", "'count': 2, 'aimed': true"})
  void noStartWaitsHalfASecondForTheSilent(String victims) {
    FaultWaits waits = run(14, 2, "{'at_s': 8, 'do': 'split', 'for_s': 6, " + victims + "}");

    assertThat(requireNonNull(waits.faulty()).longestMs()).isLessThan(500);
  }

  @Test
  void aFlappingZoneLosesItsShardsOnce() {
    FaultWaits waits =
        run(
            36,
            2,
            "{'at_s': 8, 'do': 'split', 'zone': 'a', 'for_s': 4, 'every_s': 10, 'times': 3}");

    assertThat(waits.ownerMoves()).isBetween(SHARDS / 3, 2 * SHARDS / 3);
    assertThat(requireNonNull(waits.faulty()).p99Ms()).isLessThan(500);
  }

  @Test
  @Tag("sweep")
  void aPeerThatWasSilentForAMomentSoonWorksAgainAndLaterOwnsAgain() {
    // The clock's fault only marks the same zone, so that its later starts are reported.
    String faults =
        "{'at_s': 8, 'do': 'pause', 'zone': 'a', 'for_s': 0.5}, {'at_s': 9, 'do': 'clock', 'zone': 'a', 'ms': 1, 'for_s': 3}";
    FaultWaits early = run(30, 2, faults);

    assertThat(early.afterFaults().getLast().lastStartThereS()).isPositive();
    assertThat(run(45, 2, faults).ownerMoves())
        .isGreaterThanOrEqualTo(requireNonNull(early.ownerMoves()) + SHARDS / 3);
  }

  @Test
  @Tag("sweep")
  void aLossyMachineGetsNoWorkAfterTenSeconds() {
    FaultWaits waits =
        run(38, 2, "{'at_s': 8, 'do': 'slow_network', 'count': 1, 'loss': 0.25, 'for_s': 30}");

    assertThat(waits.afterFaults().getFirst().lastStartThereS()).isLessThan(10);
  }

  @Test
  void aFalseAlarmDoesNotRepeat() {
    FaultWaits waits =
        run(
            70,
            2,
            "{'at_s': 8, 'do': 'pause', 'count': 1, 'for_s': 0.2, 'every_s': 1, 'times': 60}");

    assertThat(waits.ownerMoves()).as("one peer's shards, there and back").isLessThan(SHARDS / 2);
  }

  @Test
  void distantRegionsStayCalm() {
    assertThat(run(40, 80, "").ownerMoves()).isZero();
  }
}
