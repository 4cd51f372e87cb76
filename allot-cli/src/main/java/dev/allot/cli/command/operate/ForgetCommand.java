package dev.allot.cli.command.operate;

import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Text;
import dev.allot.client.PoolAdmin;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "forget", description = "Declare a disk lost, so that no shard waits for it.")
public final class ForgetCommand extends Subcommand {
  @Parameters(
      paramLabel = "DISK",
      arity = "1..*",
      description = "A disk's id, as `allot status` or `allot peers` shows.")
  List<String> disks = List.of();

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    PoolAdmin admin = connection.open(host(), key.file).admin();
    for (String disk : disks) {
      admin.forget(disk);
      out().println("Disk " + Text.printable(disk) + " is forgotten.");
    }
    return OK;
  }
}
