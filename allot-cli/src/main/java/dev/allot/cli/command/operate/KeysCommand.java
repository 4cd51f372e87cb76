package dev.allot.cli.command.operate;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.allot.api.ApiException;
import dev.allot.api.Peers;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Table;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.node.PoolKey;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "keys",
    description =
        "Ask every peer with a --key which pool keys it has. Fails unless all have the same, and those of --key.")
public final class KeysCommand extends Subcommand {
  private static final int PEERS_AT_ONCE = 32;
  private static final int MAX_NAMED = 5;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  /** The keys are empty if the peer did not say. */
  private record Answer(Peers.Peer peer, List<String> keys) {}

  @Override
  public Integer call() throws IOException {
    AllotClient pool = connection.open(host(), key.file);
    List<Peers.Peer> peers =
        pool.peers().peers().stream().filter(peer -> peer.joinToken() == null).toList();

    Map<List<String>, List<Answer>> byKeys =
        peers.stream()
            .gather(Gatherers.mapConcurrent(PEERS_AT_ONCE, this::ask))
            .collect(groupingBy(Answer::keys, LinkedHashMap::new, Collectors.toList()));
    print(byKeys);
    List<String> wanted =
        key.file == null ? byKeys.keySet().iterator().next() : PoolKey.load(key.file).ids();
    if (byKeys.size() > 1 || wanted.isEmpty() || !byKeys.containsKey(wanted)) {
      throw new CommandException(
          "not every peer is known to have %s. Peers read a changed --key file within 3 s; take no further step until all have"
              .formatted(
                  key.file == null
                      ? "the same keys"
                      : String.join(", ", wanted) + " as in " + key.file));
    }
    return OK;
  }

  private Answer ask(Peers.Peer peer) {
    try {
      AllotClient client = connection.openAt(peer, host(), key.file);
      if (peer.workerOnly()) {
        return new Answer(peer, client.admin().keysOfWorker(peer.id()));
      }
      ConnectionOptions.statusOf(peer, client);
      return new Answer(peer, client.admin().keys());
    } catch (IOException | ApiException | CommandException e) {
      err().println(Text.printable(peer.address() + ": " + e.getMessage()));
      return new Answer(peer, List.of());
    }
  }

  private void print(Map<List<String>, List<Answer>> byKeys) {
    var table = new Table("USES", "ALSO ACCEPTS", ">PEERS", "SUCH AS");
    byKeys.forEach(
        (keys, answers) ->
            table.add(
                keys.stream().findFirst().orElse("unknown"),
                keys.stream().skip(1).collect(joining(" ")),
                Text.count(answers.size()),
                answers.stream()
                    .limit(MAX_NAMED)
                    .map(each -> each.peer().address())
                    .collect(joining(" "))));
    table.print(out());
  }
}
