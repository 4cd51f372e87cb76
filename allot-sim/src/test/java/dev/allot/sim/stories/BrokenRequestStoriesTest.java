package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.Message;
import dev.allot.lane.Lane;
import dev.allot.routing.RoutingMessage;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that are refused again and again, or whose peer dies while it handles them. */
class BrokenRequestStoriesTest {
  private static final Lanes.Node SMALL = new Lanes.Node(1, null, null, 1, null, 4L);
  private static final Map<String, Lanes.Node> LANES =
      Map.of("a", lane(1), "b", lane(1), "small", SMALL);

  private final Stage stage = new Stage(4, LANES, peers(16, 4));

  @Test
  void aConflictThatIsSentTwiceIsMissedOnce() {
    stage.submit(List.of(inJob("a", "other").withKey("k")));
    TaskRequest task = inJob("a", "frames");
    OpenPart part = new OpenPart("a", "frames", "p", null, null);
    stage.send(List.of(task.withKey("k")), part);
    stage.send(List.of(task.withKey("k")), part);

    stage.submit(1, task);
    stage.close("a", "frames", "p");

    assertSucceeds(follow("a"));
  }

  @Test
  void aJobThatIsClosedJustAfterAPeerDiedCountsWhatThatPeerStored() {
    stage.send(frames("a", 0, 1), new OpenPart("a", "frames", "p", null, null));
    String id = follow("a");
    stage.world.runForMs(1_000);
    TaskRequest slow = inJob("a", "frames").toBuilder().sleepMs(20_000L).build();
    sendAndDie(List.of(List.of(slow)), Response.Admissions.class);
    stage.close("a", "frames", null);

    stage.world.runForMs(10_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
    stage.world.runForMs(30_000);
    assertSucceeds(id);
  }

  @Test
  void aKeylessResendDoesNotHideTheCopiesThatADeadPeerStored() {
    stage.send(List.of(), new OpenPart("a", "frames", "p", null, null));
    String id = follow("a");
    TaskRequest task = inJob("a", "frames");
    Lane lane = requireNonNull(stage.view().poolConfig().lanes().leaf("a"));
    String elsewhere =
        IntStream.range(1, 100)
            .mapToObj(i -> "auto-" + i)
            .filter(key -> lane.shardOf(key) != lane.shardOf("auto-0"))
            .findFirst()
            .orElseThrow();
    // A hold is no part of a task's content, so this is a copy that takes longer.
    sendAndDie(
        List.of(List.of(task.toBuilder().key("auto-0").hold(true).build())),
        Response.Admissions.class);
    stage.send(List.of(task.withKey(elsewhere)), new OpenPart("a", "frames", "p", null, true));

    stage.world.runForMs(10_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", "frames", false, null), null, reply));
    assertSucceeds(id);
  }

  @Test
  void aRerunCannotWaitForTheJobThatItMends() {
    String id =
        stage
            .submit(1, inJob("a", "frames").toBuilder().needs(List.of("nothing")).build())
            .getFirst();
    stage.<Task>call((api, reply) -> api.cancel(id, reply));
    JobRerun rerun =
        new JobRerun("a", "frames", Set.of(Task.State.CANCELLED), null, List.of("frames"), null);

    Stage.assertFails(() -> stage.rerun(rerun), ApiError.Code.INVALID);

    assertThat(stage.jobs(null)).map(Job::state).containsExactly(Job.State.FAILED);
  }

  @Test
  void aRerunThatIsClosedWithoutAllItsTasksMendsNothing() {
    stage.submit(3, TaskRequest.builder("small").job("frames").sleepMs(500L).build());
    stage.<List<Job>>call((api, reply) -> api.cancelJob("small", "frames", reply));
    stage.world.runForMs(1_000);
    stage.submit(3, inJob("small", "filler").toBuilder().needs(List.of("nothing")).build());
    Stage.assertFails(() -> stage.rerun("small", "frames"), ApiError.Code.LANE_FULL);

    stage.close("small", "frames.rerun-1", null);
    stage.world.runForMs(1_000);

    assertThat(stage.jobs("frames")).map(Job::state).containsExactly(Job.State.FAILED);
  }

  @Test
  void theLimitOfOpenPartsHoldsForANewJobAndLetsThemBeClosed() {
    OpenPart[] parts =
        IntStream.rangeClosed(0, 1_000)
            .mapToObj(i -> new OpenPart("a", "frames", "try/" + i, null, null))
            .toArray(OpenPart[]::new);
    Stage.assertFails(() -> stage.send(List.of(), parts), ApiError.Code.LANE_FULL);
    stage.send(List.of(), Arrays.copyOf(parts, 1_000));

    stage.send(frames("a", 0, 1), new OpenPart("a", "frames", "try/last", null, true));

    assertSucceeds(follow("a"));
  }

  /** The peer dies as the first answer of this kind sets out. */
  private void sendAndDie(List<List<TaskRequest>> requests, Class<? extends Response> last) {
    SimulatedHost gateway = ownerOfNothing();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            Message body =
                envelope.body() instanceof RoutingMessage.Relay relay
                    ? relay.body()
                    : envelope.body();
            if (body instanceof CallMessage.Answer answer
                && last.isInstance(answer.response())
                && gateway.machine().running()) {
              gateway.machine().crash();
            }
          }
        });
    for (List<TaskRequest> tasks : requests) {
      gateway.<List<Submission>>call(
          (api, reply) -> api.submit(tasks, reply), Reply.of(_ -> {}, _ -> {}));
    }
    assertThat(stage.world.runUntil(() -> !gateway.machine().running(), 1_000)).isTrue();
    stage.world.runForMs(100);
  }

  private SimulatedHost ownerOfNothing() {
    List<SimulatedHost> owners =
        IntStream.range(0, 4).mapToObj(shard -> stage.replicas(shard).getFirst()).toList();
    return stage.pool.hosts().stream()
        .skip(1)
        .filter(host -> host.machine().running() && !owners.contains(host))
        .findFirst()
        .orElseThrow();
  }

  private static List<TaskRequest> frames(String lane, int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(i -> inJob(lane, "frames").toBuilder().sleepMs(10L + i).build())
        .toList();
  }

  private String follow(String lane) {
    TaskRequest task = inJob(lane, "report").toBuilder().after(List.of("frames")).build();
    return stage.submit(1, task).getFirst();
  }

  private void assertSucceeds(String follower) {
    stage.world.runForMs(10_000);
    assertThat(stage.jobs("frames")).map(Job::state).containsExactly(Job.State.SUCCEEDED);
    assertThat(stage.task(follower).state()).isEqualTo(Task.State.SUCCEEDED);
  }
}
