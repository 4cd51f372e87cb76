package dev.allot.cli.command.operate;

import dev.allot.api.Peers;
import dev.allot.client.PoolAdmin;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
    name = "cordon",
    description = "Start no new tasks on a host, also after its peer restarts. Its tasks run on.")
public final class CordonCommand extends PeerChangeCommand {
  @Override
  List<Peers.Peer> change(PoolAdmin admin, String peer) {
    return admin.cordon(peer);
  }
}
