package dev.allot.sim.crowd;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class CrowdedStartTest {
  @Test
  @Tag("sweep")
  void aCrowdThatStartsAtTenPeersACoreLosesNobody() {
    CrowdedStart.Outcome outcome = CrowdedStart.run(3, 400, 10, 90_000);

    assertThat(outcome.removed()).isZero();
    assertThat(outcome.allMembersMs()).isLessThan(120_000);
    assertThat(outcome.epochs()).isLessThan(150);
  }
}
