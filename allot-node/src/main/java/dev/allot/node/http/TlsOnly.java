package dev.allot.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;

/** Speaks TLS, and tells a client that does not to do so. A hang-up would look like an outage. */
final class TlsOnly extends OptionalSslHandler {
  private static final String REFUSAL =
      """
      HTTP/1.1 400 Bad Request\r
      Content-Type: application/json\r
      Connection: close\r
      \r
      {"error":{"code":"invalid","message":"this address needs https://, not http://"}}
      """;

  TlsOnly(SslContext tls) {
    super(tls);
  }

  @Override
  protected ChannelHandler newNonSslHandler(ChannelHandlerContext context) {
    // Closing with the request unread would reset the connection, and lose the refusal.
    context
        .writeAndFlush(Unpooled.copiedBuffer(REFUSAL, UTF_8))
        .addListener(
            _ -> {
              var _ = ((DuplexChannel) context.channel()).shutdownOutput();
            });
    return new SimpleChannelInboundHandler<ByteBuf>() {
      @Override
      protected void channelRead0(ChannelHandlerContext ignoring, ByteBuf request) {}
    };
  }
}
