package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Lanes;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.lane.Lane;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.shard.model.JobRef;
import dev.allot.sim.pool.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests for a job that reach its home after their resends, or look like resends. */
class LateOpeningStoriesTest {
  private final Stage stage = PipelineStage.open();

  @Test
  void aPartStaysClosedHoweverManyFollowIt() {
    stage.submit(1, sleep("j", 1).build());
    for (int part = 0; part < 120; part++) {
      stage.send(List.of(), new OpenPart("a", "j", "p" + part, null, true));
    }

    stage.send(List.of(), new OpenPart("a", "j", "p0", null, false));

    assertThat(job(stage, "j").openParts()).isEmpty();
  }

  @Test
  void theFirstEndOfAPartClosesATryThatBeganAfterIt() {
    stage.send(List.of(sleep("j", 1).build()), new OpenPart("a", "j", "load/1", 0L, false));
    stage.send(List.of(), new OpenPart("a", "j", "load/2", 1L, false));

    stage.close("a", "j", "load/1");

    assertThat(job(stage, "j").openParts()).isEmpty();
  }

  @Test
  void theRestOfAPartDoesNotRunAfterItsJobsCancel() {
    OpenPart part = new OpenPart("a", "j", "p", null, null);
    stage.send(List.of(sleep("j", 60_000).key("first").build()), part);
    PipelineStage.cancel(stage, "j");

    stage.send(List.of(sleep("j", 1).key("rest").build()), part);
    stage.world.runForMs(5_000);

    assertThat(job(stage, "j").succeeded()).isZero();
  }

  @Test
  void aWithdrawnRequestLeavesAPartThatAnotherHasNamedSince() {
    stage.submit(List.of(sleep("k", 1).hold(true).build(), sleep("j", 1).build()));
    OpenPart part = new OpenPart("a", "j", "p", 1_000L, false);
    TaskBatch first =
        new TaskBatch(List.of(sleep("j", 1).after(List.of("k")).build()), List.of(part));
    stage
        .world
        .network()
        .lose(
            envelope ->
                envelope.body() instanceof CallMessage.Call call
                    && call.request() instanceof Request.ReadWaits);
    List<Object> answers = new ArrayList<>();
    awayFromTheHome()
        .<List<Submission>>call(
            (api, reply) -> api.submit(first, null, reply), Reply.of(answers::add, answers::add));
    stage.world.runForMs(200);

    stage.send(List.of(sleep("j", 2).build()), part);
    assertThat(answers).isEmpty();
    stage.world.runForMs(30_000);

    assertThat(answers).hasSize(1);
    assertThat(job(stage, "j").openParts()).containsExactly("p");
  }

  @Test
  void anInvalidLastRequestDoesNotCompleteAnEarlierTry() {
    stage.send(List.of(sleep("j", 1).build()), new OpenPart("a", "j", "s/1", 1L, false));
    stage.submit(1, sleep("next", 1).after(List.of("j")).build());
    TaskRequest rest = sleep("j", 1).key("rest").build();
    OpenPart end = new OpenPart("a", "j", "s/2", null, true);

    assertThatThrownBy(
            () -> stage.send(List.of(rest.toBuilder().after(List.of("next")).build()), end))
        .hasMessageContaining("cycle");
    stage.world.runForMs(5_000);
    assertThat(job(stage, "j").state()).isEqualTo(Job.State.INCOMPLETE);

    stage.send(List.of(rest), end);
    stage.world.runForMs(5_000);
    assertThat(job(stage, "next").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @Test
  void norDoesOneWhoseOpeningIsRepeated() {
    stage.send(List.of(sleep("j", 1).build()), new OpenPart("a", "j", "p", 1L, false));
    stage.submit(1, sleep("next", 1).after(List.of("j")).build());
    TaskBatch last =
        new TaskBatch(
            List.of(sleep("j", 1).after(List.of("next")).build()),
            List.of(new OpenPart("a", "j", "p", null, true)));
    AtomicBoolean lost = new AtomicBoolean();
    stage
        .world
        .network()
        .lose(
            envelope ->
                envelope.body() instanceof CallMessage.Answer answer
                    && answer.response() instanceof Response.JobsOpened
                    && !lost.getAndSet(true));

    assertThatThrownBy(
            () ->
                stage.<List<Submission>>call(
                    awayFromTheHome(), (api, reply) -> api.submit(last, null, reply)))
        .hasMessageContaining("cycle");
    stage.world.runForMs(5_000);

    assertThat(job(stage, "j").state()).isEqualTo(Job.State.INCOMPLETE);
  }

  @Test
  void aLateEndOfAPartLeavesALaterTryOpen() {
    OpenPart end = new OpenPart("a", "j", "load/1", 0L, true);
    stage.send(List.of(sleep("j", 1).build()), end);
    stage.send(List.of(), new OpenPart("a", "j", "load/2", 9L, false));

    stage.send(List.of(), end);
    stage.close("a", "j", "load/1");

    assertThat(job(stage, "j").openParts()).containsExactly("load/2");
  }

  @Test
  void aLateResendDoesNotBringBackASizeThatWasGivenUp() {
    TaskRequest task = sleep("j", 1).key("k").jobSize(10).build();
    stage.send(List.of(task));
    stage.close("a", "j", null);

    stage.send(List.of(task));
    assertThat(job(stage, "j").missing()).isZero();

    stage.send(List.of(task.withKey("new")));
    assertThat(job(stage, "j").missing()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOpeningThatComesAfterItsResendLeavesNoGap(boolean last) {
    resendAheadOfAnOpening(last, false);
  }

  @Test
  @ExpectedToFail("core-12: only its own peer knows that a late opening was refused")
  void norDoesOneWhosePeerThenDies() {
    resendAheadOfAnOpening(false, true);
  }

  private void resendAheadOfAnOpening(boolean last, boolean peerDies) {
    OpenPart part = new OpenPart("a", "j", "p", 0L, last);
    TaskRequest task = sleep("j", 2).build();
    stage.send(List.of(sleep("j", 1).build()), new OpenPart("a", "j", "p", 1L, false));
    stage.send(List.of(task), part);
    // To the home it is all one whether the opening was late, or its answer is.
    SimulatedHost gateway = awayFromTheHome();
    stage
        .world
        .network()
        .lose(
            envelope ->
                (envelope.body() instanceof CallMessage.Answer answer
                        && answer.response() instanceof Response.JobsOpened)
                    || (peerDies
                        && envelope.body() instanceof CallMessage.Call call
                        && call.request() instanceof Request.SettleJobs));

    List<Submission> answers =
        stage.call(
            gateway,
            (api, reply) -> api.submit(new TaskBatch(List.of(task), List.of(part)), null, reply));
    if (peerDies) {
      gateway.machine().crash();
    }
    stage.world.network().heal();
    stage.world.runForMs(10_000);
    stage.close("a", "j", "p");

    assertThat(answers).map(Submission::status).containsExactly(Submission.Status.REFUSED);
    assertThat(job(stage, "j").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @Test
  void aConflictIsMendedUnderAnotherKey() {
    resendAConflictUnderAnotherKey(false);
  }

  @Test
  void soIsOneWhosePeerDied() {
    resendAConflictUnderAnotherKey(true);
  }

  private void resendAConflictUnderAnotherKey(boolean peerDies) {
    stage.submit(List.of(sleep("other", 1).key("k").build()));
    TaskRequest task = sleep("j", 1).build();
    List<TaskRequest> tasks = List.of(task.withKey("free"), task.withKey("k"));
    SimulatedHost gateway = awayFromTheHome();
    stage
        .world
        .network()
        .lose(
            envelope ->
                peerDies
                    && envelope.body() instanceof CallMessage.Call call
                    && call.request() instanceof Request.SettleJobs);
    stage.<List<Submission>>call(gateway, (api, reply) -> api.submit(tasks, reply));
    if (peerDies) {
      gateway.machine().crash();
    }
    stage.world.network().heal();
    stage.world.runForMs(10_000);

    assertThat(stage.send(tasks))
        .map(Submission::status)
        .containsExactly(Submission.Status.DUPLICATE, Submission.Status.CONFLICT);
    stage.submit(List.of(task.withKey("another")));
    stage.world.runForMs(120_000);

    assertThat(job(stage, "j"))
        .extracting(Job::state, Job::succeeded, Job::missing)
        .containsExactly(Job.State.SUCCEEDED, 2L, 0L);
  }

  @Test
  void aHoldOutlastsTheRefusalOfItsJobsOnlyRequest() {
    stage.submit(List.of(sleep("other", 1).key("k").build()));
    TaskRequest task = sleep("j", 1).build();
    stage
        .world
        .network()
        .lose(
            envelope ->
                envelope.body() instanceof CallMessage.Call call
                    && call.request() instanceof Request.SettleJobs);
    stage.<List<Submission>>call(
        awayFromTheHome(), (api, reply) -> api.submit(List.of(task.withKey("k")), reply));
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", "j", true, null), null, reply));
    stage.world.network().heal();
    stage.world.runForMs(4_000);

    stage.submit(1, task);
    stage.world.runForMs(1_000);

    assertThat(job(stage, "j").held()).isEqualTo(1);
  }

  @Test
  void aRetryLeavesTheRightToDropWhatASizeDoesNotNeed() {
    stage.forceLanes(Map.of("narrow", new Lanes.Node(1.0, null, true, 1, null, 1L)));
    TaskRequest task = sleep("j", 1).lane("narrow").jobSize(1).build();
    stage.send(List.of(task, task.withKey("auto-x")));

    stage.send(List.of(task.withKey("auto-x-again-00000001")));

    assertThat(job(stage, "j").missing()).isZero();
  }

  private SimulatedHost awayFromTheHome() {
    Lane lane = requireNonNull(stage.view().poolConfig().lanes().leaf("a"));
    SimulatedHost home = stage.replicas(JobRef.named(lane, "j").homeIn(lane)).getFirst();
    return stage.pool.hosts().stream()
        .skip(1)
        .filter(host -> !host.equals(home))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void anIdenticalTaskDoesNotFillAnothersGap() {
    stage.forceLanes(Map.of("narrow", new Lanes.Node(1.0, null, null, 1, null, 1L)));
    TaskRequest task = sleep("j", 1).lane("narrow").build();
    stage.send(List.of(task, task));
    stage.world.runForMs(1_000);

    stage.send(List.of(task));
    stage.world.runForMs(1_000);

    assertThat(job(stage, "j").missing()).isEqualTo(1);
  }
}
