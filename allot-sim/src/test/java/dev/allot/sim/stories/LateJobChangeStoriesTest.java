package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.cancel;
import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.AuditPage;
import dev.allot.api.AuditQuery;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.JobClose;
import dev.allot.api.JobRerun;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.lane.Precondition;
import dev.allot.gateway.submit.Caller;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.shard.record.JobRevision;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.Reruns;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer stalls in a call about a job. Its caller repeats that elsewhere, and goes on. */
class LateJobChangeStoriesTest {
  private static final JobChange HOLD = new JobChange("a", "j", true, null);
  private static final JobChange RELEASE = new JobChange("a", "j", false, null);

  private static final JobClose CLOSE = new JobClose("a", "j", null, null);

  private final Stage stage = PipelineStage.open();
  private SimulatedHost stalled;
  private boolean hungUp;

  @BeforeEach
  void sendAJobThatWaits() {
    stage.submit(20, sleep("j", 1_000).needs(List.of("absent")).build());
    List<SimulatedHost> owners =
        stage.view().poolConfig().lanes().leavesWithin("a").getFirst().shards().stream()
            .map(shard -> stage.replicas(shard).getFirst())
            .toList();
    stalled =
        stage.pool.hosts().stream()
            .skip(1)
            .filter(host -> !owners.contains(host))
            .findFirst()
            .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(
      classes = {Request.FindJobs.class, Request.SetControl.class, Request.ApplyControl.class})
  void aReleaseThatNamesItsRevisionUndoesNoLaterHold(Class<?> step) {
    cancel(stage, "j");
    stage.rerun("a", "j");
    String revision = revision();
    stallAt(step, (api, reply) -> api.changeJob(RELEASE, revision, reply));

    change(RELEASE);
    change(HOLD);
    String held = revision();
    wake();

    assertThat(job(stage, "j.rerun-1").held()).isEqualTo(20);
    assertThat(JobRevision.parse(revision()))
        .usingRecursiveComparison()
        .ignoringFields("ageMs", "dateMs")
        .isEqualTo(JobRevision.parse(held));
  }

  @Test
  void norDoesOneWhoseCallerHasHungUp() {
    stallAt(
        Request.FindJobs.class,
        (api, reply) -> api.onlyIf(callerWaits()).changeJob(RELEASE, null, reply));

    change(RELEASE);
    change(HOLD);
    wake();

    assertThat(job(stage, "j").held()).isEqualTo(20);
  }

  @Test
  void aCancelWhoseCallerHasHungUpSparesALaterRerun() {
    assertThat(leftOfARerunAfterALateCancel(Request.CancelJob.class, callerWaits(), null))
        .isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {Request.FindJobs.class, Request.CancelJob.class, Request.SetControl.class})
  void soDoesOneWhosePeerNeverLearnsOfThat(Class<?> step) {
    assertThat(leftOfARerunAfterALateCancel(step, Precondition.NONE, revision())).isEqualTo(20);
  }

  @Test
  void andOneThatNamesNoRevision() {
    assertThat(leftOfARerunAfterALateCancel(Request.FindJobs.class, Precondition.NONE, null))
        .isEqualTo(20);
  }

  @Test
  void evenIfAProxyHeldItUntilThen() {
    stage.submit(20, sleep("p", 1_000).needs(List.of("absent")).build());
    cancel(stage, "p");
    stage.rerun("a", "p");

    Stage.assertFails(
        () -> stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "p", reply)),
        ApiError.Code.OVERTAKEN);
    assertThat(job(stage, Reruns.nameAfter("p")).waiting()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(classes = {Request.FindJobs.class, Request.CancelJob.class})
  void andAJobThatDidNotExistYet(Class<?> step) {
    stallAt(step, (api, reply) -> api.onlyIf(callerWaits()).cancelJob("a", "new", reply));

    cancel(stage, "new");
    stage.submit(20, sleep("new", 1_000).needs(List.of("absent")).build());
    wake();

    assertThat(job(stage, "new").waiting()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(classes = {Request.FindJobs.class, Request.CloseJob.class})
  void aLateCloseLeavesALaterPartOpen(Class<?> step) {
    stallAt(step, (api, reply) -> api.onlyIf(callerWaits()).closeJob(CLOSE, reply));

    stage.close("a", "j", null);
    stage.send(List.of(), new OpenPart("a", "j", "later", 5L, false));
    wake();

    assertThat(job(stage, "j").openParts()).containsExactly("later");
  }

  @Test
  void onlyAPromptCancelReachesTasksThatCameRightAfterItsRead() {
    String revision = revision();
    stage.submit(1, sleep("j", 1).hold(true).build());
    stage.world.runForMs(3_000);

    assertOvertaken((api, reply) -> api.cancelJob("a", "j", revision, reply));

    stage.submit(1, sleep("j", 1).hold(true).build());
    String fresh = revision();
    stage.submit(1, sleep("j", 1).hold(true).build());
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "j", fresh, reply));
    assertThat(job(stage, "j").waiting()).isZero();
  }

  @Test
  void aCancelThatWasGivenUpAtItsLastStepSparesLaterTasks() {
    String revision = revision();
    stallAt(Request.CancelJob.class, (api, reply) -> api.cancelJob("a", "j", revision, reply));
    List<String> later = stage.submit(20, sleep("j", 1_000).needs(List.of("absent")).build());
    wake();

    assertThat(stage.states(later)).containsOnly(Task.State.WAITING);
  }

  @Test
  void norHasOneOfAConfirmedRelease() {
    assertThat(statesOfTasksSentDuringACopy(RELEASE)).containsOnly(Task.State.WAITING);
  }

  /** With no change, the call is a cancel. */
  private List<Task.State> statesOfTasksSentDuringACopy(@Nullable JobChange change) {
    String revision = revision();
    BiConsumer<PoolApi, Reply<List<Job>>> call =
        change == null
            ? (api, reply) -> api.cancelJob("a", "j", revision, reply)
            : (api, reply) -> api.changeJob(change, revision, reply);
    stage.call(call);
    stage.world.runForMs(500);
    onceStalledSends(Request.FindJobs.class, () -> {});
    stalled.call(call, Reply.of(_ -> {}, _ -> {}));
    assertThat(stage.world.runUntil(() -> hungUp, 1_000)).isTrue();
    // The answer to its read waits for it.
    stalled.machine().pause();
    stage.world.runForMs(100);
    List<String> later = stage.submit(20, sleep("j", 1).hold(true).build());
    stalled.machine().resume();
    wake();
    return stage.states(later);
  }

  @Test
  void aPromptHoldPassesThoughItsJobHadRestedBeforeTheRead() {
    stage.world.runForMs(3_000);
    String revision = revision();
    stage.submit(1, sleep("j", 1).needs(List.of("absent")).build());

    stage.<List<Job>>call((api, reply) -> api.changeJob(HOLD, revision, reply));

    assertThat(job(stage, "j").held()).isEqualTo(21);
  }

  @Test
  void anOutageMakesNoCancelPrompt() {
    String revision = revision();
    stage.world.machines().forEach(Machine::crash);
    stage.world.runForMs(20_000);
    stage.pool.hosts().forEach(stage.pool::start);
    assertThat(
            stage.world.runUntil(
                () -> stage.pool.hosts().stream().allMatch(SimulatedHost::ready), 60_000))
        .isTrue();
    stage.submit(1, sleep("j", 1).hold(true).build());

    assertOvertaken((api, reply) -> api.cancelJob("a", "j", revision, reply));
  }

  @Test
  void aLateRerunLeavesTheFollowersOfALaterOneAlone() {
    stage.submit(1, sleep("slow", 5_000).timeLimitMs(100L).build());
    stage.submit(1, sleep("link", 1).after(List.of("slow")).build());
    stage.world.runForMs(1_000);
    String revision = stage.call((api, reply) -> api.jobRevision("a", "slow", reply));
    JobRerun rerun = new JobRerun("a", "slow", null, null, null, null).withFollowers();
    BiConsumer<PoolApi, Reply<List<Job>>> call =
        (api, reply) -> api.rerunJob(rerun, revision, Caller.ADMIN, reply.mapping(_ -> List.of()));
    stage.call(call);
    stage.world.runForMs(1_000);
    stage.rerun(
        new JobRerun("a", "slow.rerun-1", null, null, null, null, null, null, 9_000L, null));

    assertOvertaken(call);
    assertThat(stage.jobs("link.rerun-2")).isEmpty();
  }

  @Test
  void soDoesARelease() {
    String revision = revision();
    stallAt(Request.SetControl.class, (api, reply) -> api.changeJob(RELEASE, revision, reply));
    stage.submit(1, sleep("j", 1).hold(true).build());
    stage.world.runForMs(2_000);

    wake();

    assertThat(job(stage, "j").held()).isEqualTo(1);
  }

  @Test
  void aLateRerunLeavesAFollowerThatWasCancelledSinceAlone() {
    stage.submit(1, sleep("slow", 5_000).timeLimitMs(100L).build());
    stage.submit(1, sleep("link", 1).after(List.of("slow")).build());
    stage.world.runForMs(1_000);
    String revision = stage.call((api, reply) -> api.jobRevision("a", "slow", reply));
    JobRerun rerun = new JobRerun("a", "slow", null, null, null, null).withFollowers();
    stage.world.runForMs(10_000);
    PipelineStage.cancel(stage, "link");

    assertOvertaken(
        (api, reply) -> api.rerunJob(rerun, revision, Caller.ADMIN, reply.mapping(_ -> List.of())));
    assertThat(stage.jobs("link.rerun-1")).isEmpty();

    String anew = stage.call((api, reply) -> api.jobRevision("a", "slow", reply));
    stage.<List<Job>>call(
        (api, reply) -> api.rerunJob(rerun, anew, Caller.ADMIN, reply.mapping(_ -> List.of())));
    assertThat(stage.jobs("link.rerun-1")).hasSize(1);
  }

  @Test
  void aLateReleaseLeavesAHoldOfTheRerunAlone() {
    cancel(stage, "j");
    stage.rerun("a", "j");
    String revision = revision();
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", "j.rerun-1", true, null), null, reply));

    assertOvertaken((api, reply) -> api.changeJob(RELEASE, revision, reply));
  }

  @Test
  void noCallThatWasGivenUpTouchesWhatCameLater() {
    String revision = revision();
    stage.world.runForMs(3_000);
    stage.send(
        List.of(sleep("j", 1).hold(true).build()), new OpenPart("a", "j", "later", 5L, false));
    Job before = job(stage, "j");

    assertOvertaken((api, reply) -> api.cancelJob("a", "j", revision, reply));
    assertOvertaken((api, reply) -> api.changeJob(RELEASE, revision, reply));
    assertOvertaken((api, reply) -> api.closeJob(CLOSE, revision, reply));
    assertOvertaken(
        (api, reply) -> api.closeJob(new JobClose("a", "j", null, true), revision, reply));
    assertThat(job(stage, "j")).isEqualTo(before);

    cancel(stage, "j");
    stage.close("a", "j", null);
    JobRerun rerun = new JobRerun("a", "j", Set.of(Task.State.CANCELLED), null, null, null);
    assertOvertaken(
        (api, reply) -> api.rerunJob(rerun, revision, Caller.ADMIN, reply.mapping(_ -> List.of())));
    assertThat(stage.jobs("j.rerun-1")).isEmpty();
  }

  @Test
  void aResendThatIsOvertakenDoesNotDenyItsFirstTry() {
    String revision = revision();
    BiConsumer<PoolApi, Reply<List<Job>>> cancel =
        (api, reply) -> api.cancelJob("a", "j", revision, reply);
    stage.call(cancel);
    stage.rerun("a", "j");

    assertThatThrownBy(() -> stage.call(cancel)).hasMessageContaining("may have been carried out");
  }

  @Test
  void aResendWhoseFirstTryWasCarriedOutSucceedsAndIsLoggedOnce() {
    stage.send(List.of(), new OpenPart("a", "j", "rest", 5L, false));
    JobRerun rerun = new JobRerun("a", "j", Set.of(Task.State.CANCELLED), null, null, null);

    thrice(
        revision ->
            (api, reply) -> api.changeJob(new JobChange("a", "j", true, 2), revision, reply));
    thrice(revision -> (api, reply) -> api.changeJob(RELEASE, revision, reply));
    thrice(revision -> (api, reply) -> api.cancelJob("a", "j", revision, reply));
    thrice(revision -> (api, reply) -> api.closeJob(CLOSE, revision, reply));
    thrice(
        revision ->
            (api, reply) ->
                api.rerunJob(rerun, revision, Caller.ADMIN, reply.mapping(_ -> List.of())));

    assertThat(logged())
        .containsExactly(
            "job.hold", "job.priority", "job.release", "job.cancel", "job.close", "job.rerun");
  }

  @Test
  void soIsAReleaseThatIsRepeatedAfterItsHeldTasksWereResent() {
    TaskRequest held = sleep("j", 60_000).key("once").hold(true).build();
    for (int i = 0; i < 2; i++) {
      stage.send(List.of(held));
      change(RELEASE);
    }

    assertThat(logged()).containsExactly("job.release");
  }

  @Test
  void soIsTheCancelOfATaskThatIsStillStopping() {
    String id = stage.submit(1, sleep("long", 60_000).build()).getFirst();
    stage.world.runForMs(1_000);

    stage
        .pool
        .host(0)
        .<Task>call((api, reply) -> api.cancel(id, reply), Reply.of(_ -> {}, _ -> {}));
    stage.<Task>call((api, reply) -> api.cancel(id, reply));

    assertThat(logged()).containsExactly("task.cancel");
  }

  @Test
  void aLateSignalDoesNotFollowALaterOne() {
    String id = stage.submit(1, sleep("long", 60_000).requeueable(true).build()).getFirst();
    stage.world.runForMs(1_000);
    Supplier<String> read = () -> stage.call((api, reply) -> api.signalRevision(id, reply));
    BiConsumer<String, String> signal =
        (name, revision) ->
            stage.<Task>call(
                (api, reply) -> api.signal(id, new TaskSignal(name, null), revision, reply));
    String first = read.get();

    String second = read.get();
    assertThat(second).isNotEqualTo(first);

    signal.accept("WINCH", second);
    signal.accept("URG", read.get());
    signal.accept("WINCH", second);
    Stage.assertFails(() -> signal.accept("WINCH", first), ApiError.Code.OVERTAKEN);

    stage.<Task>call((api, reply) -> api.requeue(id, 1, reply));
    stage.world.runForMs(5_000);
    assertThat(read.get()).isEqualTo(id + ".2.1");
    Stage.assertFails(() -> signal.accept("WINCH", first), ApiError.Code.OVERTAKEN);
  }

  private void thrice(Function<@Nullable String, BiConsumer<PoolApi, Reply<List<Job>>>> call) {
    String revision = revision();
    stage.call(call.apply(revision));
    stage.call(call.apply(revision));
    stage.call(call.apply(null));
  }

  private List<String> logged() {
    AuditPage page =
        stage.call(
            (api, reply) ->
                api.audit(new AuditFilter(AuditQuery.ALL, 0, Long.MAX_VALUE, false), null, reply));
    return page.entries().stream().map(AuditPage.Entry::action).toList();
  }

  private void assertOvertaken(BiConsumer<PoolApi, Reply<List<Job>>> call) {
    Stage.assertFails(() -> stage.call(call), ApiError.Code.OVERTAKEN);
  }

  private long leftOfARerunAfterALateCancel(
      Class<?> step, Precondition condition, @Nullable String revision) {
    stallAt(step, (api, reply) -> api.onlyIf(condition).cancelJob("a", "j", revision, reply));
    cancel(stage, "j");
    stage.rerun("a", "j");
    wake();
    return job(stage, "j.rerun-1").waiting();
  }

  private Precondition callerWaits() {
    return _ -> {
      if (hungUp) {
        throw new ApiException(ApiError.Code.UNAVAILABLE, "the caller has hung up");
      }
    };
  }

  /** Cuts the peer off as it sends that request, which it repeats when it is back. */
  private void stallAt(Class<?> step, BiConsumer<PoolApi, Reply<List<Job>>> call) {
    onceStalledSends(step, () -> stage.world.network().split(List.of(stalled.machine())));
    stalled.call(call, Reply.of(_ -> {}, _ -> {}));
    assertThat(stage.world.runUntil(() -> hungUp, 1_000)).isTrue();
  }

  private void onceStalledSends(Class<?> step, Runnable action) {
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (!hungUp
                && from.equals(stalled.machine())
                && envelope.body() instanceof CallMessage.Call message
                && step.isInstance(message.request())) {
              hungUp = true;
              action.run();
            }
          }
        });
  }

  private void wake() {
    stage.world.network().heal();
    stage.world.runForMs(25_000);
  }

  private String revision() {
    return stage.<String>call((api, reply) -> api.jobRevision("a", "j", reply));
  }

  private void change(JobChange change) {
    String revision = revision();
    stage.<List<Job>>call((api, reply) -> api.changeJob(change, revision, reply));
  }
}
