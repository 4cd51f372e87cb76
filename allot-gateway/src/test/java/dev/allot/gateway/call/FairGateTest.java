package dev.allot.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

class FairGateTest {
  private final FairGate gate = new FairGate(100);
  private final Deque<Runnable> inProgress = new ArrayDeque<>();
  private int done;

  @Test
  void aGreedyAskerGetsHalfAndAnotherPassesAtOnce() {
    for (int i = 0; i < 1_000; i++) {
      gate.pass("greedy", 10, inProgress::add);
    }
    assertThat(inProgress).hasSize(5);

    gate.pass("other", 10, inProgress::add);
    assertThat(inProgress).hasSize(6);

    for (; !inProgress.isEmpty(); done++) {
      assertThat(inProgress).hasSizeLessThan(7);
      inProgress.remove().run();
    }
    assertThat(done).isEqualTo(1_001);
  }

  @Test
  void aLongLineOfWorkThatIsDoneAtOnceDoesNotRecurse() {
    gate.pass("a", 1_000, inProgress::add);
    for (int i = 0; i < 100_000; i++) {
      gate.pass(
          "b",
          1,
          release -> {
            done++;
            release.run();
          });
    }
    assertThat(done).isZero();

    inProgress.remove().run();
    assertThat(done).isEqualTo(100_000);
  }
}
