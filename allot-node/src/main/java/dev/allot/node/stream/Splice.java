package dev.allot.node.stream;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Copies one connection's bytes to another. It reads again only when the last bytes have been
 * written, so a slow reader slows the writer, and little is held here.
 */
public final class Splice extends ChannelInboundHandlerAdapter {
  private final Channel to;

  private Splice(Channel to) {
    this.to = to;
  }

  /**
   * Both ways, until either closes. Neither may be reading yet.
   *
   * @param clientSilence the worker's own close could wait for ever behind output that nobody takes
   */
  public static void join(Channel client, Channel worker, Duration clientSilence) {
    client
        .pipeline()
        .addLast(new ReadTimeoutHandler(clientSilence.toMillis(), TimeUnit.MILLISECONDS));
    copy(client, worker);
    copy(worker, client);
    // A client has no last words, but a worker has.
    client.closeFuture().addListener(_ -> closeNow(worker));
  }

  private static void closeNow(Channel channel) {
    var _ = channel.close();
  }

  private static void copy(Channel from, Channel to) {
    from.eventLoop()
        .execute(
            () -> {
              if (from.isActive()) {
                from.config().setAutoRead(false);
                from.pipeline().addLast(new Splice(to));
                from.read();
              } else {
                closeNow(to);
              }
            });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    var _ = to.write(bytes);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    to.writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(
            written -> {
              if (written.isSuccess()) {
                context.read();
              } else {
                closeNow(context.channel());
              }
            });
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    to.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeNow(context.channel());
  }
}
