package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Lists;
import dev.allot.api.Job;
import dev.allot.api.JobClose;
import dev.allot.api.Lanes;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.shard.model.JobRef;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No task takes the place of one that its job lacks, and a resend of any kind does. */
class MissingTasksStoriesTest {
  private static final TaskRequest OTHER = inJob("a", "frames").toBuilder().sleepMs(1L).build();

  private final Stage stage = new Stage(4, Map.of("a", lane(1), "b", lane(1)), peers(16, 4));

  @Test
  void anotherRequestsTasksDoNotMakeUpForMissingOnes() {
    List<TaskRequest> refused = sendToAFullLane(frames(1, 20));
    stage.submit(40, OTHER);
    String follower = follow();

    assertLacks(refused.size(), follower);
    refused.reversed().forEach(task -> stage.submit(List.of(task)));
    assertSucceeds(follower);
  }

  @Test
  void norDoTheEarlierTasksOfAJobThatOneRequestExtends() {
    stage.submit(40, OTHER);
    stage.world.runForMs(45_000);
    List<TaskRequest> refused = sendToAFullLane(frames(1, 20));
    String follower = follow();

    assertLacks(refused.size(), follower);
    stage.submit(refused.subList(1, refused.size()));
    assertLacks(1, follower);
    stage.submit(frames(21, 21));
    stage.world.runForMs(45_000);
    send(frames(1, 30));
    assertSucceeds(follower);
  }

  @ParameterizedTest
  @ValueSource(strings = {"yesterday", "frames"})
  void aDifferentTaskUnderItsKeyIsNotTheOneThatWasSent(String holder) {
    stage.submit(List.of(inJob("a", holder).withKey("f1")));
    send(frames(1, 20));
    stage.submit(1, OTHER);
    String follower = follow();
    assertLacks(1, follower);

    stage.submit(1, frames(1, 1).getFirst());

    assertSucceeds(follower);
  }

  @Test
  void aRequestThatStoresNothingLeavesItsJobAsItWas() {
    stage.submit(List.of(OTHER.withKey("f1")));

    send(List.of(frames(1, 1).getFirst().toBuilder().jobSize(9).build()));
    send(List.of(inJob("a", "new").withKey("f1")));

    assertSucceeds(follow());
    assertThat(stage.jobs("new")).isEmpty();
  }

  @Test
  void anotherTaskDoesNotMakeUpForOneOfVeryManyThatIsNotResent() {
    List<TaskRequest> refused = new ArrayList<>(sendToAFullLane(frames(1, 400)));
    IntStream.range(0, 3).forEach(_ -> refused.remove(1));
    stage.submit(refused);
    stage.submit(3, OTHER);
    stage.world.runForMs(30_000);

    assertThat(stage.jobs("frames")).map(Job::state).containsExactly(Job.State.INCOMPLETE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"different", "identical"})
  void aLargeGapIsFilledByAllItsTasksAndNoFewer(String kind) {
    List<TaskRequest> tasks =
        IntStream.range(0, 3_000)
            .mapToObj(
                i ->
                    OTHER.toBuilder()
                        .key("f" + i)
                        .sleepMs(2L)
                        .stdin(kind.equals("identical") ? null : "frame " + i)
                        .build())
            .toList();
    List<TaskRequest> refused = new ArrayList<>(sendToAFullLane(tasks));
    TaskRequest forgotten = refused.remove(1);
    stage.replicas(0).getFirst().machine().crash();
    stage.world.runForMs(45_000);
    stage.submit(refused);
    stage.submit(3, OTHER);
    String follower = follow();
    stage.world.runForMs(30_000);

    assertLacks(1, follower);
    stage.submit(List.of(forgotten));
    assertSucceeds(follower);
  }

  @Test
  void aLargeGapThatIsFilledUnreadAndInPartsOutlastsItsKeys() {
    List<TaskRequest> refused = new ArrayList<>(sendToAFullLane(frames(1, 200)));
    stage.submit(1, OTHER.toBuilder().sleepMs(300_000L).build());
    stage.world.runForMs(45_000);
    Lanes brief = new Lanes(Map.of("a", lane(1), "b", lane(1)), "10s", null);
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, true, reply));
    TaskRequest last = refused.removeLast();
    refused.forEach(task -> stage.submit(List.of(task)));
    stage.world.runForMs(60_000);
    stage.submit(List.of(last));
    stage.world.runForMs(60_000);

    assertThat(stage.jobs("frames")).map(Job::missing).containsExactly(0L);
  }

  @Test
  void theGapOfAnExpiredJobStaysOutOfTheNextUseOfItsName() {
    sendToAFullLane(frames(1, 400));
    Lanes brief = new Lanes(Map.of("a", lane(1), "b", lane(1)), "10s", null);
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, true, reply));
    stage.world.runForMs(60_000);
    stage.<Lanes>call(
        (api, reply) -> api.setLanes(new Lanes(brief.lanes(), "1d", null), true, reply));

    stage.submit(sendToAFullLane(frames(401, 600)));
    stage.world.runForMs(10_000);
    assertSucceeds(follow());
  }

  @Test
  void evenAnIdenticalTaskDoesNotTakeThePlaceOfOneWithAKey() {
    TaskRequest same = inJob("a", "frames");
    List<TaskRequest> refused =
        sendToAFullLane(
            IntStream.rangeClosed(1, 20)
                .mapToObj(i -> same.toBuilder().key("f" + i).build())
                .toList());
    stage.submit(40, same);

    assertLacks(refused.size(), follow());
  }

  @Test
  void earlierIdenticalTasksDoNotMakeUpForMissingOnes() {
    stage.submit(40, OTHER);
    stage.world.runForMs(1_000);
    sendToAFullLane(Collections.nCopies(20, OTHER));

    assertThat(stage.jobs("frames")).map(Job::state).containsExactly(Job.State.INCOMPLETE);
  }

  @Test
  void aSenderThatDiesBetweenItsRequestsLeavesItsPartOpen() {
    stage.send(frames(1, 5), part("frames/1", 4, false));
    stage.submit(40, OTHER);
    stage.submit(frames(9, 9));
    String follower = follow();
    assertLacks(4, follower);
    stage.age(Duration.ofHours(1));
    assertLacks(4, follower);
    assertThat(stage.jobs("frames")).flatMap(Job::openParts).containsExactly("frames/1");

    stage.send(frames(1, 5), part("frames/2", 4, false));
    stage.send(frames(6, 9), part("frames/2", 0, true));

    assertSucceeds(follower);
  }

  @Test
  void aLateCopyOfARequestDoesNotOpenItsPartAgain() {
    stage.send(frames(1, 5), part("p", 0, false));
    stage.close("a", "frames", "p");

    stage.send(frames(1, 5), part("p", 0, false));

    assertSucceeds(follow());
  }

  @Test
  void aJobThatIsClosedByHandIsWholeAsItIs() {
    sendToAFullLane(frames(1, 20));
    stage.send(List.of(OTHER.toBuilder().jobSize(99).build()), part("p", 5, false));
    String follower = follow();

    stage.close("a", "frames", null);

    assertSucceeds(follower);
  }

  @Test
  void aSenderThatHasLostATaskFailsItsJobAndLetsTheRestRun() {
    String running = stage.submit(1, OTHER.toBuilder().sleepMs(5_000L).build()).getFirst();
    String follower = follow();

    stage.<List<Job>>call(
        (api, reply) -> api.closeJob(new JobClose("a", "frames", null, true), reply));
    stage.world.runForMs(6_000);

    assertThat(stage.states(List.of(running, follower)))
        .containsExactly(Task.State.SUCCEEDED, Task.State.CANCELLED);
    assertThat(stage.jobs("frames")).map(Job::state).containsExactly(Job.State.FAILED);
  }

  @Test
  void aPeerThatDiesAfterStoringARequestLeavesItsJobWhole() {
    SimulatedHost gateway =
        stage.pool.hosts().stream()
            .filter(host -> host.machine().index() > 0)
            .filter(
                host ->
                    IntStream.range(0, 4)
                        .noneMatch(shard -> stage.replicas(shard).getFirst().equals(host)))
            .findFirst()
            .orElseThrow();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (envelope.body() instanceof CallMessage.Call call
                && call.request() instanceof Request.Submit
                && from.equals(gateway.machine())) {
              stage.world.afterMs(1, gateway.machine()::crash);
            }
          }
        });

    gateway.<List<Submission>>call(
        (api, reply) -> api.submit(frames(1, 20), reply), Reply.of(_ -> {}, _ -> {}));
    stage.world.runForMs(3_000);
    assertThat(stage.jobs("frames"))
        .map(Job::state, Job::succeeded)
        .containsExactly(tuple(Job.State.INCOMPLETE, 20L));

    assertSucceeds(follow());
  }

  @Test
  @Tag("sweep")
  void aJobIsWholeOnceAllOfVeryManyRefusedTasksHaveComeAgain() {
    List<TaskRequest> refused = new ArrayList<>();
    for (int batch = 0; batch < 7; batch++) {
      refused.addAll(
          sendToAFullLane(
              frames(batch * 10_000, batch * 10_000 + 9_999).stream()
                  .map(task -> task.toBuilder().sleepMs(1L).build())
                  .toList()));
    }
    Job job = stage.jobs("frames").getFirst();
    assertThat(job.missing() + job.total()).isEqualTo(70_000);

    TaskRequest last = refused.removeLast();
    Lists.partition(refused, 10_000).forEach(stage::submit);
    stage.submit(1, OTHER);
    String follower = follow();
    assertLacks(1, follower);
    stage.submit(List.of(last));
    assertSucceeds(follower);
  }

  @Test
  @Tag("sweep")
  void aJobStillLacksWhatOverlappingResendsWereAllRefused() {
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, true, 4, null, 4L), "b", lane(1)));
    stage.world.runForMs(1_000);
    List<TaskRequest> all = frames(0, 95_999);
    List<List<TaskRequest>> blocks = Lists.partition(all, 6_000);
    blocks.forEach(some -> stage.send(some, part("p", 0, false)));
    long missing = stage.jobs("frames").getFirst().missing();
    stage.world.machines().forEach(machine -> machine.disk().setSyncDelayMs(40));

    // The first has a task of every gap, and the others settle between its steps.
    List<TaskRequest> wide = blocks.stream().map(List::getLast).toList();
    for (List<TaskRequest> tasks : List.of(wide, blocks.get(13), blocks.get(14), blocks.get(15))) {
      TaskBatch batch = new TaskBatch(tasks, List.of(part("p", 0, false)));
      stage
          .pool
          .host(0)
          .<List<Submission>>call(
              (api, reply) -> api.submit(batch, null, reply), Reply.of(_ -> {}, _ -> {}));
      stage.world.runForMs(5);
    }
    stage.world.runForMs(4_000);

    assertThat(stage.jobs("frames")).map(Job::missing).containsExactly(missing);
  }

  @Test
  @Tag("sweep")
  void aResendWhoseHomeMovesDoesNotStandForItsTwinInConflict() {
    stage.submit(List.of(inJob("a", "yesterday").withKey("taken")));
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, true, 4, null, 4L), "b", lane(1)));
    stage.world.runForMs(1_000);
    TaskRequest twin = OTHER.toBuilder().hold(true).build();
    List<List<TaskRequest>> blocks =
        Lists.partition(
            IntStream.range(0, 60_000).mapToObj(i -> twin.withKey("f" + i)).toList(), 6_000);
    blocks.forEach(some -> stage.send(some, part("p", 0, false)));
    stage.send(List.of(twin.withKey("taken")), part("p", 0, false));
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, true, 4, null), "b", lane(1)));
    stage.world.runForMs(60_000);
    long missing = stage.jobs("frames").getFirst().missing();
    stage.world.machines().forEach(machine -> machine.disk().setSyncDelayMs(40));
    LaneTree lanes = stage.view().poolConfig().lanes();
    List<SimulatedHost> home =
        stage.replicas(JobRef.named(requireNonNull(lanes.leaf("a")), "frames").homeIn(lanes));

    List<TaskRequest> wide = blocks.stream().map(List::getLast).toList();
    stage.world.watch(
        new Observer() {
          private boolean armed = true;

          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            // It may go by way of another peer.
            if (armed && envelope.body().toString().contains("SettleJobs")) {
              armed = false;
              stage.world.afterMs(100, home.getFirst().machine()::crash);
            }
          }
        });
    stage.<List<Submission>>call(home.get(1), (api, reply) -> api.submit(wide, reply));
    stage.world.runForMs(3_000);
    stage.pool.start(home.getFirst());
    stage.world.runForMs(20_000);

    assertThat(stage.jobs("frames")).map(Job::missing).containsExactly(missing - wide.size());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_000, 30_000})
  void norDoesOneThatIsFoundBeforeItsSettlement(long settlementsLostMs) {
    stage.submit(List.of(inJob("a", "yesterday").withKey("taken")));
    List<TaskRequest> twins = IntStream.range(0, 20).mapToObj(i -> OTHER.withKey("f" + i)).toList();
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, true, 4, null, 4L), "b", lane(1)));
    stage.world.runForMs(1_000);
    stage.send(Stream.concat(twins.stream(), Stream.of(OTHER.withKey("taken"))).toList());
    stage.forceLanes(Map.of("a", lane(1), "b", lane(1)));
    stage.world.runForMs(3_500);
    long missing = stage.jobs("frames").getFirst().missing();
    long lacked = twins.size() - stage.jobs("frames").getFirst().total();
    LaneTree lanes = stage.view().poolConfig().lanes();
    SimulatedHost door =
        stage
            .replicas(JobRef.named(requireNonNull(lanes.leaf("a")), "frames").homeIn(lanes))
            .getLast();

    stage.world.network().lose(sent -> sent.body().toString().contains("SettleJobs"));
    stage.<List<Submission>>call(door, (api, reply) -> api.submit(twins, reply));
    stage.world.runForMs(settlementsLostMs);
    stage.world.network().heal();
    stage.world.runForMs(30_000);

    assertThat(missing).isGreaterThan(lacked);
    assertThat(stage.jobs("frames")).map(Job::missing).containsExactly(missing - lacked);
  }

  @Test
  void aPartMaySendVeryManyRefusedTasksAgain() {
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, true, 4, null, 4L), "b", lane(1)));
    stage.world.runForMs(1_000);
    for (int batch = 0; batch < 6; batch++) {
      stage.send(frames(batch * 10_000, batch * 10_000 + 9_999), part("p", 0, false));
    }
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, true, 4, null), "b", lane(1)));
    stage.world.runForMs(1_000);

    for (int batch = 0; batch < 6; batch++) {
      stage.send(frames(batch * 10_000, batch * 10_000 + 9_999), part("p", 0, batch == 5));
    }

    assertThat(stage.jobs("frames"))
        .map(Job::total, Job::missing)
        .containsExactly(tuple(60_000L, 0L));
  }

  private static OpenPart part(String name, long remaining, boolean last) {
    return new OpenPart("a", "frames", name, remaining, last);
  }

  @Test
  void aCancelEndsTheWaitForThem() {
    stage.submit(40, OTHER);
    stage.world.runForMs(1_000);
    sendToAFullLane(frames(1, 20));
    String follower = follow();

    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "frames", reply));
    stage.world.runForMs(5_000);

    assertThat(stage.jobs("frames")).map(Job::state).containsExactly(Job.State.FAILED);
    assertThat(stage.task(follower).state()).isEqualTo(Task.State.CANCELLED);
  }

  @Test
  void aPeerThatDiesInTheMiddleOfARequestLeavesItsJobShort() {
    stage.submit(40, OTHER);
    Lane lane = requireNonNull(stage.view().poolConfig().lanes().leaf("a"));
    var gateway = stage.pool.host(0);
    int away =
        lane.shards().stream()
            .filter(shard -> !stage.replicas(shard).contains(gateway))
            .findFirst()
            .orElseThrow();
    stage.world.network().split(stage.replicas(away).stream().map(host -> host.machine()).toList());

    requireNonNull(gateway.peer()).api().submit(frames(1, 20), Reply.of(_ -> {}, _ -> {}));
    stage.world.runForMs(200);
    gateway.machine().crash();
    stage.pool.start(gateway);
    stage.world.network().heal();
    stage.world.runForMs(30_000);

    assertThat(stage.jobs("frames")).map(Job::state).containsExactly(Job.State.INCOMPLETE);
    send(frames(1, 20));
    assertSucceeds(follow());
  }

  @Test
  void aJobThatNobodyReadsIsWholeThoughItsKeysExpire() {
    Lanes brief = new Lanes(Map.of("a", lane(1), "b", lane(1)), "10s", null);
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, true, reply));
    stage.submit(1, OTHER.toBuilder().sleepMs(120_000L).build());
    stage.submit(frames(1, 20));
    stage.world.runForMs(100_000);

    assertThat(stage.jobs("frames")).map(Job::missing).containsExactly(0L);
  }

  @Test
  void soIsOneWhoseMissingTasksWereResentOneByOne() {
    stage.submit(1, OTHER.toBuilder().sleepMs(120_000L).build());
    sendToAFullLane(frames(1, 20)).forEach(task -> stage.submit(List.of(task)));
    Lanes brief = new Lanes(Map.of("a", lane(1), "b", lane(1)), "10s", null);
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, true, reply));
    stage.world.runForMs(100_000);

    assertThat(stage.jobs("frames")).map(Job::missing).containsExactly(0L);
  }

  @Test
  void andOneWhoseMissingTasksWereResentMuchLater() {
    List<TaskRequest> refused = sendToAFullLane(frames(1, 20));
    stage.world.runForMs(45_000);
    refused.forEach(task -> stage.submit(List.of(task)));
    stage.submit(1, OTHER.toBuilder().sleepMs(200_000L).build());
    Lanes brief = new Lanes(Map.of("a", lane(1), "b", lane(1)), "10s", null);
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, true, reply));
    stage.world.runForMs(100_000);

    assertThat(stage.jobs("frames")).map(Job::missing).containsExactly(0L);
  }

  @Test
  void evenIfTheRetentionIsThenCutBelowTheirAge() {
    List<TaskRequest> refused = sendToAFullLane(frames(1, 20));
    stage.submit(1, OTHER.toBuilder().sleepMs(900_000L).build());
    stage.world.runForMs(45_000);
    refused.forEach(task -> stage.submit(List.of(task)));
    stage.world.runForMs(120_000);
    Lanes brief = new Lanes(Map.of("a", lane(1), "b", lane(1)), "10s", null);
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, true, reply));
    stage.world.runForMs(100_000);

    assertThat(stage.jobs("frames")).map(Job::missing).containsExactly(0L);
  }

  private static List<TaskRequest> frames(int first, int last) {
    return IntStream.rangeClosed(first, last)
        .mapToObj(i -> OTHER.toBuilder().key("f" + i).sleepMs(10L + i).build())
        .toList();
  }

  /** Gives those that were refused. */
  private List<TaskRequest> sendToAFullLane(List<TaskRequest> tasks) {
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, null, null, null, 4L), "b", lane(1)));
    stage.world.runForMs(1_000);
    List<Submission> answers = send(tasks);
    stage.forceLanes(Map.of("a", lane(1), "b", lane(1)));
    stage.world.runForMs(1_000);
    List<TaskRequest> refused =
        IntStream.range(0, tasks.size())
            .filter(i -> answers.get(i).id() == null)
            .mapToObj(tasks::get)
            .toList();
    assertThat(refused).hasSizeBetween(2, tasks.size() - 1);
    return refused;
  }

  private List<Submission> send(List<TaskRequest> tasks) {
    return stage.call((api, reply) -> api.submit(tasks, reply));
  }

  private String follow() {
    return stage
        .submit(1, inJob("b", "report").toBuilder().after(List.of("frames")).build())
        .getFirst();
  }

  private void assertLacks(long tasks, String follower) {
    stage.world.runForMs(5_000);
    assertThat(stage.task(follower).state()).isEqualTo(Task.State.WAITING);
    assertThat(stage.jobs("frames"))
        .map(Job::state, Job::missing)
        .containsExactly(tuple(Job.State.INCOMPLETE, tasks));
  }

  private void assertSucceeds(String follower) {
    stage.world.runForMs(5_000);
    assertThat(stage.task(follower).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.jobs("frames")).map(Job::state).containsExactly(Job.State.SUCCEEDED);
  }
}
