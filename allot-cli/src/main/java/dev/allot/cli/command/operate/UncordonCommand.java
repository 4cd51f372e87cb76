package dev.allot.cli.command.operate;

import dev.allot.api.Peers;
import dev.allot.client.PoolAdmin;
import java.util.List;
import picocli.CommandLine.Command;

@Command(name = "uncordon", description = "Let a cordoned host take new tasks again.")
public final class UncordonCommand extends PeerChangeCommand {
  @Override
  List<Peers.Peer> change(PoolAdmin admin, String peer) {
    return admin.uncordon(peer);
  }
}
