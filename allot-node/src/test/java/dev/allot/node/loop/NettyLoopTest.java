package dev.allot.node.loop;

import static dev.allot.node.TestLoop.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.node.TestLoop;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NettyLoopTest {
  private final TestLoop test = new TestLoop();
  private final NettyLoop loop = test.loop;
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @AfterEach
  void stop() {
    test.close();
  }

  @Test
  void aTurnEndsAfterTheInputAtHandAndTakesInWhatItsEndAdds() throws InterruptedException {
    loop.execute(
        () -> {
          loop.closeEveryTurnWith(() -> events.add("flush"));
          loop.atEndOfTurn(
              () -> {
                loop.atEndOfTurn(() -> events.add("added at the end"));
                events.add("end");
              });
          loop.execute(() -> events.add("more input"));
        });

    assertThat(List.of(next(events), next(events), next(events), next(events)))
        .containsExactly("more input", "end", "added at the end", "flush");
  }

  @Test
  void aTimerIsNeverEarlyAndACancelledOneNeverFires() throws InterruptedException {
    test.run(
        () -> {
          long due = loop.nowMicros() + 30_300;
          loop.afterMicros(30_300, () -> events.add(loop.nowMicros() >= due ? "due" : "early"));
          loop.afterMicros(0, () -> events.add("cancelled")).cancel();
        });

    assertThat(next(events)).isEqualTo("due");
  }

  @Test
  void nothingRunsOrIsFlushedAfterAFailure() throws InterruptedException {
    loop.execute(
        () -> {
          loop.closeEveryTurnWith(() -> events.add("flush"));
          loop.execute(() -> events.add("later"));
          throw new IllegalStateException("broken invariant");
        });

    assertThat(next(test.failures)).hasMessage("broken invariant");
    loop.close();
    assertThat(events).isEmpty();
  }
}
