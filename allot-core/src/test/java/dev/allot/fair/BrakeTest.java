package dev.allot.fair;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BrakeTest {
  private static final double RUN_MS = 50;
  private static final double USUAL_PART = 0.1;

  private final Brake brake = new Brake(USUAL_PART);

  @Test
  void nobodyIsBrakedUnlessALaneIsHeldUp() {
    assertThat(brake.limit(-15_000, RUN_MS, 1)).isInfinite();
  }

  @Test
  void aLevelLaneMayClaimMoreThanItsShareAndGrowsByDoubling() {
    brake.waitFor(1_000, RUN_MS);

    assertThat(brake.limit(900, RUN_MS, 0)).isBetween(1.3, 2.0);
    assertThat(brake.limit(5_000, RUN_MS, 0)).isBetween(1.3, 2.0);
    assertThat(brake.limit(900, RUN_MS, 5)).isEqualTo(10);
    assertThat(brake.limit(-1_000, RUN_MS, 5)).isLessThan(1);
  }

  @Test
  void aLongerLeadBrakesHarderButLeavesHalfOfTheUsualService() {
    brake.waitFor(0, RUN_MS);

    assertThat(brake.limit(-2_000, RUN_MS, 1))
        .isLessThan(1)
        .isGreaterThan(brake.limit(-4_000, RUN_MS, 1));
    assertThat(brake.limit(-30_000, RUN_MS, 1)).isEqualTo(USUAL_PART / 2);
  }

  @Test
  void aLaneOfInstantTasksBrakesNoLaneOfRealOnes() {
    brake.waitFor(15_000, 1);

    assertThat(brake.limit(0, 2, 1)).isLessThan(1);
    assertThat(brake.limit(0, RUN_MS, 1)).isInfinite();
  }
}
