package dev.allot.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Report;
import java.nio.file.Path;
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
  void everyFaultOfTheFormatBreaksNoPromise() {
    Report report = Simulation.run(workload("every-fault"));
    assertThat(report.violations()).isEmpty();
    assertThat(report.results()).isPositive().isEqualTo(report.accepted());
  }

  @Test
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
