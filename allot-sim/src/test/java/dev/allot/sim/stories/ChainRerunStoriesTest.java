package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.cancel;
import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.runsOf;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobRerun;
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.gateway.submit.Caller;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reruns that have new limits, or bring along what was cancelled behind their jobs. */
class ChainRerunStoriesTest {

  private final Stage stage = PipelineStage.open();

  @ParameterizedTest
  @ValueSource(longs = {0, 2_000})
  void handlersAreRerunOnlyAfterTheFollowersThatTheyWaitFor(long sentAfterMs) {
    stage.submit(1, sleep("top", 1_500).timeLimitMs(1_000L).build());
    stage.submit(1, after("pack", "top").build());
    stage.submit(1, after("ship", "pack").sleepMs(5_000L).build());
    stage.world.runForMs(sentAfterMs);
    stage.submit(1, after("alert", "top").afterFailure(List.of("pack")).build());
    stage.submit(1, after("clean", "top").afterAny(List.of("ship")).build());
    stage.world.runForMs(3_000);

    stage.rerun(request("top", 2_000));
    stage.world.runForMs(5_000);
    assertThat(runsOf(stage, "clean.rerun-1")).isEmpty();
    stage.world.runForMs(5_000);

    assertThat(runsOf(stage, "alert.rerun-1")).isEmpty();
    assertThat(stage.jobs(null)).map(Job::state).containsOnly(Job.State.SUCCEEDED);
  }

  @Test
  void aDiamondIsMendedInOrderThoughTheFirstRerunFailsToo() {
    stage.submit(3, sleep("top", 3_000).timeLimitMs(1_000L).build());
    stage.submit(2, after("left", "top").build());
    stage.submit(2, after("middle", "top").lane("b").build());
    stage.submit(2, after("right", "middle").build());
    stage.submit(2, after("bottom", "left", "right").build());
    stage.world.runForMs(3_000);

    assertThat(names(stage.rerun(request("top", 2_000))))
        .containsExactlyInAnyOrder(
            "left.rerun-1", "middle.rerun-1", "right.rerun-1", "bottom.rerun-1");
    assertThatThrownBy(() -> stage.rerun(request("top", 9_000)))
        .hasMessageContaining("'top.rerun-1' was sent with other limits");
    stage.world.runForMs(4_000);
    RerunProgress second = stage.rerun(request("top.rerun-1", 4_000));
    assertThat(names(second))
        .containsExactlyInAnyOrder(
            "left.rerun-2", "middle.rerun-2", "right.rerun-2", "bottom.rerun-2");
    assertThat(stage.rerun(request("top.rerun-1", 4_000))).isEqualTo(second);
    stage.world.runForMs(6_000);

    assertThat(stage.jobs(null)).hasSize(15).map(Job::state).containsOnly(Job.State.SUCCEEDED);
    assertThat(runsOf(stage, "top.rerun-2"))
        .map(Stage.Run::request)
        .allMatch(task -> task.slotsOrDefault() == 2 && Objects.equals(task.memoryMb(), 64));
    assertThat(runsOf(stage, "bottom.rerun-2"))
        .hasSize(2)
        .allMatch(run -> run.request().slots() == null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallThatIsCutShortAtAnyStepIsFinishedByTheNext(boolean split) {
    stage.submit(3, sleep("top", 200_000).timeLimitMs(1_000L).build());
    for (int i = 0; i < 6; i++) {
      stage.submit(50, after("s" + i, i == 0 ? "top" : "s" + (i - 1)).build());
    }
    stage.world.runForMs(3_000);

    for (SimulatedHost host : stage.pool.hosts().subList(1, 8)) {
      host.<RerunProgress>call(
          (api, reply) -> api.rerunJob(request("top", 300_000), Caller.ADMIN, reply),
          Reply.of(_ -> {}, _ -> {}));
      stage.world.runForMs(15L * host.machine().index());
      if (split) {
        stage.world.network().split(List.of(host.machine()));
      } else {
        host.machine().crash();
      }
      stage.world.runForMs(8_000);
      if (split) {
        stage.world.network().heal();
      } else {
        stage.pool.start(host);
      }
      stage.world.runForMs(7_000);
    }
    assertThat(names(stage.rerun(request("top", 300_000)))).hasSize(6);
    stage.world.runForMs(230_000);

    assertThat(stage.jobs(null)).hasSize(14).map(Job::state).containsOnly(Job.State.SUCCEEDED);
    assertThat(runsOf(stage, "s5.rerun-1")).hasSize(50);
  }

  @Test
  void aLargeFollowerThatIsStillBeingCancelledIsWaitedFor() {
    stage.submit(1, sleep("top", 3_000).timeLimitMs(2_000L).build());
    stage.submit(9_000, after("wide", "top").sleepMs(1L).build());
    while (job(stage, "top").unfinished() > 0) {
      stage.world.runForMs(1);
    }
    assertThat(job(stage, "wide").unfinished()).isPositive();

    assertThat(stage.rerun(request("top", 4_000)).followers())
        .containsExactly(new RerunProgress.Follower("a", "wide.rerun-1", 9_000));
  }

  @Test
  void whatAUserCancelledAndWhatOtherTeamsSentStays() {
    stage.submit(1, sleep("top", 3_000).timeLimitMs(1_000L).build());
    stage.submit(1, after("unwanted", "top").build());
    stage.submit(1, after("behind", "unwanted").build());
    stage.submit(1, after("theirs", "top").lane("b").build());
    String dropped = stage.submit(3, after("some", "top").build()).getFirst();
    stage.<Task>call((api, reply) -> api.cancel(dropped, reply));
    cancel(stage, "unwanted");
    stage.addToken(new Token("team", "a", null, null, null, null));
    stage.world.runForMs(3_000);

    RerunProgress done =
        stage.as("team", (api, reply) -> api.rerunJob(request("top", 4_000), null, reply));

    assertThat(done.followers())
        .containsExactly(new RerunProgress.Follower("a", "some.rerun-1", 2));
  }

  @Test
  void aRerunThatCannotWorkSendsNothing() {
    stage.submit(1, sleep("top", 3_000).timeLimitMs(1_000L).build());
    stage.submit(1, sleep("top", 60_000).build());
    stage.world.runForMs(2_000);
    cancel(stage, "top");

    Stage.assertFails(() -> stage.rerun(request("top", 4_000)), ApiError.Code.CONFLICT);
    Stage.assertFails(() -> stage.rerun(request("top", -1)), ApiError.Code.INVALID);
    Stage.assertFails(
        () -> stage.rerun(new JobRerun("a", "top", null, "other", null, null).withFollowers()),
        ApiError.Code.INVALID);
    assertThat(stage.jobs(null)).hasSize(1);
  }

  private static JobRerun request(String job, long timeLimitMs) {
    return new JobRerun("a", job, null, null, null, null, 64, 2, timeLimitMs, true);
  }

  private static TaskRequest.Builder after(String job, String... earlier) {
    return sleep(job, 100).after(List.of(earlier));
  }

  private static List<String> names(RerunProgress done) {
    return requireNonNull(done.followers()).stream().map(RerunProgress.Follower::job).toList();
  }
}
