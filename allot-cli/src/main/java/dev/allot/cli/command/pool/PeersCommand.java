package dev.allot.cli.command.pool;

import com.google.common.base.Joiner;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.PeerText;
import dev.allot.cli.output.Table;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import picocli.CommandLine.Command;

@Command(
    name = "peers",
    description = "List the members of the pool, those that lately died, and those in trouble.")
public final class PeersCommand extends ReportCommand<Peers> {
  @Override
  public Peers fetch(AllotClient client) {
    return client.peers();
  }

  @Override
  public void print(Peers peers, AllotClient client) {
    var table =
        new Table(
            "ID", "ADDRESS", "STATE", ">SLOTS", "HOST", "URL", "ZONE", "LABELS", "DEVICES", "DISK",
            "ROLE", "SINCE");
    for (Peers.Peer peer : peers.withGone()) {
      if (peer.state().equals("left") && !peer.cordoned()) {
        continue;
      }
      table.add(
          peer.id(),
          peer.address(),
          PeerText.state(peer),
          peer.slots(),
          peer.host(),
          peer.url(),
          peer.zone(),
          String.join(",", peer.labels()),
          Joiner.on(",").withKeyValueSeparator("=").join(peer.devices()),
          peer.disk(),
          peer.workerOnly() ? "worker" : "stable",
          PeerText.since(peer));
    }
    table.print(out());
    for (PoolStatus.Trouble trouble : client.status().troubles()) {
      out().println(Text.trouble(trouble));
    }
  }
}
