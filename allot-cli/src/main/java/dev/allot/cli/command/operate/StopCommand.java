package dev.allot.cli.command.operate;

import com.google.common.collect.Maps;
import dev.allot.api.Peers;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.cli.command.CommandException;
import dev.allot.client.AllotClient;
import dev.allot.client.PoolAdmin;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
            .allMatch(
                stop ->
                    stop.fellSilent() || (stop.hasLeft() && (!stop.restart() || stop.overdue())));
  }

  @Override
  int conclude(Progress last, List<Peers.Peer> asked, AllotClient client)
      throws InterruptedException {
    if (all && !last.pool().pool().equals("stopped")) {
      throw new CommandException("the stop was called off, and the pool goes on");
    }
    Map<String, Stops.Stop> listed = Maps.uniqueIndex(last.named(), Stops.Stop::disk);
    Thread.sleep(EXIT_TIME);
    if (all) {
      err().println("The pool has stopped. To bring it back, start its peers in any order.");
    }
    return report(
        asked.stream()
            .map(
                peer ->
                    all
                        ? StopVerdict.ofPoolStop(peer, listed.get(peer.disk()), drainsExcused)
                        : StopVerdict.ofStop(
                            peer,
                            listed.get(peer.disk()),
                            last.lastSeen().containsKey(peer.disk())))
            .toList());
  }
}
