package dev.allot.node.http;

import com.google.common.base.Throwables;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A client's connection. Replies leave in the order in which their requests came. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel; no more is due.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final int MAX_PIPELINED = 32;

  private final HttpServer server;
  private final Deque<ServerExchange> unanswered = new ArrayDeque<>();
  private @Nullable ServerExchange reading;
  private int unsent;

  HttpConnection(HttpServer server) {
    this.server = server;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest head) {
      begin(context, head);
    }
    if (message instanceof HttpContent content && reading != null) {
      ServerExchange exchange = reading;
      if (content instanceof LastHttpContent) {
        reading = null;
      }
      exchange.read(content);
    }
  }

  private void begin(ChannelHandlerContext context, HttpRequest head) {
    if (!context.channel().isActive()) {
      return;
    }
    var exchange = new ServerExchange(server, context.channel(), head, () -> writeReady(context));
    int ahead = unanswered.size() + unsent;
    if (ahead >= MAX_PIPELINED || (ahead > 0 && !exchange.affordable())) {
      exchange.close();
      context.close();
      return;
    }
    reading = exchange;
    unanswered.add(exchange);
    if (exchange.begin() && HttpUtil.is100ContinueExpected(head) && unanswered.size() == 1) {
      context.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  /** A client that does not read its replies gets no more of them, and soon meets the limit. */
  private void writeReady(ChannelHandlerContext context) {
    while (!unanswered.isEmpty() && context.channel().isWritable()) {
      FullHttpResponse reply = unanswered.element().reply();
      if (reply == null) {
        return;
      }
      ServerExchange exchange = unanswered.remove();
      if (exchange.upgrades()) {
        upgrade(context, exchange, reply);
        return;
      }
      unsent++;
      context
          .writeAndFlush(reply)
          .addListener(
              _ -> {
                unsent--;
                exchange.close();
              })
          .addListener(
              HttpUtil.isKeepAlive(reply)
                  ? ChannelFutureListener.CLOSE_ON_FAILURE
                  : ChannelFutureListener.CLOSE);
    }
  }

  /** A client must send nothing between such a request and its reply. */
  private void upgrade(
      ChannelHandlerContext context, ServerExchange exchange, FullHttpResponse reply) {
    context.writeAndFlush(reply);
    if (unanswered.isEmpty() && context.channel().isActive()) {
      context.channel().config().setAutoRead(false);
      context.pipeline().remove(IdleStateHandler.class);
      context.pipeline().remove(HttpServerCodec.class);
      context.pipeline().remove(this);
    } else {
      context.close();
    }
    exchange.close();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    writeReady(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    boolean waitsForClient =
        unanswered.isEmpty() || reading != null || !context.channel().isWritable();
    if (event instanceof IdleStateEvent idle && !idle.isFirst() && waitsForClient) {
      context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    unanswered.forEach(ServerExchange::close);
    unanswered.clear();
  }

  /** A client's reset or failed handshake is its own affair. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Throwable root = Throwables.getRootCause(cause);
    if (!(root instanceof IOException)) {
      server.log().sayRarely("http", "closed a client's connection: " + root);
    }
    context.close();
  }
}
