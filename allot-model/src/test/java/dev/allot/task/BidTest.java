package dev.allot.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BidTest {
  @Test
  void aMinuteOfGatheringIsUndoneOnlyForALaneThatHasGoneWithoutMore() {
    Bid narrow = bid(1, 1, -6_000, 0, 0.02f);

    assertThat(narrow.overrules(bid(2, 4, -2_000, 30_000, 0.06f))).isTrue();
    assertThat(narrow.overrules(bid(2, 4, -2_000, 90_000, 0.06f))).isFalse();
    assertThat(narrow.overrules(bid(2, 4, -2_000, 90_000, 0.01f))).isTrue();
  }

  private static Bid bid(int lane, int width, float deadlineMs, float gatheringMs, float starved) {
    return new Bid(
        lane,
        Shape.PLAIN,
        deadlineMs,
        gatheringMs,
        starved,
        width,
        width,
        false,
        true,
        0,
        0,
        null,
        null);
  }
}
