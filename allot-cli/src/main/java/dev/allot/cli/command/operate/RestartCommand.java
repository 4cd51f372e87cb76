package dev.allot.cli.command.operate;

import dev.allot.api.Peers;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.client.PoolAdmin;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restart",
    description =
        "Have peers finish their tasks and restart under their service managers, as many at once as is safe.")
public final class RestartCommand extends PlannedStopCommand {
  @Parameters(
      paramLabel = "HOST",
      description = "A host, or one peer's id, address or URL, as `allot peers` shows.")
  List<String> names = List.of();

  @Option(names = "--all", description = "Every peer of the pool.")
  boolean all;

  @Override
  StopRequest whom() {
    return new StopRequest(names, all, null, null, null);
  }

  @Override
  Stops ask(PoolAdmin admin, StopRequest request) {
    return admin.restart(request);
  }

  @Override
  boolean isOver(Progress progress) {
    return progress.named().stream().allMatch(Stops.Stop::fellSilent) || progress.pool().stuck();
  }

  @Override
  int conclude(Progress last, List<Peers.Peer> asked, AllotClient client) {
    if (!last.named().stream().allMatch(Stops.Stop::fellSilent)) {
      throw new CommandException(
          "the restarts are held up, with %s. They go on by themselves once that is mended; see `allot stops`"
              .formatted(StopsCommand.summary(last.named())));
    }
    var successors = StopVerdict.successors(client.peers().peers());
    List<StopVerdict> verdicts =
        asked.stream()
            .map(
                peer ->
                    StopVerdict.ofRestart(
                        peer,
                        last.lastSeen().get(peer.disk()),
                        successors.apply(peer),
                        drainsExcused))
            .toList();
    int exitCode = report(verdicts);
    int restarted = Collections.frequency(verdicts, StopVerdict.DONE);
    err().println("Restarted " + Text.count(restarted, "peer") + ".");
    return exitCode;
  }
}
