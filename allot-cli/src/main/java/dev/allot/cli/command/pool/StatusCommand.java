package dev.allot.cli.command.pool;

import dev.allot.api.PoolStatus;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.Table;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = "Show the pool's health, its busy lanes, and anything that is stuck.")
public final class StatusCommand extends ReportCommand<PoolStatus> {
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  protected AllotClient connect() throws IOException {
    return connection.open(host(), key.file);
  }

  @Override
  protected PoolStatus fetch(AllotClient client) {
    return client.status();
  }

  @Override
  protected void print(PoolStatus status, AllotClient client) {
    long running = status.lanes().stream().mapToLong(PoolStatus.Lane::running).sum();
    long waiting = status.lanes().stream().mapToLong(PoolStatus.Lane::waiting).sum();
    long serving = status.shards().stream().filter(PoolStatus.Shard::serving).count();
    var summary = Table.ofFields();
    summary.add("asked", status.peer() + (status.ready() ? ", ready" : ", not ready"));
    if (status.peers() > 0) {
      summary.add("pool", Text.count(status.peers(), "peer") + ", epoch " + status.epoch());
      summary.add("slots", Text.count(running) + " of " + Text.count(status.slots()) + " in use");
      summary.add("backlog", Text.count(waiting, "task"));
      summary.add("shards", serving + " of " + status.shards().size() + " serving");
    }
    status.waitingFor().forEach(sentence -> summary.add("stuck", sentence));
    summary.print(out());

    if (running + waiting > 0) {
      var lanes = new Table("LANE", ">DUE", ">RUNNING", ">WAITING");
      status.lanes().stream()
          .filter(lane -> lane.running() + lane.waiting() > 0)
          .forEach(
              lane ->
                  lanes.add(
                      lane.lane(),
                      Text.decimal(lane.due()),
                      Text.count(lane.running()),
                      Text.count(lane.waiting())));
      out().println();
      lanes.print(out());
    }
  }
}
