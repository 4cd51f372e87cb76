package dev.allot.node;

import dev.allot.env.PeerConfig;
import dev.allot.env.Sealer;
import dev.allot.exec.ProcessRunner;
import dev.allot.exec.config.OutputKeeper;
import dev.allot.filestore.OutputCopies;
import dev.allot.filestore.SecondCopies;
import dev.allot.log.Log;
import dev.allot.node.api.Metrics;
import dev.allot.node.api.Routes;
import dev.allot.node.desk.DeskClient;
import dev.allot.node.http.PoolCalls;
import dev.allot.node.http.Route;
import dev.allot.node.loop.NettyLoop;
import dev.allot.node.net.TlsNetwork;
import dev.allot.node.tls.PeerTls;
import dev.allot.peer.Peer;
import dev.allot.view.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

    /** The second copies have lines of their own, which a failing store must not hold up. */
    void copyOutput(PeerTls.Keyring keyring, @Nullable OutputKeeper store) throws IOException {
      var desks = new DeskClient(config.listen(), config.join());
      own.accept(desks);
      Runnable followView =
          () -> {
            View view = peer.view();
            if (view != null) {
              desks.follow(view, peer.id());
            }
          };
      loop.execute(() -> loop.closeEveryTurnWith(followView));
      var second = new SecondCopies(call -> desks.useFiles(keyring, call), facts(), log);
      OutputCopies copies =
          second.start(cacheFolder().resolveSibling("owed-copies"), config.workerOnly());
      own.accept(copies);
      runner.copyOutputTo(new OutputKeeper.Keepers(store, copies));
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
