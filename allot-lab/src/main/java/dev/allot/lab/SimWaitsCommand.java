package dev.allot.lab;

import com.google.common.io.MoreFiles;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Text;
import dev.allot.sim.Simulation;
import dev.allot.sim.swarm.Swarm;
import dev.allot.workload.format.Workload;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.WaitTable;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sim-waits",
    hidden = true,
    description = "Simulate workload files, and print a table of their start waits through faults.")
public final class SimWaitsCommand extends Subcommand {
  @Parameters(paramLabel = "FILE", arity = "1..*", description = "The workloads.")
  List<Path> files = List.of();

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "Take the worst of N seeds. Default: 3.")
  int runs = 3;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed. Default: 1.")
  long firstSeed = 1;

  @Override
  public Integer call() {
    if (runs < 1) {
      throw usage("--runs must be at least 1");
    }
    List<Workload> workloads = files.stream().map(SeededWorkload::read).toList();
    out().println(WaitTable.HEAD);
    boolean passed = true;
    for (int i = 0; i < files.size(); i++) {
      Workload workload = workloads.get(i);
      Map<Long, Report> reports = new ConcurrentSkipListMap<>();
      Swarm.forEachSeed(
          firstSeed,
          firstSeed + runs - 1,
          Runtime.getRuntime().availableProcessors(),
          seed -> reports.put(seed, Simulation.run(workload.withSeed(seed))));
      out()
          .println(
              Text.printable(
                  WaitTable.row(
                      MoreFiles.getNameWithoutExtension(files.get(i)), reports.values())));
      out().flush();
      passed &= reports.values().stream().allMatch(report -> report.violations().isEmpty());
    }
    return passed ? OK : FAILED;
  }
}
