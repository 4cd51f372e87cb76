package dev.allot.cli.command.measure;

import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Progress;
import dev.allot.sim.Simulation;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.ReportText;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "sim", description = "Run a workload file on the peer's code in simulated time.")
public final class SimCommand extends Subcommand {
  @Parameters(paramLabel = "FILE", description = "The workload.")
  Path file;

  @Option(names = "--seed", paramLabel = "N", description = "Use this seed, not the file's.")
  @Nullable Long seed;

  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  @Option(names = "--traffic", description = "Also count each peer's messages, bytes and links.")
  boolean traffic;

  @Override
  public Integer call() throws IOException {
    Workload workload = WorkloadFile.read(file);
    Simulation simulation = new Simulation(seed == null ? workload : workload.withSeed(seed));
    if (traffic) {
      simulation.countBytes();
    }
    Report report;
    try (Progress progress =
        new Progress(err(), "seconds of load simulated", (long) workload.runS())) {
      report = simulation.run(progress::show);
    }
    out().println(json ? report.toJson() : ReportText.render(report));
    if (traffic) {
      simulation.traffic().forEach(err()::println);
    }
    return report.violations().isEmpty() ? OK : FAILED;
  }
}
