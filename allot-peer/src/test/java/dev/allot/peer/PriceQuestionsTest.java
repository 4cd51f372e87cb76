package dev.allot.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.task.Bid;
import dev.allot.task.Shape;
import dev.allot.task.WorkerMessage.AskPrice;
import dev.allot.testkit.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PriceQuestionsTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<Long> answered = new ArrayList<>();
  private final PriceQuestions questions =
      new PriceQuestions(loop, (_, ask) -> answered.add(ask.round()));

  private void ask(int lane, long round) {
    questions.receive(PeerId.ANY, new AskPrice(round, Bid.unasked(lane, Shape.PLAIN, false, 0)));
  }

  @Test
  void aWorkerThatHasFallenBehindAnswersOnlyEachLanesLatestQuestion() {
    ask(1, 10);
    ask(1, 12);
    ask(1, 11);
    ask(2, 13);
    loop.runForMs(1);
    ask(1, 14);
    loop.runForMs(1);

    assertThat(answered).containsExactly(12L, 13L, 14L);
  }
}
