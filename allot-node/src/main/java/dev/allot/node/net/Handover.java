package dev.allot.node.net;

import dev.allot.env.PeerId;
import dev.allot.env.Release;
import dev.allot.node.loop.NettyLoop;
import dev.allot.node.tls.PeerTls;
import dev.allot.node.tls.RefusedWorkerException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Waits behind TLS on the handshake thread, and moves the socket to the thread that will carry it
 * once it is secure. A handshake takes milliseconds, which no message should wait for.
 */
final class Handover extends ChannelInboundHandlerAdapter {
  /** See {@link PeerTls#identify}. */
  interface Identifier {
    void identify(Channel channel) throws CertificateException;
  }

  /** Where a secure socket goes, and what reads it there. */
  record Destination(EventLoop thread, Supplier<PeerConnection> newConnection) {}

  private final NettyLoop loop;
  private final Identifier identifier;
  private final StreamLinks streams;
  private final PeerId self;
  private final Function<Channel, Destination> destinations;
  private final Consumer<Throwable> onFailure;
  private final List<Object> early = new ArrayList<>();
  private boolean settled;

  /** Unless it is a stream, either its connection is made or the loop is told of a failure. */
  Handover(
      NettyLoop loop,
      StreamLinks streams,
      Identifier identifier,
      PeerId self,
      Function<Channel, Destination> destinations,
      Consumer<Throwable> onFailure) {
    this.loop = loop;
    this.streams = streams;
    this.identifier = identifier;
    this.self = self;
    this.destinations = destinations;
    this.onFailure = onFailure;
  }

  /** The other side's first bytes may come with the end of the handshake. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    early.add(bytes);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && !settled) {
      settled = true;
      if (handshake.isSuccess()) {
        secured(context);
      } else {
        fail(context, handshake.cause());
      }
    }
  }

  private void secured(ChannelHandlerContext context) {
    Channel channel = context.channel();
    // The desk judges each call by itself, and a member goes by its task's ticket.
    boolean judged = StreamLinks.isDesk(channel) || StreamLinks.isOfMember(channel);
    try {
      if (!judged) {
        identifier.identify(channel);
      }
      if (StreamLinks.isStream(channel) && PeerTls.credentialOf(channel) != null) {
        throw new RefusedWorkerException("a worker may enter no task");
      }
    } catch (CertificateException e) {
      fail(context, e);
      return;
    }
    if (StreamLinks.isStream(channel) || judged) {
      context.executor().execute(() -> leaveToStreams(context));
    } else {
      context
          .writeAndFlush(Hello.from(self, Release.OWN))
          .addListener(greeting -> greeted(context, greeting));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  /** A closed socket's context must not be deregistered, as Netty then recurses without end. */
  private void greeted(ChannelHandlerContext context, Future<?> greeting) {
    if (greeting.isSuccess() && context.channel().isActive()) {
      context.deregister().addListener(_ -> move(context));
    } else {
      fail(context, greeting.isSuccess() ? new ClosedChannelException() : greeting.cause());
    }
  }

  private void leaveToStreams(ChannelHandlerContext context) {
    if (context.channel().isActive()) {
      context.deregister().addListener(_ -> streams.adopt(context, early));
    } else {
      fail(context, new ClosedChannelException());
    }
  }

  private void move(ChannelHandlerContext context) {
    Destination destination = destinations.apply(context.channel());
    destination
        .thread()
        .register(context.channel())
        .addListener(
            moved -> {
              if (moved.isSuccess() && context.channel().isActive()) {
                context.pipeline().addLast(destination.newConnection().get());
                early.forEach(context::fireChannelRead);
                context.pipeline().remove(this);
              } else {
                fail(context, new ClosedChannelException());
              }
            });
  }

  private void fail(ChannelHandlerContext context, Throwable cause) {
    early.forEach(ReferenceCountUtil::release);
    var _ = context.close();
    loop.execute(() -> onFailure.accept(cause));
  }
}
