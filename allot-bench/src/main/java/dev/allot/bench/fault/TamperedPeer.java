package dev.allot.bench.fault;

import dev.allot.cli.Main;
import dev.allot.cli.command.operate.PeerCommand;
import dev.allot.node.Node;
import dev.allot.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code allot peer} under {@link Tampering}. Only the bench starts it; no command leads here. */
@Command(name = "peer")
public final class TamperedPeer extends PeerCommand {
  @Option(names = "--tampering", required = true)
  Path tampering;

  public static void main(String[] arguments) {
    Main.runAndExit(List.of(TamperedPeer.class), arguments);
  }

  @Override
  public void run(NodeConfig config) throws IOException {
    Node.run(config, real -> Tampering.wrap(real, tampering));
  }
}
