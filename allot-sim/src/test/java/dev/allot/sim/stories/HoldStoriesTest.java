package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.cancel;
import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.runsOf;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static dev.allot.sim.stories.PipelineStage.strikeEachHost;
import static dev.allot.sim.stories.PipelineStage.whyText;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.gateway.PoolApi;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.TaskId;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that are held, reordered, or wait for their time. */
class HoldStoriesTest {

  private final Stage stage = PipelineStage.open();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingStartsAfterAHoldWhicheverOwnersFail(boolean split) {
    List<String> ids = stage.submit(500, sleep("j", 1_000).build());
    stage.world.runForMs(2_500);
    change("j", true, null);
    stage.world.runForMs(2_000);
    int started = runsOf(stage, "j").size();
    stage.submit(20, sleep("j", 1_000).slots(2).build());

    strikeEachHost(stage, split);

    assertThat(runsOf(stage, "j")).hasSize(started);
    assertThat(job(stage, "j").held()).isEqualTo(520 - started);
    assertThat(stage.why(ids.getLast())).isEqualTo(Explanation.Cause.HELD);
    change("j", false, null);
    stage.world.runForMs(30_000);
    assertThat(job(stage, "j").succeeded()).isEqualTo(520);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8})
  void aRequestThatAHoldOvertakesIsHeldEvenOnShardsThatItsLaneGainsLater(int shards) {
    List<SimulatedHost> owners =
        requireNonNull(stage.view().poolConfig().lanes().leaf("a")).shards().stream()
            .map(shard -> stage.replicas(shard).getFirst())
            .toList();
    SimulatedHost gateway =
        stage.pool.hosts().stream()
            .skip(1)
            .filter(host -> !owners.contains(host))
            .findFirst()
            .orElseThrow();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (envelope.body() instanceof CallMessage.Call call
                && call.request() instanceof Request.OpenJobs) {
              stage.world.afterMicros(1, from::pause);
            }
          }
        });
    List<TaskRequest> tasks =
        IntStream.range(0, 40).mapToObj(i -> sleep("j", 10).key("k" + i).build()).toList();
    List<Submission> answers = new ArrayList<>();
    gateway.<List<Submission>>call(
        (api, reply) -> api.submit(tasks, reply), Reply.of(answers::addAll, _ -> {}));
    stage.world.runForMs(100);
    change("j", true, null);
    assertThat(job(stage, "j").total()).isZero();
    Lanes lanes =
        new Lanes(
            Map.of("a", new Lanes.Node(1, null, null, shards, null, null), "b", Stage.lane(1)));
    stage
        .pool
        .host(0)
        .<Lanes>call((api, reply) -> api.setLanes(lanes, reply), Reply.of(_ -> {}, _ -> {}));
    stage.world.runForMs(500);
    gateway.machine().resume();
    stage.world.runForMs(5_000);

    // The pause leaves some in doubt, but others must have reached the last shards.
    List<Integer> all = requireNonNull(stage.view().poolConfig().lanes().leaf("a")).shards();
    assertThat(answers)
        .anyMatch(
            answer ->
                answer.id() != null
                    && all.indexOf(requireNonNull(TaskId.parse(answer.id())).shard())
                        >= shards - 4);
    assertThat(job(stage, "j").held()).isEqualTo(job(stage, "j").total());
  }

  @Test
  void aLateCopyOfAReleaseLiftsNoLaterHold() {
    stage.submit(20, sleep("j", 10).hold(true).beginAtMs(wallMs() + 10_000).build());
    List<Runnable> copies = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (envelope.body() instanceof CallMessage.Call call
                && call.request() instanceof Request.SetControl set
                && !set.next().held()) {
              SimulatedHost host =
                  stage.pool.host(requireNonNull(stage.world.machineAt(to)).index());
              copies.add(
                  () -> host.machine().run(() -> requireNonNull(host.peer()).receive(envelope)));
            }
          }
        });
    stage
        .pool
        .hosts()
        .forEach(
            host ->
                stage.<List<Job>>call(
                    host,
                    (api, reply) ->
                        api.changeJob(new JobChange("a", "j", false, null), null, reply)));
    change("j", true, null);

    assertThat(copies).isNotEmpty();
    List.copyOf(copies).forEach(Runnable::run);
    stage.world.runForMs(15_000);
    assertThat(job(stage, "j").held()).isEqualTo(20);
  }

  @Test
  void aReleaseLiftsOnlyEarlierHoldsAndAResendHoldsNothing() {
    List<TaskRequest> first = List.of(sleep("j", 1_000).key("first").hold(true).build());
    stage.submit(first);
    stage.world.runForMs(2_000);
    assertThat(runsOf(stage, "j")).isEmpty();
    change("j", false, null);
    assertThat(stage.send(first))
        .map(Submission::status)
        .containsExactly(Submission.Status.DUPLICATE);
    stage.submit(3, sleep("j", 10).hold(true).build());
    stage.world.runForMs(3_000);

    assertThat(job(stage, "j")).extracting(Job::succeeded, Job::held).containsExactly(1L, 3L);
    cancel(stage, "j");
    stage.rerun("a", "j");
    stage.world.runForMs(1_000);
    assertThat(job(stage, "j").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @Test
  void heldTasksAreNoDemand() {
    stage.submit(2_000, sleep("j", 1_000).hold(true).build());
    stage.submit(2_000, sleep("later", 1_000).beginAtMs(wallMs() + 600_000).build());
    stage.submit(5_000, Stage.sleep("b", 1_000));
    stage.world.runForMs(20_000);

    assertThat(stage.slotsUsed(15_000, "b")).isGreaterThan(62.5);
    assertThat(stage.call(PoolApi::status).lanes())
        .filteredOn(lane -> lane.lane().equals("a"))
        .singleElement()
        .satisfies(lane -> assertThat(lane.due()).isZero());
  }

  @Test
  void aNewPriorityReordersWhatWaits() {
    stage.submit(640, sleep("high", 1_000).priority(3).build());
    stage.submit(200, sleep("low", 1_000).build());
    change("low", null, 5);
    stage.world.runForMs(6_000);

    assertThat(job(stage, "low"))
        .extracting(Job::succeeded, Job::priority)
        .containsExactly(200L, 5);
    assertThat(job(stage, "high").waiting()).isGreaterThan(300);
  }

  @Test
  void parkedQueuesAreHeldAndBeginAndAreReleased() {
    long fromMs = wallMs() + 20_000;
    stage.submit(
        IntStream.range(0, 8_000)
            .mapToObj(i -> sleep(i % 2 == 0 ? "held" : "free", 1).beginAtMs(fromMs + i).build())
            .toList());
    change("held", true, null);
    stage.world.runForMs(15_000);
    assertThat(stage.runs(_ -> true)).isEmpty();
    stage.replicas(1).stream()
        .filter(host -> !host.equals(stage.pool.host(0)))
        .findFirst()
        .orElseThrow()
        .machine()
        .crash();
    stage.world.runForMs(40_000);

    assertThat(job(stage, "free").succeeded()).isEqualTo(4_000);
    assertThat(job(stage, "held").held()).isEqualTo(4_000);
    change("held", false, 2);
    stage.world.runForMs(10_000);
    assertThat(job(stage, "held").succeeded()).isEqualTo(4_000);
  }

  @Test
  void aTaskBeginsOnTimeThroughTakeovers() {
    long atMs = stage.world.nowMs() + 150_000;
    List<String> ids =
        stage.submit(16, Stage.sleep("a", 10).toBuilder().beginAtMs(wallMs() + 150_000).build());
    assertThat(whyText(stage, ids.getFirst())).contains("may not begin before", "in 2m30s");
    strikeEachHost(stage, false);
    stage.world.runForMs(50_000);

    assertThat(stage.runs(_ -> true))
        .hasSize(16)
        .allMatch(run -> run.fromMs() >= atMs && run.fromMs() < atMs + 1_500);
  }

  @Test
  void onlyItsOwnTeamChangesAJob() {
    stage.submit(1, sleep("j", 10).hold(true).build());
    stage.addToken(new Token("team", "b", null, null, null, null));

    Stage.assertFails(
        () ->
            stage.<List<Job>>as(
                "team",
                (api, reply) -> api.changeJob(new JobChange("a", "j", false, null), null, reply)),
        ApiError.Code.FORBIDDEN);
    Stage.assertFails(() -> change("other", true, null), ApiError.Code.NOT_FOUND);
    Stage.assertFails(() -> change("j", null, null), ApiError.Code.INVALID);
  }

  private long wallMs() {
    return World.START_WALL_MICROS / 1000 + stage.world.nowMs();
  }

  private void change(String job, @Nullable Boolean held, @Nullable Integer priority) {
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", job, held, priority), null, reply));
  }
}
