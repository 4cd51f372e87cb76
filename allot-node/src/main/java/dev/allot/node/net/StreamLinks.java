package dev.allot.node.net;

import dev.allot.api.ExecFrame;
import dev.allot.env.Address;
import dev.allot.node.loop.Threads;
import dev.allot.node.tls.PeerTls;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Connections between peers that each carry one command's streams. They use the port and the keys
 * of the protocol's links, and differ by the name that the TLS handshake agrees on. They have a
 * thread of their own, so no amount of bytes delays a message or a handshake.
 */
public final class StreamLinks {
  private static final int DIAL_TIMEOUT_MS = 2500;

  private final PeerTls tls;
  private final InetAddress local;
  private final Executor resolvers;
  private final EventLoopGroup thread = Threads.eventLoop("streams");
  private volatile Consumer<Channel> server = StreamLinks::hangUp;
  private volatile Consumer<Channel> desk = StreamLinks::hangUp;
  private volatile Consumer<Channel> members = StreamLinks::hangUp;

  StreamLinks(PeerTls tls, InetAddress local, Executor resolvers) {
    this.tls = tls;
    this.local = local;
    this.resolvers = resolvers;
  }

  /** The server is given each secure connection that comes in, on that connection's thread. */
  public void serveWith(Consumer<Channel> newServer) {
    server = newServer;
  }

  /** The same for a worker's calls. Its other end is not identified yet. */
  public void serveDeskWith(Consumer<Channel> newDesk) {
    desk = newDesk;
  }

  /** The same for the first machine of a task that this peer is a further member of. */
  public void serveMembersWith(Consumer<Channel> door) {
    members = door;
  }

  static boolean isOfMember(Channel channel) {
    return speaks(channel, PeerTls.MEMBER_PROTOCOL);
  }

  static boolean isStream(Channel channel) {
    return speaks(channel, ExecFrame.PROTOCOL);
  }

  public static boolean isDesk(Channel channel) {
    return speaks(channel, PeerTls.DESK_PROTOCOL);
  }

  private static boolean speaks(Channel channel, String protocol) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls != null && protocol.equals(tls.applicationProtocol());
  }

  /** Takes a socket that is on no thread, with what its last handler has read so far. */
  void adopt(ChannelHandlerContext last, List<Object> early) {
    Channel channel = last.channel();
    thread
        .register(channel)
        .addListener(
            moved -> {
              if (moved.isSuccess() && channel.isActive()) {
                (isDesk(channel) ? desk : isOfMember(channel) ? members : server).accept(channel);
                if (isStream(channel)) {
                  hangUpOnRetiredKey(channel);
                }
                early.forEach(last::fireChannelRead);
                channel.pipeline().remove(last.handler());
              } else {
                early.forEach(ReferenceCountUtil::release);
                hangUp(channel);
              }
            });
  }

  /** Whoever held that key must not keep a shell in a task. */
  private void hangUpOnRetiredKey(Channel channel) {
    if (tls.hasRetiredKey(channel)) {
      hangUp(channel);
    } else if (channel.isActive()) {
      var _ = channel.eventLoop().schedule(() -> hangUpOnRetiredKey(channel), 1, TimeUnit.SECONDS);
    }
  }

  /** Gives a secure connection, which reads nothing until it is asked to. */
  public CompletableFuture<Channel> dial(Address to) {
    return dial(to, tls::asStreamClient);
  }

  /** The same, but its other end is not identified yet. */
  public CompletableFuture<Channel> dialMember(Address to) {
    return dial(to, tls::asMemberClient);
  }

  private CompletableFuture<Channel> dial(Address to, Function<Channel, SslHandler> client) {
    var secured = new CompletableFuture<Channel>();
    resolvers.execute(
        () -> {
          try {
            ChannelFuture dial =
                bootstrap(secured, client)
                    .connect(Sockets.resolve(to), new InetSocketAddress(local, 0));
            dial.addListener(
                _ -> {
                  if (!dial.isSuccess()) {
                    secured.completeExceptionally(dial.cause());
                  }
                });
          } catch (IOException | RuntimeException e) {
            secured.completeExceptionally(e);
          }
        });
    return secured;
  }

  private Bootstrap bootstrap(
      CompletableFuture<Channel> secured, Function<Channel, SslHandler> client) {
    return new Bootstrap()
        .group(thread)
        .channel(EpollSocketChannel.class)
        .option(ChannelOption.AUTO_READ, false)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, DIAL_TIMEOUT_MS)
        .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                secure(channel, client.apply(channel), secured);
              }
            });
  }

  private static void secure(
      Channel channel, SslHandler handler, CompletableFuture<Channel> secured) {
    handler.setHandshakeTimeoutMillis(DIAL_TIMEOUT_MS);
    channel.pipeline().addLast(handler, new HangUpOnFailure());
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              if (!handshake.isSuccess()) {
                secured.completeExceptionally(handshake.cause());
              } else if (isStream(channel) || isOfMember(channel)) {
                secured.complete(channel);
              } else {
                hangUp(channel);
                secured.completeExceptionally(new ProtocolException("its release is too old"));
              }
            });
  }

  private static void hangUp(Channel channel) {
    var _ = channel.close();
  }

  void close() {
    Threads.stop(thread);
  }

  private static final class HangUpOnFailure extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      hangUp(context.channel());
    }
  }
}
