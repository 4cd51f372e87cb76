package dev.allot.cli.command;

import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description = "Go on without the disks that `allot status` waits for. May lose tasks.")
public final class RecoverCommand extends Subcommand {
  @Option(
      names = "--shard",
      paramLabel = "N",
      description = "The stuck shard. Default: the pool's membership.")
  @Nullable Integer shard;

  @Option(names = "--yes", description = "Act. Without this, only say what could be lost.")
  boolean confirmed;

  @Mixin final Connection connection = new Connection();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    AllotClient client = connection.open(host(), key.file);
    String risk = client.admin().recover(shard, false);
    out().println(Text.printableLines(risk));
    out().flush();
    if (!confirmed) {
      err().println("Nothing was changed, as --yes was not given.");
      return FAILED;
    }
    String outcome = client.admin().recover(shard, true);
    out()
        .println(
            outcome.equals(risk)
                ? "Recovery has begun; `allot status` shows its progress."
                : Text.printableLines(outcome));
    return OK;
  }
}
