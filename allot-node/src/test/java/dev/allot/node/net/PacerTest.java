package dev.allot.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  private final Pacer pacer = new Pacer();
  private long nowMicros;

  /** Returns the pacer's last word, after turns of 10 ms each. */
  private long run(int turns, long writingMicros, long bytes, int links) {
    long turnMicros = 0;
    for (int turn = 0; turn < turns; turn++) {
      nowMicros += 10_000;
      pacer.wrote(writingMicros, bytes);
      turnMicros = pacer.shortestTurnMicros(nowMicros, links);
    }
    return turnMicros;
  }

  @Test
  void leavesLightTrafficAndCheapPacketsAlone() {
    assertThat(run(1000, 5000, 2000, 100)).isZero();
    assertThat(run(1000, 500, 500_000, 100)).isZero();
  }

  @Test
  void pacesHeavyTrafficByItsLinksAndStopsWithIt() {
    assertThat(run(1000, 3000, 50_000, 4)).isEqualTo(2_800);
    assertThat(run(1000, 3000, 50_000, 100)).isEqualTo(25_000);
    assertThat(run(50, 3000, 100, 100)).isZero();
  }
}
