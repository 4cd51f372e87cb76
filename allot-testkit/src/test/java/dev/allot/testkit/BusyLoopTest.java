package dev.allot.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BusyLoopTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<Integer> stepsOfTurns = new ArrayList<>();
  private int steps;

  @Test
  void bulkWorkGetsAsMuchOfEachTurnAsOtherWorkTookUpToALimit() {
    for (int i = 0; i < 100; i++) {
      loop.inBulk(
          "lane",
          () -> {
            loop.stallMs(1);
            steps++;
          });
    }
    turns(List.of(0, 3, 2, 500, 0, 0));
    loop.runForMs(1_000);

    assertThat(stepsOfTurns).containsExactly(1, 1, 3, 2, 4, 1);
  }

  /** Each turn notes the steps since the last one, and then does this many ms of other work. */
  private void turns(List<Integer> ms) {
    if (!ms.isEmpty()) {
      loop.afterMicros(
          0,
          () -> {
            stepsOfTurns.add(steps);
            steps = 0;
            loop.stallMs(ms.getFirst());
            turns(ms.subList(1, ms.size()));
          });
    }
  }
}
