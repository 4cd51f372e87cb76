package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known ways in which the pool misjudges how a job stands. */
class JobGapsStoriesTest {
  private static final Lanes.Node TEAM = Lanes.Node.group(1, Map.of("x", lane(1), "y", lane(1)));

  private final Stage stage =
      new Stage(4, Map.of("a", lane(1), "eng", TEAM, "ops", TEAM), peers(3, 4));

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
  @ExpectedToFail("recheck-late-3: a part does not say which job of its name it belongs to")
  void twoTeamsHalfSentJobsOfOneNameDoNotCompleteEachOther() {
    for (String lane : List.of("eng/x", "ops/x")) {
      stage.submit(1, inJob(lane, "nightly").toBuilder().jobLanes(2).build());
    }
    stage.world.runForMs(1_000);

    assertThat(stage.<List<Job>>call((api, reply) -> api.jobs("eng", "nightly", reply)))
        .map(Job::state)
        .containsExactly(Job.State.INCOMPLETE);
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
  @ExpectedToFail("recheck-late-1: the sum of the failures' ids leaves out those of format 3")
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
