package dev.allot.lab;

import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Text;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.ReportText;
import picocli.CommandLine.Option;

/** A command that ends in a workload's report. */
abstract class WorkloadCommand extends Subcommand {
  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  /** Returns the exit code, which says whether every promise held. */
  final int print(Report report) {
    out().println(json ? report.toJson() : Text.printableLines(ReportText.render(report).strip()));
    return report.violations().isEmpty() ? OK : FAILED;
  }
}
