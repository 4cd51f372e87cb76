package dev.allot.node;

import dev.allot.env.PeerConfig;
import dev.allot.env.Sealer;
import dev.allot.exec.ProcessRunner;
import dev.allot.log.Log;
import dev.allot.node.api.Metrics;
import dev.allot.node.api.Routes;
import dev.allot.node.http.PoolCalls;
import dev.allot.node.http.Route;
import dev.allot.node.loop.NettyLoop;
import dev.allot.node.net.TlsNetwork;
import dev.allot.node.tls.PeerTls;
import dev.allot.peer.Peer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What differs between a peer that has the pool key, and a worker that joins by token. */
sealed interface Front permits KeyHolder, TokenWorker {
  /** The parts of a peer that has started. {@code own} closes what it is given as the peer ends. */
  record Started(
      NodeConfig config,
      NettyLoop loop,
      TlsNetwork network,
      ProcessRunner runner,
      Peer peer,
      PeerSnapshot snapshot,
      Departure departure,
      Metrics metrics,
      Consumer<AutoCloseable> own,
      Log log) {
    Path cacheFolder() {
      return config.execConfig().folder().resolve("files");
    }

    List<Route> routesOfWorker() {
      return Routes.ofWorker(
          metrics, snapshot::ready, () -> CompletableFuture.supplyAsync(peer::waitingFor, loop));
    }

    PoolCalls pool() {
      return new PoolCalls(loop, peer.api());
    }

    OwnPoolFacts facts() {
      return new OwnPoolFacts(snapshot, pool(), peer, loop);
    }
  }

  PeerTls.Keyring keyring();

  Sealer sealer();

  /** The data folder must exist. */
  PeerConfig peerConfig(NodeConfig config, String machine) throws IOException;

  /** Connects the file store, and opens the port for HTTP. */
  void serve(Started node) throws IOException;
}
