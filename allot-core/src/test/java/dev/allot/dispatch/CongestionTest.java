package dev.allot.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CongestionTest {
  private static final int POOL_SLOTS = 1_000;

  private final Congestion congestion = new Congestion(0);

  @Test
  void anOwnerThatDoesNotSayWhatItServedIsJudgedByItsClaims() {
    congestion.hear(List.of(report(400, 300, null), report(400, 200, 150.0)), POOL_SLOTS, 1);

    assertThat(congestion.inPool()).isTrue();
    assertThat(congestion.servedPart()).isEqualTo(0.25);
  }

  @Test
  void claimsBeyondThePoolsSlotsAreSharedOutToo() {
    congestion.hear(List.of(report(1_600, 800, 800.0)), POOL_SLOTS, 1);

    assertThat(congestion.capacity()).isEqualTo(1_600);
    assertThat(congestion.servedPart()).isEqualTo(0.5);
  }

  private static Board.Posted report(double claimed, double inTransit, @Nullable Double served) {
    var load = new ShardLoad(0, 0, 0, 0, claimed, inTransit, List.of(), List.of(), 0, served, null);
    return new Board.Posted(load, 0);
  }
}
