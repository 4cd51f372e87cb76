package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.cancel;
import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.runsOf;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobInput;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.RerunProgress;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No work is taken for done that was skipped, left out, or done after the wrong job. */
class FalseSuccessStoriesTest {
  private static final Map<String, Lanes.Node> LANES =
      Map.of("a", Stage.lane(1), "b", Stage.lane(1));

  private final Stage stage = new Stage(4, LANES, Stage.peers(4, 64));

  @Test
  void aFollowerThatHasARerunAlreadyIsBroughtAlong() {
    send(quick("fetch").key("fetch:1"), tooSlow("fetch").key("fetch:2"));
    send(
        tooSlow("parse").key("parse:1").afterEach("fetch"),
        quick("parse").key("parse:2").afterEach("fetch"));
    stage.rerun(new JobRerun("a", "parse", null, null, null, null, null, null, 200_000L, null));

    assertThat(mend("a", "fetch").followers())
        .containsExactly(new RerunProgress.Follower("a", "parse.rerun-1", 2));
    pass(10);
    assertThat(job(stage, "parse").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @Test
  void soIsOneThatWasExtendedAfterTheRerun() {
    send(tooSlow("fetch").key("fetch:1"), quick("fetch").key("fetch:2"));
    send(quick("parse").key("parse:1").afterEach("fetch"));
    stage.rerun(new JobRerun("a", "fetch", null, null, null, null, null, null, 200_000L, null));
    send(quick("parse").key("parse:2").afterEach("fetch"));

    assertThat(mend("a", "fetch").followers()).hasSize(1);
  }

  @Test
  void followersThatCannotBeRerunAreNamed() {
    send(tooSlow("build"));
    send(quick("any").job(null).after(List.of("build")));

    assertThat(mend("a", "build").leftOut()).singleElement().asString().contains("have no job");
  }

  @Test
  void soAreThoseOfARerunThatHasFailedAlready() {
    send(tooSlow("build"));
    send(quick("link").after(List.of("build")));
    stage.rerun("a", "build");
    pass(2);

    assertThat(
            stage
                .rerun(new JobRerun("a", "build", null, null, null, null).withFollowers())
                .leftOut())
        .singleElement()
        .asString()
        .contains("'link'", "still not succeeded");
  }

  @Test
  void aJobsRerunTakesNoRepeatsOfAnotherJob() {
    send(tooSlow("x"), tooSlow("y"));
    pass(5);
    stage.rerun("a", "x");

    Stage.assertFails(
        () -> stage.rerun(new JobRerun("a", "y", null, "x.rerun-1", null, null)),
        ApiError.Code.CONFLICT);
  }

  @Test
  @ExpectedToFail("jobs-4: a rerun finds followers only by their jobs")
  void aFollowerWithNoJobIsRerun() {
    send(tooSlow("build"));
    send(quick("any").job(null).lane("b").after(List.of("build")));

    mend("a", "build");
    pass(10);

    assertThat(job(stage, "build").state()).isEqualTo(Job.State.SUCCEEDED);
    assertThat(stage.runs(run -> run.request().lane().equals("b"))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tools-2", "fetch.rerun-1"})
  void aRerunAfterAnotherJobStillWaitsForItsItem(String after) {
    send(tooSlow("tools"), quick("tools-2"), quick("fetch").key("fetch:1").hold(true));
    send(
        quick("parse")
            .key("parse:1")
            .afterEach("fetch")
            .after(after.equals("tools-2") ? List.of("tools") : null),
        tooSlow("fetch").key("fetch:2"));
    cancel(stage, "fetch");
    pass(1);
    stage.rerun(new JobRerun("a", "fetch", null, null, null, null, null, null, 200_000L, null));

    stage.rerun(
        new JobRerun("a", "parse", Set.of(Task.State.CANCELLED), null, List.of(after), null));
    pass(10);

    assertThat(job(stage, "parse.rerun-1").cancelled()).isEqualTo(1);
  }

  @Test
  void aFollowerByItemThatFailsByItselfStopsNoRerun() {
    send(quick("scan").key("scan:1"), quick("scan").key("scan:2"));
    send(
        tooSlow("report").key("report:1").afterEach("scan"),
        sleep("report", 600_000).key("report:2").afterEach("scan"));

    assertThat(mend("a", "scan").leftOut()).isNull();
  }

  @Test
  void anItemThatDoesNotExistIsNotRerunForEver() {
    send(tooSlow("fetch").key("fetch:1"));
    send(quick("parse").key("parse:9").afterEach("fetch"));

    for (int tries = 0; tries < 3; tries++) {
      mend("a", "fetch");
      pass(2);
    }

    assertThat(stage.jobs("parse.rerun-2")).isEmpty();
  }

  @Test
  void aRerunInTwoStepsMendsAndTakesNoOtherTask() {
    send(tooSlow("work"), quick("work").hold(true));
    cancel(stage, "work");
    stage.rerun(new JobRerun("a", "work", Set.of(Task.State.CANCELLED), null, null, null));
    assertThat(stage.send(List.of(quick("work.rerun-1").build())))
        .map(Submission::status)
        .containsExactly(Submission.Status.REFUSED);
    pass(2);
    assertThat(job(stage, "work").state()).isEqualTo(Job.State.FAILED);

    stage.rerun(new JobRerun("a", "work", null, null, null, null, null, null, 200_000L, null));
    pass(10);
    assertThat(job(stage, "work").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @Test
  void aRerunFollowsTheJobThatItsTaskDid() {
    send(tooSlow("build"));
    send(quick("link").lane("b").after(List.of("build")));
    send(quick("build").lane("b"));

    mend("a", "build");
    pass(2);
    assertThat(runsOf(stage, "link.rerun-1")).isEmpty();
    pass(10);
    assertThat(runsOf(stage, "link.rerun-1")).hasSize(1);
  }

  @Test
  void theRecordsOfAnInputStayUntilItsLastTakerHasEnded() {
    keepResultsFor20s();
    send(tooSlow("map"));
    mend("a", "map");
    pass(8);
    TaskRequest taker =
        TaskRequest.builder("a")
            .job("reduce")
            .command(List.of("true"))
            .after(List.of("map"))
            .inputFrom(List.of(JobInput.of("map")))
            .hold(true)
            .build();
    String id = stage.submit(1, taker).getFirst();
    pass(100);

    assertThat(stage.task(id).inputFrom())
        .map(JobInput::jobId)
        .containsExactly(job(stage, "map").id());
    assertThat(job(stage, "map.rerun-1").succeeded()).isEqualTo(1);
    Stage.assertFails(
        () -> stage.submit(1, taker.toBuilder().lane("b").build()), ApiError.Code.INVALID);
    cancel(stage, "reduce");
    pass(60);
    assertThat(stage.jobs(null)).isEmpty();
  }

  @Test
  void aListingByTagHasEveryRunningTask() {
    stage.submit(150, sleep("t", 60_000).tags(Map.of("user", "ann")).build());
    List<String> wanted = stage.submit(10, sleep("t", 60_000).tags(Map.of("user", "bob")).build());
    pass(2);

    List<String> listed = new ArrayList<>();
    String after = null;
    do {
      String from = after;
      TaskPage page =
          stage.call(
              (api, reply) -> api.tasks(TaskQuery.ALL.withTag("user", "bob"), from, 5, reply));
      page.tasks().forEach(task -> listed.add(task.id()));
      after = page.next();
    } while (after != null);

    assertThat(listed).containsExactlyInAnyOrderElementsOf(wanted);
  }

  private static TaskRequest.Builder quick(String job) {
    return sleep(job, 10);
  }

  private static TaskRequest.Builder tooSlow(String job) {
    return sleep(job, 6_000).timeLimitMs(100L);
  }

  private void send(TaskRequest.Builder... tasks) {
    stage.submit(Stream.of(tasks).map(TaskRequest.Builder::build).toList());
    pass(1);
  }

  private RerunProgress mend(String lane, String job) {
    return stage.rerun(new JobRerun(lane, job, null, null, null, null, null, null, 200_000L, true));
  }

  private void keepResultsFor20s() {
    stage.<Lanes>call((api, reply) -> api.setLanes(new Lanes(new TreeMap<>(LANES), "20s"), reply));
  }

  private void pass(int seconds) {
    stage.world.runForMs(1_000L * seconds);
  }
}
