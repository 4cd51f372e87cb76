package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.FirstSender;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Sender;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How a job stands when its name is shared, or it is rerun. */
class JobGapsStoriesTest {
  private static final Lanes.Node TEAM = Lanes.Node.group(1, Map.of("x", lane(1), "y", lane(1)));

  private final Stage stage =
      new Stage(4, Map.of("a", lane(1), "eng", TEAM, "ops", TEAM), peers(3, 4));
  private int tokens;

  @Test
  void anotherTeamsJobOfTheSameNameDoesNotCompleteAHalfSentOne() {
    for (String lane : List.of("eng/x", "ops/x", "ops/y")) {
      stage.submit(1, inJob(lane, "nightly").toBuilder().jobLanes(2).build());
    }
    stage.world.runForMs(1_000);

    assertThat(stage.<List<Job>>call((api, reply) -> api.jobs("eng", "nightly", reply)))
        .map(Job::state)
        .containsExactly(Job.State.INCOMPLETE);
  }

  @Test
  void twoTeamsHalfSentJobsOfOneNameDoNotCompleteEachOther() {
    sendAs("eng", partOfTwo("eng/x"));
    sendAs("ops", partOfTwo("ops/x"));

    assertThat(stage.<List<Job>>call((api, reply) -> api.jobs("eng", "nightly", reply)))
        .map(Job::state)
        .containsExactly(Job.State.INCOMPLETE);
    assertThat(stage.jobs("nightly")).map(Job::state).containsOnly(Job.State.INCOMPLETE);
  }

  @Test
  void theAdminAndItsFollowersTellTwoTeamsJobsApart() {
    sendAs("eng", partOfTwo("eng/x"));
    sendAs("ops", partOfTwo("ops/x"));
    sendAs("ops", partOfTwo("ops/y"));

    assertThat(stage.jobs("nightly"))
        .map(Job::state)
        .containsExactly(Job.State.INCOMPLETE, Job.State.SUCCEEDED, Job.State.SUCCEEDED);
    assertThat(List.of("a", "eng/x", "ops/x"))
        .map(lane -> inJob(lane, "report").toBuilder().after(List.of("nightly")).build())
        .map(task -> stage.<List<Submission>>call((api, reply) -> api.submit(List.of(task), reply)))
        .map(answers -> answers.getFirst().status())
        .containsExactly(
            Submission.Status.REFUSED, Submission.Status.REFUSED, Submission.Status.ACCEPTED);
  }

  @Test
  void aJobsPartsMayComeFromSeveralTokens() {
    stage.submit(1, partOfTwo("eng/x"));
    sendAs("eng", partOfTwo("eng/y"));
    sendAs("a", partOfTwo("a").toBuilder().job("joint").build());
    sendAs("ops/x", partOfTwo("ops/x").toBuilder().job("joint").build());

    assertThat(stage.jobs(null)).hasSize(4).map(Job::state).containsOnly(Job.State.SUCCEEDED);
  }

  @Test
  void aJobThatIsResentWithAFurtherLaneEnds() {
    TaskRequest first = inJob("a", "nightly").withKey("first");
    stage.submit(List.of(first));
    stage.world.runForMs(45_000);
    List<TaskRequest> both = List.of(first, inJob("eng/x", "nightly"));
    stage.<List<Submission>>call((api, reply) -> api.submit(both, reply));
    stage.world.runForMs(1_000);

    assertThat(stage.jobs("nightly"))
        .map(Job::state)
        .containsExactly(Job.State.SUCCEEDED, Job.State.SUCCEEDED);
  }

  @Test
  void aRefusedTaskThatIsResentAloneJoinsItsJobInOtherLanes() {
    stage.forceLanes(Map.of("a", lane(1), "full", new Lanes.Node(1, null, null, 1, null, 1L)));
    stage.submit(1, inJob("full", "filler").toBuilder().needs(List.of("nothing")).build());
    List<TaskRequest> both = List.of(inJob("a", "nightly"), inJob("full", "nightly").withKey("k"));
    stage.<List<Submission>>call((api, reply) -> api.submit(both, reply));
    stage.<List<Job>>call((api, reply) -> api.cancelJob("full", "filler", reply));

    stage.submit(both.subList(1, 2));
    stage.world.runForMs(1_000);

    assertThat(stage.jobs("nightly")).map(Job::state).containsOnly(Job.State.SUCCEEDED);
  }

  @Test
  void itsFollowersWaitForTheOtherLaneAndNoOtherTaskStandsInForIt() {
    TaskRequest refused = sendWithOneLaneFull(60_000);
    assertThat(stage.jobs("nightly")).map(Job::lane).containsExactly("a");
    stage.submit(1, inJob("full", "nightly").toBuilder().sleepMs(7L).build());
    String follower =
        stage
            .submit(1, inJob("full", "report").toBuilder().after(List.of("nightly")).build())
            .getFirst();
    stage.world.runForMs(1_000);
    assertThat(stage.jobs("nightly")).map(Job::missing).containsExactly(0L, 1L);

    stage.submit(List.of(refused));
    stage.world.runForMs(40_000);
    assertThat(stage.task(follower).state()).isEqualTo(Task.State.WAITING);
    stage.world.runForMs(30_000);
    assertThat(stage.task(follower).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.jobs("nightly"))
        .allMatch(job -> job.state() == Job.State.SUCCEEDED && job.acceptedAtMs() != null);
  }

  @ParameterizedTest
  @ValueSource(longs = {10_500, 12_000, 60_000})
  void onceThatJobHasExpiredItsNameIsFreeInTheLaneThatRefusedIt(long laterMs) {
    sendWithOneLaneFull(1);
    Lanes brief = new Lanes(Map.of("a", lane(1), "full", lane(1)), "10s", null);
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, true, reply));
    stage.world.runForMs(laterMs);

    stage.submit(1, inJob("full", "nightly").toBuilder().sleepMs(7L).build());
    stage.world.runForMs(1_000);

    assertThat(stage.jobs("nightly")).map(Job::state).containsExactly(Job.State.SUCCEEDED);
  }

  @Test
  @ExpectedToFail("users-5: a lane that is out of reach cannot note what it refused")
  void aTaskThatIsResentAloneJoinsItsJobThoughItsLaneWasOutOfReach() {
    Lanes.Node narrow = new Lanes.Node(1, null, null, 1, null, null, null, null, null);
    Stage wide = new Stage(4, Map.of("a", lane(1), "far", narrow), peers(16, 1));
    int away = wide.view().charter().lanes().leavesWithin("far").getFirst().shards().getFirst();
    wide.world.network().split(wide.replicas(away).stream().map(host -> host.machine()).toList());
    List<TaskRequest> both = List.of(inJob("a", "nightly"), inJob("far", "nightly").withKey("k"));
    wide.world.runForMs(30_000);
    var gateway =
        IntStream.range(0, 16)
            .mapToObj(wide.pool::host)
            .filter(host -> !wide.replicas(away).contains(host))
            .findFirst()
            .orElseThrow();
    wide.<List<Submission>>call(gateway, (api, reply) -> api.submit(both, reply));
    wide.world.network().heal();
    wide.world.runForMs(60_000);

    wide.submit(both.subList(1, 2));
    wide.world.runForMs(5_000);

    assertThat(wide.jobs("nightly"))
        .map(Job::state)
        .containsExactly(Job.State.SUCCEEDED, Job.State.SUCCEEDED);
  }

  /** Gives the task that was refused. Its lane then has room, and all the shards. */
  private TaskRequest sendWithOneLaneFull(long otherLanesMs) {
    stage.forceLanes(Map.of("a", lane(1), "full", new Lanes.Node(1, null, null, 1, null, 1L)));
    stage.submit(1, inJob("full", "filler").toBuilder().needs(List.of("nothing")).build());
    List<TaskRequest> both =
        List.of(lasting("nightly", otherLanesMs), inJob("full", "nightly").withKey("k"));
    stage.<List<Submission>>call((api, reply) -> api.submit(both, reply));
    stage.<List<Job>>call((api, reply) -> api.cancelJob("full", "filler", reply));
    stage.forceLanes(Map.of("a", lane(1), "full", new Lanes.Node(1, null, null, 4, null, 100L)));
    return both.getLast();
  }

  @Test
  void aJobThatIsExtendedInTwoLanesLacksWhatOneOfThemRefused() {
    stage.forceLanes(Map.of("a", lane(1), "full", new Lanes.Node(1, null, null, 1, null, 1L)));
    List<TaskRequest> both = List.of(inJob("a", "nightly"), inJob("full", "nightly"));
    stage.submit(both);
    stage.world.runForMs(1_000);
    stage.submit(1, inJob("full", "filler").toBuilder().needs(List.of("nothing")).build());

    List<TaskRequest> more =
        both.stream().map(task -> task.toBuilder().sleepMs(1L).build()).toList();
    stage.<List<Submission>>call((api, reply) -> api.submit(more, reply));
    stage.world.runForMs(1_000);

    assertThat(stage.jobs("nightly")).map(Job::missing).containsExactly(0L, 1L);
  }

  @Test
  void soDoesOneThatIsExtendedByARequestForEachLane() {
    stage.forceLanes(Map.of("a", lane(1), "full", new Lanes.Node(1, null, null, 1, null, 1L)));
    stage.submit(List.of(partOfTwo("a"), partOfTwo("full")));
    stage.world.runForMs(1_000);
    stage.submit(1, inJob("full", "filler").toBuilder().needs(List.of("nothing")).build());

    stage.submit(1, partOfTwo("a").toBuilder().sleepMs(1L).build());
    List<TaskRequest> more = List.of(partOfTwo("full").toBuilder().sleepMs(1L).build());
    stage.<List<Submission>>call((api, reply) -> api.submit(more, reply));
    stage.world.runForMs(1_000);
    assertThat(stage.jobs("nightly")).map(Job::missing).containsExactly(0L, 1L);

    stage.<List<Job>>call((api, reply) -> api.cancelJob("full", "filler", reply));
    stage.submit(more);
    stage.world.runForMs(1_000);
    assertThat(stage.jobs("nightly")).map(Job::state).containsOnly(Job.State.SUCCEEDED);
  }

  @Test
  void theAdminsRerunOfTwoTeamsTasksIsOneJob() {
    for (String team : List.of("eng", "ops")) {
      stage.addToken(new Token(team, team, null));
      TaskRequest again =
          partOfTwo(team + "/x").toBuilder().firstSender(new FirstSender(team, "", null)).build();
      stage.submit(1, again.sentBy(Sender.ADMIN));
    }
    stage.world.runForMs(1_000);

    assertThat(stage.jobs("nightly")).map(Job::state).containsOnly(Job.State.SUCCEEDED);
  }

  @Test
  void aTeamsHalfSentJobIsListedWhileAnotherTeamsShardIsAway() {
    Lanes.Node narrow = new Lanes.Node(1, null, null, 1, null, null, null, null, null);
    Lanes.Node team = Lanes.Node.group(1, Map.of("x", narrow, "y", narrow));
    Stage wide = new Stage(4, Map.of("eng", team, "ops", team), peers(16, 1));
    wide.addToken(new Token("eng", "eng", null));
    wide.<List<Submission>>as(
        "eng", (api, reply) -> api.submit(List.of(partOfTwo("eng/x")), reply));
    int away = wide.view().charter().lanes().leavesWithin("ops").getFirst().shards().getFirst();
    wide.replicas(away).getFirst().machine().crash();
    wide.replicas(away).subList(1, 3).forEach(host -> host.machine().crash());
    wide.world.runForMs(60_000);

    Stage.assertFails(() -> wide.jobs(null), ApiError.Code.UNAVAILABLE);
    assertThat(wide.<List<Job>>as("eng", (api, reply) -> api.jobs(null, null, reply)))
        .map(Job::missingLanes)
        .containsExactly(1);
  }

  private static TaskRequest partOfTwo(String lane) {
    return inJob(lane, "nightly").toBuilder().jobLanes(2).build();
  }

  /** With a new token for the team's lane or group. */
  private void sendAs(String team, TaskRequest task) {
    String token = "token" + tokens++;
    stage.addToken(new Token(token, team, null));
    stage.<List<Submission>>as(token, (api, reply) -> api.submit(List.of(task), reply));
    stage.world.runForMs(1_000);
  }

  @Test
  void aCycleThroughAJobUnderRerunIsRefused() {
    String id = stage.submit(1, lasting("cc", 600_000)).getFirst();
    stage.<Task>call((api, reply) -> api.cancel(id, reply));
    stage.submit(List.of(lasting("cc.rerun-1", 5_000).withKey("cc.rerun-1:" + id)));
    stage.submit(1, after("ld", "cc"));

    Stage.assertFails(() -> stage.submit(1, after("cc", "ld")), ApiError.Code.INVALID);
  }

  @Test
  void aJobWithAFailureOnEachSideOfAnUpgradeIsMendedByItsRerun() throws Exception {
    FormatSample sample = FormatSample.of(3);
    Stage upgraded = new Stage(FormatSample.PEERS, sample.disks());
    Task old =
        sample.finished().stream().filter(task -> "job".equals(task.job())).findAny().orElseThrow();
    TaskRequest added = inJob(old.lane(), "job").toBuilder().sleepMs(600_000L).build();
    String later = upgraded.submit(List.of(added.withKey("later"))).getFirst();
    upgraded.<Task>call((api, reply) -> api.cancel(later, reply));

    TaskRequest rerun = inJob(old.lane(), "job.rerun-1");
    upgraded.submit(
        List.of(rerun.withKey("job.rerun-1:" + old.id()), rerun.withKey("job.rerun-1:" + later)));
    upgraded.world.runForMs(1_000);

    assertThat(upgraded.jobs("job")).map(Job::state).containsExactly(Job.State.SUCCEEDED);
  }

  private static TaskRequest lasting(String job, long sleepMs) {
    return inJob("a", job).toBuilder().sleepMs(sleepMs).build();
  }

  private static TaskRequest after(String job, String earlier) {
    return inJob("a", job).toBuilder().after(List.of(earlier)).build();
  }
}
