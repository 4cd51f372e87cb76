package dev.allot.node.desk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.filestore.FileCall;
import dev.allot.node.loop.Threads;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DeskLineTest {
  private static final Duration OF_FRAME = Duration.ofHours(1);

  @Test
  @Timeout(60)
  void aFrameThatStopsMovingEndsLongBeforeItsOwnTime() throws Exception {
    EventLoopGroup thread = Threads.eventLoop("test");
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          new Bootstrap()
              .group(thread)
              .channel(EpollSocketChannel.class)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(silent.getLocalSocketAddress())
              .sync()
              .channel();
      var line = new DeskLine(channel, Duration.ofMillis(100));
      channel.pipeline().addLast(line);
      var large = new FileCall.Result(null, new byte[32 << 20], 0, List.of(), List.of());

      assertThatThrownBy(() -> line.write(large, OF_FRAME)).hasMessage("it does not answer");
      assertThatThrownBy(() -> line.read(1, DeskCall.class, OF_FRAME))
          .hasMessage("it does not answer");
    } finally {
      Threads.stop(thread);
    }
  }
}
