package dev.allot.cli.command.operate;

import dev.allot.api.Peers;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.Connection;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.input.PeerNames;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    description = "Let one peer finish its tasks, hand over its duties and leave.")
public final class DrainCommand extends Subcommand {
  @Parameters(
      paramLabel = "PEER",
      arity = "0..1",
      description =
          "Its host, id, address or URL, as `allot peers` shows. Default: the one at --url.")
  @Nullable String name;

  @Mixin final Connection connection = new Connection();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    String drained = name == null ? drainAtUrl() : drainNamed(name);
    err().println(Text.printable(drained) + " is draining. Its process ends once it has left.");
    return OK;
  }

  private String drainAtUrl() throws IOException {
    if (connection.url == null || connection.url.contains(",")) {
      throw usage("name one peer, the one that is to leave: `allot drain HOST`");
    }
    connection.open(host(), key.file).admin().drain();
    return connection.url;
  }

  private String drainNamed(String wanted) throws IOException {
    Peers.Peer peer = PeerNames.only(wanted, connection.open(host(), key.file).peers());
    AllotClient client = connection.openAt(peer, host(), key.file);
    if (!client.status().peer().equals(peer.id())) {
      throw new CommandException(
          "another peer answers at %s, so nothing was drained. Try again if it has just restarted; otherwise correct its --http-name"
              .formatted(peer.url()));
    }
    client.admin().drain();
    return peer.host() + " (" + peer.url() + ")";
  }
}
