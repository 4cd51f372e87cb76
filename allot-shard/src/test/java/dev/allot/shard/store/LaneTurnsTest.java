package dev.allot.shard.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.lane.LaneTree;
import dev.allot.shard.MemoryLog;
import dev.allot.testkit.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LaneTurnsTest {
  private final LaneTree lanes =
      LaneTree.of(new Lanes(Map.of("a", Lanes.Node.of(1), "b", Lanes.Node.of(1))), 1);
  private final int a = requireNonNull(lanes.open("a")).id();
  private final int b = requireNonNull(lanes.open("b")).id();
  private final ManualLoop loop = new ManualLoop();
  private final List<String> logged = new ArrayList<>();
  private final List<String> done = new ArrayList<>();
  private final ShardCosts costs = new ShardCosts(loop, () -> lanes, logged::add);
  private final LaneTurns turns =
      new LaneTurns(3, new ShardBatch(new MemoryLog(), () -> {}), costs, loop);

  @Test
  void neitherAnotherLaneNorACancelWaitsForALanesLine() {
    for (int i = 0; i < 100; i++) {
      turns.take(a, "letters", () -> done.add("letter"));
    }
    turns.take(b, "letters", () -> done.add("other"));
    turns.takeFirst(a, "a cancel", () -> done.add("cancel"));
    loop.runForMs(10);

    assertThat(done).hasSize(102).startsWith("cancel", "other");
  }

  @Test
  void aLaneWhoseStepsAreLongIsNamedAndRestsButCanBeCancelled() {
    for (int i = 0; i < 5; i++) {
      turns.meter(
          a,
          "letters",
          () -> {
            loop.spendCpuMs(200);
            loop.stallMs(200);
          });
    }
    turns.take(a, "letters", () -> done.add("letter"));
    turns.take(b, "letters", () -> done.add("other"));
    turns.takeFirst(a, "a cancel", () -> done.add("cancel"));
    loop.runForMs(1_900);

    assertThat(done).containsExactlyInAnyOrder("cancel", "other");
    assertThat(costs.troubles()).singleElement().asString().contains("shard 3", "lane a", "200 ms");
    assertThat(logged).hasSize(1);
    loop.runForMs(60_000);
    assertThat(done).endsWith("letter");
    assertThat(costs.troubles()).isEmpty();
  }

  @Test
  void aStallOfTheMachineIsNotBlamedOnALane() {
    turns.meter(a, "letters", () -> loop.stallMs(5_000));

    assertThat(costs.troubles()).isEmpty();
  }
}
