package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobClose;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.OpenPart;
import dev.allot.api.RerunProgress;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Jobs of one name in several lanes. */
@AtLevel6
class SiblingStoriesTest {
  private static final Lanes.Node FULL = new Lanes.Node(1, null, null, 1, null, 1L);

  private final Stage stage =
      new Stage(4, Map.of("a", lane(1), "b", lane(1), "full", FULL), peers(3, 4));

  @Test
  void neitherAnotherLaneNorAnotherTaskMakesUpForWhatOneLaneRefused() {
    TaskRequest refused = inJob("full", "nightly").withKey("k");
    whileFull(List.of(inJob("a", "nightly"), refused));

    stage.submit(List.of(inJob("a", "nightly"), inJob("b", "nightly")));
    stage.submit(1, inJob("full", "nightly"));
    List<String> followers = List.of(follow("a"), follow("b"));
    stage.world.runForMs(5_000);

    assertThat(stage.jobs("nightly")).map(Job::missing).containsExactly(0L, 0L, 1L);
    assertThat(stage.states(followers)).containsOnly(Task.State.WAITING);
    stage.submit(List.of(refused));
    stage.world.runForMs(1_000);
    assertThat(stage.jobs("nightly")).map(Job::state).containsOnly(Job.State.SUCCEEDED);
    assertThat(stage.states(followers)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aJobThatIsExtendedInTwoLanesLacksWhatOneOfThemRefused() {
    List<TaskRequest> both = List.of(inJob("a", "nightly"), inJob("full", "nightly"));
    stage.submit(both);
    stage.world.runForMs(1_000);

    whileFull(both);

    assertThat(stage.jobs("nightly")).map(Job::missing).containsExactly(0L, 1L);
  }

  @Test
  void aCancelledJobThatGotNoneOfItsTasksHasFailed() {
    whileFull(List.of(inJob("a", "nightly"), inJob("full", "nightly")));
    String follower = follow("a");

    List<Job> answer = stage.call((api, reply) -> api.cancelJob("full", "nightly", reply));
    stage.world.runForMs(1_000);

    assertThat(answer).map(Job::state).containsExactly(Job.State.FAILED);
    assertThat(Stage.resultOf(stage.task(follower)).reason()).contains("before all its tasks");
  }

  @Test
  void aFollowerWaitsForALaneThatHasOnlyBeenAnnounced() {
    stage.send(List.of(inJob("a", "nightly")), new OpenPart("b", "nightly", "p", null, null));
    String follower = follow("a");
    stage.world.runForMs(5_000);
    assertThat(stage.task(follower).state()).isEqualTo(Task.State.WAITING);

    stage.send(List.of(lasting("b")), new OpenPart("b", "nightly", "p", null, true));
    stage.world.runForMs(4_000);
    assertThat(stage.task(follower).state()).isEqualTo(Task.State.WAITING);
    stage.world.runForMs(2_000);

    assertThat(stage.task(follower).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aFollowerDoesNotStartOnceItsJobHasGainedALane() {
    stage.submit(List.of(lasting("a").withKey("first")));
    String follower = follow("a");

    stage.send(
        List.of(lasting("a").withKey("first"), lasting("b").toBuilder().sleepMs(20_000L).build()));
    stage.world.runForMs(15_000);

    assertThat(Stage.resultOf(stage.task(follower)).reason()).contains("has gained a lane");
    String again = follow("a");
    stage.world.runForMs(4_000);
    assertThat(stage.task(again).state()).isEqualTo(Task.State.WAITING);
    stage.world.runForMs(2_000);
    assertThat(stage.task(again).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void anotherTeamsJobOfTheSameNameIsAnotherJob() {
    stage.submit(1, inJob("a", "nightly").toBuilder().jobSize(2).build());
    stage.submit(1, inJob("b", "nightly"));
    List<String> followers = List.of(follow("a"), follow("b"));

    stage.world.runForMs(1_000);

    assertThat(stage.jobs("nightly")).map(Job::id).doesNotHaveDuplicates();
    assertThat(stage.states(followers)).containsExactly(Task.State.WAITING, Task.State.SUCCEEDED);
  }

  @Test
  void aTeamCannotTouchAnotherTeamsJob() {
    long id = requireNonNull(stage.send(List.of(lasting("b"))).getFirst().jobId());
    stage.addToken(new Token("team", "a", null));
    TaskBatch part = new TaskBatch(List.of(), List.of(new OpenPart("b", "nightly", "p", 1L, null)));
    JobClose close = new JobClose("b", "nightly", null, true);
    JobRerun rerun = new JobRerun("b", "nightly", null, null, null, null);

    List<ThrowingCallable> calls =
        List.of(
            () -> stage.<Job>as("team", (api, reply) -> api.job(id, reply)),
            () -> stage.<List<Submission>>as("team", (api, reply) -> api.submit(part, null, reply)),
            () -> stage.<List<Job>>as("team", (api, reply) -> api.closeJob(close, reply)),
            () ->
                stage.<RerunProgress>as("team", (api, reply) -> api.rerunJob(rerun, null, reply)));

    calls.forEach(call -> Stage.assertFails(call, ApiError.Code.FORBIDDEN));
  }

  @Test
  void noLaneTakesItsTasksWhileAnothersRecordIsOutOfReach() {
    Lanes.Node narrow = new Lanes.Node(1, null, null, 1, null);
    Stage wide = new Stage(4, Map.of("a", narrow, "far", narrow), peers(20, 1));
    int away = wide.view().poolConfig().lanes().leavesWithin("far").getFirst().shards().getFirst();
    List<SimulatedHost> cutOff = wide.replicas(away);
    SimulatedHost gateway = wide.plainWorkers().getFirst();
    wide.world.network().split(cutOff.stream().map(SimulatedHost::machine).toList());
    wide.world.runForMs(30_000);
    List<TaskRequest> both = List.of(inJob("a", "nightly"), inJob("far", "nightly").withKey("k"));

    List<Submission> answers = wide.call(gateway, (api, reply) -> api.submit(both, reply));
    wide.world.network().heal();
    wide.world.runForMs(60_000);

    assertThat(answers).map(Submission::status).containsOnly(Submission.Status.REFUSED);
    assertThat(wide.jobs("nightly")).isEmpty();
  }

  @Test
  @ExpectedToFail("the rerun takes the name for that of both jobs, and is refused")
  void aFollowerOfItemsIsRerunAfterItsSourceHasGainedASibling() {
    TaskRequest source = inJob("a", "nightly").withKey("nightly:0");
    stage.submit(List.of(source.toBuilder().sleepMs(5_000L).timeLimitMs(100L).build()));
    stage.submit(
        List.of(inJob("a", "report").toBuilder().key("report:0").afterEach("nightly").build()));
    stage.world.runForMs(2_000);
    stage.submit(List.of(source.withKey("nightly:1"), inJob("b", "nightly")));
    stage.world.runForMs(2_000);

    assertThat(stage.rerun("a", "report").tasks()).isEqualTo(1);
  }

  private void whileFull(List<TaskRequest> tasks) {
    stage.submit(1, inJob("full", "filler").toBuilder().needs(List.of("nothing")).build());
    stage.send(tasks);
    stage.<List<Job>>call((api, reply) -> api.cancelJob("full", "filler", reply));
    stage.world.runForMs(1_000);
  }

  private static TaskRequest lasting(String lane) {
    return inJob(lane, "nightly").toBuilder().sleepMs(5_000L).build();
  }

  private String follow(String lane) {
    TaskRequest task = inJob(lane, "report").toBuilder().after(List.of("nightly")).build();
    return stage.submit(1, task).getFirst();
  }
}
