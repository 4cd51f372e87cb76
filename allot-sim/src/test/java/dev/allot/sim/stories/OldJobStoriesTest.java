package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.api.Lanes;
import dev.allot.gateway.PoolApi;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The disks are those of a simulated pool of 0.6.0, with a retention of ten minutes. */
class OldJobStoriesTest {
  private final Stage stage;

  OldJobStoriesTest() throws IOException {
    stage = new Stage(peers(3, 4), DiskImage.read("jobs-of-format-4"));
    stage.world.runForMs(30_000);
  }

  /** Each task of `report` follows a `prepare` that has expired, and `train` in the paused lane. */
  @Test
  void aFollowerOfAnExpiredJobStillRuns() {
    resume();

    assertThat(statesOf("report")).containsExactly(Job.State.SUCCEEDED);
    stage.age(Duration.ofDays(8));
    stage.world.runForMs(100_000);
    assertThat(statesOf("prepare0")).isEmpty();
  }

  /** `ship` follows `build` in the paused lane, which has since got a task in another. */
  @Test
  void aFollowerOfAJobThatHasGainedALaneIsCancelled() {
    resume();

    assertThat(stage.jobs("ship")).map(Job::cancelled).containsExactly(1L);
  }

  /** Each had failed and expired, and the counts of the last ones were only partly deleted. */
  @Test
  void anExpiredJobStaysGone() {
    for (int i = 0; i < 30; i++) {
      assertThat(statesOf("nightly" + i)).as("nightly%d", i).isEmpty();
    }
  }

  @Test
  void theOldJobsAreListedFromAnIndexThatOutlastsARestart() {
    List<Long> ids = stage.jobs(null).stream().map(Job::id).toList();
    stage.age(Duration.ofSeconds(1));

    List<JobPage> pages = stage.jobPages(JobQuery.ALL.withLimit(2));

    assertThat(pages.getFirst().next()).startsWith("before~");
    assertThat(pages.stream().flatMap(page -> page.jobs().stream()).map(Job::id))
        .contains(stage.jobs("report").getFirst().id(), stage.jobs("keyless").getFirst().id())
        .containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void aRerunThatOneLaneHadAtFirstRefusedStillMends() {
    assertThat(statesOf("mended")).containsExactly(Job.State.SUCCEEDED, Job.State.SUCCEEDED);
  }

  /** `other.rerun-1` repeats no task of `other`. */
  @Test
  void aJobThatOnlyHasARerunsNameIsNone() {
    Stage.assertFails(() -> stage.rerun("a", "other"), ApiError.Code.CONFLICT);
  }

  @Test
  void aJobWhoseKeylessTasksCameJustBeforeTheStopSucceeds() {
    assertThat(statesOf("keyless")).containsExactly(Job.State.SUCCEEDED);
  }

  @Test
  void aNewTaskOfAnOldJobHasItsIdOnceTheUpgradeIsFinished() {
    stage.call(PoolApi::finishUpgrade);
    assertThatANewTaskHasItsJobsId();
  }

  @Test
  void aNewTaskOfAnOldJobHasItsId() {
    assertThatANewTaskHasItsJobsId();
  }

  @Test
  void aNewTaskOfAnOldJobKeepsItsIdThroughARestart() {
    String id =
        stage
            .submit(
                List.of(inJob(stage.jobs("report").getFirst().lane(), "report").withKey("later")))
            .getFirst();

    stage.age(Duration.ofSeconds(1));

    assertThat(stage.task(id).jobId()).isEqualTo(stage.jobs("report").getFirst().id());
  }

  private void assertThatANewTaskHasItsJobsId() {
    String id =
        stage
            .submit(
                List.of(inJob(stage.jobs("report").getFirst().lane(), "report").withKey("later")))
            .getFirst();

    assertThat(stage.task(id).jobId()).isEqualTo(stage.jobs("report").getFirst().id());
  }

  private List<Job.State> statesOf(String job) {
    return stage.jobs(job).stream().map(Job::state).toList();
  }

  private void resume() {
    Lanes old = stage.call(PoolApi::lanes);
    Lanes open = new Lanes(Maps.transformValues(old.lanes(), _ -> lane(1)), old.retention());
    stage.<Lanes>call((api, reply) -> api.setLanes(open, reply));
    stage.world.runForMs(10_000);
  }
}
