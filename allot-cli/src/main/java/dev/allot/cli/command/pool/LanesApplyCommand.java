package dev.allot.cli.command.pool;

import dev.allot.api.Lanes;
import dev.allot.api.Times;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.input.LaneFile;
import dev.allot.cli.output.LaneShares;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "apply",
    description = "Show how a lane file changes the shares, and apply it whole or not at all.")
public final class LanesApplyCommand extends Subcommand {
  @Parameters(paramLabel = "FILE", description = "The whole weight tree, in YAML or JSON.")
  Path file;

  @Option(names = "--dry-run", description = "Only show the change.")
  boolean dryRun;

  @Option(names = "--force", description = "Remove lanes even if they have tasks or tokens.")
  boolean force;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    Lanes wanted = LaneFile.read(file, err());
    AllotClient client = connection.open(host(), key.file);
    Lanes present = client.lanes();
    String retention = LaneShares.retention(present);
    if (wanted.retention() == null && !Lanes.DEFAULT_RETENTION.equals(Times.parse(retention))) {
      out().println("Results are still kept for " + retention + ", as the file sets no retention.");
    }
    LaneShares.printChange(present, client.admin().previewForcedLanes(wanted), out());
    if (dryRun) {
      if (!force) {
        client.previewLanes(wanted);
      }
      out().println("Not applied, as this is a dry run.");
      return OK;
    }
    if (force) {
      client.admin().forceLanes(wanted);
    } else {
      client.setLanes(wanted);
    }
    out().println("Applied.");
    return OK;
  }
}
