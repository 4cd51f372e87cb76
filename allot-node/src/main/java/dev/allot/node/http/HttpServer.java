package dev.allot.node.http;

import dev.allot.api.ApiError;
import dev.allot.env.Address;
import dev.allot.log.Log;
import dev.allot.node.loop.Threads;
import dev.allot.node.net.OpenFiles;
import dev.allot.node.net.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Serves a table of routes. */
public final class HttpServer implements AutoCloseable {
  private static final Duration IDLE = Duration.ofMinutes(2);

  /** Hears of every reply, on the HTTP thread. */
  public interface Observer {
    void served(String route, int status, long nanos);
  }

  private volatile RequestRouter router;
  private final Tokens tokens;
  private final BooleanSupplier slow;
  private final Observer observer;
  private final Log log;
  private final Duration idle;
  private final EventLoopGroup thread = Threads.eventLoop("http");
  private final ExecutorService longWork = Threads.onDemand("json", 2);
  private final RepeatedReads repeats = new RepeatedReads(thread.next());
  private final Accounts accounts = new Accounts(OpenFiles::forClients);

  public HttpServer(
      List<Route> routes, Tokens tokens, BooleanSupplier slow, Observer observer, Log log) {
    this(routes, tokens, slow, observer, log, IDLE);
  }

  HttpServer(
      List<Route> routes,
      Tokens tokens,
      BooleanSupplier slow,
      Observer observer,
      Log log,
      Duration idle) {
    this.idle = idle;
    this.slow = slow;
    this.router = new RequestRouter(routes, tokens, null);
    this.tokens = tokens;
    this.observer = observer;
    this.log = log;
  }

  /** From now on it has only these routes, and refuses any other call in this way. */
  public void serveOnly(List<Route> routes, ApiError otherwise) {
    router = new RequestRouter(routes, tokens, otherwise);
  }

  /** Opens the port and returns its URL. */
  public String listen(Address address, @Nullable SslContext tls) throws IOException {
    Channel port = Sockets.listen(thread.next(), address, channel -> accept(channel, tls));
    var bound = new Address(address.host(), ((InetSocketAddress) port.localAddress()).getPort());
    return (tls == null ? "http://" : "https://") + bound;
  }

  void accept(Channel channel, @Nullable SslContext tls) {
    if (!accounts.opened(channel)) {
      log.sayRarely(
          "connections",
          "at %d connections, closing the stalest of the token that has the most"
              .formatted(OpenFiles.forClients()));
    }
    if (tls != null) {
      channel.pipeline().addLast(new TlsOnly(tls));
    }
    channel
        .pipeline()
        .addLast(
            // Netty allows for a reply's progress only from its second event on, which is the one
            // that counts.
            new IdleStateHandler(
                /* observeOutput= */ true, 0, 0, idle.toMillis() / 2, TimeUnit.MILLISECONDS),
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(16 << 10)
                    .setMaxChunkSize(64 << 10)),
            new HttpConnection(this));
  }

  Accounts accounts() {
    return accounts;
  }

  RepeatedReads repeats() {
    return repeats;
  }

  RequestRouter router() {
    return router;
  }

  /** Whether clients should rather go to another peer. */
  boolean slow() {
    return slow.getAsBoolean();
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
