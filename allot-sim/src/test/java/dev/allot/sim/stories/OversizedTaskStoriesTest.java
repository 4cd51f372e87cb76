package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.env.Envelope;
import dev.allot.lane.Lane;
import dev.allot.peer.Peer;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.shard.queue.NewTask;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.spec.TaskSpec;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.5.0 took some tasks that are now too large. */
class OversizedTaskStoriesTest {
  private final Stage stage = new Stage(4, Map.of("a", lane(1)), peers(3, 4));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatIsStoredIsADuplicateAndANewOneIsInvalid(boolean byVariables) {
    TaskRequest old = oversized(byVariables);
    storeUnchecked(old);

    assertThat(stage.<List<Integer>>call((api, reply) -> api.conflicts(List.of(old), reply)))
        .isEmpty();
    assertThat(send(old)).map(Submission::status).containsExactly(Submission.Status.DUPLICATE);
    assertThat(send(old, old.withKey("new")))
        .map(Submission::status)
        .containsExactly(Submission.Status.DUPLICATE, Submission.Status.REFUSED);
    assertThat(stage.jobs("large")).map(Job::total).containsExactly(1L);
  }

  @Test
  void aNewOneKeepsItsWholeRequestOut() {
    for (TaskRequest task :
        List.of(oversized(true), oversized(false).toBuilder().key(null).build())) {
      Stage.assertFails(() -> send(Stage.inJob("a", "large"), task), ApiError.Code.INVALID);
    }

    assertThat(stage.jobs("large")).isEmpty();
  }

  private static TaskRequest oversized(boolean byVariables) {
    return Stage.inJob("a", "large").toBuilder()
        .key("old")
        .needs(List.of("nothing"))
        .env(
            byVariables
                ? IntStream.range(0, 10_001).boxed().collect(toMap(i -> "V" + i, _ -> ""))
                : Map.of("V", "x".repeat(140_000)))
        .build();
  }

  private List<Submission> send(TaskRequest... tasks) {
    return stage.call((api, reply) -> api.submit(List.of(tasks), reply));
  }

  /** Hands it straight to its shard, which checks no sizes. */
  private void storeUnchecked(TaskRequest task) {
    Lane lane = requireNonNull(stage.view().charter().lanes().leaf("a"));
    var submit =
        new Request.Submit(
            List.of(new NewTask(lane.id(), 1, TaskSpec.of(task), 0, 0, List.of(), null, null)));
    int shard = lane.shardOf(requireNonNull(task.key()));
    var call = new CallMessage.Call(-1, stage.view().epoch(), shard, submit);
    for (SimulatedHost host : stage.pool.hosts()) {
      Peer peer = requireNonNull(host.peer());
      host.machine().run(() -> peer.receive(new Envelope(peer.id(), peer.id(), call)));
    }
    stage.world.runForMs(1_000);
  }
}
