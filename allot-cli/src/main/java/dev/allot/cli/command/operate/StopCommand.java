package dev.allot.cli.command.operate;

import dev.allot.api.Peers;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.output.PeerText;
import dev.allot.client.AllotClient;
import dev.allot.client.PoolAdmin;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "stop",
    description =
        "Stop a host's peer once its tasks have ended and the pool can spare it, or stop the whole pool.")
public final class StopCommand extends PlannedStopCommand {
  private static final Duration EXIT_TIME = Stops.LINGER.plusSeconds(1);

  @Parameters(
      paramLabel = "HOST",
      arity = "0..1",
      description = "A host, or one peer's id, address or URL, as `allot peers` shows.")
  @Nullable String name;

  @Option(
      names = "--all",
      description = "The whole pool. It comes back when its peers are started.")
  boolean all;

  @Override
  StopRequest whom() {
    return new StopRequest(name == null ? List.of() : List.of(name), all, null, null, null);
  }

  @Override
  Stops ask(PoolAdmin admin, StopRequest request) {
    return admin.stop(request);
  }

  @Override
  boolean isOver(Progress progress) {
    return all
        ? !progress.pool().pool().equals("stopping")
        : progress.named().stream()
            .allMatch(stop -> stop.hasLeft() && (!stop.restart() || stop.overdue()));
  }

  @Override
  int conclude(Progress last, List<Peers.Peer> asked, AllotClient client)
      throws InterruptedException {
    if (all) {
      if (!last.pool().pool().equals("stopped")) {
        throw new CommandException("the stop was called off, and the pool goes on");
      }
      Thread.sleep(EXIT_TIME);
      err().println("The pool has stopped. To bring it back, start its peers in any order.");
      return OK;
    }
    Set<String> left = last.named().stream().map(Stops.Stop::disk).collect(Collectors.toSet());
    for (Peers.Peer peer : asked) {
      if (!left.contains(peer.disk())
          && client.peers().peers().stream()
              .anyMatch(member -> member.disk().equals(peer.disk()))) {
        throw new CommandException(
            PeerText.name(peer) + " still runs, as its stop was called off or it was restarted");
      }
    }
    Thread.sleep(EXIT_TIME);
    asked.forEach(
        peer -> err().println(PeerText.name(peer) + " is out of the pool. Keep its data folder."));
    return OK;
  }
}
