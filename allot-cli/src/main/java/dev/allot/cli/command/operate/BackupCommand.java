package dev.allot.cli.command.operate;

import static java.util.Objects.requireNonNull;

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
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Save all that a running pool has accepted, with its files and output.")
public final class BackupCommand extends Subcommand {
  @Parameters(
      paramLabel = "FILE|DIR",
      description =
          "Where to save it, or - for standard output. A folder is added to, and is made if its name ends with /. It holds tasks' secrets.")
  String target;

  @Option(
      names = "--without-files",
      description = "Leave out tasks' files and long output, as while the file store is away.")
  boolean withoutFiles;

  @Option(
      names = "--skip-lost",
      description = "Exit with 0 even if the backup lacks files or output that cannot be had.")
  boolean skipLost;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    PoolBackups all = connection.open(host(), key.file).admin().backups();
    PoolBackups backups = withoutFiles ? all.withoutFiles() : skipLost ? all.skippingLost() : all;
    PoolBackups.Saved saved = target.equals("-") ? saveToOutput(backups) : saveToPath(backups);
    if (saved.gap() != null) {
      err()
          .println(
              "Left out %s of files or output, which neither the file store nor a peer gave, such as %s."
                  .formatted(
                      Text.count(saved.gap().objects(), "object"),
                      Text.printable(saved.leftOut().getFirst())));
    }
    return OK;
  }

  private PoolBackups.Saved saveToPath(PoolBackups backups) throws IOException {
    Path path = Path.of(target);
    PoolBackups.Saved saved =
        target.endsWith("/") ? backups.saveInFolder(path) : backups.saveTo(path);
    Path file = requireNonNull(saved.file());
    out()
        .println(
            "Saved %s to %s (%s)%s."
                .formatted(
                    Text.count(saved.head().shards(), "shard"),
                    Text.printable(
                        (Files.isDirectory(path) ? path.resolve(file.getFileName()) : path)
                            .toString()),
                    Text.count(Files.size(file), "byte"),
                    saved.objects() == 0
                        ? ""
                        : ", with "
                            + Text.count(saved.objects(), "object")
                            + " of files and output"));
    return saved;
  }

  private PoolBackups.Saved saveToOutput(PoolBackups backups) {
    if (host().stdio().outputIsDevice()) {
      throw usage("a backup is not text; send the output to a file or a pipe");
    }
    try {
      return backups.saveTo(host().stdio().out());
    } catch (IOException e) {
      // Other commands end quietly when their reader has left.
      throw new CommandException("the backup is cut short: " + e.getMessage());
    }
  }
}
