package dev.allot.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.node.loop.NettyLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HandoverTest {
  /** Stands for TLS on a socket that takes nothing. */
  private static final class Stuck extends ChannelOutboundHandlerAdapter {
    final List<ChannelPromise> writes = new ArrayList<>();

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise written) {
      ReferenceCountUtil.release(bytes);
      writes.add(written);
    }

    @Override
    public void deregister(ChannelHandlerContext context, ChannelPromise done) {
      var _ = context.deregister(done);
    }
  }

  @Test
  void aSocketThatClosesBeforeItsGreetingIsSentFails() {
    var failure = new CompletableFuture<Throwable>();
    try (NettyLoop loop = new NettyLoop(failure::completeExceptionally)) {
      Stuck tls = new Stuck();
      var handover =
          new Handover(
              loop,
              /* streams= */ null,
              _ -> {},
              PeerId.ANY,
              _ -> {
                throw new AssertionError("it is closed");
              },
              failure::complete);
      var socket = new EmbeddedChannel(tls, handover);
      ByteBuf early = Unpooled.buffer();
      socket.writeInbound(early);
      socket.pipeline().fireUserEventTriggered(SslHandshakeCompletionEvent.SUCCESS);

      socket.close().syncUninterruptibly();
      var _ = tls.writes.getFirst().setFailure(new ClosedChannelException());

      assertThat(failure)
          .succeedsWithin(Duration.ofSeconds(20))
          .isInstanceOf(ClosedChannelException.class);
      assertThat(early.refCnt()).isZero();
    }
  }
}
