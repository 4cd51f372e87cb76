package dev.allot.bench;

import dev.allot.env.Address;
import dev.allot.env.Environment;
import dev.allot.env.NodeId;
import dev.allot.env.PeerConfig;
import dev.allot.env.Release;
import dev.allot.env.Runner;
import dev.allot.env.StateFile;
import dev.allot.env.Store;
import dev.allot.env.Trace;
import dev.allot.log.Log;
import dev.allot.node.desk.DeskClient;
import dev.allot.node.desk.OwnCredential;
import dev.allot.node.loop.NettyLoop;
import dev.allot.node.net.TlsNetwork;
import dev.allot.node.tls.PeerTls;
import dev.allot.peer.Peer;
import dev.allot.peer.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Hosts many worker-only peers in one process, to measure what they cost real stable peers. Each
 * joins by token, and has the real protocol and TLS links, but no HTTP, and starts no process.
 */
public final class Fleet implements AutoCloseable {
  /** Each turn of a loop ends with a look at the links of all its workers. */
  private static final int WORKERS_A_LOOP = 100;

  private static final long FOLLOW_VIEW_MS = 200;

  private final Path token;
  private final Path ca;
  private final Path data;
  private final List<Address> join;
  private final Log log;
  private final List<NettyLoop> loops = new ArrayList<>();
  private final List<TlsNetwork> networks = new ArrayList<>();
  private final List<DeskClient> desks = new ArrayList<>();
  private final List<OwnCredential> credentials = new ArrayList<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  /** Each worker keeps its certificate in a folder of its own under {@code data}. */
  public Fleet(Path token, Path ca, Path data, List<Address> join, Log log) {
    this.token = token;
    this.ca = ca;
    this.data = data;
    this.join = join;
    this.log = log;
  }

  /** Starts one more worker, and first waits for its certificate. */
  public void add(Address listen, int slots, String zone) throws IOException {
    if (networks.size() % WORKERS_A_LOOP == 0) {
      loops.add(new NettyLoop(failure::complete));
    }
    NettyLoop loop = loops.getLast();
    String name = listen.host() + "-" + listen.port();
    desks.add(new DeskClient(listen, join));
    Path folder = Files.createDirectories(data.resolve(name));
    var credential = new OwnCredential(folder, token, ca, false, desks.getLast(), log);
    credentials.add(credential);
    var config =
        new PeerConfig(
            listen,
            join,
            slots,
            List.of(),
            zone,
            name,
            "",
            Map.of(),
            NodeId.named(name),
            true,
            Release.OWN,
            null,
            credential.grant().credential());
    var network = new TlsNetwork(loop, Wire.CODEC, new PeerTls(credential), listen, listen, log);
    networks.add(network);
    var hollow = new HollowMachine(loop, slots);
    var world =
        new Environment(
            loop,
            network,
            hollow.as(Store.class),
            hollow.as(StateFile.class),
            hollow.as(Runner.class),
            new SplittableRandom(new SecureRandom().nextLong()),
            hollow.as(Trace.class));
    network.listen();
    loop.execute(
        () -> {
          Peer peer = new Peer(config, world);
          network.start(peer);
          peer.start();
          loop.everyMs(FOLLOW_VIEW_MS, () -> credential.follow(peer));
        });
    credential.keepRenewed(cause -> failure.complete(new IOException(cause)));
  }

  /** Waits until a worker has stopped on an internal error, and gives that. */
  public Throwable awaitFailure() {
    return failure.join();
  }

  @Override
  public void close() {
    credentials.forEach(OwnCredential::close);
    desks.forEach(DeskClient::close);
    loops.forEach(NettyLoop::stopActions);
    networks.forEach(TlsNetwork::close);
    loops.forEach(NettyLoop::close);
  }
}
