package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.JobQuery;
import dev.allot.api.Lanes;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pool's history has left the memory, and no peer's loop may wait for the disk to read it. */
class ColdDiskStoriesTest {
  private static final List<TaskRequest> OLD =
      IntStream.range(0, 600)
          .mapToObj(n -> TaskRequest.builder("a").job("j" + n / 3).key("k" + n).sleepMs(1L).build())
          .toList();

  private final Stage stage = new Stage(8, Map.of("a", Stage.lane(1)), Stage.peers(3, 8));
  private List<String> ids = List.of();

  @BeforeEach
  void makeHistory() {
    ids = stage.submit(OLD);
    stage.world.runForMs(120_000);
    stage.world.machines().forEach(machine -> machine.disk().dropCache());
  }

  @AfterEach
  void noLoopHasWaited() {
    assertThat(stage.world.machines()).flatMap(machine -> machine.disk().cache.waits()).isEmpty();
  }

  @Test
  void aResendGetsItsIds() {
    assertThat(stage.send(OLD)).map(Submission::id).isEqualTo(ids);
  }

  @Test
  void tasksAreReadExplainedAndCancelled() {
    assertThat(stage.task(ids.get(0)).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.why(ids.get(300))).isEqualTo(Explanation.Cause.FINISHED);
    assertThat(stage.<Task>call((api, reply) -> api.cancel(ids.get(599), reply)).state())
        .isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void jobsAreReadAndListed() {
    Job job = stage.jobs("j7").getFirst();

    assertThat(job.succeeded()).isEqualTo(3);
    assertThat(stage.<Job>call((api, reply) -> api.job(job.id(), reply))).isEqualTo(job);
    assertThat(stage.jobPages(JobQuery.ALL.withLimit(50)))
        .flatMap(page -> page.jobs())
        .hasSize(200);
  }

  @Test
  void resultsAreFedAndListed() {
    ResultPage fed = stage.call((api, reply) -> api.results("a", "j7", null, 0, reply));
    TaskPage listed = stage.call((api, reply) -> api.tasks(TaskQuery.ALL, null, 20, reply));

    assertThat(fed.tasks()).hasSize(3);
    assertThat(listed.tasks()).hasSize(20);
  }

  @Test
  void oldJobsAreExtendedAndFollowed() {
    stage.submit(List.of(Stage.inJob("a", "j1")));
    String follower =
        stage
            .submit(List.of(TaskRequest.builder("a").after(List.of("j2")).sleepMs(1L).build()))
            .getFirst();
    stage.world.runForMs(60_000);

    assertThat(stage.jobs("j1")).map(Job::succeeded).containsExactly(4L);
    assertThat(stage.task(follower).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void everyOldJobExpires() {
    stage.<Lanes>call(
        (api, reply) -> api.setLanes(new Lanes(Map.of("a", Stage.lane(1)), "1m"), true, reply));
    stage.world.runForMs(120_000);

    assertThat(stage.jobs(null)).isEmpty();
  }
}
