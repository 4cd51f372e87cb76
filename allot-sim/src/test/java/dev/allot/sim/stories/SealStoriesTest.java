package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.cancel;
import static dev.allot.sim.stories.PipelineStage.failing;
import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.runsOf;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobClose;
import dev.allot.api.Lanes;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.spec.ImagePin;
import dev.allot.testkit.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job takes no new task once something depends on it, has one lane, and has gaps with keys. */
class SealStoriesTest {
  private static final TaskRequest FIRST = sleep("j", 1_000).key("first").build();
  private static final TaskRequest LATER = sleep("j", 1_000).key("later").build();
  private static final TaskRequest FOLLOWER = sleep("f", 1).key("f").after(List.of("j")).build();
  private static final OpenPart OPEN = new OpenPart("a", "j", "p", null, null);
  private static final OpenPart LAST = new OpenPart("a", "j", "p", null, true);

  private final Stage stage = PipelineStage.open();

  @Test
  void aJobGrowsUntilItIsFollowed() {
    stage.submit(List.of(FIRST));
    stage.world.runForMs(5_000);
    stage.submit(List.of(LATER));
    stage.submit(List.of(FOLLOWER));

    assertIsShutOut(LATER.withKey("third"), "is sealed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5_000})
  void theSealOutlastsAPowerCutWhetherTheWaitWasMetOrNot(int gapMs) {
    stage.submit(List.of(FIRST));
    stage.world.runForMs(gapMs);
    stage.submit(List.of(FOLLOWER));
    stage.world.machines().forEach(Machine::powerOff);
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);

    assertIsShutOut(LATER, "is sealed");
    assertThat(job(stage, "f").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @Test
  void aFollowerInItsOwnRequestSealsItAtOnce() {
    stage.submit(List.of(FIRST, FOLLOWER));

    assertIsShutOut(LATER, "is sealed");
  }

  @Test
  void aRerunSealsItsJob() {
    stage.submit(1, failing("j").build());
    stage.world.runForMs(5_000);
    stage.rerun("a", "j");

    assertIsShutOut(LATER, "is sealed");
  }

  @Test
  void whatWasDeclaredBeforeTheSealStillComesAndIsAwaited() {
    stage.send(List.of(FIRST), OPEN);
    String follower = stage.submit(List.of(FOLLOWER)).getFirst();
    stage.world.runForMs(5_000);
    assertThat(stage.send(List.of(LATER), LAST).getFirst().error()).isNull();
    stage.world.runForMs(500);

    assertThat(stage.task(follower).state()).isEqualTo(Task.State.WAITING);
    assertIsShutOut(LATER.withKey("third"), "is sealed");
    stage.world.runForMs(5_000);
    assertThat(stage.task(follower).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aScriptThatIsRunAgainGetsItsIdsAndLeavesTheJobWhole() {
    List<String> ids = stage.submit(List.of(FIRST, FOLLOWER));
    stage.world.runForMs(5_000);

    List<Submission> again = stage.send(List.of(FIRST, LATER, FOLLOWER), OPEN);

    assertThat(again.getFirst().id()).isEqualTo(ids.getFirst());
    assertThat(again.get(1).id()).isNull();
    assertThat(stage.send(List.of(FIRST, FOLLOWER), OPEN)).map(Submission::id).isEqualTo(ids);
    assertThat(stage.send(List.of(), LAST)).isEmpty();
    stage.world.runForMs(10_000);
    assertThat(job(stage, "j").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @Test
  void aRequestThatNamesAMissingJobSealsNoOther() {
    stage.submit(List.of(FIRST));
    TaskRequest lost = FOLLOWER.toBuilder().after(List.of("j", "typo")).build();
    Stage.assertFails(() -> stage.send(List.of(lost)), ApiError.Code.INVALID);

    assertThat(stage.send(List.of(LATER)).getFirst().error()).isNull();
  }

  @Test
  void aCancelledJobTakesNotEvenWhatWasDeclared() {
    stage.send(List.of(FIRST), OPEN);
    cancel(stage, "j");

    assertIsShutOut(LATER, "was cancelled");
    stage.send(List.of(), LAST);
    stage.world.runForMs(10_000);
    assertThat(job(stage, "j").state()).isEqualTo(Job.State.FAILED);
  }

  @Test
  void aSenderThatClosesItsPartAfterTheCancelDoesNotMakeTheJobSucceed() {
    stage.send(List.of(FIRST), OPEN);
    stage.world.runForMs(5_000);
    cancel(stage, "j");
    assertIsShutOut(LATER, "was cancelled");

    stage.<List<Job>>call((api, reply) -> api.closeJob(new JobClose("a", "j", "p", null), reply));

    assertThat(job(stage, "j").state()).isEqualTo(Job.State.FAILED);
  }

  @Test
  void aCancelledJobRunsNoTasksThatWereOnTheirWay() {
    stage.send(List.of(FIRST.toBuilder().hold(true).build()), OPEN);
    var stalled = new AtomicBoolean(true);
    stage
        .world
        .network()
        .lose(
            envelope ->
                stalled.get()
                    && envelope.body() instanceof CallMessage.Call call
                    && call.request() instanceof Request.Submit);
    List<TaskRequest> rest =
        IntStream.range(0, 20)
            .mapToObj(i -> LATER.withKey("k" + i).toBuilder().sleepMs(60_000L).build())
            .toList();
    List<List<Submission>> answers = new ArrayList<>();
    stage
        .pool
        .host(0)
        .<List<Submission>>call(
            (api, reply) -> api.submit(rest, reply), Reply.of(answers::add, _ -> {}));
    stage.world.runForMs(50);
    cancel(stage, "j");
    stalled.set(false);
    stage.world.runForMs(20_000);

    assertThat(answers.getFirst()).as("some were late").anyMatch(answer -> answer.id() == null);
    assertThat(job(stage, "j").unfinished()).isZero();
    assertThat(job(stage, "j").state()).isEqualTo(Job.State.FAILED);
  }

  @Test
  void aCancelStandsThoughARequestBeforeItIsSettledLate() {
    var stalled = new AtomicBoolean(true);
    stage
        .world
        .network()
        .lose(
            envelope ->
                stalled.get()
                    && envelope.body() instanceof CallMessage.Call call
                    && call.request() instanceof Request.SettleJobs);
    stage.send(List.of(FIRST), OPEN);
    cancel(stage, "j");
    stalled.set(false);
    stage.world.runForMs(20_000);

    assertIsShutOut(LATER, "was cancelled");
    assertThat(job(stage, "j").state()).isEqualTo(Job.State.FAILED);
  }

  @Test
  void aJobThatWasWholeWhenItWasCancelledSaysWhyItTakesNoMore() {
    stage.submit(List.of(FIRST));
    cancel(stage, "j");

    assertIsShutOut(LATER, "was cancelled");
  }

  @Test
  void aRequestThatAFullLaneRefusesMayComeAgainThoughItFollowsItsOwnJob() {
    stage.forceLanes(Map.of("narrow", new Lanes.Node(1.0, null, null, 1, null, 1L)));
    String first =
        stage.submit(List.of(FIRST.toBuilder().lane("narrow").hold(true).build())).getFirst();
    List<TaskRequest> more =
        List.of(
            LATER.toBuilder().lane("narrow").build(), FOLLOWER.toBuilder().lane("narrow").build());
    assertThat(stage.send(more)).allMatch(answer -> answer.id() == null);

    assertThat(stage.send(more))
        .map(answer -> answer.error().code())
        .startsWith(ApiError.Code.LANE_FULL)
        .doesNotContain(ApiError.Code.CONFLICT);
    assertThat(stage.task(first).state()).isEqualTo(Task.State.WAITING);
  }

  @Test
  void aRetryThatIsRefusedTooLeavesNoJobBehind() {
    stage.forceLanes(Map.of("narrow", new Lanes.Node(1.0, null, null, 1, null, 1L)));
    stage.submit(List.of(FIRST.toBuilder().lane("narrow").hold(true).build()));
    stage.send(List.of(sleep("other", 1).lane("narrow").key("auto-x-again-00000001").build()));
    stage.world.runForMs(1_000);

    assertThat(stage.jobs(null)).map(Job::job).containsExactly("j");
  }

  @Test
  void aCycleWithinARequestIsRefusedAndStoresNothing() {
    TaskRequest back = FIRST.toBuilder().after(List.of("f")).build();
    Stage.assertFails(() -> stage.send(List.of(back, FOLLOWER)), ApiError.Code.INVALID);

    assertThat(stage.jobs(null)).isEmpty();
  }

  @Test
  void aCycleThroughAJobThatIsStillOpenIsRefused() {
    stage.send(List.of(FIRST), OPEN);
    stage.submit(List.of(FOLLOWER));
    TaskRequest back = LATER.toBuilder().after(List.of("f")).build();

    assertThatThrownBy(() -> stage.send(List.of(back), OPEN)).hasMessageContaining("cycle");
    stage.send(List.of(LATER), LAST);
    stage.world.runForMs(10_000);
    assertThat(stage.jobs(null)).map(Job::state).containsOnly(Job.State.SUCCEEDED);
  }

  @Test
  void twoOpenJobsCannotComeToFollowEachOtherAtOneMoment() {
    stage.submit(List.of(FIRST.toBuilder().jobSize(2).build()));
    stage.submit(1, sleep("f", 1).jobSize(2).build());
    List<ApiError> errors = new ArrayList<>();

    for (TaskRequest task : List.of(FOLLOWER, LATER.toBuilder().after(List.of("f")).build())) {
      stage
          .pool
          .host(0)
          .<List<Submission>>call(
              (api, reply) -> api.submit(List.of(task), reply), Reply.of(_ -> {}, errors::add));
    }
    stage.world.runForMs(20_000);

    assertThat(errors).isNotEmpty().allMatch(error -> error.message().contains("cycle"));
  }

  @Test
  void aRetryFillsOnlyItsOwnGapAndAnIdenticalTaskNone() {
    assertThatOnlyItsRetryFillsAGap();
  }

  private void assertThatOnlyItsRetryFillsAGap() {
    stage.forceLanes(Map.of("narrow", new Lanes.Node(1.0, null, true, 1, null, 1L)));
    TaskRequest task = sleep("j", 1).lane("narrow").build();
    stage.send(List.of(task, task.withKey("auto-ann"), task.withKey("auto-bob")));
    stage.send(List.of(task.withKey("auto-ann-again-00000001")));
    assertThat(job(stage, "j").missing()).isEqualTo(2);

    stage.forceLanes(Map.of("narrow", new Lanes.Node(1.0, null, null, 1, null, 9L)));
    stage.send(List.of(task.withKey("auto-ann-again-00000002"), task));
    assertThat(job(stage, "j").missing()).isEqualTo(1);
    stage.send(List.of(task.withKey("auto-bob-again-00000001")));
    assertThat(job(stage, "j").missing()).isZero();
  }

  @Test
  void aNameInTwoLanesIsRefusedAndStoresNothing() {
    assertThatThrownBy(() -> stage.send(List.of(FIRST, FIRST.toBuilder().lane("b").build())))
        .hasMessageContaining("'j' is in the lanes a and b");

    assertThat(stage.jobs(null)).isEmpty();
  }

  @Test
  void aTaskThatHadNoKeyFillsItsGapUnderTheKeyInItsAnswer() {
    stage.forceLanes(Map.of("narrow", new Lanes.Node(1.0, null, null, 1, null, 1L)));
    TaskRequest task = sleep("j", 1).lane("narrow").build();
    Submission refused = stage.send(List.of(task, task)).getLast();
    stage.world.runForMs(1_000);
    assertThat(job(stage, "j").missing()).isEqualTo(1);

    stage.submit(List.of(task.withKey(refused.key())));
    stage.world.runForMs(1_000);

    assertThat(job(stage, "j").state()).isEqualTo(Job.State.SUCCEEDED);
    assertThat(runsOf(stage, "j")).hasSize(2);
  }

  @Test
  void aTextThatIsOneJobsNameAndAnothersIdIsRefusedInAWait() {
    stage.submit(List.of(FIRST.toBuilder().hold(true).build()));
    String id = Long.toString(job(stage, "j").id());
    stage.submit(1, sleep(id, 1).build());

    assertThatThrownBy(() -> stage.send(List.of(FOLLOWER.toBuilder().after(List.of(id)).build())))
        .hasMessageContaining("both a job's name and the id of job 'j'");
    String follower =
        stage.submit(List.of(FOLLOWER.toBuilder().after(List.of("id:" + id)).build())).getFirst();
    stage.world.runForMs(5_000);
    assertThat(stage.task(follower).state()).isEqualTo(Task.State.WAITING);
  }

  @Test
  void aTagThatTheRecordCannotHoldIsRefused() {
    List<TaskRequest> tasks = new ArrayList<>();
    for (int i = 1; i <= 17; i++) {
      var pin = new ImagePin("hub.test/app:v" + i, "sha256:" + "1".repeat(64));
      tasks.add(
          pin.addTo(
              TaskRequest.builder("a")
                  .job("j")
                  .key("k" + i)
                  .command(List.of("true"))
                  .hold(true)
                  .build()));
    }
    stage.submit(tasks.subList(0, 16));

    assertIsShutOut(tasks.getLast(), "name the other images by digest");
  }

  private void assertIsShutOut(TaskRequest task, String words) {
    long before = job(stage, "j").total();

    Submission answer = stage.send(List.of(task)).getFirst();

    assertThat(answer.status()).isEqualTo(Submission.Status.REFUSED);
    assertThat(answer.error().code()).isEqualTo(ApiError.Code.CONFLICT);
    assertThat(answer.error().message()).contains(words);
    assertThat(job(stage, "j").total()).isEqualTo(before);
  }
}
