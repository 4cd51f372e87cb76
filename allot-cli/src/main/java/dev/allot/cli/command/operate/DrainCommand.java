package dev.allot.cli.command.operate;

import dev.allot.cli.command.Connection;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "drain",
    description = "Let one peer finish its tasks, hand over its duties and leave.")
public final class DrainCommand extends Subcommand {
  @Mixin final Connection connection = new Connection();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    if (connection.url == null || connection.url.contains(",")) {
      throw usage("drain needs --url with the URL of one peer, the one that is to leave");
    }
    connection.open(host(), key.file).admin().drain();
    err().println(connection.url + " is draining. Its process ends once it has left.");
    return OK;
  }
}
