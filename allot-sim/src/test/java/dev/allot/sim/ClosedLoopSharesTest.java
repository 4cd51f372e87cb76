package dev.allot.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.LaneShare;
import dev.allot.workload.report.Report;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shares of teams that send a task only when they have read a result, so that delay costs them. */
class ClosedLoopSharesTest {
  private static final String THIN_LANES =
      """
      {"about": "Teams keep only 1.5 times their share unfinished.",
       "seed": 6, "run_s": 30, "warmup_s": 10,
       "pool": [{"peers": 64, "slots": 2}],
       "lanes": {"a": 3, "b": 2, "c": 2, "d": 1},
       "streams": [
         {"lane": "a", "arrival": {"outstanding": 72}, "duration_ms": {"log_uniform": [100, 500]}},
         {"lane": "b", "arrival": {"outstanding": 48}, "duration_ms": {"log_uniform": [50, 4000]}},
         {"lane": "c", "arrival": {"outstanding": 48}, "duration_ms": {"log_uniform": [50, 2000]}},
         {"lane": "d", "arrival": {"outstanding": 24}, "duration_ms": {"log_uniform": [50, 4000]}}]}
      """;

  private static final String SHORT_TASKS =
      """
      {"about": "One team has too few tasks for half of the slots, once each spends long in transit.",
       "seed": 1, "run_s": 60, "warmup_s": 30,
       "pool": [{"peers": 4, "slots": 40}],
       "lanes": {"deep": 1, "thin": 1},
       "streams": [
         {"lane": "deep", "arrival": {"outstanding": 800}, "duration_ms": {"fixed": 100}, "from_s": 1},
         {"lane": "thin", "arrival": {"outstanding": 100}, "duration_ms": {"fixed": 100}, "from_s": 1}]}
      """;

  private static final long LONG_DELAY_MICROS = 40_000;

  private static final Supplier<List<Report>> DELAYED =
      Suppliers.memoize(() -> delayed(SHORT_TASKS));

  @Test
  void thinLanesOnManyOwnersGetTheirShares() {
    Report report = Simulation.run(WorkloadFile.parse(THIN_LANES));

    assertThat(report.violations()).isEmpty();
    assertThat(report.lanes()).allMatch(lane -> Math.abs(lane.error()) < 0.05 && lane.backlogged());
    assertThat(report.figures().utilisation()).isGreaterThan(0.95);
  }

  /** The same tasks in a single lane show how many slots the delay lets the pool fill at all. */
  @Test
  @Tag("sweep")
  void noLaneIsHeldBackForOneThatWouldGainNothing() {
    List<Report> apart = DELAYED.get();
    List<Report> together =
        delayed(SHORT_TASKS.replace("\"lane\": \"thin\"", "\"lane\": \"deep\""));

    assertThat(apart).allMatch(report -> report.violations().isEmpty());
    assertThat(apart).allMatch(report -> served(report, "thin") > 19);
    assertThat(meanServed(apart, "deep") + meanServed(apart, "thin"))
        .isGreaterThan(0.93 * meanServed(together, "deep"));
  }

  @Test
  @Tag("sweep")
  void aDeepLaneGetsItsHalfOfThePoolThoughClaimsSpendLongInTransit() {
    assertThat(DELAYED.get()).allMatch(report -> served(report, "deep") > 80);
  }

  @Test
  @Tag("sweep")
  void distanceAloneHoldsNobodyBack() {
    Simulation simulation = new Simulation(WorkloadFile.parse(SHORT_TASKS));
    simulation.world().network().setExtraDelayMicros(LONG_DELAY_MICROS);
    Report report = simulation.run(_ -> {});

    assertThat(report.violations()).isEmpty();
    assertThat(served(report, "deep")).isGreaterThan(1.3 * served(report, "thin"));
  }

  /** The simulator's CPU is free, so a delay that sets in under load stands for peers' queues. */
  private static List<Report> delayed(String workload) {
    return IntStream.rangeClosed(1, 4)
        .mapToObj(seed -> workload.replace("\"seed\": 1", "\"seed\": " + seed))
        .map(text -> new Simulation(WorkloadFile.parse(text)))
        .map(simulation -> simulation.run(second -> delayFrom(simulation, second, 10)))
        .toList();
  }

  private static double meanServed(List<Report> reports, String lane) {
    return reports.stream().mapToDouble(report -> served(report, lane)).average().orElseThrow();
  }

  private static void delayFrom(Simulation simulation, long second, long firstSecond) {
    if (second == firstSecond) {
      simulation.world().network().setExtraDelayMicros(LONG_DELAY_MICROS);
    }
  }

  private static double served(Report report, String lane) {
    return report.lanes().stream()
        .filter(each -> each.lane().equals(lane))
        .mapToDouble(LaneShare::servedSlots)
        .sum();
  }
}
