package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.cancel;
import static dev.allot.sim.stories.PipelineStage.failing;
import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.runsOf;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static dev.allot.sim.stories.PipelineStage.strikeEachHost;
import static dev.allot.sim.stories.PipelineStage.whyText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobClose;
import dev.allot.api.Lanes;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that wait for another to end, or to fail. */
class HandlerStoriesTest {

  private static final List<String> MAIN = List.of("main");

  private final Stage stage = PipelineStage.open();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothWaitForTheLastTaskOfAFailedJobThroughFaults(boolean split) {
    stage.submit(1, failing("main").build());
    stage.submit(200, sleep("main", 20_000).build());
    String clean = one(sleep("clean", 10).afterAny(MAIN));
    String alert = one(sleep("alert", 10).afterFailure(MAIN));
    stage.world.runForMs(2_000);
    assertThat(whyText(stage, clean)).contains("job main in lane a has ended, in any way");
    assertThat(whyText(stage, alert)).contains("has ended and failed");

    strikeEachHost(stage, split);
    stage.world.runForMs(90_000);

    assertThat(stage.states(List.of(clean, alert))).containsOnly(Task.State.SUCCEEDED);
    long lastStartMs =
        runsOf(stage, "main").stream().mapToLong(Stage.Run::fromMs).max().orElseThrow();
    assertThat(stage.runs(run -> !"main".equals(run.request().job())))
        .allMatch(run -> run.fromMs() >= lastStartMs + 20_000);
  }

  @Test
  void aHandlerThatIsNotNeededIsNoFailureAndNorAreItsFollowers() {
    stage.submit(3, sleep("main", 1_000).build());
    List<String> alert = List.of("alert");
    String handler = one(sleep("alert", 10).afterFailure(MAIN));
    String page = one(sleep("page", 10).after(alert));
    String escalate = one(sleep("escalate", 10).afterFailure(alert));
    String clean = one(sleep("clean", 10).afterAny(alert));
    stage.world.runForMs(3_000);
    String late = one(sleep("late", 10).after(alert));
    stage.world.runForMs(1_000);

    assertThat(List.of(handler, page, escalate, late)).map(stage::task).allMatch(Task::wasSkipped);
    assertThat(stage.task(clean).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.jobs(null)).map(Job::state).containsOnly(Job.State.SUCCEEDED);
    assertThat(job(stage, "alert").skipped()).isEqualTo(1);
    assertThat(stage.rerun("a", "alert").tasks()).isZero();
  }

  @Test
  void cancellingAJobThatIsHalfSentLetsBothStart() {
    stage.send(
        List.of(sleep("main", 600_000).key("k").build()), new OpenPart("a", "main", "p", 5L, null));
    List<String> ids =
        List.of(one(sleep("clean", 10).afterAny(MAIN)), one(sleep("alert", 10).afterFailure(MAIN)));
    stage.world.runForMs(5_000);
    assertThat(whyText(stage, ids.getFirst())).contains("The pool has 1 of the 6 tasks");

    cancel(stage, "main");
    stage.world.runForMs(2_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aCancelAfterTheLastResultSparesFollowersThoughTheRequestWasNeverSettled() {
    sendUnsettled(sleep("main", 10).key("k").build());

    PipelineStage.cancel(stage, "main");
    List<String> follower = stage.submit(1, sleep("next", 10).after(List.of("main")).build());
    stage.world.runForMs(10_000);

    assertThat(stage.states(follower)).containsOnly(Task.State.SUCCEEDED);
  }

  private void sendUnsettled(TaskRequest ofMain) {
    stage
        .world
        .network()
        .lose(
            envelope ->
                envelope.body() instanceof CallMessage.Call call
                    && call.request() instanceof Request.SettleJobs settle
                    && settle.jobs().getFirst().job().job().equals("main"));
    stage
        .pool
        .host(0)
        .<List<Submission>>call(
            (api, reply) -> api.submit(List.of(ofMain), reply), Reply.of(_ -> {}, _ -> {}));
    stage.world.runForMs(500);
  }

  @Test
  void aTaskThatTheRecordHasNotHeardOfStillCounts() {
    sendUnsettled(sleep("main", 20_000).build());
    String clean = one(sleep("clean", 10).afterAny(MAIN));
    stage.<List<Job>>call(
        (api, reply) -> api.closeJob(new JobClose("a", "main", null, true), reply));

    stage.world.runForMs(10_000);
    assertThat(stage.task(clean).state()).isEqualTo(Task.State.WAITING);
    stage.world.runForMs(12_000);
    assertThat(stage.task(clean).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aMendedJobEndsWithItsRerun() {
    stage.submit(1, sleep("main", 5_000).build());
    cancel(stage, "main");
    stage.rerun("a", "main");
    String clean = one(sleep("clean", 10).afterAny(MAIN));
    String alert = one(sleep("alert", 10).afterFailure(MAIN));

    stage.world.runForMs(3_000);
    assertThat(stage.states(List.of(clean, alert))).containsOnly(Task.State.WAITING);
    stage.world.runForMs(4_000);
    assertThat(stage.task(clean).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.task(alert).wasSkipped()).isTrue();
  }

  @Test
  void aLaneThatIsFullOfHandlersTakesTheRestOfAJobThatIsDoomed() {
    Stage narrow =
        new Stage(8, Map.of("a", new Lanes.Node(1.0, null, null, 1, null, 3L)), Stage.peers(4, 8));
    narrow.submit(1, failing("first").build());
    TaskRequest doomed = sleep("main", 10).after(List.of("first")).jobSize(2).build();
    narrow.submit(1, doomed);
    narrow.world.runForMs(1_000);
    narrow.submit(3, sleep("clean", 10).afterAny(MAIN).build());
    narrow.submit(1, doomed);
    narrow.world.runForMs(3_000);

    assertThat(job(narrow, "clean").succeeded()).isEqualTo(3);
  }

  @Test
  void anIdNamesAJobThatTheTokenCanSee() {
    stage.submit(1, sleep("main", 5_000).lane("b").build());
    long id = job(stage, "main").id();
    List<String> ids =
        List.of(
            one(sleep("x", 10).after(List.of("" + id))),
            one(sleep("y", 10).afterAny(List.of("id:" + id))));
    stage.addToken(new Token("team", "a", null, null, null, null));
    List<TaskRequest> foreign = List.of(sleep("z", 10).afterAny(List.of("" + id)).build());
    Stage.assertFails(
        () -> stage.<List<Submission>>as("team", (api, reply) -> api.submit(foreign, reply)),
        ApiError.Code.INVALID);

    assertThat(stage.states(ids)).containsOnly(Task.State.WAITING);
    stage.world.runForMs(6_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  private String one(TaskRequest.Builder task) {
    return stage.submit(1, task.build()).getFirst();
  }
}
