package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.allot.api.ApiError;
import dev.allot.api.FirstSender;
import dev.allot.api.Job;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.submit.Caller;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Jobs that the pool runs again. */
class RerunStoriesTest {
  private static final Set<Task.State> CANCELLED = Set.of(Task.State.CANCELLED);

  private final Stage stage = new Stage(4, Map.of("a", lane(1)), peers(3, 64));

  @Test
  void onlyTheOwnRerunOfAllThatDidNotSucceedMendsAJob() {
    String cancelled = cancelOneOf("byHand", 10);
    List.of("whole", "renamed", "partly").forEach(job -> cancelOneOf(job, 10));
    stage.submit(1, TaskRequest.builder("a").job("partly").command(List.of("false")).build());
    stage.world.runForMs(1_000);

    stage.submit(List.of(inJob("a", "byHand.rerun-1").withKey("byHand.rerun-1:" + cancelled)));
    stage.rerun("a", "whole");
    stage.rerun(new JobRerun("a", "renamed", CANCELLED, "other", null, null));
    stage.rerun(new JobRerun("a", "partly", CANCELLED, null, null, null));
    stage.world.runForMs(45_000);

    assertThat(stage.jobs(null))
        .map(Job::job, Job::state, Job::rerun, Job::rerunOf)
        .contains(
            tuple("byHand", Job.State.FAILED, null, null),
            tuple("whole", Job.State.SUCCEEDED, "whole.rerun-1", null),
            tuple("whole.rerun-1", Job.State.SUCCEEDED, null, "whole"),
            tuple("renamed", Job.State.FAILED, null, null),
            tuple("other", Job.State.SUCCEEDED, null, "renamed"),
            tuple("partly", Job.State.FAILED, null, null));
    Stage.assertFails(() -> stage.rerun("a", "byHand"), ApiError.Code.CONFLICT);
  }

  @Test
  void aRerunOfARerunMendsTheFirstJob() {
    cancelOneOf("cc", 5_000);
    stage.rerun("a", "cc");
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "cc.rerun-1", reply));
    stage.world.runForMs(1_000);
    assertThat(stage.jobs("cc")).map(Job::state).containsExactly(Job.State.FAILED);

    assertThat(stage.rerun("a", "cc.rerun-1").job()).isEqualTo("cc.rerun-2");
    String link = follow("ld", "cc");
    stage.world.runForMs(6_000);

    assertThat(stage.jobs("cc")).map(Job::state).containsExactly(Job.State.SUCCEEDED);
    assertThat(stage.task(link).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aLargeRerunThatIsRepeatedThroughAnyPeerRunsEachTaskOnce() {
    pause(true);
    stage.submit(2_500, inJob("a", "cc"));
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "cc", reply));
    pause(false);
    JobRerun rerun = new JobRerun("a", "cc", CANCELLED, null, null, null);
    SimulatedHost first = stage.pool.host(1);

    first.<RerunProgress>call(
        (api, reply) -> api.rerunJob(rerun, Caller.ADMIN, reply), Reply.of(_ -> {}, _ -> {}));
    stage.world.runUntil(() -> !stage.runs(_ -> true).isEmpty(), 10_000);
    first.machine().crash();
    stage.pool.start(first);
    stage.world.runForMs(30_000);
    assertThat(stage.jobs("cc")).map(Job::state).containsExactly(Job.State.INCOMPLETE);
    stage.rerun(rerun);
    stage.rerun(rerun);
    stage.world.runForMs(5_000);

    assertThat(stage.jobs("cc.rerun-1")).map(Job::total).containsExactly(2_500L);
    assertThat(stage.jobs("cc")).map(Job::state).containsExactly(Job.State.SUCCEEDED);
  }

  @Test
  void aNarrowerRerunDoesNotFinishOneThatWasInterrupted() {
    stage.submit(1, TaskRequest.builder("a").job("cc").command(List.of("false")).build());
    stage.world.runForMs(1_000);
    pause(true);
    stage.submit(2_500, inJob("a", "cc"));
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "cc", reply));
    Set<Task.State> both = Set.of(Task.State.FAILED, Task.State.CANCELLED);
    JobRerun all = new JobRerun("a", "cc", both, null, null, null);
    pause(false);
    SimulatedHost first = stage.pool.host(1);
    first.<RerunProgress>call(
        (api, reply) -> api.rerunJob(all, Caller.ADMIN, reply), Reply.of(_ -> {}, _ -> {}));
    stage.world.runUntil(() -> stage.runs(_ -> true).size() > 1, 10_000);
    first.machine().crash();
    stage.pool.start(first);
    stage.world.runForMs(30_000);

    stage.rerun(new JobRerun("a", "cc", Set.of(Task.State.FAILED), null, null, null));
    assertThat(stage.jobs("cc.rerun-1")).noneMatch(job -> job.openParts().isEmpty());
    stage.rerun(all);
    assertThat(stage.jobs("cc.rerun-1")).allMatch(job -> job.openParts().isEmpty());
  }

  @Test
  void aJobMustHaveEndedAndBeWholeAndItsFailuresKept() {
    cancelOneOf("running", 10);
    stage.submit(1, lasting("running", 600_000));
    cancelOneOf("short", 10);
    stage.submit(1, inJob("a", "short").toBuilder().jobSize(9).build());
    cancelOneOf("old", 10);
    stage.submit(1, lasting("old", 100_000));
    stage.world.runForMs(1_000);

    assertThatThrownBy(() -> stage.rerun("a", "running")).hasMessageContaining("has not ended");
    assertThatThrownBy(() -> stage.rerun("a", "short")).hasMessageContaining("not whole");
    Stage.assertFails(() -> stage.rerun("a", "none"), ApiError.Code.NOT_FOUND);
    keepResultsFor("60s");
    stage.world.runForMs(105_000);
    assertThatThrownBy(() -> stage.rerun("a", "old")).hasMessageContaining("have expired");
    assertThat(stage.jobs("old.rerun-1")).isEmpty();
  }

  @Test
  void theTasksKeepTheirAccountWhoeverAsks() {
    stage.addToken(new Token("ann", "a", null, null, null, "ann"));
    stage.addToken(new Token("bob", "a", null, null, null, "bob"));
    stage.<List<Submission>>as(
        "ann", (api, reply) -> api.submit(List.of(lasting("cc", 5_000)), reply));
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "cc", reply));
    JobRerun renamed = new JobRerun("a", "cc", CANCELLED, "again", null, null);

    Stage.assertFails(
        () ->
            stage.<RerunProgress>as(
                "bob", (api, reply) -> api.rerunJob(renamed, Caller.ADMIN, reply)),
        ApiError.Code.FORBIDDEN);
    assertThat(stage.jobs("again")).isEmpty();
    stage.rerun(renamed);
    stage.world.runForMs(1_000);

    assertThat(stage.runs(run -> "again".equals(run.request().job())))
        .map(run -> run.request().firstSender())
        .containsExactly(new FirstSender("ann", "ann", null));
  }

  @Test
  void cancellingAJobCancelsItsRerun() {
    cancelOneOf("cc", 600_000);
    stage.rerun("a", "cc");

    assertThat(stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "cc", reply)))
        .map(Job::job, Job::state)
        .containsExactly(tuple("cc", Job.State.FAILED));
    assertThat(stage.jobs("cc.rerun-1")).map(Job::cancelled).containsExactly(1L);
  }

  @Test
  void aCycleThroughAJobUnderRerunIsRefused() {
    cancelOneOf("cc", 5_000);
    stage.rerun("a", "cc");
    follow("ld", "cc");

    TaskRequest closing = inJob("a", "cc").toBuilder().after(List.of("ld")).build();
    assertThat(stage.send(List.of(closing)).getFirst().status())
        .isEqualTo(Submission.Status.REFUSED);
    TaskRequest added = inJob("a", "cc.rerun-1").toBuilder().after(List.of("ld")).build();
    ApiError refusal = requireNonNull(stage.send(List.of(added)).getFirst().error());
    assertThat(refusal.code()).isEqualTo(ApiError.Code.CONFLICT);
    assertThat(refusal.message()).contains("is a rerun");
  }

  @Test
  void aFollowerThatWasCancelledWaitsForTheRerunOfItsJob() {
    cancelOneOf("cc", 5_000);
    follow("ld", "cc");
    stage.world.runForMs(1_000);

    stage.rerun("a", "cc");
    stage.rerun("a", "ld");
    stage.world.runForMs(4_000);
    assertThat(stage.jobs("ld.rerun-1")).map(Job::waiting).containsExactly(1L);
    stage.world.runForMs(2_000);

    assertThat(stage.jobs(null)).hasSize(4).map(Job::state).containsOnly(Job.State.SUCCEEDED);
  }

  private String cancelOneOf(String job, long sleepMs) {
    pause(true);
    String id = stage.submit(1, lasting(job, sleepMs)).getFirst();
    stage.<Task>call((api, reply) -> api.cancel(id, reply));
    pause(false);
    return id;
  }

  private void pause(boolean paused) {
    Lanes now = stage.call(PoolApi::lanes);
    Lanes next =
        new Lanes(Map.of("a", new Lanes.Node(1, null, paused, null, null)), now.retention(), null);
    stage.<Lanes>call((api, reply) -> api.setLanes(next, true, reply));
    stage.world.runForMs(100);
  }

  private void keepResultsFor(String time) {
    stage.<Lanes>call(
        (api, reply) -> api.setLanes(new Lanes(Map.of("a", lane(1)), time, null), true, reply));
  }

  private static TaskRequest lasting(String job, long sleepMs) {
    return inJob("a", job).toBuilder().sleepMs(sleepMs).build();
  }

  private String follow(String job, String earlier) {
    return stage.submit(1, inJob("a", job).toBuilder().after(List.of(earlier)).build()).getFirst();
  }
}
