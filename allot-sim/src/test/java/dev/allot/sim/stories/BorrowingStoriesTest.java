package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Explanation;
import dev.allot.api.Lanes;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Usage;
import dev.allot.gateway.PoolApi;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Taking borrowed slots back, as the two teams see it. */
class BorrowingStoriesTest {
  private static final Map<String, Lanes.Node> LANES = Map.of("batch", lane(1), "web", lane(3));

  @Test
  void aWakingTeamGetsItsShareAtOnceAndTheBorrowerLosesNothing() {
    Stage stage = new Stage(8, LANES, peers(5, 8));
    List<String> batch = stage.submit(40, sleep("batch", 100_000));
    stage.world.runForMs(5_000);

    stage.submit(300, sleep("web", 3_000));
    stage.world.runForMs(20_000);
    assertThat(stage.slotsUsed(20_000, "web")).isCloseTo(30, withinPercentage(5));
    assertThat(batch).map(stage::task).allMatch(task -> task.speed() >= 0.1 && task.speed() < 0.7);
    assertThat(stage.<Explanation>call((api, reply) -> api.why(batch.getFirst(), reply)).message())
        .containsPattern("slowed to \\d+% of its slots for web");

    stage.world.runForMs(130_000);
    assertThat(stage.runs(_ -> true)).hasSize(340);
    assertThat(batch).map(id -> resultOf(stage.task(id)).chargedMs()).containsOnly(100_000L);
    assertThat(batch)
        .map(id -> resultOf(stage.task(id)))
        .allMatch(result -> result.suspendedMs() == 0 && result.slowedMs() > 20_000)
        .allMatch(result -> result.slowedFor().equals(List.of("web")));
  }

  @Test
  void borrowersWhoseClaimsWereSlowToCommitCanBeSlowedAtOnce() {
    Stage stage = new Stage(8, LANES, peers(3, 4));
    stage.pool.hosts().forEach(host -> host.machine().disk().setSyncDelayMs(1_200));
    stage.submit(12, sleep("batch", 600_000));
    stage.pool.hosts().forEach(host -> host.machine().disk().setSyncDelayMs(0));
    stage.world.runUntil(() -> stage.running().size() == 12, 10_000);
    stage.world.runForMs(700);

    stage.submit(9, sleep("web", 600_000));
    stage.world.runForMs(300);

    assertThat(stage.slotsUsed(100, "web")).isCloseTo(9, withinPercentage(1));
  }

  @Test
  void aTimeLimitLeavesOutOnlyTheTimeThatATaskWasKeptFromACpu() {
    Stage stage = new Stage(1, LANES, peers(3, 4));
    TaskRequest.Builder limited = TaskRequest.builder("batch").timeLimitMs(11_000L);
    List<String> computing = stage.submit(6, limited.command(List.of("compute", "10")).build());
    List<String> waiting = stage.submit(6, limited.command(List.of("sleep", "12")).build());
    stage.world.runForMs(2_000);
    stage.submit(9, sleep("web", 600_000));
    stage.world.runForMs(60_000);

    assertThat(computing)
        .map(id -> resultOf(stage.task(id)))
        .allMatch(result -> result.exitCode() == 0)
        .allMatch(result -> result.finishedAtMs() - result.startedAtMs() > 15_000);
    assertThat(waiting)
        .map(id -> resultOf(stage.task(id)))
        .allMatch(result -> result.exitCode() == 124 && result.slowedMs() > 8_000);
  }

  @Test
  void aSlowedTaskThatIsCancelledPaysOnlyForWhatItWasGiven() {
    Stage stage = new Stage(1, LANES, peers(3, 4));
    List<String> batch = stage.submit(12, sleep("batch", 600_000));
    stage.world.runForMs(5_000);
    stage.submit(9, sleep("web", 600_000));
    stage.world.runForMs(10_000);
    String id = batch.getFirst();
    Result result = resultOf(stage.call((api, reply) -> api.cancel(id, reply)));

    assertThat(result.chargedMs()).isBetween(7_400L, 7_600L);
    assertThat(result.slowedMs()).isBetween(9_900L, 10_100L);
    assertThat(result.meanSpeed()).isCloseTo(0.5, withinPercentage(2));
  }

  @Test
  void lendersLeaveALoneBorrowerASlotWhileOtherPeersHaveRoom() {
    Stage stage = new Stage(8, LANES, peers(3, 4));
    List<String> batch = stage.submit(4, sleep("batch", 600_000));

    for (int round = 0; round < 30; round++) {
      stage.world.runForMs(5_000);
      stage.submit(9, sleep("web", 2_000));
      stage.world.runForMs(1_500);

      assertThat(batch).map(stage::task).allMatch(task -> task.speed() >= 0.1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 80, 140, 200, 260, 320})
  void lendersThatWakeJustAfterTheBorrowerWaitOnlyForGossip(int laterMs) {
    Stage stage = new Stage(8, LANES, peers(3, 4));
    stage.submit(12, sleep("batch", 600_000));
    stage.world.runForMs(laterMs);

    stage.submit(9, sleep("web", 600_000));
    stage.world.runForMs(800);

    assertThat(stage.running()).filteredOn(task -> "web".equals(task.lane())).hasSize(9);
  }

  @Test
  void aClaimThatIsCancelledBeforeItStartsPaysNothing() {
    Stage stage = new Stage(1, LANES, peers(4, 4), peers(1, 4, "far"));
    stage.world.machines().forEach(machine -> machine.disk().setSyncDelayMs(50));
    // Such a task must ask for its allowance, so the cancel finds it at its worker, unstarted.
    TaskRequest once = sleep("batch", 1_000, 0, 1, "far").toBuilder().atMostOnce(true).build();
    stage.world.afterMs(25, stage.pool.host(4).machine()::pause);
    stage.world.afterMs(200, stage.pool.host(4).machine()::resume);
    String id = stage.submit(1, once).getFirst();
    stage.world.runForMs(60);
    assertThat(stage.task(id).state()).as("claimed").isEqualTo(Task.State.RUNNING);

    assertCancelIsFree(stage, id);
  }

  @Test
  void aTaskThatIsCancelledWhileItWaitsForRoomPaysNothing() {
    Stage stage = new Stage(1, LANES, peers(3, 4));
    stage.submit(12, pinned("web", 600_000));
    String wide = stage.submit(1, pinned("batch", 1_000).toBuilder().slots(4).build()).getFirst();
    stage.world.runForMs(20_000);

    assertCancelIsFree(stage, wide);
  }

  private static void assertCancelIsFree(Stage stage, String id) {
    long askedAtMs = stage.world.nowMs();
    Task cancelled = stage.call((api, reply) -> api.cancel(id, reply));

    assertThat(stage.world.nowMs() - askedAtMs).isLessThan(500);
    assertThat(stage.runs(run -> run.id().equals(id))).isEmpty();
    assertThat(cancelled.state()).isEqualTo(Task.State.CANCELLED);
    assertThat(cancelled.attempts()).isZero();
    assertThat(resultOf(cancelled).startedAtMs()).isNull();
    assertThat(stage.call(PoolApi::ledger).spentMs()).isZero();
  }

  @Test
  void tasksThatMayNotBeSuspendedFillTheirLanesSureShareAndNoMore() {
    Stage stage = new Stage(8, LANES, peers(3, 4));
    stage.submit(12, pinned("batch", 10_000));
    stage.world.runForMs(100);
    assertThat(stage.running()).hasSize(3);

    for (int look = 0; look < 200; look++) {
      stage.world.runForMs(250);
      assertThat(stage.running()).hasSizeLessThanOrEqualTo(3);
    }

    assertThat(stage.jobs("pinned").getFirst().succeeded()).isEqualTo(12);
  }

  @Test
  void tasksThatMayNotBeSuspendedFindTheLastBorrowedSlotsOfTheirSureShare() {
    Stage stage = new Stage(8, LANES, peers(3, 4));
    stage.submit(12, sleep("batch", 3_600_000));

    for (int round = 0; round < 40; round++) {
      stage.world.runForMs(30_000);
      stage.submit(9, pinned("web", 6_000));
      stage.world.runForMs(250);

      assertThat(stage.running()).filteredOn(task -> "web".equals(task.lane())).hasSize(9);
    }
  }

  @Test
  void aTaskWhoseMemoryTakesMoreSlotsThanItsCapWaitsAndSaysSo() {
    Stage stage = new Stage(1, Map.of("a", new Lanes.Node(1, 2, null, null, null)), peers(3, 4));
    String fits = stage.submit(1, sleep("a", 1_000).toBuilder().memoryMb(8_192).build()).getFirst();
    String not = stage.submit(1, sleep("a", 1_000).toBuilder().memoryMb(8_193).build()).getFirst();
    stage.world.runForMs(10_000);

    assertThat(resultOf(stage.task(fits)).chargedMs()).isEqualTo(2_000);
    assertThat(stage.why(not)).isEqualTo(Explanation.Cause.CAPPED);
  }

  @Test
  void steadyLanesOfWideTasksThatLeaveSlotsOverSeldomSuspendEachOther() {
    Stage stage = new Stage(8, LANES, peers(12, 8));
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      ids.addAll(stage.submit(3, sleep("batch", 5_000 + 300 * i, 0, 3)));
      ids.addAll(stage.submit(9, sleep("web", 17_000 - 300 * i, 0, 3)));
    }
    stage.world.runForMs(300_000);

    assertThat(ids.subList(80, 400))
        .filteredOn(id -> !Long.valueOf(0).equals(resultOf(stage.task(id)).suspendedMs()))
        .hasSizeLessThan(7);
  }

  @Test
  void aPeerThatHasDiedIsSentNoClaimHoweverManyLanesWake() {
    Map<String, Lanes.Node> lanes = new HashMap<>();
    IntStream.range(0, 500).forEach(i -> lanes.put("l" + i, lane(1)));
    Stage stage = new Stage(2, lanes, peers(10, 8));
    stage.plainWorkers().getLast().machine().powerOff();

    List<String> ids =
        stage.submit(lanes.keySet().stream().map(lane -> sleep(lane, 100).withKey("k")).toList());
    stage.world.runForMs(40_000);

    assertThat(ids).allMatch(id -> resultOf(stage.task(id)).attempt() == 1);
  }

  @Test
  void aTaskThatNoPeerFitsIsDueNothing() {
    Stage stage = new Stage(1, LANES, peers(3, 4));
    stage.submit(1, sleep("web", 1_000, 0, 999));
    stage.world.runForMs(30_000);

    Usage usage = stage.call((api, reply) -> api.usage(30_000, 1, reply));

    assertThat(usage.lanes()).flatMap(Usage.Lane::dueMs).allMatch(ms -> ms == 0);
  }

  private static TaskRequest pinned(String lane, long sleepMs) {
    return sleep(lane, sleepMs).toBuilder().suspend(false).job("pinned").build();
  }
}
