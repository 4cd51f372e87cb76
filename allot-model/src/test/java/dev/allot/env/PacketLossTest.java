package dev.allot.env;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PacketLoss.Degree;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

class PacketLossTest {
  private final PacketLoss loss = new PacketLoss();

  /** Eight links each send four packets a second, of which the function loses some. */
  private Degree afterTenSeconds(IntBinaryOperator lostByLinkAndSecond) {
    for (int second = 0; second < 10; second++) {
      for (int link = 0; link < 8; link++) {
        loss.count(link, 4, lostByLinkAndSecond.applyAsInt(link, second), second * 1000L);
      }
      loss.degree(second * 1000L);
    }
    return loss.degree(10_000);
  }

  @Test
  void steadyLossOnMostLinksIsHeavyUntilItHasLongEnded() {
    assertThat(afterTenSeconds((_, _) -> 1)).isEqualTo(Degree.HEAVY);
    assertThat(loss.degree(30_000)).isEqualTo(Degree.HEAVY);
    assertThat(loss.degree(41_000)).isEqualTo(Degree.NONE);
  }

  @Test
  void threeLossyNeighboursAreNotThisMachinesFault() {
    assertThat(afterTenSeconds((link, _) -> link < 3 ? 1 : 0)).isEqualTo(Degree.SOME);
  }

  @Test
  void aBriefCutIsNotHeavyLoss() {
    assertThat(afterTenSeconds((_, second) -> second == 3 || second == 4 ? 4 : 0))
        .isEqualTo(Degree.SOME);
  }
}
