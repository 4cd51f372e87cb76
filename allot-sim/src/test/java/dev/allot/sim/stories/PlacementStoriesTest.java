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
import dev.allot.testkit.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tasks that only some peers can run, and peers that can run none. */
class PlacementStoriesTest {
  private static final int SHARDS = 8;
  private static final Map<String, Lanes.Node> LANES = Map.of("a", lane(1), "b", lane(1));

  @Test
  void aWholeMachineTaskIsNotStarvedBySmallOnes() {
    Stage stage = new Stage(SHARDS, LANES, peers(5, 8));
    stage.submit(1_500, sleep("a", 1_100));
    stage.submit(1_500, sleep("a", 1_700));
    stage.world.runForMs(10_000);

    String wide = stage.submit(1, sleep("b", 1_000, 0, 8)).getFirst();
    stage.world.runForMs(6_000);

    assertThat(stage.task(wide).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  @Tag("sweep")
  void aLaneOfWholeMachineTasksGetsItsShareAmongSmallOnes() {
    Stage stage = new Stage(SHARDS, LANES, peers(6, 8));
    stage.submit(5_000, sleep("a", 1_100));
    stage.submit(200, sleep("b", 7_000, 0, 8));
    stage.world.runForMs(180_000);

    assertThat(stage.slotsUsed(150_000, "b"))
        .isCloseTo(stage.slotsUsed(150_000, "a"), withinPercentage(10));
  }

  @Test
  void tasksWaitingForABusyLabelBlockNothingBehindThem() {
    Stage stage = new Stage(SHARDS, LANES, peers(5, 8), peers(1, 2, "gpu"));
    stage.submit(10_000, sleep("a", 600_000, 0, 1, "gpu"));
    stage.world.runForMs(30_000);

    long sentAtMs = stage.world.nowMs();
    stage.submit(20, sleep("a", 1_000));
    stage.submit(20, sleep("b", 1_000));
    stage.world.runForMs(2_000);

    assertThat(stage.runs(run -> run.request().needs() == null))
        .hasSize(40)
        .allSatisfy(run -> assertThat(run.fromMs() - sentAtMs).isLessThan(500));
  }

  @Test
  @Tag("sweep")
  void tasksWaitingForABusyLabelWinTheirLaneNoMoreThanItsShare() {
    Stage stage = new Stage(SHARDS, LANES, peers(5, 8), peers(1, 2, "gpu"));
    stage.submit(10_000, sleep("a", 600_000, 0, 1, "gpu"));
    stage.world.runForMs(30_000);

    stage.submit(2_000, sleep("a", 3_100));
    stage.submit(2_000, sleep("b", 2_900));
    stage.world.runForMs(150_000);

    assertThat(stage.slotsUsed(120_000, "a")).isCloseTo(21, withinPercentage(5));
    assertThat(stage.slotsUsed(120_000, "b")).isCloseTo(21, withinPercentage(5));
  }

  @Test
  void plainTasksDoNotCrowdALaneOutOfTheFewLabelledPeers() {
    Stage stage = new Stage(SHARDS, LANES, peers(8, 8), peers(2, 4, "gpu"));
    stage.submit(3_000, sleep("a", 2_900));
    stage.world.runForMs(10_000);

    stage.submit(1_000, sleep("b", 1_100, 0, 1, "gpu"));
    stage.world.runForMs(70_000);

    assertThat(stage.slotsUsed(60_000, "b")).isCloseTo(8, withinPercentage(5));
    assertThat(stage.slotsUsed(60_000, "a")).isCloseTo(64, withinPercentage(5));
  }

  @Test
  void aTaskThatNoPeerFitsWaitsAndSaysSoUntilOneJoins() {
    Stage stage = new Stage(SHARDS, LANES, peers(3, 4));
    List<String> ids = new ArrayList<>(stage.submit(1, sleep("a", 100, 0, 1, "gpu")));
    ids.addAll(stage.submit(1, sleep("a", 100, 0, 16)));
    stage.world.runForMs(60_000);

    assertThat(ids).map(stage::why).containsOnly(Explanation.Cause.NO_ELIGIBLE_PEER);
    assertThat(stage.runs(_ -> true)).isEmpty();

    stage.pool.start(stage.pool.add(peers(1, 16, "gpu")));
    stage.world.runForMs(10_000);

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aPeerThatCannotLaunchIsSetAsideAndFailsNoTask() {
    Stage stage = new Stage(SHARDS, LANES, peers(4, 2));
    Machine broken = stage.pool.host(3).machine();
    broken.setLaunchesFail(true);

    // The others stay busy for minutes, so its slots are the only free ones.
    List<String> ids = stage.submit(12, TaskRequest.command("a", null, List.of("sleep", "200")));
    stage.world.runForMs(410_000);

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.runs(run -> run.machine().equals(broken))).hasSizeBetween(2, 20);

    broken.setLaunchesFail(false);
    stage.world.runForMs(60_000);
    stage.submit(8, TaskRequest.command("a", null, List.of("sleep", "200")));
    stage.world.runForMs(5_000);

    assertThat(stage.slotsUsed(1_000, "a")).isEqualTo(8);
  }

  @Test
  void aTaskThatNoPeerCanLaunchFailsAndSaysWhy() {
    Stage stage = new Stage(SHARDS, LANES, peers(3, 2));
    stage.world.machines().forEach(machine -> machine.setLaunchesFail(true));

    String id = stage.submit(1, TaskRequest.command("a", null, List.of("true"))).getFirst();
    stage.world.runForMs(10_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.FAILED);
    assertThat(Stage.resultOf(stage.task(id)).reason()).contains("cannot run commands");
    assertThat(Stage.resultOf(stage.task(id)).chargedMs()).isZero();
  }
}
