package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.api.PoolStatus;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Usage;
import dev.allot.gateway.PoolApi;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commands that wait lose nothing by being slowed. Charges and shares go by their progress. */
class WaitingCommandsStoriesTest {
  private static final long WINDOW_MS = 600_000;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(strings = {"sleep", "compute"})
  void aSlowedCommandPaysForWhatItDid(String program) {
    Stage stage = new Stage(1, Map.of("batch", lane(1), "web", lane(3)), peers(3, 4));
    List<String> batch = stage.submit(12, command("batch", program, 60, 1));
    stage.world.runForMs(2_000);
    stage.submit(9, sleep("web", 600_000));
    stage.world.runForMs(300_000);

    assertThat(batch.stream().map(id -> resultOf(stage.task(id))))
        .anyMatch(result -> result.slowedMs() != null)
        .allSatisfy(
            result -> assertThat(result.chargedMs()).isCloseTo(60_000, withinPercentage(1)));
  }

  @ParameterizedTest
  @CsvSource({"0.05, 8, 120", "1, 8, 600", "20, 8, 1200", "20, 1, 600"})
  @Tag("sweep")
  void aLightLaneOfCommandsThatWaitGetsOnlyItsShare(double seconds, int slots, int windowS) {
    Stage stage = new Stage(4, Map.of("heavy", lane(9), "light", lane(1)), peers(5, 8));
    submit(stage, 14 * windowS + 1_000, "heavy", 1, () -> random.nextDouble(1, 7));
    stage.world.runForMs(2_000);
    submit(stage, (int) (30 * windowS / seconds / slots), "light", slots, () -> seconds);
    stage.world.runForMs(15_000 + windowS * 1000L);

    assertThat(part(stage, "light", "heavy", windowS * 1000L)).isCloseTo(0.1, withinPercentage(5));
    Usage.Lane heavy = usage(stage, 100_000).getFirst();
    assertThat(heavy.receivedMs().getFirst())
        .isCloseTo(heavy.dueMs().getFirst(), withinPercentage(3));
  }

  @Test
  @Tag("sweep")
  void aLightLaneOfWideAndLongCommandsThatWaitGetsOnlyItsShare() {
    aLightLaneOfCommandsThatWaitGetsOnlyItsShare(60, 8, 2400);
  }

  @Test
  void aLaneThatCameFirstGainsOnlyByTheCommandsThatItHadBegun() {
    Stage stage = batchThenWeb();
    long wokeAtMs = stage.world.nowMicros() / 1000;
    stage.world.runForMs(60_000);

    assertThat(slotsHeld(stage, "batch", 1)).isGreaterThan(18);
    assertThat(stage.runs(run -> "batch".equals(run.request().lane())))
        .allMatch(run -> run.fromMs() < wokeAtMs + 1_000);
    assertThat(slotsHeld(stage, "web", 60_000)).as("of 72, and due 54").isGreaterThan(66);

    stage.world.runForMs(120_000 + WINDOW_MS);
    assertThat(part(stage, "batch", "web", WINDOW_MS)).isCloseTo(0.25, withinPercentage(5));
  }

  @Test
  void aLaneThatCameFirstTakesNoSlotsFromALenderInTheFirstTenMinutes() {
    Stage stage = batchThenWeb();
    stage.world.runForMs(WINDOW_MS);

    assertThat(slotsHeld(stage, "web", WINDOW_MS)).as("due 54").isGreaterThan(0.95 * 54);
  }

  /** It keeps every slot, beside as many tasks of the other lane, and so gets half. */
  @Test
  void aLaneThatCameFirstWithLongSleepsStartsNoMoreAndCostsTheLenderNothing() {
    Stage stage = new Stage(4, Map.of("batch", lane(1), "web", lane(3)), peers(3, 4));
    stage.submit(40, command("batch", "sleep", 590, 1));
    stage.world.runForMs(2_000);
    stage.submit(800, command("web", "sleep", 10, 1));
    stage.world.runForMs(580_000);

    assertThat(stage.runs(run -> "batch".equals(run.request().lane()))).hasSize(12);
    assertThat(slotsHeld(stage, "web", 580_000)).as("due 9").isGreaterThan(0.95 * 9);
  }

  @Test
  @ExpectedToFail(
      value = "shares-4: nothing holds back commands that have begun to sleep",
      withExceptions = AssertionError.class)
  void aLaneThatCameFirstGetsOnlyItsShareOfTheFirstTenMinutes() {
    Stage stage = batchThenWeb();
    stage.world.runForMs(WINDOW_MS);

    assertThat(part(stage, "batch", "web", WINDOW_MS)).isCloseTo(0.25, withinPercentage(5));
  }

  @Test
  @ExpectedToFail(
      value = "shares-4: nothing holds back commands that have begun to sleep",
      withExceptions = AssertionError.class)
  void aLaneThatCameFirstWithLongSleepsGetsOnlyItsShare() {
    Stage stage = new Stage(4, Map.of("batch", lane(1), "web", lane(3)), peers(3, 4));
    stage.submit(40, command("batch", "sleep", 590, 1));
    stage.world.runForMs(2_000);
    stage.submit(800, command("web", "sleep", 10, 1));
    stage.world.runForMs(WINDOW_MS);

    assertThat(part(stage, "batch", "web", WINDOW_MS)).isCloseTo(0.25, withinPercentage(5));
  }

  /** The first lane's sleeps raise the others' dues, and nobody gains by evicting those. */
  @Test
  void aPreemptibleLaneLosesNoWorkWithinItsRaisedDue() {
    Lanes.Node spot = lane(1).withPreemptible(true);
    Stage stage = new Stage(4, Map.of("first", lane(1), "a", spot, "b", spot), peers(3, 8));
    stage.submit(14, command("first", "sleep", 590, 1));
    stage.world.runForMs(2_000);
    stage.submit(100, command("a", "sleep", 100, 1));
    stage.submit(100, command("b", "sleep", 100, 1));
    stage.world.runForMs(95_000);

    assertThat(stage.runs(run -> run.toMs() < Long.MAX_VALUE).size()).isLessThan(10);
    assertThat(slotsHeld(stage, "a", 10_000)).as("sure of 8").isGreaterThan(12);
  }

  @Test
  void usageShowsWhatSlowedCommandsReallyUse() {
    Stage stage = new Stage(4, Map.of("batch", lane(1), "web", lane(3)), peers(3, 24));
    stage.submit(72, command("batch", "sleep", 3_600, 1));
    stage.world.runForMs(5_000);
    stage.submit(200, sleep("web", 3_600_000));
    stage.world.runForMs(180_000);

    Usage.Lane batch = usage(stage, 120_000).getFirst();
    Usage.Lane web = usage(stage, 120_000).getLast();
    assertThat(batch.receivedMs().getFirst()).isCloseTo(72 * 120_000, withinPercentage(2));
    assertThat(web.dueMs().getFirst()).isCloseTo(3 * batch.dueMs().getFirst(), withinPercentage(2));
    assertThat(batch.receivedMs().getFirst()).isGreaterThan(2 * batch.dueMs().getFirst());
  }

  @Test
  void theStatusShowsHowFarTheyAreSlowed() {
    Stage stage = new Stage(4, Map.of("batch", lane(1), "web", lane(3)), peers(3, 4));
    stage.submit(12, command("batch", "sleep", 100, 1));
    stage.world.runForMs(2_000);
    stage.submit(9, sleep("web", 100_000));
    stage.world.runForMs(2_000);

    assertThat(stage.<PoolStatus>call(PoolApi::status).lanes().getFirst().slowed()).isEqualTo(9);
  }

  @Test
  void theyGetNoSlotsThatALenderWithFewTasksIsDue() {
    Stage stage = new Stage(4, Map.of("batch", lane(1), "web", lane(999)), peers(3, 4));
    stage.submit(12, command("batch", "sleep", 100, 1));
    stage.world.runForMs(2_000);
    stage.submit(20, sleep("web", 100_000));
    stage.world.runForMs(70_000);

    assertThat(stage.slotsUsed(60_000, "web")).isCloseTo(12, withinPercentage(1));
  }

  @Test
  void aLaneWhoseCommandsOutranTheirSpeedStartsAtOnceWhenTheyHaveEnded() {
    Stage stage = new Stage(4, Map.of("batch", lane(1), "web", lane(3)), peers(3, 24));
    stage.submit(72, command("batch", "sleep", 100, 1));
    stage.world.runForMs(5_000);
    stage.submit(200, sleep("web", 3_600_000));
    stage.world.runForMs(105_000);

    List<String> ids = stage.submit(4, sleep("batch", 60_000));
    stage.world.runForMs(1_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.RUNNING);
  }

  @Test
  void aLaneThatOwesForAWideCommandStillStartsATaskWithinItsShareAtOnce() {
    Stage stage = new Stage(1, Map.of("a", lane(11), "b", lane(1)), peers(3, 8));
    stage.submit(200, sleep("a", 3_600_000));
    stage.world.runForMs(5_000);
    List<String> wide = stage.submit(1, command("b", "sleep", 45, 8));
    stage.world.runForMs(47_000);
    assertThat(stage.states(wide)).containsOnly(Task.State.SUCCEEDED);

    List<String> narrow = stage.submit(1, sleep("b", 60_000));
    stage.world.runForMs(500);
    assertThat(stage.states(narrow)).containsOnly(Task.State.RUNNING);
  }

  @ParameterizedTest
  @CsvSource({"1, 8", "8, 1"})
  void whatALaneBorrowedIsNotTakenFromItsLaterShare(int count, int slots) {
    Stage stage = new Stage(4, Map.of("a", lane(11), "b", lane(1)), peers(3, 8));
    stage.submit(count, command("b", "sleep", 120, slots));
    stage.world.runForMs(2_000);
    submit(stage, 2_000, "a", 1, () -> random.nextDouble(3, 6));
    submit(stage, 500, "b", 1, () -> random.nextDouble(3, 6));
    stage.world.runForMs(240_000);

    assertThat(slotsHeld(stage, "b", 120_000)).isCloseTo(2, withinPercentage(10));
  }

  private static List<Usage.Lane> usage(Stage stage, long lastMs) {
    return stage.<Usage>call((api, reply) -> api.usage(lastMs, 1, reply)).lanes();
  }

  private Stage batchThenWeb() {
    Stage stage = new Stage(4, Map.of("batch", lane(1), "web", lane(3)), peers(3, 24));
    DoubleSupplier seconds = () -> 0.05 * Math.pow(12_000, random.nextDouble());
    submit(stage, 1_000, "batch", 1, seconds);
    stage.world.runForMs(30_000);
    submit(stage, 2_000, "web", 1, seconds);
    return stage;
  }

  private static double part(Stage stage, String lane, String other, long lastMs) {
    double own = slotsHeld(stage, lane, lastMs);
    return own / (own + slotsHeld(stage, other, lastMs));
  }

  private static void submit(
      Stage stage, int count, String lane, int slots, DoubleSupplier seconds) {
    for (int sent = 0; sent < count; sent += 1_000) {
      stage.submit(
          Stream.generate(() -> command(lane, "sleep", seconds.getAsDouble(), slots))
              .limit(Math.min(1_000, count - sent))
              .toList());
    }
  }

  private static TaskRequest command(String lane, String program, double seconds, int slots) {
    return TaskRequest.builder(lane)
        .command(List.of(program, Double.toString(seconds)))
        .slots(slots)
        .build();
  }

  /** The mean slots of its commands over the last stretch of time, at whatever speed. */
  private static double slotsHeld(Stage stage, String lane, long lastMs) {
    long toMs = stage.world.nowMicros() / 1000;
    return stage.runs(run -> lane.equals(run.request().lane())).stream()
            .mapToDouble(
                run ->
                    run.request().slotsOrDefault()
                        * Math.max(
                            0, Math.min(toMs, run.toMs()) - Math.max(toMs - lastMs, run.fromMs())))
            .sum()
        / (double) lastMs;
  }
}
