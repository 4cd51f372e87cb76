package dev.allot.cli.command.pool;

import dev.allot.api.Lanes;
import dev.allot.api.PoolStatus;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.LaneShares;
import dev.allot.cli.output.Table;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.util.NavigableMap;
import java.util.TreeMap;
import picocli.CommandLine.Command;

@Command(
    name = "lanes",
    description = "Show the weight tree, or change it with `lanes apply`.",
    subcommands = LanesApplyCommand.class)
public final class LanesCommand extends ReportCommand<Lanes> {
  @Override
  public Lanes fetch(AllotClient client) {
    return client.lanes();
  }

  @Override
  public void print(Lanes lanes, AllotClient client) {
    NavigableMap<String, PoolStatus.Lane> loads = new TreeMap<>();
    PoolStatus status = client.status();
    status.lanes().forEach(load -> loads.put(load.lane() + "/", load));
    var table = new Table("LANE", ">WEIGHT", ">SHARE", ">CAP", ">DUE", ">RUNNING", ">WAITING", "");
    for (LaneShares.Share share : LaneShares.of(lanes).values()) {
      // '0' is the character after '/'.
      var leaves = loads.subMap(share.path() + "/", share.path() + "0").values();
      var sum =
          status.peers() == 0
              ? PoolStatus.Lane.unknown(share.path())
              : PoolStatus.Lane.sum(share.path(), leaves);
      table.add(
          share.path(),
          Text.weight(share.node().weight()),
          share.percent(),
          share.node().cap(),
          Text.orUnknown(sum.due(), Text::decimal),
          Text.orUnknown(sum.running(), Text::count),
          Text.orUnknown(sum.waiting(), Text::count),
          share.isPaused() ? "paused" : share.yielding());
    }
    table.print(out());
    out().println("Results are kept for " + LaneShares.retention(lanes) + ".");
    if (!status.unreachableShards().isEmpty()) {
      err().println(Text.leftOut(status.unreachableShards()));
    }
  }
}
