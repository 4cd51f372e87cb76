package dev.allot.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.LaneShare;
import dev.allot.workload.report.Report;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shares when one lane's owners run out of CPU, and the other lanes' owners do not. */
class BusyOwnersTest {
  private static final String WORKLOAD =
      """
      {"about": "The heavy lane's four owners can start 500 tasks a second, for 50 slots.",
       "seed": 1, "run_s": 100, "warmup_s": 40,
       "pool": [{"peers": 32, "slots": 12}],
       "lanes": {"heavy": 6, "light": 1, "lighter": 1, "long": 1},
       "streams": [
         {"lane": "heavy", "arrival": {"outstanding": 144}, "duration_ms": {"fixed": 100}},
         {"lane": "light", "arrival": {"outstanding": 24}, "duration_ms": {"fixed": 200}},
         {"lane": "lighter", "arrival": {"outstanding": 24}, "duration_ms": {"fixed": 300}},
         {"lane": "long", "arrival": {"outstanding": 24}, "duration_ms": {"fixed": 5000}}]}
      """;

  private static final long CPU_MICROS_A_START = 8_000;

  private static final Supplier<List<Report>> REPORTS =
      Suppliers.memoize(
          () -> IntStream.rangeClosed(1, 4).parallel().mapToObj(BusyOwnersTest::run).toList());

  /** A light lane gets 11 slots if it shares an owner with the heavy one, and otherwise 15. */
  @Test
  @Tag("sweep")
  void theOthersAreNotHeldToItsPace() {
    List<Report> reports = REPORTS.get();

    Map<String, Double> served =
        reports.stream()
            .flatMap(report -> report.lanes().stream())
            .collect(
                Collectors.groupingBy(
                    LaneShare::lane, Collectors.averagingDouble(LaneShare::servedSlots)));
    assertThat(reports).flatMap(Report::violations).isEmpty();
    Map<String, Integer> least = Map.of("heavy", 38, "light", 10, "lighter", 12, "long", 20);
    assertThat(reports)
        .flatMap(Report::lanes)
        .allSatisfy(lane -> assertThat(lane.servedSlots()).isGreaterThan(least.get(lane.lane())));
    assertThat(served.get("heavy")).isGreaterThan(40);
    // At its pace they would get 8 each. Some of their short tasks wait at the busy peers.
    assertThat(served.get("light")).isGreaterThan(12);
    assertThat(served.get("lighter")).isGreaterThan(12);
    assertThat(served.get("long")).isGreaterThan(20);
  }

  @Test
  @ExpectedToFail("K61, K69: a lane waits behind another's starts at the owners that they share")
  void theOthersGetTheSlotsThatTheyAskForInAPoolThatIsMostlyIdle() {
    assertThat(REPORTS.get())
        .flatMap(Report::lanes)
        .filteredOn(lane -> !lane.lane().equals("heavy"))
        .allSatisfy(lane -> assertThat(lane.servedSlots()).isGreaterThan(20));
  }

  @Test
  void theOthersGoOnWhenTheLaneThatWasHeldUpEnds() {
    String heavy = "{\"fixed\": 100}";
    Simulation simulation =
        new Simulation(
            WorkloadFile.parse(
                WORKLOAD
                    .replace(heavy, heavy + ", \"to_s\": 30")
                    .replace(
                        "\"run_s\": 100, \"warmup_s\": 40", "\"run_s\": 45, \"warmup_s\": 33")));
    simulation.world().watch(new CostlyStarts());

    Report report = simulation.run(_ -> {});

    // They want 24 slots each.
    assertThat(report.lanes())
        .filteredOn(lane -> lane.lane().startsWith("light"))
        .hasSize(2)
        .allSatisfy(lane -> assertThat(lane.servedSlots()).isGreaterThan(20));
  }

  private static Report run(int seed) {
    Simulation simulation =
        new Simulation(WorkloadFile.parse(WORKLOAD.replace("\"seed\": 1", "\"seed\": " + seed)));
    simulation.world().watch(new CostlyStarts());
    return simulation.run(_ -> {});
  }

  private static final class CostlyStarts implements Observer {
    @Override
    public void sent(Machine from, Address to, Envelope envelope) {
      if (envelope.body() instanceof WorkerMessage.Orders orders) {
        from.occupyMicros(orders.assignments().size() * CPU_MICROS_A_START);
      }
    }
  }
}
