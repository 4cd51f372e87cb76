package dev.allot.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.testkit.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilenceWatchTest {
  @Test
  void lateAnswersLongAgoDoNotDelayADoubt() {
    ManualLoop loop = new ManualLoop();
    List<PeerId> doubted = new ArrayList<>();
    SilenceWatch watch = new SilenceWatch(loop, _ -> {}, doubted::add, _ -> true);
    for (int answer = 0; answer < 10; answer++) {
      watch.answerTookMs(900);
    }
    watch.expect(PeerId.ANY);
    loop.runForMs(500);
    assertThat(doubted).isEmpty();
    watch.heard(PeerId.ANY);
    loop.runForMs(12_000);

    watch.expect(PeerId.ANY);
    loop.runForMs(60);

    assertThat(doubted).hasSize(1);
  }
}
