package dev.allot.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.env.Scope;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BulkWorkTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<String> events = new ArrayList<>();

  private void work(String owner, double weight, int steps, long stepMs) {
    for (int i = 0; i < steps; i++) {
      loop.inBulk(
          owner,
          weight,
          () -> {
            loop.stallMs(stepMs);
            events.add(owner);
          });
    }
  }

  private long stepsOf(String owner, int amongFirst) {
    return events.stream().limit(amongFirst).filter(owner::equals).count();
  }

  @Test
  void otherWorkWaitsForOneStepHoweverManyOwnersHaveSome() {
    for (int owner = 0; owner < 60; owner++) {
      work("team" + owner, 1, 10, 1);
    }
    loop.afterMs(5, () -> events.add("heartbeat"));

    loop.runForMs(1_000);

    assertThat(events).hasSize(601);
    assertThat(events.indexOf("heartbeat")).isBetween(5, 6);
  }

  @Test
  void ownersShareTimeByWeightWhateverTheirStepsTake() {
    work("short", 1, 1_000, 1);
    work("long", 1, 1_000, 4);
    work("heavy", 3, 1_000, 1);

    loop.runForMs(10_000);

    assertThat(stepsOf("short", 850)).isCloseTo(200, withinPercentage(2));
    assertThat(stepsOf("long", 850)).isCloseTo(50, withinPercentage(4));
    assertThat(stepsOf("heavy", 850)).isCloseTo(600, withinPercentage(2));
  }

  @Test
  void aNewOwnerGoesAheadOfAnothersBacklog() {
    work("flood", 1, 100, 1);
    loop.afterMs(10, () -> work("quiet", 1, 1, 1));

    loop.runForMs(1_000);

    assertThat(events.indexOf("quiet")).isBetween(10, 12);
  }

  @Test
  void anOwnersStepsRunInOrderAndNotAfterTheirScopeHasClosed() {
    Scope scope = new Scope(loop);
    scope.inBulk("a", () -> events.add("first"));
    scope.inBulk("a", () -> events.add("second"));
    scope.inBulk("a", scope::close);
    scope.inBulk("a", () -> events.add("late"));
    assertThat(events).isEmpty();

    loop.runForMs(1);

    assertThat(events).containsExactly("first", "second");
  }
}
