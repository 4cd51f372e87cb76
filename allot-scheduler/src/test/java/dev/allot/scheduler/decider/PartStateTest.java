package dev.allot.scheduler.decider;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PartStateTest {
  private static final long TASKS = 500_000;

  /** Walking the earlier grants at each further one would take an hour. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anyNumberOfGrantsCountUntilTheyAreObeyedOrLapse() {
    PartState part = new PartState(PeerId.ANY, report(1, 0), 0);
    var grant =
        new PartOrder.Grant(
            Shape.PLAIN, PeerId.ANY, 1, 0, Urgency.PAYS, new Standing(1, false, false), null);
    for (long sent = 1; sent <= TASKS; sent++) {
      part.sent(new PartOrder(0, 1, sent, null, 10, 0, grant), 0);
      assertThat(part.tasks(Shape.PLAIN)).isEqualTo(TASKS - sent);
    }
    assertThat(part.lagMs(0)).isEqualTo(10.0 * TASKS);

    part.post(PeerId.ANY, report(2, TASKS - 3), 0);
    assertThat(part.tasks(Shape.PLAIN)).isZero();
    assertThat(part.heldSlots()).isEqualTo((double) TASKS);
    assertThat(part.lagMs(0)).isEqualTo(30);

    part.lapse(2_000);
    assertThat(part.tasks(Shape.PLAIN)).isEqualTo(3);
    assertThat(part.heldSlots()).isEqualTo(TASKS - 3.0);
    assertThat(part.lagMs(0)).isZero();
  }

  private static PartReport report(long serial, long obeyed) {
    var plain =
        new PartReport.OfShape(Shape.PLAIN, obeyed, (float) obeyed, TASKS - obeyed, 0, 0, 0, null);
    return new PartReport(
        0,
        1,
        serial,
        obeyed,
        List.of(plain),
        0,
        0,
        0,
        0,
        false,
        false,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        null,
        null);
  }
}
