package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobPage;
import dev.allot.api.Lanes;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class JobStoriesTest {
  private final Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 64));

  @Test
  void aListOfJobsIsWholeOrRefused() {
    runJobs(0, 1_500);
    stage.world.runForMs(45_000);
    assertThat(stage.jobs(null).size()).isEqualTo(1_500);

    runJobs(1_500, 10_250);
    Stage.assertFails(() -> stage.jobs(null), ApiError.Code.TOO_LARGE);
    assertThat(stage.jobs("job999")).map(Job::succeeded).containsExactly(1L);
  }

  @Test
  void aJobsResultsAreAllFoundAmongManyOthers() {
    List<String> ids = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      stage.submit(4_000, Stage.inJob("a", "large"));
      stage.world.runForMs(2_000);
      if (round < 2) {
        ids.addAll(stage.submit(5, Stage.inJob("a", "small")));
      }
    }
    assertThat(resultsOf("small")).containsExactlyInAnyOrderElementsOf(ids);

    stage.world.runForMs(45_000);

    assertThat(resultsOf("small")).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(resultsOf("none")).isEmpty();
  }

  private List<String> resultsOf(String job) {
    List<String> ids = new ArrayList<>();
    for (ResultPage page = page(job, null); !page.endsListing(); page = page(job, page.next())) {
      page.tasks().forEach(task -> ids.add(task.id()));
    }
    return ids;
  }

  private ResultPage page(@Nullable String job, @Nullable String after) {
    return stage.call((api, reply) -> api.results(null, job, after, 0, reply));
  }

  private void runJobs(int from, int to) {
    runJobs("job", from, to);
  }

  private void runJobs(String stem, int from, int to) {
    List<TaskRequest> tasks =
        IntStream.range(from, to).mapToObj(job -> Stage.inJob("a", stem + job)).toList();
    for (List<TaskRequest> some : Lists.partition(tasks, 250)) {
      stage.submit(some);
      stage.world.runForMs(500);
    }
  }

  @Test
  void aJobOverTwoLanesIsIncompleteUntilBothHaveTheirParts() {
    stage.forceLanes(Map.of("a", lane(1), "b", lane(1)));
    stage.submit(1, Stage.inJob("a", "build").toBuilder().jobLanes(2).build());
    stage.world.runForMs(1_000);
    assertThat(stage.jobs("build"))
        .map(Job::state, Job::missingLanes)
        .containsExactly(tuple(Job.State.INCOMPLETE, 1));

    stage.submit(1, Stage.inJob("b", "build").toBuilder().jobLanes(2).build());
    stage.world.runForMs(1_000);
    assertThat(stage.jobs("build")).map(Job::state).containsOnly(Job.State.SUCCEEDED);
  }

  @Test
  void onlyARerunOfTheVeryTasksMendsAJob() {
    String failed = cancelledTaskOf("x");
    cancelledTaskOf("y");
    stage.submit(List.of(Stage.inJob("a", "x.rerun-1").withKey("x.rerun-1:" + failed)));
    stage.submit(List.of(Stage.inJob("a", "y.rerun-1").withKey("y.rerun-1:" + failed)));
    stage.world.runForMs(45_000);

    assertThat(stage.jobs("x")).map(Job::state).containsExactly(Job.State.SUCCEEDED);
    assertThat(stage.jobs(null))
        .map(Job::job, Job::state, Job::rerun)
        .contains(tuple("x", Job.State.SUCCEEDED, "x.rerun-1"), tuple("y", Job.State.FAILED, null));
  }

  @Test
  void aGroupSeesTheEndOfAJobThatHasAPartOutsideIt() {
    Lanes.Node group = Lanes.Node.group(1, Map.of("x", lane(1)));
    stage.forceLanes(Map.of("a", lane(1), "eng", group));
    stage.submit(1, Stage.inJob("eng/x", "two").toBuilder().jobLanes(2).build());
    stage.world.runForMs(1_000);
    assertThat(jobsOf("eng", "two")).map(Job::state).containsExactly(Job.State.INCOMPLETE);

    stage.submit(1, Stage.inJob("a", "two").toBuilder().jobLanes(2).build());
    stage.world.runForMs(1_000);
    assertThat(jobsOf("eng", "two")).map(Job::state).containsExactly(Job.State.SUCCEEDED);
    assertThat(jobsOf("eng", null)).map(Job::state).containsExactly(Job.State.SUCCEEDED);
  }

  private List<Job> jobsOf(String lane, @Nullable String job) {
    return stage.call((api, reply) -> api.jobs(lane, job, reply));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatFollowsAJobUnderRerunWaitsForTasksThatAreAddedToIt(boolean addedSucceeds) {
    TaskRequest slow = Stage.inJob("a", "cc.rerun-1").toBuilder().sleepMs(5_000L).build();
    stage.submit(List.of(slow.withKey("cc.rerun-1:" + cancelledTaskOf("cc"))));
    String link =
        stage.submit(1, Stage.inJob("a", "ld").toBuilder().after(List.of("cc")).build()).getFirst();
    String added =
        stage.submit(1, Stage.inJob("a", "cc").toBuilder().sleepMs(20_000L).build()).getFirst();
    stage.world.runForMs(15_000);
    assertThat(stage.task(link).state()).isEqualTo(Task.State.WAITING);

    if (!addedSucceeds) {
      stage.<Task>call((api, reply) -> api.cancel(added, reply));
    }
    stage.world.runForMs(15_000);
    assertThat(stage.task(link).state())
        .isEqualTo(addedSucceeds ? Task.State.SUCCEEDED : Task.State.CANCELLED);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void whatFollowsAMendedJobThatHasGrownWaitsForTheNewTasks(boolean together, boolean succeeds) {
    stage.submit(
        List.of(Stage.inJob("a", "cc.rerun-1").withKey("cc.rerun-1:" + cancelledTaskOf("cc"))));
    stage.world.runForMs(1_000);
    TaskRequest more = Stage.inJob("a", "cc").toBuilder().sleepMs(20_000L).build();
    TaskRequest link = Stage.inJob("a", "ld").toBuilder().after(List.of("cc")).build();
    List<String> ids =
        together
            ? stage.submit(List.of(more, link))
            : List.of(stage.submit(1, more).getFirst(), stage.submit(1, link).getFirst());
    stage.world.runForMs(15_000);
    assertThat(stage.task(ids.getLast()).state()).isEqualTo(Task.State.WAITING);

    if (!succeeds) {
      stage.<Task>call((api, reply) -> api.cancel(ids.getFirst(), reply));
    }
    stage.world.runForMs(15_000);
    assertThat(stage.task(ids.getLast()).state())
        .isEqualTo(succeeds ? Task.State.SUCCEEDED : Task.State.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void cancellingAJobCancelsItsRerun(int tasksAdded) {
    TaskRequest slow = Stage.inJob("a", "cc.rerun-1").toBuilder().sleepMs(600_000L).build();
    String again =
        stage.submit(List.of(slow.withKey("cc.rerun-1:" + cancelledTaskOf("cc")))).getFirst();
    stage.submit(tasksAdded, slow.toBuilder().job("cc").build());

    assertThat(stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "cc", reply)))
        .map(Job::job, Job::state)
        .containsExactly(tuple("cc", Job.State.FAILED));
    assertThat(stage.task(again).state()).isEqualTo(Task.State.CANCELLED);
  }

  @Test
  void whatWaitsForAJobDoesNotStartOnceThatHasGainedALane() {
    stage.forceLanes(Map.of("a", lane(1), "b", lane(1)));
    TaskRequest first = Stage.inJob("a", "cc").toBuilder().key("1").sleepMs(5_000L).build();
    stage.submit(List.of(first));
    String link = stage.submit(1, after("ld", "cc")).getFirst();
    List<TaskRequest> both = List.of(first, first.toBuilder().lane("b").sleepMs(60_000L).build());
    stage.<List<Submission>>call((api, reply) -> api.submit(both, reply));
    stage.world.runForMs(15_000);

    assertThat(Stage.resultOf(stage.task(link)).reason()).contains("has gained a lane");
    String again = stage.submit(1, after("ld2", "cc")).getFirst();
    stage.world.runForMs(60_000);
    assertThat(stage.task(again).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void norOnceTheJobThatItsRerunStandsForHas() {
    stage.forceLanes(Map.of("a", lane(1), "b", lane(1)));
    TaskRequest rerun = Stage.inJob("a", "cc.rerun-1").toBuilder().sleepMs(5_000L).build();
    stage.submit(List.of(rerun.withKey("cc.rerun-1:" + cancelledTaskOf("cc"))));
    String link = stage.submit(1, after("ld", "cc")).getFirst();

    extendToLaneB("cc");

    assertThat(Stage.resultOf(stage.task(link)).reason()).contains("has gained a lane");
  }

  @Test
  void andAnotherJobsLanesDoNotHideThat() {
    stage.forceLanes(Map.of("a", lane(1), "b", lane(1), "c", lane(1)));
    for (String lane : List.of("b", "c")) {
      stage.submit(1, Stage.inJob(lane, "data").toBuilder().sleepMs(5_000L).build());
    }
    stage.submit(1, Stage.inJob("a", "cc").toBuilder().sleepMs(5_000L).build());
    TaskRequest both = after("ld", "cc").toBuilder().after(List.of("cc", "data")).build();
    String link = stage.submit(1, both).getFirst();

    extendToLaneB("cc");

    assertThat(Stage.resultOf(stage.task(link)).reason()).contains("has gained a lane");
  }

  @Test
  void butTheRerunItselfMayGainALane() {
    stage.forceLanes(Map.of("a", lane(1), "b", lane(1)));
    TaskRequest rerun =
        Stage.inJob("a", "cc.rerun-1").toBuilder()
            .sleepMs(5_000L)
            .key("cc.rerun-1:" + cancelledTaskOf("cc"))
            .build();
    stage.submit(List.of(rerun));
    String link = stage.submit(1, after("ld", "cc")).getFirst();
    List<TaskRequest> both = List.of(rerun, Stage.inJob("b", "cc.rerun-1"));
    stage.<List<Submission>>call((api, reply) -> api.submit(both, reply));
    stage.world.runForMs(15_000);

    assertThat(stage.task(link).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  private void extendToLaneB(String job) {
    TaskRequest lasting = Stage.inJob("b", job).toBuilder().sleepMs(60_000L).build();
    stage.submit(List.of(Stage.inJob("a", job), lasting));
    stage.world.runForMs(15_000);
  }

  @Test
  void aFailureAfterTheRerunIsNotForgottenWhileAFollowerWaits() {
    Lanes brief = new Lanes(Map.of("a", lane(1)), "10s", null);
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, true, reply));
    stage.submit(1, Stage.inJob("a", "long").toBuilder().sleepMs(120_000L).build());
    String added = extendAMendedJob();
    TaskRequest both = after("ld", "cc").toBuilder().after(List.of("cc", "long")).build();
    stage.submit(1, both);
    stage.<Task>call((api, reply) -> api.cancel(added, reply));
    stage.world.runForMs(125_000);

    assertThat(stage.jobs("ld")).map(Job::cancelled).containsExactly(1L);
  }

  @Test
  void aFollowerOfARerunIsNotCancelledForTheFirstJob() {
    String added = extendAMendedJob();
    stage.submit(1, after("ld", "cc"));
    String report = stage.submit(1, after("report", "cc.rerun-1")).getFirst();
    stage.<Task>call((api, reply) -> api.cancel(added, reply));
    stage.world.runForMs(15_000);

    assertThat(stage.task(report).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  /** Gives the added task, which lasts. The rerun takes 3 s. */
  private String extendAMendedJob() {
    TaskRequest rerun = Stage.inJob("a", "cc.rerun-1").toBuilder().sleepMs(3_000L).build();
    stage.submit(List.of(rerun.withKey("cc.rerun-1:" + cancelledTaskOf("cc"))));
    return stage.submit(1, rerun.toBuilder().job("cc").sleepMs(600_000L).build()).getFirst();
  }

  @Test
  void whatFollowsAConflictIsRefusedForGood() {
    stage.submit(List.of(Stage.inJob("a", "other").withKey("taken")));
    List<TaskRequest> tasks =
        List.of(
            after("test", "ld"),
            after("ld", "cc"),
            Stage.inJob("a", "cc").withKey("taken"),
            Stage.inJob("a", "tex"),
            after("pdf", "tex"));

    assertThat(stage.<List<Submission>>call((api, reply) -> api.submit(tasks, reply)))
        .map(answer -> answer.error() == null ? null : answer.error().code())
        .containsExactly(
            ApiError.Code.CONFLICT,
            ApiError.Code.CONFLICT,
            ApiError.Code.CONFLICT,
            null,
            ApiError.Code.UNAVAILABLE);
  }

  @Test
  @ExpectedToFail("a job's counts outlast those of the rerun that mended it")
  void aMendedJobThatHasGrownStaysMendedOnceItsRerunHasExpired() {
    stage.submit(
        List.of(Stage.inJob("a", "cc.rerun-1").withKey("cc.rerun-1:" + cancelledTaskOf("cc"))));
    stage.submit(1, Stage.inJob("a", "cc").toBuilder().sleepMs(200_000L).build());
    Lanes brief = new Lanes(Map.of("a", lane(1)), "60s", null);
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, true, reply));
    stage.world.runForMs(210_000);

    assertThat(stage.jobs("cc")).map(Job::state).containsExactly(Job.State.SUCCEEDED);
  }

  private static TaskRequest after(String job, String earlier) {
    return Stage.inJob("a", job).toBuilder().after(List.of(earlier)).build();
  }

  private String cancelledTaskOf(String job) {
    TaskRequest endless = Stage.inJob("a", job).toBuilder().sleepMs(600_000L).build();
    String id = stage.submit(1, endless).getFirst();
    stage.<Task>call((api, reply) -> api.cancel(id, reply));
    return id;
  }

  @Test
  void aListingOfABusyLaneReachesItsEnd() {
    stage.submit(3_000, Stage.sleep("a", 0));
    stage.world.runForMs(2_000);
    int listed = 0;
    ResultPage page = null;
    for (int pages = 0; pages < 50 && (page == null || !page.reachesEnd()); pages++) {
      stage.submit(5, Stage.sleep("a", 0));
      stage.world.runForMs(100);
      page = page(null, page == null ? null : page.next());
      listed += page.tasks().size();
    }

    assertThat(page.reachesEnd()).isTrue();
    assertThat(listed).isGreaterThan(3_000);
  }

  @Test
  void anUnfinishedJobIsListedAmongVeryManyFinishedOnes() {
    runJobs(0, 10_250);
    stage.submit(1, Stage.inJob("a", "last").toBuilder().sleepMs(600_000L).build());

    assertThat(pagesOf(stage).stream().flatMap(page -> page.jobs().stream()).map(Job::job))
        .contains("last")
        .hasSize(10_251)
        .doesNotHaveDuplicates();
  }

  @Test
  void aPageCountsEachJobOnAllShardsAndInAllLanes() {
    Stage wide = new Stage(2, Map.of("a", lane(1), "b", lane(1)), peers(3, 64));
    for (int from = 0; from < 8_000; from += 125) {
      wide.submit(
          IntStream.range(4 * from, 4 * (from + 125))
              .mapToObj(i -> Stage.inJob(i % 2 == 0 ? "a" : "b", "job" + i / 4).withKey("k" + i))
              .toList());
      wide.world.runForMs(from < 6_000 ? 1_000 : 200);
    }
    wide.world.runForMs(1_000);

    List<JobPage> pages = pagesOf(wide);
    assertThat(pages.size()).isEqualTo(2);
    assertThat(pages.stream().flatMap(page -> page.jobs().stream()))
        .hasSize(16_000)
        .allMatch(job -> job.succeeded() == 2 && job.state() == Job.State.SUCCEEDED);
  }

  @Test
  void aRerunOnAnotherPageMendsItsJob() {
    String failed = cancelledTaskOf("job");
    stage.submit(List.of(Stage.inJob("a", "job.rerun-1").withKey("job.rerun-1:" + failed)));
    runJobs("job-", 0, 10_250);

    List<JobPage> pages = pagesOf(stage);
    assertThat(pages.getFirst().jobs().getFirst().rerun()).isEqualTo("job.rerun-1");
    assertThat(pages.getFirst().jobs().getFirst().state()).isEqualTo(Job.State.SUCCEEDED);
    assertThat(pages.getFirst().jobs()).map(Job::job).doesNotContain("job.rerun-1");
    assertThat(pages.getLast().jobs()).map(Job::job).contains("job.rerun-1");
  }

  private static List<JobPage> pagesOf(Stage pool) {
    List<JobPage> pages = new ArrayList<>();
    do {
      String after = pages.isEmpty() ? null : pages.getLast().next();
      pages.add(pool.call((api, reply) -> api.jobPage(null, after, reply)));
    } while (pages.getLast().next() != null);
    return pages;
  }
}
