package dev.allot.cli.command.operate;

import dev.allot.api.Lanes;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.input.LaneFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Found the pool, once, from a peer's --join list. Prints the admin token.")
public final class InitCommand extends Subcommand {
  @Option(names = "--key", paramLabel = "FILE", required = true, description = "The pool key.")
  Path key;

  @Option(
      names = "--lanes",
      paramLabel = "FILE",
      required = true,
      description = "The weight tree, in YAML or JSON.")
  Path lanesFile;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException {
    Lanes lanes = LaneFile.read(lanesFile, err());
    out().println(connection.open(host(), key).admin().found(lanes));
    return OK;
  }
}
