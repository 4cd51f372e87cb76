package dev.allot.node.http;

import dev.allot.env.Address;
import dev.allot.node.log.Log;
import dev.allot.node.loop.Threads;
import dev.allot.node.net.Sockets;
import dev.allot.node.tls.Identity;
import dev.allot.node.tls.Tls;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/** Serves a table of routes: plain on a loopback address, and over TLS on any other. */
public final class HttpServer implements AutoCloseable {
  private static final int IDLE_SECONDS = 120;
  private static final int MAX_CONNECTIONS = 10_000;

  /** Bounds the bodies of all requests in progress. Small ones are let in beyond it. */
  private static final long MAX_HELD_BYTES = 64L << 20;

  /** Hears of every reply, on the HTTP thread. */
  public interface Observer {
    void served(String route, int status, long nanos);
  }

  private final Router router;
  private final Observer observer;
  private final Log log;
  private final EventLoopGroup thread = Threads.eventLoop("http");
  private final ExecutorService longWork = Threads.onDemand("json", 2);
  private long heldBytes;
  private int connections;

  public HttpServer(List<Route> routes, Tokens tokens, Observer observer, Log log) {
    this.router = new Router(routes, tokens);
    this.observer = observer;
    this.log = log;
  }

  /** Null for a loopback address. The certificate is also valid for {@code otherHost}. */
  public static @Nullable SslContext tlsFor(Address address, Identity pool, String otherHost)
      throws IOException {
    InetAddress host = Sockets.resolve(address).getAddress();
    return host.isLoopbackAddress() ? null : Tls.httpServer(pool, names(host, address, otherHost));
  }

  /** Opens the port and returns its URL. */
  public String listen(Address address, @Nullable SslContext tls) throws IOException {
    Channel port = Sockets.listen(thread.next(), address, channel -> accept(channel, tls));
    var bound = new Address(address.host(), ((InetSocketAddress) port.localAddress()).getPort());
    return (tls == null ? "http://" : "https://") + bound;
  }

  private static Set<String> names(InetAddress host, Address address, String otherHost)
      throws IOException {
    Set<String> names = new LinkedHashSet<>(List.of(address.host(), otherHost));
    names.add(Files.readString(Path.of("/proc/sys/kernel/hostname")).strip());
    List<InetAddress> addresses = List.of(host);
    if (host.isAnyLocalAddress()) {
      names.add("localhost");
      addresses =
          NetworkInterface.networkInterfaces().flatMap(NetworkInterface::inetAddresses).toList();
    }
    addresses.forEach(each -> names.add(NetUtil.toAddressString(each)));
    return names;
  }

  private void accept(Channel channel, @Nullable SslContext tls) {
    connections++;
    channel.closeFuture().addListener(_ -> connections--);
    if (connections > MAX_CONNECTIONS) {
      log.sayRarely("connections", "turning clients away at " + MAX_CONNECTIONS + " connections");
      var _ = channel.close();
      return;
    }
    if (tls != null) {
      channel.pipeline().addLast(new TlsOnly(tls));
    }
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_SECONDS),
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(16 << 10)
                    .setMaxChunkSize(64 << 10)),
            new HttpConnection(this));
  }

  boolean reserve(int bytes, boolean partOfLongBody) {
    if (heldBytes + bytes > (partOfLongBody ? MAX_HELD_BYTES : 2 * MAX_HELD_BYTES) && bytes > 0) {
      return false;
    }
    heldBytes += bytes;
    return true;
  }

  void release(int bytes) {
    heldBytes -= bytes;
  }

  Router router() {
    return router;
  }

  Observer observer() {
    return observer;
  }

  Executor longWork() {
    return longWork;
  }

  Log log() {
    return log;
  }

  @Override
  public void close() {
    longWork.close();
    Threads.stop(thread);
  }
}
