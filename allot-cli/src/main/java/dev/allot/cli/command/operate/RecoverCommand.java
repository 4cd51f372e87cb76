package dev.allot.cli.command.operate;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.PoolStatus;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Optional;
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

  @Option(names = "--all-shards", description = "Every shard that waits for an operator.")
  boolean allShards;

  @Option(names = "--yes", description = "Act. Without this, only say what could be lost.")
  boolean confirmed;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    if (allShards && shard != null) {
      throw usage("give only one of --shard and --all-shards");
    }
    AllotClient client = connection.open(host(), key.file);
    if (allShards) {
      return recoverWaitingShards(client);
    }
    say(client.admin().recover(shard, false));
    if (confirmed) {
      var _ = client.admin().recover(shard, true);
    }
    return conclude();
  }

  private int recoverWaitingShards(AllotClient client) {
    var waiting = new ArrayList<Integer>();
    for (PoolStatus.Shard each : client.status().shards()) {
      Optional<String> risk = ifWaiting(client, each.shard(), false);
      if (risk.isPresent()) {
        say(risk.get());
        waiting.add(each.shard());
      }
    }
    if (waiting.isEmpty()) {
      say("No shard waits for an operator.");
      return OK;
    }
    if (confirmed) {
      waiting.forEach(number -> ifWaiting(client, number, true));
    }
    return conclude();
  }

  private static Optional<String> ifWaiting(AllotClient client, int number, boolean confirm) {
    try {
      return Optional.of(client.admin().recover(number, confirm));
    } catch (ApiException e) {
      if (e.error().code() == ApiError.Code.CONFLICT) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private void say(String text) {
    out().println(Text.printableLines(text));
    out().flush();
  }

  private int conclude() {
    err()
        .println(
            confirmed
                ? "Confirmed; `allot status` shows what still waits."
                : "Nothing was changed, as --yes was not given.");
    return confirmed ? OK : FAILED;
  }
}
