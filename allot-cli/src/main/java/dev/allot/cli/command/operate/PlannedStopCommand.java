package dev.allot.cli.command.operate;

import dev.allot.api.Peers;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.StatusLine;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.client.PoolAdmin;
import dev.allot.gateway.pool.PeerNames;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that asks for leave to stop on behalf of peers, and follows them until it is done. */
abstract class PlannedStopCommand extends Subcommand {
  private static final Duration POLL = Duration.ofSeconds(1);

  @Option(
      names = "--percent",
      paramLabel = "N",
      description = "How much of the pool may be out of service at once. Default: 10.")
  int percent = StopRequest.DEFAULT_PERCENT;

  @Option(
      names = "--task-wait",
      paramLabel = "TIME",
      description =
          "After this long a peer ends its tasks as at SIGTERM, and they run again. Default: no limit.")
  @Nullable Duration taskWait;

  @Option(names = "--no-wait", description = "Return once the pool has the request.")
  boolean noWait;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  /**
   * Whether a peer that is missing is known to have left in good order, and nobody has named it.
   */
  boolean drainsExcused;

  /**
   * What has become of the named peers.
   *
   * @param lastSeen by disk, also of those that the pool lists no more
   */
  record Progress(Stops pool, List<Stops.Stop> named, Map<String, Stops.Stop> lastSeen) {}

  abstract StopRequest whom();

  abstract Stops ask(PoolAdmin admin, StopRequest request);

  abstract boolean isOver(Progress progress);

  /** Says how it ended, and gives the exit code. */
  abstract int conclude(Progress last, List<Peers.Peer> asked, AllotClient client)
      throws InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    StopRequest request = whom().withPercent(percent);
    if (request.all() != request.peers().isEmpty()) {
      throw usage("give either HOST or --all");
    }
    Peers peers = connection.open(host(), key.file).peers();
    List<Peers.Peer> asked =
        request.all()
            ? peers.peers()
            : request.peers().stream()
                .flatMap(name -> PeerNames.peersOf(name, peers).stream())
                .distinct()
                .toList();
    AllotClient client = connection.openWithSpares(peers.peers(), host(), key.file);
    drainsExcused = request.all();
    Stops stops = ask(client.admin(), taskWait == null ? request : request.withTaskWait(taskWait));
    if (noWait) {
      err().println("The pool has the request. `allot stops` shows how far it is.");
      return OK;
    }
    return conclude(follow(stops, asked, client.admin()), asked, client);
  }

  private Progress follow(Stops first, List<Peers.Peer> asked, PoolAdmin admin)
      throws InterruptedException {
    Set<String> disks = asked.stream().map(Peers.Peer::disk).collect(Collectors.toSet());
    Set<String> told = new HashSet<>();
    Map<String, Stops.Stop> lastSeen = new HashMap<>();
    try (var line = new StatusLine(err())) {
      for (Stops stops = first;
          ;
          stops = disks.size() == 1 ? admin.stopOf(asked.getFirst().disk()) : admin.stops()) {
        var progress =
            new Progress(
                stops,
                stops.stops().stream().filter(stop -> disks.contains(stop.disk())).toList(),
                lastSeen);
        progress.named().forEach(stop -> lastSeen.put(stop.disk(), stop));
        for (String reason : stops.heldBy()) {
          if (told.add(reason)) {
            line.erase();
            err().println(Text.printable(reason));
          }
        }
        if (isOver(progress)) {
          return progress;
        }
        line.show(StopsCommand.summary(progress.named()));
        Thread.sleep(POLL);
      }
    }
  }

  /** Prints them, and gives the exit code. */
  int report(List<StopVerdict> verdicts) {
    verdicts.stream()
        .map(StopVerdict::remark)
        .filter(remark -> !remark.isEmpty())
        .forEach(err()::println);
    return verdicts.stream().anyMatch(StopVerdict::failed) ? FAILED : OK;
  }
}
