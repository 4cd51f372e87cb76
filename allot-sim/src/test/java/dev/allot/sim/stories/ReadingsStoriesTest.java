package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.api.Usage;
import dev.allot.api.Waits;
import dev.allot.gateway.PeerReadings;
import dev.allot.gateway.PoolApi;
import dev.allot.shard.ShardReadings;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** The figures behind the page and the alert rules, on a pool of 5 peers with 2 slots each. */
class ReadingsStoriesTest {
  private static final int SHARDS = 8;
  private static final Map<String, Lanes.Node> LANES =
      Map.of("team", Lanes.Node.group(1, Map.of("a", Stage.lane(1))));

  private final Stage stage = new Stage(SHARDS, LANES, Stage.peers(5, 2));

  @Test
  void waitsAreMergedOverShardsAndLaterForgotten() {
    // Three rounds of 10 tasks start after about 0, 3 and 6 s.
    submit(30, 3_000);
    stage.world.runForMs(15_000);

    assertThat(stage.call(PoolApi::waits).lanes())
        .containsExactly(
            new Waits.Lane("team", 30, 4_096, 8_192), new Waits.Lane("team/a", 30, 4_096, 8_192));
    stage.world.runForMs(600_000);
    assertThat(stage.call(PoolApi::waits).lanes()).isEmpty();
  }

  @Test
  void steadyUseReadsAsSteadyInStepsShorterThanASample() {
    submit(10, 600_000);
    stage.world.runForMs(95_000);

    Usage usage = stage.call((api, reply) -> api.usage(60_000, 20, reply));

    assertThat(usage.lanes().getFirst().receivedMs())
        .hasSize(20)
        .allSatisfy(ms -> assertThat(ms).isCloseTo(10 * 3_000, withinPercentage(5)));
  }

  @Test
  void whatTheAlertsCompareStaysEqualThroughCancelsAndACrash() {
    List<String> ids = submit(100, 4_000);
    for (int second = 0; second < 90; second++) {
      if (second < 30) {
        String id = ids.get(second);
        stage.<Task>call((api, reply) -> api.cancel(id, reply));
      } else if (second == 30) {
        stage.pool.retire(stage.pool.host(4));
      }
      stage.world.runForMs(1_000);
      for (ShardReadings shard : shards()) {
        ShardReadings.TaskCounts counts = shard.tasks();
        assertThat(counts.inherited() + counts.accepted())
            .isEqualTo(counts.results() + counts.unfinished());
        assertThat(shard.heldByRemovedMs()).isZero();
      }
    }

    PeerReadings.Pool view = stage.call(PoolApi::readings).pool();
    assertThat(shards())
        .hasSize(SHARDS)
        .allMatch(shard -> shard.serving() && shard.whole() && shard.fencedEpoch() == view.epoch());
    assertThat(sum(shard -> shard.tasks().reclaimed())).isPositive();
    assertThat(sum(shard -> shard.tasks().unfinished())).isZero();
    long spentMs =
        sum(shard -> shard.lanes().stream().mapToLong(ShardReadings.LanePart::spentMs).sum());
    assertThat(spentMs).isPositive().isEqualTo(stage.call(PoolApi::ledger).spentMs());
    assertThat(spentMs + sum(ShardReadings::heldMs)).isEqualTo(view.mintedMs());
  }

  private List<String> submit(int count, long sleepMs) {
    return stage.submit(count, Stage.sleep("team/a", sleepMs));
  }

  private long sum(ToLongFunction<ShardReadings> figure) {
    return shards().stream().mapToLong(figure).sum();
  }

  private List<ShardReadings> shards() {
    return stage.pool.hosts().stream()
        .flatMap(host -> stage.call(host, PoolApi::readings).shards().stream())
        .toList();
  }
}
