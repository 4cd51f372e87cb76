package dev.allot.scheduler.decider;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.scheduler.Ring;
import dev.allot.task.Obstacle;
import dev.allot.task.Shape;
import dev.allot.view.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A view may arrive between a queue's count and its next tick. */
class StandbyTest {
  private static final Shape WIDE = new Shape(3, List.of("gpu"), 0, false, Map.of(), null);

  @Test
  void peersAreKeptForTasksThatFoundNoRoom() {
    assertThat(keptAfterTickOn(ringOfOne(4))).isPositive();
  }

  @Test
  void noneIsKeptIfTheLastPeerHasJustLeft() {
    assertThat(keptAfterTickOn(new Ring())).isZero();
  }

  @Test
  void noneIsKeptIfAPeerThatIsTooSmallHasJustTakenItsPlace() {
    assertThat(keptAfterTickOn(ringOfOne(2))).isZero();
  }

  private static long keptAfterTickOn(Ring next) {
    ShapeQueue queue = new ShapeQueue(WIDE, ringOfOne(4).fit(WIDE));
    queue.tasks = 1;
    queue.claimed = WIDE.slots();
    queue.search.failed(List.of(), Obstacle.MEMORY, 0);
    queue.standby.tick(queue, next, 1000, 1000);
    return queue.standby.tasks(100);
  }

  private static Ring ringOfOne(int slots) {
    var peer =
        new Member(
            new PeerId(1), new Address("m", 1), 1, slots, List.of("gpu"), "", Member.State.UP);
    return Ring.of(List.of(peer));
  }
}
