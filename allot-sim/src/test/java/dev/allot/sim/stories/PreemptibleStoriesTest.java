package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.ApiError;
import dev.allot.api.Explanation;
import dev.allot.api.Lanes;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Usage;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import dev.allot.workload.format.Workload;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lane batch borrows a pool, mostly of GPUs, and lane web comes back for its three quarters. */
class PreemptibleStoriesTest {
  private static final long GRACE_MS = 5_000;
  private static final long WINDOW_MS = 600_000;

  @ParameterizedTest
  @CsvSource({"stubborn, 2", "stubborn, 1800", "sleep, 30", "obliging, 30"})
  @Tag("sweep")
  void wholeMachinesAreFreeWithinTheGracePeriod(String program, long afterS) {
    Stage stage = stage(lane(1));
    List<String> batch = stage.submit(32, gpu("batch", program, 2_000).preemptible(true).build());
    stage.world.runForMs(afterS * 1000);
    List<String> web = stage.submit(3, wholeMachine(60));
    stage.world.runForMs((program.equals("stubborn") ? GRACE_MS : 0) + 2_000);
    assertThat(stage.states(web)).containsOnly(Task.State.RUNNING);

    stage.world.runForMs(2_100_000);
    assertThat(stage.states(batch)).containsOnly(Task.State.SUCCEEDED);
    assertThat(batch)
        .map(id -> resultOf(stage.task(id)))
        .allSatisfy(result -> assertThat(result.chargedMs()).isBetween(2_000_000L, 2_000_010L))
        .filteredOn(result -> result.evictions() != null)
        .hasSize(24)
        .allMatch(result -> result.attempt() == 2 && Objects.equals(result.evictions(), 1));
  }

  @Test
  void narrowTasksShareOneGracePeriodAndEvictNoMoreThanTheyNeed() {
    Stage stage = stage(lane(1).withPreemptible(true));
    List<String> batch = stage.submit(32, gpu("batch", "stubborn", 600).build());
    stage.world.runForMs(60_000);
    List<String> web = stage.submit(13, gpu("web", "sleep", 60).build());
    stage.world.runForMs(GRACE_MS + 2_000);
    assertThat(stage.states(web)).containsOnly(Task.State.RUNNING);
    stage.world.runForMs(20_000);
    assertThat(stage.states(batch)).filteredOn(Task.State.WAITING::equals).hasSize(13);
    assertThat(stage.runs(_ -> true)).hasSize(32 + 13);
  }

  @Test
  void aPeerThatMissesARoundOfPricesStillKeepsItsRoom() {
    Stage stage = stage(lane(1).withPreemptible(true), peers(12, 8, "gpu"));
    for (int pair = 0; pair < 48; pair++) {
      stage.submit(1, gpu("batch", "stubborn", 600).build());
      stage.submit(1, gpu("batch", "sleep", 600).build());
    }
    stage.world.runForMs(5_000);
    stage.submit(1, wholeMachine(60));
    stage.world.runForMs(2_000);
    Machine cleared = stage.runs(run -> run.toMs() < Long.MAX_VALUE).getFirst().machine();
    cleared.pause();
    stage.world.runForMs(400);
    cleared.resume();
    stage.world.runForMs(20_000);
    assertThat(stage.runs(run -> run.toMs() < Long.MAX_VALUE)).hasSize(8);
    assertThat(stage.runs(_ -> true)).hasSize(96 + 1);
  }

  @Test
  void anExclusiveTaskEvictsTheLaneThatBorrowsAndNotTheYoungestTask() {
    Stage stage = stage(lane(1), peers(3, 4, "gpu"));
    stage.forceLanes(
        Map.of("batch", lane(1).withPreemptible(true), "opt", lane(1), "web", lane(6)));
    stage.submit(2, gpu("batch", "sleep", 100).slots(4).build());
    stage.world.runForMs(4_000);
    List<String> opt = stage.submit(1, gpu("opt", "sleep", 100).slots(4).preemptible(true).build());
    stage.world.runForMs(6_000);
    List<String> web = stage.submit(1, gpu("web", "sleep", 60).exclusive(true).build());
    stage.world.runForMs(2_000);
    assertThat(stage.states(web)).containsOnly(Task.State.RUNNING);
    assertThat(stage.states(opt)).containsOnly(Task.State.RUNNING);
  }

  @Test
  void whyAndUsageShowAnEviction() {
    Stage stage = stage(lane(1).withPreemptible(true));
    List<String> batch = stage.submit(4, gpu("batch", "stubborn", 600).slots(8).build());
    stage.world.runForMs(30_000);
    stage.submit(1, wholeMachine(60));
    stage.world.runForMs(3_000);
    assertThat(batch).filteredOn(id -> why(stage, id).contains("is being evicted")).hasSize(1);
    stage.world.runForMs(20_000);
    assertThat(batch)
        .filteredOn(
            id -> why(stage, id).startsWith("Attempt 1 was evicted to make way for lane web"))
        .hasSize(1);

    stage.world.machines().forEach(Machine::crash);
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(130_000);
    assertThat(usage(stage).getFirst().evictedMs().getFirst()).isBetween(8 * 35_000L, 8 * 37_000L);
  }

  @Test
  void nothingIsEvictedWithoutTheOptIn() {
    assertNothingIsEvicted(stage(lane(1)), gpu("batch", "sleep", 300));
  }

  @Test
  void aTaskThatRunsAtMostOnceIsNeverEvicted() {
    Stage stage = stage(lane(1).withPreemptible(true));
    TaskRequest.Builder once = gpu("batch", "sleep", 300).atMostOnce(true);
    assertNothingIsEvicted(stage, once);
    Stage.assertFails(
        () -> stage.send(List.of(once.preemptible(true).build())), ApiError.Code.INVALID);
  }

  @Test
  void aLaneKeepsItsDueAgainstOneThatAsksForMore() {
    Stage stage = stage(lane(1).withPreemptible(true));
    stage.submit(32, gpu("batch", "sleep", 3_000).build());
    stage.world.runForMs(1_000);
    stage.submit(4, wholeMachine(3_000));
    stage.world.runForMs(WINDOW_MS);
    assertThat(stage.slotsUsed(WINDOW_MS - 5_000, "batch")).isEqualTo(8);
    assertThat(stage.runs(_ -> true)).hasSize(32 + 3);
  }

  @Test
  void aLaneThatHasSpentItsBudgetIsSparedUntilItHasEarnedMore() {
    Stage stage = stage(lane(1).withPreemptible(true));
    stage.submit(32, gpu("batch", "sleep", 30_000).build());
    stage.world.runForMs(60_000);
    stage.submit(1, wholeMachine(1));
    stage.world.runForMs(60_000);
    List<String> second = stage.submit(1, wholeMachine(1));
    stage.world.runForMs(120_000);
    assertThat(why(stage, second.getFirst())).contains("The eviction budget of batch is spent");
    stage.world.runForMs(WINDOW_MS);
    assertThat(stage.states(second)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void noTaskIsEvictedForEverAndNoEvictionUsesARetry() {
    Stage stage = stage(lane(1));
    stage.submit(31, gpu("batch", "sleep", 30_000).build());
    String id =
        stage
            .submit(
                1,
                gpu("batch", "sleep", 99).timeLimitMs(20_000L).retries(1).preemptible(true).build())
            .getFirst();
    for (int round = 0; round < 20; round++) {
      stage.world.runForMs(5_000);
      stage.submit(1, gpu("web", "sleep", 1).build());
    }
    stage.world.runForMs(2 * WINDOW_MS);
    Result result = resultOf(stage.task(id));
    assertThat(result.evictions()).isEqualTo(10);
    assertThat(result.attempt()).isEqualTo(12);
    assertThat(result.chargedMs()).isCloseTo(40_000, withinPercentage(1));
  }

  @Test
  void aLaneThatIsBarelyOverItsDueIsOverdrawnOnlyOnceWaitingHasNotHelped() {
    Stage stage = stage(lane(1).withPreemptible(true));
    stage.submit(32, gpu("batch", "sleep", 30_000).build());
    stage.world.runForMs(WINDOW_MS);
    List<String> web = stage.submit(1, gpu("web", "sleep", 60).build());
    stage.world.runForMs(55_000);
    assertThat(stage.states(web)).containsOnly(Task.State.WAITING);
    stage.world.runForMs(7_000);
    assertThat(stage.states(web)).containsOnly(Task.State.RUNNING);
  }

  @Test
  void aSiblingGetsItsPartOfAFullCap() {
    var group = new Lanes.Node(1, 16, null, null, Map.of("x", lane(1), "y", lane(3)));
    Stage stage = stage(group.withPreemptible(true));
    stage.submit(40, command("batch/x", "compute", 600).build());
    stage.world.runForMs(30_000);
    stage.submit(40, command("batch/y", "compute", 600).build());
    stage.world.runForMs(65_000);
    assertThat(stage.slotsUsed(60_000, "batch/y")).isEqualTo(12);
    assertThat(stage.runs(_ -> true)).hasSize(16 + 12);
  }

  /** A length of 0 stands for the range from 50 ms to 10 minutes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 120, 590})
  @Tag("sweep")
  void aLaneThatFilledThePoolWithSleepingCommandsGetsOnlyItsShare(int seconds) {
    Stage stage = stage(lane(1).withPreemptible(true), peers(3, 24));
    Random random = new Random(1);
    for (String lane : List.of("batch", "web", "web")) {
      stage.submit(
          Stream.generate(
                  () ->
                      command(
                              lane,
                              "sleep",
                              seconds > 0 ? seconds : 0.05 * Math.pow(12_000, random.nextDouble()))
                          .build())
              .limit(1_000)
              .toList());
      stage.world.runForMs(lane.equals("batch") ? 30_000 : 0);
    }
    stage.world.runForMs(WINDOW_MS);
    double batch = heldMs(stage, "batch");
    assertThat(batch / (batch + heldMs(stage, "web"))).isCloseTo(0.25, withinPercentage(5));
  }

  private static void assertNothingIsEvicted(Stage stage, TaskRequest.Builder task) {
    List<String> batch = stage.submit(32, task.build());
    stage.world.runForMs(2_000);
    List<String> web = stage.submit(1, wholeMachine(1));
    stage.world.runForMs(290_000);
    assertThat(stage.states(web)).containsOnly(Task.State.WAITING);
    stage.world.runForMs(10_000);
    assertThat(stage.states(batch)).containsOnly(Task.State.SUCCEEDED);
  }

  /** The slot-time of its commands in the last window, evicted ones included. */
  private static double heldMs(Stage stage, String lane) {
    long toMs = stage.world.nowMs();
    return stage.runs(run -> lane.equals(run.request().lane())).stream()
        .mapToDouble(
            run ->
                Math.max(0, Math.min(toMs, run.toMs()) - Math.max(toMs - WINDOW_MS, run.fromMs())))
        .sum();
  }

  private static List<Usage.Lane> usage(Stage stage) {
    return stage.<Usage>call((api, reply) -> api.usage(WINDOW_MS, 1, reply)).lanes();
  }

  private static String why(Stage stage, String id) {
    return stage.<Explanation>call((api, reply) -> api.why(id, reply)).message();
  }

  private static TaskRequest wholeMachine(double seconds) {
    return gpu("web", "sleep", seconds).slots(8).build();
  }

  private static TaskRequest.Builder gpu(String lane, String program, double seconds) {
    return command(lane, program, seconds).needs(List.of("gpu"));
  }

  private static TaskRequest.Builder command(String lane, String program, double seconds) {
    return TaskRequest.builder(lane)
        .command(List.of(program, Double.toString(seconds)))
        .graceMs(GRACE_MS);
  }

  private static Stage stage(Lanes.Node batch) {
    return stage(batch, peers(4, 8, "gpu"));
  }

  private static Stage stage(Lanes.Node batch, Workload.Group peers) {
    return new Stage(
        new SimulatedPool(new World(1)), 4, Map.of("batch", batch, "web", lane(3)), _ -> {}, peers);
  }
}
