package dev.allot.cli.command.operate;

import dev.allot.api.BackupHead;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Text;
import dev.allot.client.PoolBackups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Save all that a running pool has accepted to a file.")
public final class BackupCommand extends Subcommand {
  @Parameters(
      paramLabel = "FILE",
      description = "Where to save it, or - for standard output. It holds tasks' secrets.")
  Path file;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    PoolBackups backups = connection.open(host(), key.file).admin().backups();
    if (file.toString().equals("-")) {
      saveToOutput(backups);
    } else {
      BackupHead head = backups.save(file);
      out()
          .println(
              "Saved %s to %s (%s)."
                  .formatted(
                      Text.count(head.shards(), "shard"),
                      Text.printable(file.toString()),
                      Text.count(Files.size(file), "byte")));
    }
    return OK;
  }

  private void saveToOutput(PoolBackups backups) {
    if (host().stdio().outputIsDevice()) {
      throw usage("a backup is not text; send the output to a file or a pipe");
    }
    try {
      backups.save(host().stdio().out());
    } catch (IOException e) {
      // Other commands end quietly when their reader has left.
      throw new CommandException("the backup is cut short: " + e.getMessage());
    }
  }
}
