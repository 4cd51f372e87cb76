package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiError;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.gateway.PoolApi;
import dev.allot.lane.Lane;
import dev.allot.peer.Peer;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.TaskId;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tasks that start after other jobs. */
class AfterStoriesTest {
  private static final Map<String, Lanes.Node> LANES = Map.of("a", lane(1), "b", lane(1));

  private final Stage stage = new Stage(8, LANES, peers(5, 4));

  @Test
  void aLinkStartsSoonAfterTheLastCompileThoughEveryPeerRestarts() {
    stage.submit(100, task("a", "compile", 20_000).build());
    String link = submit(link("a", "compile"));
    assertThat(stage.why(link)).isEqualTo(Explanation.Cause.AFTER_JOB);
    stage.world.runForMs(10_000);
    stage.pool.hosts().forEach(host -> host.machine().crash());
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(200_000);

    assertThat(stage.task(link).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(startOf("link") - endOf("compile")).isBetween(0L, 500L);
  }

  @Test
  void aJobThatIsStillBeingSentIsNotComplete() {
    stage.submit(10, task("a", "compile", 10).jobSize(11).build());
    stage.world.runForMs(60_000);
    String link = submit(link("a", "compile"));
    stage.world.runForMs(60_000);
    assertThat(why(link)).contains("10 of the 11 tasks of job compile");

    stage.submit(1, task("a", "compile", 5_000).build());
    stage.world.runForMs(10_000);
    assertThat(startOf("link")).isGreaterThanOrEqualTo(endOf("compile"));
  }

  @Test
  void aFailureCancelsAllThatFollowsAtOnceAndSaysWhy() {
    stage.submit(3, task("a", "compile", 600_000).build());
    String victim = submit(task("a", "compile", 600_000));
    List<String> links = stage.submit(1_000, link("a", "compile").build());
    String test = submit(task("b", "test", 10).after(List.of("link")));
    stage.<Task>call((api, reply) -> api.cancel(victim, reply));
    stage.world.runForMs(3_000);

    assertThat(stage.jobs("link")).map(Job::cancelled).containsExactly(1_000L);
    assertThat(resultOf(stage.task(links.getLast())).reason()).contains("job compile in lane a");
    assertThat(resultOf(stage.task(test)).reason())
        .contains("job link (id %d) in another lane".formatted(stage.jobs("link").getFirst().id()));
    String late = submit(task("a", "late", 10).after(List.of("compile")));
    stage.world.runForMs(1_000);
    assertThat(stage.task(late).state()).isEqualTo(Task.State.CANCELLED);
    assertThat(stage.runs(_ -> true)).hasSize(4);
  }

  @Test
  void tasksSentOneByOneAfterACompleteJobShareAQueue() {
    stage.submit(1, task("a", "compile", 10).build());
    stage.world.runForMs(1_000);
    TaskRequest stuck = link("a", "compile").needs(List.of("gpu")).build();
    for (int i = 0; i < 4_500; i++) {
      stage.submit(1, stuck);
    }
    assertThat(stage.jobs("link")).map(Job::waiting).containsExactly(4_500L);
  }

  @Test
  void aNameMeansTheOwnLanesJobAndElseOneThatTheTokenCanSee() {
    stage.submit(1, task("b", "compile", 600_000).build());
    stage.addToken(new Token("team-a", "a", null));
    List<TaskRequest> link = List.of(link("a", "compile").build());
    assertThatThrownBy(
            () ->
                stage.<List<Submission>>call(
                    (api, reply) ->
                        api.forTeam(
                            "team-a", Reply.of(team -> team.submit(link, reply), reply::fail))))
        .hasMessageContaining("there is no job 'compile'");
    String acrossLanes = stage.submit(link).getFirst();

    stage.submit(1, task("a", "compile", 10).build());
    String inOwnLane = stage.submit(link).getFirst();
    stage.world.runForMs(2_000);
    assertThat(stage.task(inOwnLane).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(why(acrossLanes))
        .contains(
            "job compile (id %d) in another lane".formatted(stage.jobs("compile").getLast().id()));
  }

  @Test
  void aLaneThatIsFullOfLinksStillTakesTheLastCompile() {
    stage.forceLanes(Map.of("narrow", new Lanes.Node(1.0, null, null, 1, null, 3L)));
    stage.submit(1, task("narrow", "compile", 10).jobSize(2).build());
    stage.world.runForMs(1_000);
    stage.submit(3, link("narrow", "compile").build());
    stage.submit(1, task("narrow", "compile", 10).build());
    stage.world.runForMs(3_000);

    assertThat(stage.jobs("link")).map(Job::succeeded).containsExactly(3L);
  }

  @Test
  void aJobThatOutlastsTheRetentionStillCounts() {
    keepResultsFor("10s");
    stage.submit(40, task("a", "compile", 10).jobSize(41).build());
    stage.submit(1, task("a", "compile", 1_500_000).build());
    stage.submit(1, link("a", "compile").sleepMs(600_000L).build());
    stage.world.runForMs(1_502_000);

    assertThat(startOf("link") - endOf("compile")).isBetween(0L, 500L);
    stage.world.runForMs(1_200_000);
    assertThat(stage.jobs(null)).isEmpty();
  }

  @Test
  void aJobThatNothingWaitsForKeepsItsFailuresUntilAllOfItExpires() {
    keepResultsFor("10s");
    cancel(stage.submit(20, task("a", "compile", 600_000).build()));
    stage.submit(40, task("a", "compile", 10).build());
    submit(task("a", "compile", 900_000));
    stage.world.runForMs(400_000);
    stage.pool.host(1).machine().crash();
    stage.pool.start(stage.pool.host(1));
    stage.world.runForMs(200_000);

    assertThat(stage.jobs("compile")).map(Job::succeeded).containsExactly(40L);
    for (int second = 0; second < 3_000 && !stage.jobs("compile").isEmpty(); second++) {
      assertThat(stage.jobs("compile")).allMatch(job -> job.cancelled() == 20);
      stage.world.runForMs(1_000);
    }
    stage.world.runForMs(120_000);
    submit(task("a", "compile", 10));
    assertThat(stage.jobs("compile")).map(Job::cancelled).containsExactly(0L);
  }

  @Test
  void aLateCopyOfAnOldLetterLeavesNoFollowerWaiting() {
    Stage one = new Stage(1, LANES, peers(3, 4));
    one.submit(1, task("a", "compile", 5_000).build());
    String first = one.submit(1, link("a", "compile").build()).getFirst();
    one.<Task>call((api, reply) -> api.cancel(first, reply));
    String second = one.submit(1, link("a", "compile").build()).getFirst();
    one.world.runForMs(1_000);
    Lane lane = requireNonNull(one.view().poolConfig().lanes().leaf("a"));
    JobRef job = JobRef.named(lane, "compile").withId(one.jobs("compile").getFirst().id());
    Letter old = new Letter.Unfollow(job, requireNonNull(TaskId.parse(first)).ref().queue(), 1);
    var call =
        new CallMessage.Call(-1, one.view().epoch(), 0, new Request.Deliver(0, 0, List.of(old)));

    SimulatedHost owner = one.replicas(0).getFirst();
    Peer peer = requireNonNull(owner.peer());
    owner.machine().run(() -> peer.receive(new Envelope(peer.id(), peer.id(), call)));
    one.world.runForMs(5_000);

    assertThat(one.task(second).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  private void cancel(List<String> ids) {
    ids.forEach(id -> stage.<Task>call((api, reply) -> api.cancel(id, reply)));
  }

  @Test
  void aResendGetsItsIdAfterTheJobHasExpired() {
    keepResultsFor("10s");
    stage.submit(1, task("a", "compile", 10).build());
    List<TaskRequest> link = List.of(link("a", "compile").key("k").sleepMs(3_600_000L).build());
    String id = stage.submit(link).getFirst();
    stage.world.runForMs(1_200_000);

    assertThat(stage.jobs("compile")).isEmpty();
    assertThat(send(link)).map(Submission::id).containsExactly(id);
    assertFails(() -> submit(link("a", "compile")), ApiError.Code.INVALID);
  }

  @Test
  void tasksThatWaitForAJobTakeNoShare() {
    stage.submit(1, task("a", "compile", 600_000).build());
    stage.submit(1_000, link("a", "compile").build());
    stage.submit(1_000, Stage.sleep("b", 1_000));
    stage.world.runForMs(30_000);

    assertThat(stage.slotsUsed(20_000, "b")).isGreaterThan(18.5);
    assertThat(stage.call(PoolApi::status).lanes())
        .filteredOn(lane -> lane.lane().equals("a"))
        .singleElement()
        .satisfies(lane -> assertThat(lane.waiting()).isEqualTo(1_000))
        .satisfies(lane -> assertThat(lane.due()).isLessThan(1.5));
  }

  private void keepResultsFor(String time) {
    stage.<Lanes>call(
        (api, reply) -> api.setLanes(new Lanes(new TreeMap<>(LANES), time, null), true, reply));
  }

  private static TaskRequest.Builder task(String lane, String job, long sleepMs) {
    return TaskRequest.builder(lane).job(job).sleepMs(sleepMs);
  }

  private static TaskRequest.Builder link(String lane, String after) {
    return task(lane, "link", 10).after(List.of(after));
  }

  private String submit(TaskRequest.Builder task) {
    return stage.submit(1, task.build()).getFirst();
  }

  private List<Submission> send(List<TaskRequest> tasks) {
    return stage.call((api, reply) -> api.submit(tasks, reply));
  }

  private String why(String id) {
    return stage.<Explanation>call((api, reply) -> api.why(id, reply)).message();
  }

  private long startOf(String job) {
    return runsOf(job).stream().mapToLong(Stage.Run::fromMs).min().orElseThrow();
  }

  /** A run that a crash cut short has no end. */
  private long endOf(String job) {
    assertThat(stage.jobs(job)).allMatch(counts -> counts.unfinished() == 0);
    return runsOf(job).stream()
        .mapToLong(Stage.Run::toMs)
        .filter(ms -> ms < Long.MAX_VALUE)
        .max()
        .orElseThrow();
  }

  private List<Stage.Run> runsOf(String job) {
    return stage.runs(run -> job.equals(run.request().job()));
  }

  @Test
  void anExpiredJobsFailureStaysOutOfTheNextUseOfItsName() {
    keepResultsFor("60s");
    cancel(stage.submit(10, task("a", "weekly", 600_000).build()));
    while (!stage.jobs("weekly").isEmpty()) {
      stage.world.runForMs(50);
    }
    stage.submit(20, task("a", "weekly", 10).build());
    String link = submit(link("a", "weekly"));
    stage.world.runForMs(3_000);

    assertThat(stage.jobs("weekly")).map(Job::total).containsExactly(20L);
    assertThat(stage.task(link).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void anAwaitedJobsExpiredTasksDoNotMakeUpForMissingOnes() {
    keepResultsFor("10s");
    stage.submit(items(0, 2, 4));
    String link = submit(link("a", "compile"));
    stage.world.runForMs(40_000);

    stage.submit(items(0, 2, 4));
    stage.world.runForMs(4_000);

    assertThat(stage.task(link).state()).isEqualTo(Task.State.WAITING);

    stage.submit(items(2, 4, 4));
    stage.world.runForMs(4_000);

    assertThat(stage.task(link).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aJobThatMayCountTasksTwiceEndsWhatFollowsIt() {
    keepResultsFor("10s");
    stage.submit(items(0, 2, 5));
    submit(task("a", "compile", 60_000).jobSize(5));
    String link = submit(link("a", "compile"));
    stage.world.runForMs(40_000);
    stage.submit(items(0, 2, 5));
    stage.world.runForMs(24_000);

    assertThat(stage.task(link).state()).isEqualTo(Task.State.CANCELLED);
    assertThat(resultOf(stage.task(link)).reason()).contains("cannot tell");
  }

  @Test
  void anExpiredKeyThatHasMovedToAnotherShardMakesUpForNoMissingTask() {
    Stage wide =
        new Stage(4, Map.of("a", new Lanes.Node(1, null, null, 1, null)), Stage.peers(3, 4));
    Lane before = requireNonNull(wide.view().poolConfig().lanes().leaf("a"));
    Lane after = before.spreadTo(4, 4);
    String moved =
        IntStream.range(0, 100)
            .mapToObj(i -> "k" + i)
            .filter(key -> after.shardOf(key) != before.shardOf(key))
            .findFirst()
            .orElseThrow();
    TaskRequest brief = task("a", "compile", 10).jobSize(3).key(moved).build();
    wide.submit(List.of(brief, task("a", "compile", 60_000).key("long").build()));
    Lanes spread = new Lanes(Map.of("a", new Lanes.Node(1, null, null, 4, null)), "10s");
    wide.<Lanes>call((api, reply) -> api.setLanes(spread, true, reply));
    wide.world.runForMs(40_000);

    wide.submit(List.of(brief));
    wide.world.runForMs(23_000);

    assertThat(wide.jobs("compile")).map(Job::state).containsExactly(Job.State.UNKNOWN);
  }

  @Test
  void cancellingAHalfSentJobEndsTheWaitForIt() {
    stage.submit(items(0, 10, 40));
    String link = submit(link("a", "compile"));
    stage.world.runForMs(60_000);
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "compile", reply));
    stage.world.runForMs(5_000);

    assertThat(stage.task(link).state()).isEqualTo(Task.State.CANCELLED);
    assertThat(resultOf(stage.task(link)).reason()).contains("before all its tasks were sent");
  }

  /** Some of the tasks of a compile job of that size. */
  private static List<TaskRequest> items(int from, int to, int size) {
    return IntStream.range(from, to)
        .mapToObj(item -> task("a", "compile", 10).key("compile:" + item).jobSize(size).build())
        .toList();
  }

  @Test
  void waitingForManyListsOfJobsCostsNoMessages() {
    List<String> maps = IntStream.range(0, 60).mapToObj(i -> "map" + i).toList();
    stage.submit(maps.stream().map(job -> task("a", job, 200_000).build()).toList());
    Random random = new Random(1);
    List<TaskRequest> sums = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      List<String> some = new ArrayList<>(maps);
      Collections.shuffle(some, random);
      sums.add(task("a", "sum", 10).after(some.subList(0, 30)).build());
    }
    stage.submit(sums);
    stage.world.runForMs(30_000);

    assertThat(callsInMs(60_000)).isZero();

    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "map0", reply));
    stage.world.runForMs(5_000);
    long doomed = sums.stream().filter(sum -> sum.awaitedJobs().contains("map0")).count();
    assertThat(stage.jobs("sum")).map(Job::cancelled).containsExactly(doomed);
    stage.world.runForMs(700_000);
    assertThat(stage.jobs("sum")).map(Job::succeeded).containsExactly(sums.size() - doomed);
  }

  private long callsInMs(long ms) {
    AtomicLong calls = new AtomicLong();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (envelope.body() instanceof CallMessage.Call) {
              calls.incrementAndGet();
            }
          }
        });
    stage.world.runForMs(ms);
    return calls.get();
  }
}
