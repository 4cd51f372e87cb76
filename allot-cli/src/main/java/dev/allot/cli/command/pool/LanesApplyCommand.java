package dev.allot.cli.command.pool;

import dev.allot.api.Lanes;
import dev.allot.cli.command.Connection;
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

  @Mixin final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    Lanes wanted = LaneFile.read(file);
    AllotClient client = connection.open(host());
    LaneShares.printChange(client.lanes(), client.previewLanes(wanted), out());
    if (!dryRun) {
      client.setLanes(wanted);
    }
    out().println(dryRun ? "Not applied, as this is a dry run." : "Applied.");
    return OK;
  }
}
