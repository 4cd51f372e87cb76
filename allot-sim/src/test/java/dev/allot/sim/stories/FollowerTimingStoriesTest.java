package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.runsOf;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.RerunProgress;
import dev.allot.testkit.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A result comes before its task has stopped, or expires before all have heard of it. */
class FollowerTimingStoriesTest {
  private static final Map<String, Lanes.Node> LANES = Map.of("a", Stage.lane(1));

  private final Stage stage =
      new Stage(1, LANES, Stage.peers(3, 4), Stage.peers(1, 4, "far").asWorkerOnly());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCleanUpWaitsUntilASilentPeerHasAnsweredOrIsRemoved(boolean answers) {
    stage.submit(1, sleep("j", 600_000).needs(List.of("far")).build());
    stage.submit(1, sleep("tidy", 1).afterAny(List.of("j")).build());
    stage.submit(1, sleep("tidy", 1).afterFailure(List.of("j")).build());
    stage.world.runForMs(1_000);
    Machine worker = runsOf(stage, "j").getFirst().machine();
    stage.world.network().split(List.of(worker));

    PipelineStage.cancel(stage, "j");
    stage.submit(1, sleep("tidy", 1).afterAny(List.of("j")).build());
    stage.world.runForMs(1_000);
    assertThat(runsOf(stage, "tidy")).isEmpty();

    if (answers) {
      stage.world.network().heal();
    }
    stage.world.runForMs(answers ? 4_000 : 30_000);
    assertThat(job(stage, "tidy").succeeded()).isEqualTo(3);
  }

  @Test
  void anItemCountsThoughItExpiresWhileItsFollowerWaitsForAnotherJob() {
    keepResultsFor("10s");
    stage.submit(
        List.of(sleep("j", 1).key("j:1").jobSize(2).build(), sleep("slow", 30_000).build()));
    stage.submit(1, sleep("next", 1).position(1L).afterEach("j").after(List.of("slow")).build());
    stage.world.runForMs(1_000);
    stage.submit(List.of(sleep("j", 1).key("j:2").build()));
    stage.submit(1, sleep("next", 1).position(2L).afterEach("j").after(List.of("slow")).build());

    stage.world.runForMs(25_000);
    assertThat(runsOf(stage, "next")).isEmpty();
    stage.world.runForMs(7_000);
    assertThat(job(stage, "next").succeeded()).isEqualTo(2);
  }

  @Test
  void aFollowerOfAnExpiredJobDoesNotStopTheRerunOfTheOthers() {
    keepResultsFor("10s");
    stage.submit(
        List.of(sleep("setup", 500).build(), sleep("j", 21_000).timeLimitMs(20_000L).build()));
    stage.submit(1, sleep("link", 1).after(List.of("setup", "j")).build());
    stage.submit(1, sleep("report", 1).after(List.of("j")).build());
    stage.world.runForMs(22_000);

    RerunProgress rerun =
        stage.rerun(new JobRerun("a", "j", null, null, null, null, null, null, 30_000L, true));

    assertThat(rerun.leftOut()).singleElement().asString().contains("'link'", "'setup'");
    assertThat(job(stage, "report.rerun-1").waiting()).isOne();
  }

  @Test
  void aCleanUpDoesNotOverlapATaskOfAStalledPeer() {
    stage.submit(
        1,
        PipelineStage.failing("j").command(List.of("sleep", "600")).needs(List.of("far")).build());
    stage.submit(1, sleep("tidy", 600_000).afterAny(List.of("j")).build());
    stage.world.runForMs(1_000);
    Machine stalled = runsOf(stage, "j").getFirst().machine();
    stalled.pause();

    PipelineStage.cancel(stage, "j");
    assertThat(stalled.actingCommands()).hasSize(1);
    assertThat(stage.world.runUntil(() -> !runsOf(stage, "tidy").isEmpty(), 30_000)).isTrue();

    assertThat(stalled.actingCommands()).isEmpty();
    stalled.resume();
    assertThat(stage.world.runUntil(() -> !stalled.actingCommands().isEmpty(), 30_000)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailedItemCountsOnlyIfItsHandlerIsNeeded(boolean needed) {
    stage.submit(
        List.of(
            PipelineStage.failing("j").key("j:1").build(),
            sleep("slow", 3_000).timeLimitMs(needed ? 2_000L : 9_000L).build()));
    stage.submit(
        1, sleep("undo", 1).position(1L).afterEach("j").afterFailure(List.of("slow")).build());
    stage.world.runForMs(5_000);

    assertThat(job(stage, "undo").state())
        .isEqualTo(needed ? Job.State.FAILED : Job.State.SUCCEEDED);
  }

  private void keepResultsFor(String time) {
    stage.<Lanes>call((api, reply) -> api.setLanes(new Lanes(LANES, time), reply));
  }
}
