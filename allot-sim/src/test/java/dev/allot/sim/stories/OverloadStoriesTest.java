package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Maps;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.replication.ReplicationMessage;
import dev.allot.replication.ShardMessage;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.shard.ShardFacts;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More tasks are sent than the pool can store or run. */
class OverloadStoriesTest {
  private static final Map<String, Lanes.Node> LANES =
      Map.of("a", lane(3), "b", lane(1), "quiet", lane(1));

  @Test
  @Tag("sweep")
  void atTenTimesItsCapacityAPoolKeepsItsRateAndAnswersInTime() {
    double best = 0;
    for (int offered = 10_000; offered <= 11_000; offered += 1_000) {
      best = Math.max(best, finishedPerSecond(offered));
    }
    assertThat(best).as("the offers must include one too high").isBetween(9_000.0, 10_900.0);

    assertThat(finishedPerSecond((int) (10 * best))).isGreaterThan(0.9 * best);
  }

  private static double finishedPerSecond(int offered) {
    Stage stage = new Stage(1, LANES, peers(3, 400));
    stage.world.watch(new CostlyWork());
    Flood flood = new Flood(stage, "a", offered);
    stage.world.runForMs(3_000);
    int before = stage.runs(_ -> true).size();
    stage.world.runForMs(5_000);
    double rate = (stage.runs(_ -> true).size() - before) / 5.0;
    flood.stop();

    assertThat(flood.longestMs).isLessThan(2_000);
    flood.assertAnswersAreTrue();
    return rate;
  }

  @Test
  @Tag("sweep")
  void aQuietLaneStartsQuicklyThoughAFloodHasSlotsForFarMoreThanThePeersCanStart() {
    Stage stage = new Stage(1, LANES, peers(3, 2_000));
    stage.world.watch(new CostlyWork());
    new Flood(stage, "a", 100_000);
    stage.world.runForMs(8_000);
    int before = stage.runs(_ -> true).size();
    long fromMs = stage.world.nowMs();
    for (int i = 0; i < 80; i++) {
      TaskRequest task = Stage.sleep("quiet", 1).toBuilder().key("" + stage.world.nowMs()).build();
      stage
          .pool
          .host(i % 3)
          .<List<Submission>>call(
              (api, reply) -> api.submit(List.of(task), reply), Reply.of(_ -> {}, _ -> {}));
      stage.world.runForMs(50);
    }
    stage.world.runForMs(1_000);

    assertThat(stage.runs(run -> run.request().lane().equals("quiet")))
        .extracting(run -> run.fromMs() - Long.parseLong(requireNonNull(run.request().key())))
        .hasSize(80)
        .allSatisfy(waitMs -> assertThat(waitMs).isLessThan(250));
    long perMs = (stage.runs(_ -> true).size() - before) / (stage.world.nowMs() - fromMs);
    assertThat(perMs).as("starts a millisecond, of 10 at best").isGreaterThanOrEqualTo(8);
  }

  @Test
  @Tag("sweep")
  void backlogsThatComeTogetherAreStoredWholeThoughThatTakesSeconds() {
    List<String> teams = IntStream.range(0, 20).mapToObj(i -> "team" + i).toList();
    Stage stage = new Stage(1, Maps.toMap(teams, _ -> lane(1)), peers(3, 0));
    stage.world.watch(new CostlyWork());
    List<Submission> answers = new ArrayList<>();
    for (int i = 0; i < teams.size(); i++) {
      List<TaskRequest> tasks = Collections.nCopies(2_000, Stage.sleep(teams.get(i), 10));
      stage
          .pool
          .host(i % 3)
          .<List<Submission>>call(
              (api, reply) -> api.submit(tasks, reply), Reply.of(answers::addAll, _ -> {}));
    }

    assertThat(stage.world.runUntil(() -> answers.size() == 40_000, 10_000)).isTrue();

    assertThat(answers.stream().map(Submission::status).distinct())
        .containsExactly(Submission.Status.ACCEPTED);
    assertThat(stage.call(PoolApi::status).lanes()).allMatch(lane -> lane.waiting() == 2_000);
  }

  @Test
  void aSaturatedIntakeIsSharedByWeightAndAQuietLaneDoesNotWait() {
    Stage stage = new Stage(1, LANES, peers(3, 0));
    stage.world.watch(new CostlyWork());
    Flood a = new Flood(stage, "a", 100_000);
    Flood b = new Flood(stage, "b", 200_000);
    stage.world.runForMs(3_000);
    long aBefore = a.accepted;
    long bBefore = b.accepted;
    Flood quiet = new Flood(stage, "quiet", 250);
    stage.world.runForMs(6_000);

    assertThat(a.accepted - aBefore).isCloseTo(3 * (b.accepted - bBefore), withinPercentage(10));
    assertThat(quiet.refused).isZero();
    assertThat(quiet.longestMs).isLessThan(150);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("sweep")
  void slowSyncsNeitherLimitABusyLaneNorMakeCallsBeSentTwice(boolean inJob) {
    Stage stage = new Stage(4, LANES, peers(3, 0));
    SentTasks sent = new SentTasks();
    stage.world.watch(sent);
    stage.world.machines().forEach(machine -> machine.disk().setSlowMs(100));
    Flood flood = new Flood(stage, "a", 150_000);
    stage.world.runForMs(2_000);
    flood.stop();
    assertThat(flood.refused).isZero();
    assertThat(flood.longestMs).isLessThan(1_000);

    stage.world.machines().forEach(machine -> machine.disk().setSlowMs(900));
    Flood slower = new Flood(stage, inJob ? Stage.inJob("b", "b") : Stage.sleep("b", 10), 10_000);
    stage.world.runForMs(10_000);
    slower.stop();
    assertThat(slower.longestMs).as("some call outlasts an attempt").isGreaterThan(1_500);
    assertThat(slower.accepted).isGreaterThan(80_000);
    assertThat(sent.copies).isZero();
    slower.assertAnswersAreTrue();
  }

  /** Sends requests through each peer in turn, at a steady rate, whatever becomes of them. */
  private static final class Flood {
    private static final int TASKS_PER_REQUEST = 250;

    private final Stage stage;
    private final String lane;
    private final List<TaskRequest> tasks;
    private final long gapMicros;
    private int requests;
    private int answered;
    private boolean stopped;
    long accepted;
    long refused;
    long longestMs;

    Flood(Stage stage, String lane, int perSecond) {
      this(stage, Stage.inJob(lane, lane), perSecond);
    }

    Flood(Stage stage, TaskRequest task, int perSecond) {
      this.stage = stage;
      lane = task.lane();
      tasks = Collections.nCopies(TASKS_PER_REQUEST, task);
      gapMicros = 1_000_000L * TASKS_PER_REQUEST / perSecond;
      send();
    }

    void stop() {
      stopped = true;
      assertThat(stage.world.runUntil(() -> answered == requests, 4_000)).isTrue();
    }

    void assertAnswersAreTrue() {
      assertThat(accepted + refused).isEqualTo((long) requests * TASKS_PER_REQUEST);
      if (tasks.getFirst().job() == null) {
        // No peer has a slot, so all of them wait.
        assertThat(stage.call(PoolApi::status).lanes())
            .filteredOn(each -> each.lane().equals(lane))
            .map(PoolStatus.Lane::waiting)
            .containsExactly(accepted);
        return;
      }
      Job job = stage.jobs(lane).getFirst();
      assertThat(job.waiting() + job.running() + job.succeeded()).isEqualTo(accepted);
    }

    private void send() {
      if (stopped) {
        return;
      }
      long sentAtMs = stage.world.nowMs();
      stage
          .pool
          .host(requests++ % stage.pool.hosts().size())
          .<List<Submission>>call(
              (api, reply) -> api.submit(tasks, reply),
              Reply.of(answers -> count(answers, sentAtMs), _ -> {}));
      stage.world.afterMicros(gapMicros, this::send);
    }

    private void count(List<Submission> answers, long sentAtMs) {
      answered++;
      longestMs = Math.max(longestMs, stage.world.nowMs() - sentAtMs);
      for (Submission answer : answers) {
        accepted += answer.status() == Submission.Status.ACCEPTED ? 1 : 0;
        refused += answer.status() == Submission.Status.REFUSED ? 1 : 0;
      }
    }
  }

  /** Charges an owner for each row that it writes, and both ends for each task that is sent. */
  private record CostlyWork() implements Observer {
    private static final long MICROS_A_ROW_AND_FOLLOWER = 10;
    private static final long MICROS_A_RESULT = 40;
    private static final long MICROS_A_TASK_SENT = 10;

    @Override
    public void sent(Machine from, Address to, Envelope envelope) {
      switch (envelope.body()) {
        case ReplicationMessage.Parcel(var messages) ->
            from.occupyMicros(rowsIn(messages) * MICROS_A_ROW_AND_FOLLOWER);
        case CallMessage.Call(var _, var _, var _, Request.Submit submit) ->
            from.occupyMicros(submit.tasks().size() * MICROS_A_TASK_SENT);
        default -> {}
      }
    }

    private static long rowsIn(List<ShardMessage> messages) {
      return messages.stream()
          .mapToLong(each -> each instanceof ShardMessage.Append append ? append.batch().size() : 0)
          .sum();
    }

    @Override
    public void fact(Machine machine, PeerId peer, Record fact) {
      if (fact instanceof ShardFacts.Committed committed) {
        machine.occupyMicros(committed.results().size() * MICROS_A_RESULT);
      }
    }
  }

  /** Counts calls that are sent again in the same view, though the first was not turned away. */
  private static final class SentTasks implements Observer {
    private final Map<List<Object>, List<Long>> contentByCall = new HashMap<>();
    private final Set<List<Long>> pending = new HashSet<>();
    int copies;

    @Override
    public void sent(Machine from, Address to, Envelope envelope) {
      switch (envelope.body()) {
        case CallMessage.Call(long id, long epoch, var _, Request.Submit submit) -> {
          List<Long> content = List.of(epoch, submit.tasks().getFirst().origin());
          contentByCall.put(List.of(from.address(), id), content);
          copies += pending.add(content) ? 0 : 1;
        }
        case CallMessage.Answer(long id, Response.NotServed _) ->
            pending.remove(contentByCall.get(List.of(to, id)));
        default -> {}
      }
    }
  }
}
