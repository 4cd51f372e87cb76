package dev.allot.bench.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Kept-alive connections to one peer, all on one event loop. Each carries one call at a time. */
final class Connections {
  private static final int CONNECT_LIMIT_MS = 3000;
  private static final int LARGEST_REPLY_BYTES = 256 << 20;

  /** Frees the connections whose calls the load has given up, and those that lie idle. */
  private static final int SILENCE_LIMIT_S = 60;

  /** Hears one call's outcome, on the event loop. The reply is valid only during the call. */
  interface Outcome {
    void replied(FullHttpResponse reply);

    void failed(Throwable cause);
  }

  private final EventLoop loop;
  private final SimpleChannelPool pool;

  Connections(URI url, @Nullable SslContext tls, EventLoop loop) {
    this.loop = loop;
    int port = url.getPort() != -1 ? url.getPort() : tls == null ? 80 : 443;
    // The name is looked up once, here, so that no look-up blocks an event loop.
    Bootstrap dial =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_LIMIT_MS)
            .remoteAddress(new InetSocketAddress(url.getHost(), port));
    pool =
        new SimpleChannelPool(
            dial,
            new AbstractChannelPoolHandler() {
              @Override
              public void channelCreated(Channel channel) {
                if (tls != null) {
                  channel.pipeline().addLast(tls.newHandler(channel.alloc(), url.getHost(), port));
                }
                channel
                    .pipeline()
                    .addLast(
                        new ReadTimeoutHandler(SILENCE_LIMIT_S),
                        new HttpClientCodec(),
                        new HttpObjectAggregator(LARGEST_REPLY_BYTES),
                        new Exchange());
              }
            });
  }

  /** The request is built on the event loop, so that a large one costs the caller nothing. */
  void send(Supplier<FullHttpRequest> request, Outcome outcome) {
    loop.execute(
        () -> {
          Future<Channel> acquired = pool.acquire();
          acquired.addListener(
              _ -> {
                if (acquired.isSuccess()) {
                  Channel channel = acquired.getNow();
                  channel.pipeline().get(Exchange.class).waiting = outcome;
                  var _ =
                      channel
                          .writeAndFlush(request.get())
                          .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
                } else {
                  outcome.failed(acquired.cause());
                }
              });
        });
  }

  private final class Exchange extends SimpleChannelInboundHandler<FullHttpResponse> {
    private @Nullable Outcome waiting;

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse reply) {
      Outcome outcome = waiting;
      waiting = null;
      var _ = HttpUtil.isKeepAlive(reply) ? pool.release(context.channel()) : context.close();
      if (outcome != null) {
        outcome.replied(reply);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail(new IOException("the connection closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(cause);
      var _ = context.close();
    }

    private void fail(Throwable cause) {
      Outcome outcome = waiting;
      waiting = null;
      if (outcome != null) {
        outcome.failed(cause);
      }
    }
  }
}
