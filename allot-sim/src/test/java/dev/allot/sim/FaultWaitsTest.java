package dev.allot.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.FaultWaits;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.WaitTable;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class FaultWaitsTest {
  private static Report simulate(String fault) {
    return Simulation.run(
        WorkloadFile.parse(
            """
        {"seed": 1, "run_s": 16, "warmup_s": 2, "zone_round_trip_ms": 10, "clients": 6,
         "pool": [{"peers": 3, "slots": 8, "zone": "a"}, {"peers": 3, "slots": 8, "zone": "b"},
                  {"peers": 3, "slots": 8, "zone": "c"}],
         "lanes": {"web": 1}, "shards": 32,
         "streams": [{"lane": "web", "arrival": {"per_s": 100}, "duration_ms": {"fixed": 50},
                      "watch_wait": true}],
         "faults": [%s]}
        """
                .formatted(fault)));
  }

  private static FaultWaits run(String fault) {
    Report report = simulate(fault);
    assertThat(report.violations()).isEmpty();
    FaultWaits waits = report.faultWaits();
    assertThat(
            requireNonNull(waits.healthy()).tasks()
                + requireNonNull(waits.faulty()).tasks()
                + waits.ordersInDoubt().tasks()
                + waits.shardLost().tasks())
        .isEqualTo(report.figures().watchedTasks());
    return waits;
  }

  @Test
  @Tag("sweep")
  void aSilentZoneShowsInTheSecondsAfterIt() {
    FaultWaits waits = run("{\"at_s\": 6, \"do\": \"split\", \"zone\": \"a\", \"for_s\": 9}");

    FaultWaits.Waits healthy = requireNonNull(waits.healthy());
    assertThat(healthy.p50Ms()).as("a commit crosses zones").isGreaterThan(10);
    assertThat(waits.afterFaults()).hasSize(1);
    FaultWaits.Waits after = requireNonNull(waits.afterFaults().getFirst().waits());
    assertThat(after.tasks()).isBetween(400, 600);
    assertThat(after.p99Ms()).isGreaterThan(healthy.longestMs());
    assertThat(waits.shardLost().tasks()).isZero();
    assertThat(waits.ownerMoves()).isPositive();
  }

  @Test
  void aRowWithNoFaultHasOnlyTheHealthyFigures() {
    assertThat(WaitTable.row("calm", List.of(simulate(""))))
        .matches("calm +[0-9]+ +- +- +[0-9]+ +0 +0 +0 +-");
  }

  @Test
  @Tag("sweep")
  void tasksOfAShardThatLostThreeSeatsAreCountedApart() {
    FaultWaits waits =
        run("{\"at_s\": 6, \"do\": \"split\", \"count\": 4, \"aimed\": true, \"for_s\": 30}");

    assertThat(waits.shardLost().longestMs()).isGreaterThan(25_000);
    assertThat(requireNonNull(waits.faulty()).tasks()).isGreaterThan(waits.shardLost().tasks());
  }
}
