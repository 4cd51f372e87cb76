package dev.allot.bench;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import dev.allot.env.Address;
import dev.allot.env.Environment;
import dev.allot.env.NodeId;
import dev.allot.env.PeerConfig;
import dev.allot.env.Runner;
import dev.allot.env.StateFile;
import dev.allot.env.Store;
import dev.allot.env.Trace;
import dev.allot.log.Log;
import dev.allot.node.PoolKey;
import dev.allot.node.loop.NettyLoop;
import dev.allot.node.net.TlsNetwork;
import dev.allot.node.tls.PeerTls;
import dev.allot.peer.Peer;
import dev.allot.peer.Wire;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Hosts many worker-only peers in one process, to measure what they cost real stable peers. Each
 * has the real protocol and TLS links, but no disk or HTTP, and runs only tasks that sleep.
 *
 * <p>Its arguments are the key file, a loopback network such as {@code 127.9}, the number of
 * workers, the milliseconds between their starts, and the hosts to join, which listen on port 7400.
 */
final class Fleet {
  private static final int PORT = 7400;
  private static final int SLOTS = Integer.getInteger("slots", 8);
  private static final int WORKERS_A_LOOP = 100;

  private Fleet() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    PeerTls tls = new PeerTls(PoolKey.load(Path.of(arguments[0]))::identities);
    List<Address> join = Stream.of(arguments).skip(4).map(host -> new Address(host, PORT)).toList();
    NettyLoop loop = null;
    for (int i = 0; i < Integer.parseInt(arguments[2]); i++) {
      loop = i % WORKERS_A_LOOP == 0 ? new NettyLoop(Throwable::printStackTrace) : loop;
      String host = arguments[1] + "." + i / 250 + "." + (1 + i % 250);
      var config =
          new PeerConfig(
              new Address(host, PORT),
              join,
              SLOTS,
              List.of(),
              "zone" + i % 3,
              host,
              "",
              Map.of(),
              NodeId.named(host),
              true);
      start(config, loop, tls);
      Thread.sleep(Long.parseLong(arguments[3]));
    }
    Thread.currentThread().join();
  }

  private static void start(PeerConfig config, NettyLoop loop, PeerTls tls) throws IOException {
    var network =
        new TlsNetwork(
            loop, Wire.CODEC, tls, config.listen(), config.listen(), new Log(System.err::println));
    var world =
        new Environment(
            loop,
            network,
            hollow(Store.class, loop),
            hollow(StateFile.class, loop),
            hollow(Runner.class, loop),
            new SplittableRandom(new SecureRandom().nextLong()),
            hollow(Trace.class, loop));
    network.listen();
    loop.execute(
        () -> {
          Peer peer = new Peer(config, world);
          network.start(peer);
          peer.start();
        });
  }

  private static <T> T hollow(Class<T> part, NettyLoop loop) {
    return Reflection.newProxy(
        part,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "write" -> {
                loop.execute((Runnable) arguments[2]);
                yield null;
              }

              case "memoryMb" -> 4096L * SLOTS;
              case "canSlow" -> true;
              default ->
                  method.isDefault()
                      ? InvocationHandler.invokeDefault(proxy, method, arguments)
                      : Defaults.defaultValue(method.getReturnType());
            });
  }
}
