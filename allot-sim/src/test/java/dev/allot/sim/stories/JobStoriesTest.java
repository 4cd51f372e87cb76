package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobPage;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.testkit.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class JobStoriesTest {
  private final Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 64));

  @Test
  void aListOfJobsHasAllThatWereShelved() {
    runJobs(0, 1_500);
    stage.world.runForMs(45_000);
    assertThat(stage.jobs(null).size()).isEqualTo(1_500);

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

  private static TaskRequest after(String job, String earlier) {
    return Stage.inJob("a", job).toBuilder().after(List.of(earlier)).build();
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

    assertThat(stage.jobPages().stream().flatMap(page -> page.jobs().stream()).map(Job::job))
        .contains("last")
        .hasSize(10_251)
        .doesNotHaveDuplicates();
  }

  @Test
  @Tag("sweep")
  void aPageCountsEachJobOnAllShardsAndInAllLanes() {
    Stage wide = new Stage(2, Map.of("a", lane(1), "b", lane(1)), peers(3, 64));
    for (int from = 0; from < 8_000; from += 125) {
      for (String lane : List.of("a", "b")) {
        wide.submit(
            IntStream.range(2 * from, 2 * (from + 125))
                .mapToObj(i -> Stage.inJob(lane, "job" + i / 2).withKey("k" + i))
                .toList());
      }
      wide.world.runForMs(from < 6_000 ? 1_000 : 200);
    }
    wide.world.runForMs(1_000);

    List<JobPage> pages = wide.jobPages();
    assertThat(pages.size()).isEqualTo(16);
    assertThat(pages.stream().flatMap(page -> page.jobs().stream()))
        .hasSize(16_000)
        .allMatch(job -> job.succeeded() == 2 && job.state() == Job.State.SUCCEEDED);
  }

  @Test
  void aJobIsFoundByAnIdThatNoOtherGetsEvenAfterARestore() {
    long first = requireNonNull(stage.send(List.of(Stage.inJob("a", "one"))).getFirst().jobId());
    stage.world.runForMs(1_000);
    stage.world.machines().forEach(Machine::crash);
    List<DiskImage> backup = stage.world.machines().stream().map(DiskImage::of).toList();
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);
    Long second = stage.send(List.of(Stage.inJob("a", "two"))).getFirst().jobId();

    Stage restored = new Stage(peers(3, 64), backup);
    Long third = restored.send(List.of(Stage.inJob("a", "three"))).getFirst().jobId();

    assertThat(List.of(first, requireNonNull(second), requireNonNull(third)))
        .doesNotHaveDuplicates()
        .allMatch(id -> id > 0 && id < 1L << 53);
    assertThat(restored.<Job>call((api, reply) -> api.job(first, reply)).job()).isEqualTo("one");
    Stage.assertFails(
        () -> restored.<Job>call((api, reply) -> api.job(second, reply)), ApiError.Code.NOT_FOUND);
  }

  @Test
  void spareIdsLeadToTheirJobAndNoOtherJobGetsThem() {
    Stage one = new Stage(1, Map.of("a", lane(1)), peers(3, 4));
    long before = requireNonNull(one.send(List.of(Stage.inJob("a", "before"))).getFirst().jobId());
    TaskRequest task = Stage.inJob("a", "array").toBuilder().spareIds(3).build();
    long id = requireNonNull(one.send(List.of(task)).getFirst().jobId());

    assertThat(id).isEqualTo(before + 4);
    assertThat(one.<Job>call((api, reply) -> api.jobWithSpareId(id - 3, reply)).id()).isEqualTo(id);
    Stage.assertFails(
        () -> one.<Job>call((api, reply) -> api.jobWithSpareId(id, reply)),
        ApiError.Code.NOT_FOUND);
    Stage.assertFails(
        () -> one.<Job>call((api, reply) -> api.job(id - 1, reply)), ApiError.Code.NOT_FOUND);
    assertThat(one.send(List.of(task.toBuilder().spareIds(4).build())).getFirst().error())
        .asString()
        .contains("began with 3");
    TaskRequest again = Stage.inJob("a", "new").toBuilder().tags(Map.of("spare_ids", "3")).build();
    assertThat(one.send(List.of(again)).getFirst().jobId()).isEqualTo(id + 4);
  }

  @Test
  void aJobOfOneTaskTakesNoCommitOfItsOwnToBeAccepted() {
    Stage wide = new Stage(4, Map.of("a", lane(1)), peers(3, 4));
    TaskRequest ofJob = Stage.inJob("a", "one");

    double plainMs = meanMsToAccept(wide, _ -> Stage.sleep("a", 10));
    double aloneMs = meanMsToAccept(wide, i -> ofJob.toBuilder().job("one" + i).jobSize(1).build());
    double joinedMs = meanMsToAccept(wide, _ -> ofJob);

    assertThat(aloneMs).isLessThan(1.6 * plainMs);
    assertThat(joinedMs).isLessThan(2.6 * plainMs);
  }

  private static double meanMsToAccept(Stage pool, IntFunction<TaskRequest> task) {
    long micros = 0;
    for (int i = 0; i < 100; i++) {
      pool.world.runForMs(100);
      long from = pool.world.nowMicros();
      pool.submit(List.of(task.apply(i)));
      micros += pool.world.nowMicros() - from;
    }
    return micros / 100e3;
  }
}
