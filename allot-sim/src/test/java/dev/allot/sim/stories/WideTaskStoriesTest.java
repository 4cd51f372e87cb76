package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Explanation;
import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A task that needs more than one task's end frees, behind its own lane's narrow ones. */
class WideTaskStoriesTest {
  @Test
  void aWideTaskWaitsAMinuteAtMostForAPeerThatWouldSlowItLess() {
    Map<String, Lanes.Node> lanes = Map.of("firm", lane(1), "own", lane(1));
    Stage stage = new Stage(1, lanes, peers(2, 64, "gpu", "ssd"), peers(1, 60, "cpu"));
    stage.submit(2, sleep("firm", 900_000, 0, 63, "gpu"));
    stage.submit(60, sleep("own", 900_000, 0, 1, "cpu"));
    stage.world.runForMs(5_000);

    List<String> wide = stage.submit(1, sleep("own", 900_000, 0, 2, "ssd"));
    stage.world.runForMs(65_000);

    assertThat(stage.states(wide)).containsExactly(Task.State.RUNNING);
  }

  private static final long LONGEST_NARROW_MS = 5_000;

  @SuppressWarnings("ImmutableEnumChecker") // Nothing changes its lanes or requests.
  enum Need {
    MOST_MEMORY(lane(1), plain(), plain().memoryMb(30_000)),
    HALF_THE_MEMORY(lane(1), plain(), plain().memoryMb(16_000)),
    GPUS(lane(1), plain().devices(Map.of("gpu", 1)), plain().devices(Map.of("gpu", 4))),
    A_PEER_IN_A_LANE_THAT_IS_NEVER_SLOWED(lane(1).withSuspend(false), plain(), plain().slots(8)),
    A_PEER_AT_FULL_SPEED(lane(1), plain(), plain().slots(8).suspend(false)),
    HALF_A_CAP(capped(8), plain(), plain().slots(4)),
    ALL_OF_A_CAP(capped(8), plain(), plain().slots(8)),
    PART_OF_THE_SURE_SHARE(lane(1), plain().suspend(false), plain().slots(2).suspend(false));

    final Lanes.Node lane;
    final TaskRequest narrow;
    final TaskRequest wide;

    Need(Lanes.Node lane, TaskRequest.Builder narrow, TaskRequest.Builder wide) {
      this.lane = lane;
      this.narrow = narrow.build();
      this.wide = wide.build();
    }
  }

  @ParameterizedTest
  @EnumSource
  void oneOfHigherPriorityStartsOnceTheRunningTasksHaveEnded(Need need) {
    Stage stage = backlogged(need);

    String wide = stage.submit(1, need.wide.toBuilder().priority(10).build()).getFirst();
    stage.world.runForMs(2 * LONGEST_NARROW_MS);

    assertThat(stage.runs(run -> run.id().equals(wide))).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  @Tag("sweep")
  void thoseOfAnotherJobGetTheirTurnsAndLeaveNothingIdleAfterwards(Need need) {
    Stage stage = backlogged(need);
    double before = stage.slotsUsed(5_000, "a");

    List<String> wide = stage.submit(4, need.wide.toBuilder().job("wide").build());
    stage.world.runForMs(70_000);

    assertThat(stage.runs(run -> wide.contains(run.id()))).hasSize(4);
    assertThat(stage.slotsUsed(10_000, "a")).isCloseTo(before, withinPercentage(5));
  }

  @Test
  void twoLanesThatEachNeedMostOfOneCapDoNotKeepEachOtherWaiting() {
    Lanes.Node group = new Lanes.Node(1, 8, null, null, Map.of("x", lane(1), "y", lane(1)));
    Stage stage = new Stage(16, Map.of("g", group), peers(3, 16));
    backlog(stage, sleep("g/x", 1));
    backlog(stage, sleep("g/y", 1));
    stage.world.runForMs(10_000);

    stage.submit(1, sleep("g/x", 1_000, 10, 6));
    stage.submit(1, sleep("g/y", 1_000, 10, 6));
    stage.world.runForMs(30_000);

    assertThat(stage.runs(run -> run.request().slotsOrDefault() == 6)).hasSize(2);
  }

  @Test
  void oneThatWaitsForAnotherLanesDeviceLeavesTheCapToTheRestAndStillStarts() {
    Map<String, List<String>> gpu = Map.of("gpu", List.of("0"));
    Map<String, Lanes.Node> lanes = Map.of("a", capped(4), "b", lane(1));
    Stage stage =
        new Stage(4, lanes, host -> host.setDevices(gpu), peers(1, 8, "ssd"), peers(2, 8));
    Map<String, Integer> oneGpu = Map.of("gpu", 1);
    stage.submit(1, sleep("b", 250_000, 0, 1, "ssd").toBuilder().devices(oneGpu).build());
    stage.world.runForMs(2_000);
    stage.submit(3_000, sleep("a", 1_000, 0, 1, "ssd"));
    String wide =
        stage
            .submit(1, sleep("a", 1_000, 1, 4, "ssd").toBuilder().devices(oneGpu).build())
            .getFirst();
    stage.world.runForMs(240_000);

    assertThat(stage.slotsUsed(240_000, "a")).isGreaterThan(0.9 * 4);
    stage.world.runForMs(250_000);
    assertThat(stage.runs(run -> run.id().equals(wide))).hasSize(1);
  }

  @Test
  void oneOfLowerPriorityGathersNothing() {
    Stage stage = backlogged(Need.HALF_A_CAP);

    stage.submit(1, Need.HALF_A_CAP.wide.toBuilder().priority(-1).build());
    stage.world.runForMs(40_000);

    Predicate<TaskRequest> narrow = task -> task.slotsOrDefault() == 1;
    assertThat(stage.slotsUsed(40_000, narrow)).isCloseTo(8, withinPercentage(2));
  }

  @Test
  void oneThatIsWiderThanItsCapTakesNothingFromItsSiblings() {
    Lanes.Node group = new Lanes.Node(1, 8, null, null, Map.of("x", lane(3), "y", lane(1)));
    Stage stage = new Stage(16, Map.of("g", group), peers(3, 16));
    String wide = stage.submit(1, sleep("g/x", 1_000, 0, 12)).getFirst();
    stage.submit(1_000, sleep("g/y", 2_000));
    stage.world.runForMs(40_000);

    assertThat(stage.slotsUsed(30_000, "g/y")).isCloseTo(8, withinPercentage(2));
    assertThat(stage.<Explanation>call((api, reply) -> api.why(wide, reply)).message())
        .contains("cannot start unless the cap is raised");
  }

  private static Stage backlogged(Need need) {
    Map<String, List<String>> gpus = Map.of("gpu", List.of("0", "1", "2", "3"));
    Stage stage = new Stage(16, Map.of("a", need.lane), host -> host.setDevices(gpus), peers(3, 8));
    backlog(stage, need.narrow);
    stage.world.runForMs(10_000);
    return stage;
  }

  private static void backlog(Stage stage, TaskRequest task) {
    stage.submit(
        IntStream.range(0, 1_000)
            .mapToObj(
                number ->
                    task.toBuilder()
                        .key("narrow" + number)
                        .sleepMs(1_000 + number * 617L % (LONGEST_NARROW_MS - 1_000))
                        .build())
            .toList());
  }

  private static TaskRequest.Builder plain() {
    return TaskRequest.builder("a").sleepMs(1_000L);
  }

  private static Lanes.Node capped(int cap) {
    return new Lanes.Node(1, cap, null, null, null);
  }
}
