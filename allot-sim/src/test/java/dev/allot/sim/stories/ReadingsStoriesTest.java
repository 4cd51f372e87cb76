package dev.allot.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Usage;
import dev.allot.api.Waits;
import dev.allot.gateway.PeerReadings;
import dev.allot.gateway.PoolApi;
import dev.allot.shard.ShardReadings;
import dev.allot.sim.pool.Host;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.sim.world.World;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The figures behind the page and the alert rules, on a pool of 5 peers with 2 slots each. */
class ReadingsTest {
  private static final int SHARDS = 8;

  private final World world = new World(1);
  private final SimulatedPool pool = new SimulatedPool(world);

  @BeforeEach
  void formPool() {
    IntStream.range(0, 5).forEach(_ -> pool.add(new Workload.Group(1, 2, List.of(), "")));
    var leaf = Lanes.Node.of(1);
    var team = new Lanes.Node(1, null, null, null, Map.of("a", leaf));
    pool.form(new Lanes(Map.of("team", team)), SHARDS);
    world.runForMs(10_000);
  }

  @Test
  void waitsAreMergedOverShardsAndLaterForgotten() {
    // Three rounds of 10 tasks start after about 0, 3 and 6 s.
    submit(30, 3_000);
    world.runForMs(15_000);

    assertThat(call(PoolApi::waits).lanes())
        .containsExactly(
            new Waits.Lane("team", 30, 4_096, 8_192), new Waits.Lane("team/a", 30, 4_096, 8_192));
    world.runForMs(600_000);
    assertThat(call(PoolApi::waits).lanes()).isEmpty();
  }

  @Test
  void steadyUseReadsAsSteadyInStepsShorterThanASample() {
    submit(10, 600_000);
    world.runForMs(95_000);

    Usage usage = call((api, reply) -> api.usage(60_000, 20, reply));

    assertThat(usage.lanes().getFirst().receivedMs())
        .hasSize(20)
        .allSatisfy(ms -> assertThat(ms).isCloseTo(10 * 3_000, withinPercentage(5)));
  }

  @Test
  void whatTheAlertsCompareStaysEqualThroughCancelsAndACrash() {
    List<Submission> tasks = submit(100, 4_000);
    for (int second = 0; second < 90; second++) {
      if (second < 30) {
        String id = tasks.get(second).id();
        this.<Task>call((api, reply) -> api.cancel(id, reply));
      } else if (second == 30) {
        pool.retire(pool.host(4));
      }
      world.runForMs(1_000);
      for (ShardReadings shard : shards()) {
        ShardReadings.TaskCounts counts = shard.tasks();
        assertThat(counts.inherited() + counts.accepted())
            .isEqualTo(counts.results() + counts.unfinished());
        assertThat(shard.heldByRemovedMs()).isZero();
      }
    }

    PeerReadings.Pool view = call(PoolApi::readings).pool();
    assertThat(shards())
        .hasSize(SHARDS)
        .allMatch(shard -> shard.serving() && shard.whole() && shard.fencedEpoch() == view.epoch());
    assertThat(sum(shard -> shard.tasks().reclaimed())).isPositive();
    assertThat(sum(shard -> shard.tasks().unfinished())).isZero();
    long spentMs =
        sum(shard -> shard.lanes().stream().mapToLong(ShardReadings.LanePart::spentMs).sum());
    assertThat(spentMs).isPositive().isEqualTo(call(PoolApi::ledger).spentMs());
    assertThat(spentMs + sum(ShardReadings::heldMs)).isEqualTo(view.mintedMs());
  }

  private List<Submission> submit(int count, long sleepMs) {
    List<TaskRequest> tasks =
        IntStream.range(0, count)
            .mapToObj(i -> TaskRequest.sleep("team/a", "k" + i, sleepMs))
            .toList();
    return call((api, reply) -> api.submit(tasks, reply));
  }

  private long sum(ToLongFunction<ShardReadings> figure) {
    return shards().stream().mapToLong(figure).sum();
  }

  private List<ShardReadings> shards() {
    return pool.hosts().stream()
        .flatMap(host -> call(host, PoolApi::readings).shards().stream())
        .toList();
  }

  private <T> T call(BiConsumer<PoolApi, Reply<T>> call) {
    return call(pool.host(0), call);
  }

  private <T> T call(Host host, BiConsumer<PoolApi, Reply<T>> call) {
    List<T> answers = new ArrayList<>();
    host.call(
        call,
        Reply.of(
            answers::add,
            error -> {
              throw new AssertionError(error.message());
            }));
    assertThat(world.runUntil(() -> !answers.isEmpty(), 60_000)).isTrue();
    return answers.getFirst();
  }
}
