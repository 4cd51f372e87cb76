package dev.allot.cli.command.operate;

import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Text;
import dev.allot.client.BackupFile;
import dev.allot.client.PoolAdmin;
import dev.allot.client.PoolBackups;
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
  @Parameters(
      paramLabel = "FILE|DIR",
      description = "What `allot backup` wrote. A folder stands for its newest backup.")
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

  @Option(
      names = "--without-files",
      description = "Leave the file store alone, as while it is away.")
  boolean withoutFiles;

  @Option(
      names = "--only-files",
      description = "Only put the files and output that it lacks in the running pool's file store.")
  boolean onlyFiles;

  @Option(
      names = "--skip-lost",
      description = "With --only-files: put the store in use even if the backup has lost objects.")
  boolean skipLost;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    if (onlyCheck && !shards.isEmpty()) {
      throw usage("give only one of --check and --shard");
    }
    if (onlyFiles && (onlyCheck || withoutFiles || !shards.isEmpty())) {
      throw usage("--only-files cannot be given with --check, --shard or --without-files");
    }
    if (skipLost && !onlyFiles) {
      throw usage("--skip-lost needs --only-files");
    }
    if (!onlyCheck && !onlyFiles && shards.isEmpty() && key.file == null) {
      throw usage("founding a pool needs the pool key; give --key FILE");
    }
    try (BackupFile backup =
        withoutFiles || onlyFiles
            ? BackupFile.openWithObjectsUnchecked(onlyFiles ? BackupFile.lastWithFiles(file) : file)
            : BackupFile.open(file)) {
      String date = Text.time(backup.head().takenAtMs());
      BackupFile.Gap gap = backup.gap();
      String lack =
          gap == null
              ? null
              : "was saved without %s of files or output, such as %s."
                  .formatted(
                      Text.count(gap.objects(), "object"), Text.printable(gap.keys().getFirst()));
      if (onlyCheck) {
        out()
            .println(
                "The backup of "
                    + date
                    + (gap == null ? " is whole." : " can be restored, but " + lack)
                    + (!backup.holdsFiles()
                        ? " It holds no files."
                        : withoutFiles ? " Its files were not checked." : ""));
        return gap == null || gap.allowed() ? OK : FAILED;
      }
      if (gap != null && !withoutFiles) {
        err().println("The backup " + lack);
      }
      PoolAdmin admin = connection.open(host(), key.file).admin();
      PoolBackups all = admin.backups();
      PoolBackups backups = withoutFiles ? all.withoutFiles() : skipLost ? all.skippingLost() : all;
      if (onlyFiles) {
        if (!backup.holdsFiles()) {
          throw new CommandException("the backup of " + date + " holds no files");
        }
        out()
            .println(
                "Put "
                    + Text.count(backups.restoreFiles(backup), "object")
                    + " in the file store.");
        return OK;
      }
      String again =
          "Nothing was changed, as an earlier run has put the backup of "
              + date
              + " in place. What has happened since is kept.";
      if (shards.isEmpty()) {
        String done =
            "Restored the pool as of " + date + ". It starts nothing until you run `allot resume`.";
        out().println(backups.restore(backup) ? done : again);
      } else if (confirmed) {
        String done =
            "Refilled %s as of %s. `allot status` shows what still waits."
                .formatted(Text.count(Set.copyOf(shards).size(), "shard"), date);
        out().println(backups.refill(backup, shards) ? done : again);
      } else {
        shards.forEach(shard -> out().println(Text.printableLines(admin.recover(shard, false))));
        out().println("A refill gives up those disks, and goes back to " + date + ".");
        err().println("Nothing was changed, as --yes was not given.");
        return FAILED;
      }
      String why = backups.whyNoFiles();
      if (why != null) {
        err()
            .println(
                "Its files and output were left out, as "
                    + Text.printable(why)
                    + ". Then run `allot restore --only-files`.");
      } else if (backup.lacksFiles() && !withoutFiles) {
        err()
            .println(
                "It holds no files or long output, so its tasks need their pool's file store.");
      }
      if (!backups.missingKeys().isEmpty()) {
        throw new CommandException(
            "the peers lack the pool key %s, which sealed the secrets of restored tasks. Append it to every peer's key file before you resume, or those tasks fail"
                .formatted(Text.printable(String.join(" and ", backups.missingKeys()))));
      }
      return OK;
    }
  }
}
