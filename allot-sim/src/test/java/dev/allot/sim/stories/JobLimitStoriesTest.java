package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jobs that may run only so many tasks at once. */
class JobLimitStoriesTest {
  private final Stage stage = new Stage(8, Map.of("a", lane(1), "b", lane(1)), peers(8, 8));

  @ParameterizedTest
  @CsvSource({
    "1, 40, 1000",
    "1, 400, 100",
    "3, 60, 1000",
    "20, 20, 5000",
    "20, 1000, 500",
    "5, 20, 30000"
  })
  void theLimitIsReachedToTheLastTasksAndNeverPassed(int limit, int tasks, long sleepMs) {
    long sentAtMs = stage.world.nowMs();
    stage.submit(tasks, limited(limit, sleepMs).build());
    long idealMs = Math.ceilDiv(tasks, limit) * sleepMs;
    stage.world.runForMs(2 * idealMs);

    assertThat(stage.jobs("j")).map(Job::succeeded).containsExactly((long) tasks);
    assertThat(mostAtOnce()).isEqualTo(limit);
    long tookMs = runs().stream().mapToLong(Stage.Run::toMs).max().orElseThrow() - sentAtMs;
    // Each start takes a commit.
    assertThat(tookMs).isLessThan(idealMs + 100 + 25L * Math.ceilDiv(tasks, limit));
  }

  /** In one of seven, a shard gives a permit up while the answer with another is on its way. */
  @Test
  @Tag("sweep")
  void noPermitIdlesForARound() {
    for (int seed = 1; seed <= 40; seed++) {
      Stage pool = new Stage(new World(seed), 8, Map.of("a", lane(1)), _ -> {}, peers(8, 8));
      pool.submit(60, limited(3, 1_000).build());
      pool.world.runForMs(20_600);

      assertThat(pool.jobs("j")).as("seed %d", seed).map(Job::succeeded).containsExactly(60L);
    }
  }

  @Test
  void itHoldsWhileEachOwnerCrashesInTurn() {
    stage.submit(300, limited(3, 2_000).build());
    for (SimulatedHost host : stage.pool.hosts()) {
      stage.world.runForMs(7_000);
      host.machine().crash();
      stage.world.runForMs(8_000);
      stage.pool.start(host);
    }
    stage.world.runForMs(150_000);

    assertThat(stage.jobs("j")).map(Job::succeeded).containsExactly(300L);
    assertThat(mostAtOnce()).isEqualTo(3);
  }

  @Test
  void tasksThatCannotStartDoNotKeepThePermitFromThoseThatCan() {
    String stuck = stage.submit(1, limited(1, 10).needs(List.of("gpu")).build()).getFirst();
    stage.world.runForMs(1_000);
    stage.submit(40, limited(1, 10).build());
    stage.world.runForMs(15_000);

    assertThat(stage.jobs("j")).map(Job::succeeded).containsExactly(40L);
    assertThat(stage.why(stuck)).isEqualTo(Explanation.Cause.NO_ELIGIBLE_PEER);
  }

  @Test
  void heldTasksSayWhyAndTakeNoShare() {
    List<String> ids = stage.submit(1_000, limited(4, 600_000).build());
    stage.submit(5_000, Stage.sleep("b", 1_000));
    stage.world.runForMs(30_000);

    assertThat(stage.why(ids.getLast())).isEqualTo(Explanation.Cause.JOB_LIMIT);
    assertThat(stage.slotsUsed(20_000, "a")).isEqualTo(4);
    assertThat(stage.slotsUsed(20_000, "b")).isGreaterThan(58.5);
    assertThat(stage.call(PoolApi::status).lanes())
        .filteredOn(lane -> lane.lane().equals("a"))
        .singleElement()
        .satisfies(lane -> assertThat(lane.due()).isLessThan(5));
  }

  @Test
  void aLimitedJobGetsItsLimitInAFullPool() {
    stage.submit(500, Stage.sleep("b", 600_000));
    stage.world.runForMs(5_000);
    stage.submit(2_000, limited(10, 1_000).build());
    stage.world.runForMs(65_000);

    assertThat(stage.slotsUsed(60_000, "a")).isBetween(9.5, 10.0);
  }

  private static TaskRequest.Builder limited(int limit, long sleepMs) {
    return TaskRequest.builder("a").job("j").maxRunning(limit).sleepMs(sleepMs);
  }

  /** Leaves out those that a crash cut short, which have no end. */
  private List<Stage.Run> runs() {
    return stage.runs(run -> run.toMs() < Long.MAX_VALUE);
  }

  private long mostAtOnce() {
    List<Stage.Run> runs = runs();
    return runs.stream()
        .mapToLong(
            one ->
                runs.stream()
                    .filter(run -> run.fromMs() <= one.fromMs() && one.fromMs() < run.toMs())
                    .count())
        .max()
        .orElseThrow();
  }
}
