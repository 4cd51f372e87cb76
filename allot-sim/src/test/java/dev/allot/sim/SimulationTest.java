package dev.allot.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Report;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static Workload workload(String name) {
    return WorkloadFile.read(Path.of("../workloads", name + ".json"));
  }

  @Test
  void twoTeamsGetTheirSharesThroughACrash() {
    Report report = Simulation.run(workload("smoke"));
    assertThat(report.violations()).isEmpty();
    assertThat(report.results()).isGreaterThan(1000).isEqualTo(report.accepted());
    assertThat(report.repeatRuns().crashed()).isPositive();
    assertThat(report.figures().worstShareError()).isLessThan(0.05);
  }

  @Test
  @Tag("sweep")
  void everyFaultOfTheFormatBreaksNoPromise() {
    Report report = Simulation.run(workload("every-fault"));
    assertThat(report.violations()).isEmpty();
    assertThat(report.results()).isPositive().isEqualTo(report.accepted());
  }

  private static Report runOneStream(String groupKeys, String streamKeys) {
    return runOneStream(groupKeys, streamKeys, "");
  }

  private static Report runOneStream(String groupKeys, String streamKeys, String faults) {
    String json =
        """
        {"seed": 1, "run_s": 12, "warmup_s": 4, "pool": [{"peers": 3, "slots": 8%s}], "lanes": {"a": 1},
         "streams": [{"lane": "a", "duration_ms": {"fixed": 50}, %s}], "faults": [%s]}
        """
            .formatted(groupKeys, streamKeys, faults);
    Report report = Simulation.run(WorkloadFile.parse(json));
    assertThat(report.violations()).isEmpty();
    return report;
  }

  @Test
  void aCommandStartsWhenItSaysSo() {
    String trickle = "\"arrival\": {\"per_s\": 20}, \"watch_wait\": true";
    Report sleeps = runOneStream("", trickle);
    Report commands = runOneStream("", trickle + ", \"work\": \"compute\"");
    assertThat(commands.figures().startWaitP50Ms() - sleeps.figures().startWaitP50Ms())
        .as("a simulated spawn takes 3 ms, of which one passes during the commit")
        .isCloseTo(2, within(0.5));
  }

  @Test
  void slowDisksAndNetworksDelayEveryStart() {
    String trickle = "\"arrival\": {\"per_s\": 20}, \"watch_wait\": true";
    String everywhere = "{\"at_s\": 0, \"fraction\": 1, \"do\": %s}";
    Report disks = runOneStream("", trickle, everywhere.formatted("\"slow_disk\", \"ms\": 40"));
    Report delay = runOneStream("", trickle, everywhere.formatted("\"slow_network\", \"ms\": 40"));
    Report loss =
        runOneStream("", trickle, everywhere.formatted("\"slow_network\", \"loss\": 0.02"));
    assertThat(disks.figures().startWaitP50Ms()).as("a sync at least").isGreaterThan(40);
    assertThat(delay.figures().startWaitP50Ms()).as("a round trip at least").isGreaterThan(80);
    assertThat(loss.figures().startWaitP99Ms())
        .as("a packet sent again, or a task sent elsewhere")
        .isGreaterThan(150);
  }

  @Test
  void peersFinishNoMoreTasksThanTheyHaveCpuFor() {
    String backlog = "\"arrival\": {\"outstanding\": 100}";
    assertThat(runOneStream("", backlog).tasksPerS()).isGreaterThan(400);
    assertThat(runOneStream(", \"cpu_ms_per_task\": 20", backlog).tasksPerS())
        .isBetween(50.0, 3 * 1000 / 20.0 + 5);
  }

  @Test
  @Tag("sweep")
  void theSeedDecidesTheReportWhetherOrNotMessagesAreEncoded() {
    Workload smoke = workload("smoke");
    Report report = Simulation.run(smoke);
    Simulation encoded = new Simulation(smoke);
    encoded.countBytes();
    assertThat(encoded.run(_ -> {})).isEqualTo(report);
    assertThat(encoded.traffic()).singleElement().matches(peers -> peers.bytesPerS().median() > 0);
    assertThat(Simulation.run(smoke.withSeed(2)).figures()).isNotEqualTo(report.figures());
  }
}
