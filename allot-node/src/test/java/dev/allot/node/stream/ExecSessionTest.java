package dev.allot.node.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ExecFrame;
import dev.allot.exec.entry.FarRank;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ExecSessionTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @Test
  void aRankOutlastsTheResendThatFollowsACutOf45Seconds() {
    byte[] rank = new FarRank(List.of("true"), Map.of(), false, "cell", "").encode();

    assertThat(secondsUntilClosedAfter(new ExecFrame(ExecFrame.Kind.RANK, rank)))
        .isBetween(2 * 45 + 10, 300);
  }

  @Test
  void aSilentClientIsGivenAMinute() {
    assertThat(secondsUntilClosedAfter(ExecFrame.of(ExecFrame.Kind.TICKET, "ticket")))
        .isBetween(60, 65);
  }

  private int secondsUntilClosedAfter(ExecFrame first) {
    channel.freezeTime();
    ExecSession.serve(channel, (_, _, _) -> null);
    channel.writeInbound(
        Unpooled.wrappedBuffer(first.encode(), ExecFrame.of(ExecFrame.Kind.START).encode()));
    int seconds = 0;
    for (; channel.isOpen() && seconds < 1000; seconds++) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }
    return seconds;
  }
}
