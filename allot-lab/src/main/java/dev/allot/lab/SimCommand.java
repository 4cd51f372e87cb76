package dev.allot.lab;

import dev.allot.cli.output.ProgressBar;
import dev.allot.sim.Simulation;
import dev.allot.workload.format.Workload;
import dev.allot.workload.report.Report;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "sim",
    hidden = true,
    description = "Run a workload file on the peer's code in simulated time.")
public final class SimCommand extends WorkloadCommand {
  @Mixin final SeededWorkload source = new SeededWorkload();

  @Option(names = "--traffic", description = "Also count each peer's messages, bytes and links.")
  boolean traffic;

  @Override
  public Integer call() {
    Workload workload = source.read();
    Simulation simulation = new Simulation(workload);
    if (traffic) {
      simulation.countBytes();
    }
    Report report;
    try (ProgressBar progress =
        new ProgressBar(err(), "seconds of load simulated", (long) workload.runS())) {
      report = simulation.run(progress::show);
    }
    int exitCode = print(report);
    if (traffic) {
      simulation.traffic().forEach(err()::println);
    }
    return exitCode;
  }
}
