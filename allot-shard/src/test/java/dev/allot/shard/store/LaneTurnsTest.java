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
  private final MemoryLog log = new MemoryLog();
  private final ShardBatch batch = new ShardBatch(log, () -> {});
  private final LaneTurns turns = new LaneTurns(3, batch, costs, loop);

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
  void aLaneSkipsTheLineOnlySoOftenInASecond() {
    for (int i = 0; i < 2 * LaneTurns.STEPS_AT_ONCE; i++) {
      turns.tryNow(a, "requests", () -> done.add("request"));
    }

    assertThat(done).hasSize(LaneTurns.STEPS_AT_ONCE);
    assertThat(turns.tryNow(b, "requests", () -> {})).isTrue();
    loop.runForMs(1_000);
    assertThat(turns.tryNow(a, "requests", () -> {})).isTrue();
  }

  @Test
  void longStepsSkipTheLineForOnlyAFewMilliseconds() {
    for (int i = 0; i < LaneTurns.STEPS_AT_ONCE; i++) {
      turns.tryNow(a, "requests", () -> loop.stallMs(3));
    }

    assertThat(loop.nowMs()).isBetween(3L, 25L);
  }

  @Test
  void aLaneWhoseStepsAreLongIsNamedForAMinute() {
    for (int i = 0; i < 5; i++) {
      turns.meter(
          a,
          "letters",
          () -> {
            loop.spendCpuMs(200);
            loop.stallMs(200);
          });
    }

    assertThat(costs.troubles()).singleElement().asString().contains("shard 3", "lane a", "200 ms");
    assertThat(logged).hasSize(1);
    loop.runForMs(60_000);
    assertThat(costs.troubles()).isEmpty();
  }

  @Test
  void aLaneThatWritesMuchWaitsForCommitsAndAnotherDoesNot() {
    for (int i = 0; i < 10; i++) {
      byte[] key = RowKeys.results(i);
      turns.take(a, "letters", () -> batch.insert(key, new byte[300 << 10]));
    }
    turns.take(a, "letters", () -> done.add("last"));
    loop.runForMs(10);
    turns.take(b, "letters", () -> done.add("other"));
    loop.runForMs(10);
    assertThat(done).containsExactly("other");

    for (int i = 0; i < 10; i++) {
      batch.append();
      log.commit();
      loop.runForMs(10);
    }
    assertThat(done).endsWith("last");
    assertThat(log.largestBatchBytes).isLessThan(400 << 10);
  }

  @Test
  void aStallOfTheMachineIsNotBlamedOnALane() {
    turns.meter(a, "letters", () -> loop.stallMs(5_000));

    assertThat(costs.troubles()).isEmpty();
  }
}
