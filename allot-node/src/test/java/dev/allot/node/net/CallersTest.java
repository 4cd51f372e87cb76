package dev.allot.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CallersTest {
  @Test
  void theOldestUnfinishedHandshakeMakesRoom() {
    Callers callers = new Callers(() -> 2);
    List<EmbeddedChannel> sockets =
        Stream.generate(() -> new EmbeddedChannel(DefaultChannelId.newInstance()))
            .limit(4)
            .toList();

    callers.add(sockets.getFirst(), sockets.getFirst().newSucceededFuture());
    sockets.subList(1, 4).forEach(socket -> callers.add(socket, socket.newPromise()));

    assertThat(sockets).map(Channel::isOpen).containsExactly(true, false, true, true);
  }
}
