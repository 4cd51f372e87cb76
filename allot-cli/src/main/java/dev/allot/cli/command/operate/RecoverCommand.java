package dev.allot.cli.command.operate;

import com.google.common.base.Joiner;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.util.Map;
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
  public Integer call() throws IOException, InterruptedException {
    if (allShards && shard != null) {
      throw usage("give only one of --shard and --all-shards");
    }
    AllotClient client = connection.open(host(), key.file);
    if (allShards) {
      return recoverWaitingShards(client);
    }
    String foreseen = client.admin().recover(shard, false);
    say(foreseen);
    if (confirmed) {
      confirm(client, shard, foreseen);
    }
    return conclude();
  }

  private int recoverWaitingShards(AllotClient client) throws InterruptedException {
    StuckShards stuck =
        StuckShards.find(
            () -> client.status().shards(),
            number -> ifWaiting(client, number),
            StuckShards.BETWEEN_LOOKS);
    stuck.waiting().values().forEach(this::say);
    boolean refused = false;
    if (confirmed) {
      for (Map.Entry<Integer, String> each : stuck.waiting().entrySet()) {
        refused |= !confirmIfWaiting(client, each.getKey(), each.getValue());
      }
    }
    int code = refused ? FAILED : stuck.waiting().isEmpty() ? OK : conclude();
    if (!stuck.undecided().isEmpty()) {
      err()
          .println(
              "These shards neither serve nor wait for an operator yet, and were left alone: "
                  + Joiner.on(", ").join(stuck.undecided())
                  + ". See `allot status`, and run this again.");
      return FAILED;
    }
    if (stuck.waiting().isEmpty()) {
      say("No shard waits for an operator.");
    }
    return code;
  }

  private void confirm(AllotClient client, @Nullable Integer number, String foreseen) {
    String loss = client.admin().recover(number, true);
    if (!loss.equals(foreseen)) {
      say("That changed before it was confirmed. " + loss);
    }
  }

  /** False if it was refused, and the shard still waits. */
  private boolean confirmIfWaiting(AllotClient client, int number, String foreseen) {
    try {
      confirm(client, number, foreseen);
    } catch (ApiException e) {
      if (e.error().code() != ApiError.Code.CONFLICT) {
        throw e;
      }
      if (ifWaiting(client, number).isPresent()) {
        err().println("Not recovered: " + Text.printableLines(e.error().message()));
        return false;
      }
    }
    return true;
  }

  private static Optional<String> ifWaiting(AllotClient client, int number) {
    try {
      return Optional.of(client.admin().recover(number, false));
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
