package dev.allot.cli.command.pool;

import dev.allot.api.Usage;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.Text;
import dev.allot.cli.output.UsageText;
import dev.allot.client.AllotClient;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "usage",
    description = "Show the slot-time that each lane was due, and what it received.")
public final class UsageCommand extends ReportCommand<Usage> {
  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "How far to look back, up to 7d. Default: 1h.")
  Duration since = Duration.ofHours(1);

  @Option(
      names = "--steps",
      paramLabel = "N",
      description = "Cut the time into N equal steps, at most 120. Default: 1.")
  int steps = 1;

  @Option(names = "--csv", description = "Print CSV, in slot-milliseconds.")
  boolean csv;

  @Override
  protected Usage fetch(AllotClient client) {
    if (csv && json) {
      throw usage("give only one of --csv and --json");
    }
    return client.usage(since, steps);
  }

  @Override
  protected void print(Usage usage, AllotClient client) {
    if (csv) {
      UsageText.printCsv(usage, out());
    } else {
      UsageText.printTable(usage, out());
    }
    if (!usage.unreachableShards().isEmpty()) {
      err().println(Text.leftOut(usage.unreachableShards()));
    }
  }
}
