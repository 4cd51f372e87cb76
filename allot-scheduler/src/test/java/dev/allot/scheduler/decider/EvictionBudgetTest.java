package dev.allot.scheduler.decider;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.meter.EvictionMeter;
import java.util.List;
import org.junit.jupiter.api.Test;

class EvictionBudgetTest {
  /** Otherwise two peers would be cleared one after the other, when claims are slow. */
  @Test
  void timeInTransitDoesNotShieldALane() {
    var leaving = new EvictionMeter.Reading(0, 4, List.of());
    LaneTally tally = new LaneTally();
    tally.post(
        new PeerId(1),
        new PartReport(
            0, 1, 1, 0, List.of(), 9, 0, 0, -1, false, false, 0, 0, 0, 0, 0, List.of(), leaving,
            null),
        0);
    tally.claimed = 12;
    tally.held = 9;
    tally.served = 9;

    assertThat(new EvictionBudget().report(tally, 4, 0)).extracting("serving").isEqualTo(8f);
  }
}
