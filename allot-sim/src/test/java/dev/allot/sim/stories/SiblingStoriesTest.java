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
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Jobs of one name in several lanes. */
class SiblingStoriesTest {
  private static final Lanes.Node FULL = new Lanes.Node(1, null, null, 1, null, 1L);

  private final Stage stage =
      new Stage(4, Map.of("a", lane(1), "b", lane(1), "full", FULL), peers(3, 4));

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

  private static TaskRequest lasting(String lane) {
    return inJob(lane, "nightly").toBuilder().sleepMs(5_000L).build();
  }

  private String follow(String lane) {
    TaskRequest task = inJob(lane, "report").toBuilder().after(List.of("nightly")).build();
    return stage.submit(1, task).getFirst();
  }
}
