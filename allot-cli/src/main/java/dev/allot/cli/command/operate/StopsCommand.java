package dev.allot.cli.command.operate;

import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.PeerText;
import dev.allot.cli.output.Table;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "stops",
    description = "List the peers that are to stop or restart, and what holds them up.",
    subcommands = StopsCommand.Cancel.class)
public final class StopsCommand extends ReportCommand<Stops> {
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public AllotClient connect() throws IOException {
    return connection.open(host(), key.file);
  }

  @Override
  public Stops fetch(AllotClient client) {
    return client.admin().stops();
  }

  @Override
  public void print(Stops stops, AllotClient client) {
    if (stops.stops().isEmpty()) {
      err().println("No peer is to stop or restart.");
      return;
    }
    var table = new Table("HOST", "ADDRESS", "STAGE", "THEN", "SINCE");
    for (Stops.Stop stop : stops.stops()) {
      table.add(
          stop.host(),
          stop.address(),
          stop.overdue() ? "overdue" : stop.stage(),
          stop.restart() ? "restart" : "stop",
          PeerText.moment(stop.sinceMs()));
    }
    table.print(out());
    if (!stops.pool().equals("running")) {
      out().println("The whole pool is " + stops.pool() + ".");
    }
    stops.heldBy().forEach(reason -> out().println(Text.printable(reason)));
  }

  /** Such as "2 finishing, 7 queued". */
  static String summary(List<Stops.Stop> stops) {
    return stops.stream()
        .collect(Collectors.groupingBy(Stops.Stop::stage, TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .map(stage -> Text.count(stage.getValue()) + " " + stage.getKey())
        .collect(Collectors.joining(", "));
  }

  @Command(
      name = "cancel",
      description = "Call off stops and restarts, and stop waiting for peers that are away.")
  static final class Cancel extends Subcommand {
    @Parameters(paramLabel = "HOST", description = "A host, or one peer's id, address or URL.")
    List<String> names = List.of();

    @Option(names = "--all", description = "All of them, or the stop of the whole pool.")
    boolean all;

    @Mixin final ConnectionOptions connection = new ConnectionOptions();
    @Mixin final OperatorKey key = new OperatorKey();

    @Override
    public Integer call() throws IOException {
      if (all != names.isEmpty()) {
        throw usage("give either HOST or --all");
      }
      List<Stops.Stop> left =
          connection
              .open(host(), key.file)
              .admin()
              .cancelStops(new StopRequest(names, all, null, null, null))
              .stops();
      err()
          .println(
              left.isEmpty() ? "No peer is to stop or restart." : "Left: " + summary(left) + ".");
      return OK;
    }
  }
}
