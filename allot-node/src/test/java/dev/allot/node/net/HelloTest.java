package dev.allot.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.env.PeerId;
import dev.allot.env.Release;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import org.junit.jupiter.api.Test;

class HelloTest {
  private static final PeerId SENDER = new PeerId(7);
  private static final int LEVEL = Release.OWN.highestLevel();

  @Test
  void theNextReleaseIsHeardOnceAllItsBytesHaveCome() throws ProtocolException {
    ByteBuf whole = Hello.from(SENDER, new Release("next", LEVEL, LEVEL + 1));

    for (int bytes = 0; bytes < whole.readableBytes(); bytes++) {
      ByteBuf part = whole.slice(0, bytes);
      assertThat(Hello.read(part)).isNull();
      assertThat(part.readerIndex()).isZero();
    }
    assertThat(Hello.read(whole)).isEqualTo(SENDER);
    assertThat(whole.readableBytes()).isZero();
  }

  @Test
  void aReleaseWithNoLevelInCommonIsNamed() {
    ByteBuf hello = Hello.from(SENDER, new Release("9.9", LEVEL + 1, LEVEL + 2));

    assertThatThrownBy(() -> Hello.read(hello))
        .isInstanceOf(ProtocolException.class)
        .hasMessageContainingAll("allot 9.9", Release.OWN.toString(), "allot upgrade finish");
  }
}
