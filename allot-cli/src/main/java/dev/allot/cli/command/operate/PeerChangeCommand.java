package dev.allot.cli.command.operate;

import dev.allot.api.Peers;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.PeerText;
import dev.allot.cli.output.Text;
import dev.allot.client.PoolAdmin;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that cordons or uncordons the peers that it names, and says how each stands then. */
abstract class PeerChangeCommand extends Subcommand {
  @Parameters(
      paramLabel = "HOST",
      arity = "1..*",
      description = "A host, or one peer's id, address or URL, as `allot peers` shows.")
  List<String> names = List.of();

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  abstract List<Peers.Peer> change(PoolAdmin admin, String peer);

  @Override
  public final Integer call() throws IOException {
    PoolAdmin admin = connection.open(host(), key.file).admin();
    for (String name : names) {
      change(admin, name).forEach(peer -> out().println(PeerText.name(peer) + standing(peer)));
    }
    return OK;
  }

  private static String standing(Peers.Peer peer) {
    if (peer.cordoned()) {
      return " is cordoned. `allot queue --host %s` lists the tasks that it still runs."
          .formatted(Text.printable(peer.host()));
    }
    return peer.takesTasks()
        ? " takes tasks again."
        : " is no longer cordoned, but its state is " + peer.state() + ".";
  }
}
