package dev.allot.cli.command.operate;

import dev.allot.api.ApiException;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.TaskTable;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.gateway.pool.PeerNames;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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

  @Option(
      names = "--within",
      paramLabel = "TIME",
      description =
          "Be gone by then. Tasks that would take longer are stopped, and run again elsewhere.")
  @Nullable Duration within;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    if (name != null) {
      drainNamed(name);
    } else if (connection.url == null || connection.url.contains(",")) {
      throw usage("name one peer, the one that is to leave: `allot drain HOST`");
    } else {
      AllotClient client = connection.open(host(), key.file);
      drain(client, client.status(), connection.url);
    }
    return OK;
  }

  private void drainNamed(String wanted) throws IOException {
    AllotClient pool = connection.open(host(), key.file);
    Peers.Peer peer = PeerNames.only(wanted, pool.peers());
    if (peer.workerOnly()) {
      List<Task> running = runningOn(pool, pool.status(), peer.id());
      pool.admin().drainWorker(peer.id(), within);
      report(peer.host() + " (" + peer.address() + ")", running);
      return;
    }
    AllotClient client = connection.openAt(peer, host(), key.file);
    drain(client, ConnectionOptions.statusOf(peer, client), peer.host() + " (" + peer.url() + ")");
  }

  /** Its tasks are listed first, as a peer that has none is gone at once. */
  private void drain(AllotClient client, PoolStatus status, String shownAs) {
    List<Task> running = runningOn(client, status, status.peer());
    client.admin().drain(within);
    report(shownAs, running);
  }

  private void report(String shownAs, @Nullable List<Task> running) {
    err().println(Text.printable(shownAs) + " is draining. Its process ends once it has left.");
    if (running == null) {
      err().println("Its tasks cannot be listed now; see `allot status`.");
    } else if (!running.isEmpty()) {
      err()
          .println(
              (within == null ? "It waits for " : "Until its time is up, it waits for ")
                  + Text.count(running.size(), "task")
                  + ":");
      new TaskTable().print(running, out());
    }
  }

  /** Null in an outage, which must not hold up the drain. */
  private static @Nullable List<Task> runningOn(
      AllotClient client, PoolStatus status, String peer) {
    if (status.slotsOpen() == null || !status.unreachableShards().isEmpty()) {
      return null;
    }
    try {
      String host = PeerNames.only(peer, client.peers()).host();
      return client
          .tasks(TaskQuery.ALL.inStates(Set.of(Task.State.RUNNING)).onHost(host))
          .filter(task -> task.runsOn(peer))
          .toList();
    } catch (ApiException _) {
      return null;
    }
  }
}
