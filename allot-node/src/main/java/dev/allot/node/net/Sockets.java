package dev.allot.node.net;

import com.google.common.base.Throwables;
import com.google.common.net.InetAddresses;
import dev.allot.env.Address;
import dev.allot.env.Contact;
import dev.allot.env.Network;
import dev.allot.env.PeerId;
import dev.allot.node.log.Failures;
import dev.allot.node.loop.NettyLoop;
import dev.allot.node.loop.Threads;
import dev.allot.node.tls.PeerTls;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Listens and dials, and wraps each socket in TLS. */
public final class Sockets {
  private static final int CONNECT_TIMEOUT_MS = 2500;

  private final NettyLoop loop;
  private final PeerTls tls;
  private final Address listen;
  private final Supplier<PeerId> self;
  private final InetSocketAddress local;
  private final EventLoopGroup handshakes;
  private final Executor resolvers = Threads.onDemand("resolve", 4);
  final StreamLinks streams;

  Sockets(NettyLoop loop, PeerTls tls, Address listen, Supplier<PeerId> self) throws IOException {
    this.self = self;
    this.loop = loop;
    this.tls = tls;
    this.listen = listen;
    this.local = resolve(listen);
    this.handshakes = Threads.eventLoop("handshake");
    this.streams = new StreamLinks(tls, local.getAddress(), resolvers);
  }

  /** Looks the host up, which may block. */
  public static InetSocketAddress resolve(Address address) throws UnknownHostException {
    return new InetSocketAddress(InetAddress.getByName(address.host()), address.port());
  }

  /** Opens a port on the loop. Call it from another thread. */
  public static Channel listen(EventLoop loop, Address address, Consumer<Channel> onAccepted)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerSocketChannel.class)
            .childHandler(initializer(onAccepted))
            .bind(resolve(address))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      String reason = Failures.reason(bound.cause());
      throw new IOException("cannot listen on " + address + ": " + reason, bound.cause());
    }
    bound.channel().pipeline().addLast(new KeepListening());
    return bound.channel();
  }

  /** {@code onFailure} hears who failed the handshake, and why. */
  void accept(
      Function<Channel, Handover.Destination> destinations, BiConsumer<String, Throwable> onFailure)
      throws IOException {
    var callers = new Callers(OpenFiles::forHandshakes);
    var line = new WorkersLine(handshakes.next(), tls::checksWorkers);
    listen(
        handshakes.next(),
        listen,
        channel -> {
          String caller = caller(channel);
          var handover =
              new Handover(
                  loop,
                  streams,
                  tls::identify,
                  self.get(),
                  destinations,
                  cause -> onFailure.accept(caller, cause));
          Promise<Channel> secured = channel.eventLoop().newPromise();
          channel.closeFuture().addListener(_ -> secured.trySuccess(channel));
          callers.add(channel, secured);
          Supplier<SslHandler> handshake =
              () -> {
                SslHandler handler = tls.asServer(channel);
                handler.handshakeFuture().addListener(_ -> secured.trySuccess(channel));
                return handler;
              };
          secure(channel, line.newDoor(handshake), handover);
        });
  }

  /** Calls exactly one of the two functions, on the protocol loop. */
  void dial(
      Address to,
      Function<Channel, Handover.Destination> destinations,
      Consumer<Throwable> onFailure) {
    connect(
        to,
        channel ->
            secure(
                channel,
                tls.asClient(channel),
                new Handover(loop, streams, tls::identify, self.get(), destinations, onFailure)),
        onFailure);
  }

  /**
   * Shakes hands and hangs up. The kernel of a stopped process still accepts the connection, but
   * only a running one can sign, and it does that apart from its protocol's thread.
   */
  void probe(Contact to, Consumer<Boolean> running) {
    connect(
        to.address(),
        channel -> askWho(channel, who -> running.accept(to.id().equals(who))),
        _ -> running.accept(false));
  }

  private void askWho(Channel channel, Consumer<@Nullable PeerId> answer) {
    SslHandler handler = tls.asClient(channel);
    handler.setHandshakeTimeoutMillis(Network.PROBE_TIMEOUT_MS);
    var probe = new Probe();
    channel
        .pipeline()
        .addLast(
            handler,
            new ReadTimeoutHandler(Network.PROBE_TIMEOUT_MS, TimeUnit.MILLISECONDS),
            probe);
    channel.closeFuture().addListener(_ -> loop.execute(() -> answer.accept(probe.answeredBy())));
  }

  /** Calls {@code onConnected} on the handshake thread, or {@code onFailure} on the loop. */
  private void connect(Address to, Consumer<Channel> onConnected, Consumer<Throwable> onFailure) {
    Executor lookUp = InetAddresses.isInetAddress(to.host()) ? Runnable::run : resolvers;
    lookUp.execute(
        () -> {
          try {
            InetSocketAddress remote = resolve(to);
            // On the socket's own thread, so that it cannot close before TLS is there to notice.
            handshakes.execute(() -> connect(remote, onConnected, onFailure));
          } catch (UnknownHostException | RuntimeException e) {
            loop.execute(() -> onFailure.accept(e));
          }
        });
  }

  static String caller(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress remote
        ? "a caller at " + remote.getHostString()
        : "a caller";
  }

  void close() {
    Threads.stop(handshakes);
    streams.close();
  }

  /** The far end has turned a connection down, so no process listens there. */
  static final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    RefusedException(Throwable cause) {
      super(cause);
    }
  }

  /** True if the other end speaks TLS but one side did not accept the other's certificate. */
  static boolean isWrongKey(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof CertificateException
                    || (cause instanceof SSLException
                        && String.valueOf(cause.getMessage()).contains("CERTIFICATE")));
  }

  private void connect(
      InetSocketAddress remote, Consumer<Channel> onConnected, Consumer<Throwable> onFailure) {
    ChannelFuture opened =
        new Bootstrap()
            .group(handshakes)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
            .handler(initializer(_ -> {}))
            .register();
    opened.addListener(
        _ -> {
          if (opened.isSuccess()) {
            connect(opened.channel(), remote, onConnected, onFailure);
          } else {
            loop.execute(() -> onFailure.accept(opened.cause()));
          }
        });
  }

  private void connect(
      Channel channel,
      InetSocketAddress remote,
      Consumer<Channel> onConnected,
      Consumer<Throwable> onFailure) {
    // Dialling from the listening host lets a firewall tell peers on one machine apart.
    ChannelFuture dial = channel.connect(remote, new InetSocketAddress(local.getAddress(), 0));
    // Netty gives no error number. But this host's own errors come at once, and the far end's
    // later.
    boolean wentOut = !dial.isDone();
    dial.addListener(
        _ -> {
          if (dial.isSuccess()) {
            onConnected.accept(channel);
            return;
          }
          var _ = channel.close();
          Throwable cause = dial.cause();
          boolean refused =
              wentOut
                  && cause instanceof ConnectException
                  && !(cause instanceof ConnectTimeoutException);
          loop.execute(() -> onFailure.accept(refused ? new RefusedException(cause) : cause));
        });
  }

  private static void secure(Channel channel, ChannelHandler handler, Handover handover) {
    channel.pipeline().addLast(handover).addFirst(handler);
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }

  /** Netty accepts again a second after a failure. Its logger would need a file to report it. */
  private static final class KeepListening extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}
  }
}
