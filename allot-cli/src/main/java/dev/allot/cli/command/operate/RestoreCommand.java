package dev.allot.cli.command.operate;

import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Text;
import dev.allot.client.BackupFile;
import dev.allot.client.PoolAdmin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description =
        "Found a pool from a backup, in place of `allot init`, or refill a destroyed shard.")
public final class RestoreCommand extends Subcommand {
  @Parameters(paramLabel = "FILE", description = "What `allot backup` wrote.")
  Path file;

  @Option(names = "--check", description = "Only check that the file is whole. It needs no pool.")
  boolean onlyCheck;

  @Option(
      names = "--shard",
      paramLabel = "N",
      split = ",",
      description = "Refill these shards of the running pool, which wait for lost disks.")
  List<Integer> shards = List.of();

  @Option(
      names = "--yes",
      description = "With --shard: act. Without this, only say what could be lost.")
  boolean confirmed;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    if (onlyCheck && !shards.isEmpty()) {
      throw usage("give only one of --check and --shard");
    }
    if (!onlyCheck && shards.isEmpty() && key.file == null) {
      throw usage("founding a pool needs the pool key; give --key FILE");
    }
    try (BackupFile backup = BackupFile.open(file)) {
      String date = Text.time(backup.head().takenAtMs());
      if (onlyCheck) {
        out().println("The backup of " + date + " is whole.");
        return OK;
      }
      PoolAdmin admin = connection.open(host(), key.file).admin();
      String again =
          "Nothing was changed, as an earlier run has put the backup of "
              + date
              + " in place. What has happened since is kept.";
      if (shards.isEmpty()) {
        String done =
            "Restored the pool as of " + date + ". Its tokens are those that it had then.";
        out().println(admin.backups().restore(backup) ? done : again);
      } else if (confirmed) {
        String done =
            "Refilled %s as of %s.".formatted(Text.count(Set.copyOf(shards).size(), "shard"), date);
        out().println(admin.backups().refill(backup, shards) ? done : again);
      } else {
        shards.forEach(shard -> out().println(Text.printableLines(admin.recover(shard, false))));
        out().println("A refill gives up those disks, and goes back to " + date + ".");
        err().println("Nothing was changed, as --yes was not given.");
        return FAILED;
      }
      return OK;
    }
  }
}
