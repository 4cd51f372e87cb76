package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.testkit.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An expired job has no part in the next use of its name. */
class ExpiredNameStoriesTest {
  private static final Map<String, Lanes.Node> LANES =
      Map.of("a", lane(1), "b", lane(1), "c", lane(1), "d", lane(1), "ship", lane(1));

  private final Stage stage = new Stage(2, LANES, peers(3, 4));

  @BeforeEach
  void shortenTheRetention() {
    stage.<Lanes>call((api, reply) -> api.setLanes(new Lanes(LANES, "10s", null), true, reply));
  }

  @Test
  void anOldFailureInAnotherLaneCancelsNoNewFollower() {
    followUntilExpired(List.of(failing("a")));
    stage.submit(1, build("b"));
    String follower = follow();
    stage.world.runForMs(5_000);

    assertThat(stage.task(follower).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.jobs("build")).map(Job::lane).containsExactly("b");
  }

  @Test
  void anOldSuccessInItsOwnLaneStartsNone() {
    followUntilExpired(List.of(build("ship")));
    stage.submit(1, failing("b"));
    String follower = follow();
    stage.world.runForMs(5_000);

    assertThat(stage.task(follower).state()).isEqualTo(Task.State.CANCELLED);
  }

  @Test
  void aHalfSentJobGoesOnceNothingWaitsForItAndLeavesNoRow() {
    followUntilExpired(List.of(build("a").toBuilder().jobSize(2).build()));

    stage.<List<Job>>call((api, reply) -> api.cancelJob("ship", "deploy", reply));
    stage.world.runForMs(40_000);

    assertThat(stage.jobs(null)).isEmpty();
    stage.world.machines().forEach(Machine::crash);
    assertThat(DiskImage.of(stage.pool.host(0).machine()).rows().keySet())
        .map(key -> (char) Integer.parseInt(key, 4, 6, 16))
        .doesNotContain('A', 'F', 'H', 'I', 'K', 'M', 'Q', 'W');
  }

  @Test
  void aHalfSentJobThatIsStillWaitedForCanBeFound() {
    followUntilExpired(List.of(build("a").toBuilder().jobSize(2).build()));

    assertThat(stage.jobs("build")).map(Job::state).containsExactly(Job.State.INCOMPLETE);
  }

  private void followUntilExpired(List<TaskRequest> job) {
    stage.submit(job);
    follow();
    stage.world.runForMs(70_000);
  }

  private String follow() {
    TaskRequest task = inJob("ship", "deploy").toBuilder().after(List.of("build")).build();
    return stage.submit(1, task).getFirst();
  }

  private static TaskRequest build(String lane) {
    return inJob(lane, "build").toBuilder().sleepMs(2_000L).build();
  }

  private static TaskRequest failing(String lane) {
    return build(lane).toBuilder().timeLimitMs(1_000L).build();
  }
}
