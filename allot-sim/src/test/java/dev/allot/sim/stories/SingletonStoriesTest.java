package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.cancel;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobClose;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.gateway.submit.Caller;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.shard.job.Singletons;
import dev.allot.sim.check.ViewCheck;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Jobs that share a line run one after another, in the order in which they were accepted. */
class SingletonStoriesTest {
  private final Stage stage = PipelineStage.open();

  @Test
  void aChainMayBeOfAnyLength() {
    IntStream.range(0, 150).forEach(number -> stage.submit(job(number, 3, 50)));
    stage.world.runForMs(20_000);

    assertThat(turns()).hasSize(450).isSorted();
  }

  @Test
  void thoseThatAreSentAtOnceNeverOverlap() {
    for (int number = 0; number < 8; number++) {
      List<TaskRequest> tasks = job(number, 5, 200);
      stage
          .pool
          .host(number)
          .<List<Submission>>call(
              (api, reply) -> api.submit(tasks, reply), Reply.of(_ -> {}, _ -> {}));
    }
    stage.world.runForMs(5_000);

    assertThat(turns()).hasSize(40);
  }

  @Test
  void norDoThoseThatAreSentAtOnceToDifferentLanes() {
    stage.submit(job(0, 1, 2_000));
    stage.submit(1, TaskRequest.builder("b").job("j1").sleepMs(2_000L).singleton("line").build());
    stage.world.runForMs(6_000);

    assertThat(turns()).containsExactly(0, 1);
  }

  @Test
  void noTeamHoldsUpAnothersLine() {
    stage.submit(job(0, 1, 60_000), Caller.ADMIN.narrowedTo(null, "a"));
    stage.submit(
        List.of(TaskRequest.builder("b").job("j1").sleepMs(10L).singleton("line").build()),
        Caller.ADMIN.narrowedTo(null, "b"));
    stage.world.runForMs(1_000);

    assertThat(PipelineStage.job(stage, "j1").succeeded()).isEqualTo(1);
  }

  /** The backup has the lines as they were first, and each later shard has more jobs. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aRestoreMovesNone(int seed) {
    Stage original = BackupStoriesTest.original(seed, 6);
    original.submit(job(0, 1, 20_000));
    AtomicInteger sent = new AtomicInteger();
    SimulatedBackup backup =
        SimulatedBackup.take(
            original,
            _ -> {
              for (int i = 0; i < 4; i++) {
                original.submit(job(sent.incrementAndGet(), 1, 100));
              }
            });
    var views = new ViewCheck(_ -> {});
    views.succeed(original.view());
    Stage restored = BackupStoriesTest.empty(views, seed, 5);
    backup.restore(restored, () -> {});
    restored.submit(job(999, 1, 100));
    restored.world.runForMs(60_000);

    assertThat(turns(restored)).hasSizeGreaterThan(4).isSorted().endsWith(999);
  }

  /** The backup has later jobs running, and earlier ones that have yet to. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void norHangsAChainWhoseJobsAlsoFollowEachOther(int seed) {
    Stage original = BackupStoriesTest.original(seed, 6);
    sendChain(original);
    SimulatedBackup backup = SimulatedBackup.take(original, _ -> original.world.runForMs(3_000));
    var views = new ViewCheck(_ -> {});
    views.succeed(original.view());
    Stage restored = BackupStoriesTest.empty(views, seed, 5);
    backup.restore(restored, () -> {});
    restored.world.runForMs(90_000);

    assertThat(turns(restored)).isSorted().endsWith(29);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  @Tag("sweep")
  void norDoesAnyShardsOldCopy(int shard) {
    Stage stage = new Stage(4, Map.of("a", Stage.lane(1)), Stage.peers(16, 4));
    sendChain(stage);
    Runnable goBack = Disasters.prepare(stage, Disasters.Kind.OLD_COPY, shard);
    stage.world.runForMs(10_000);
    goBack.run();
    stage.world.runForMs(120_000);

    assertThat(stage.jobs(null)).hasSize(30).allMatch(job -> job.unfinished() == 0);
  }

  private static void sendChain(Stage stage) {
    for (int number = 0; number < 30; number++) {
      List<String> before = number == 0 ? null : List.of("j" + (number - 1));
      stage.submit(1, sleep("j" + number, 1_000).singleton("line").after(before).build());
    }
  }

  @ParameterizedTest
  @EnumSource(Disasters.Kind.class)
  @Tag("sweep")
  void norDoesTheLossOfTheirLine(Disasters.Kind kind) {
    Stage stage = new Stage(4, Map.of("a", Stage.lane(1)), Stage.peers(16, 4));
    Runnable goBack = Disasters.prepare(stage, kind, Singletons.HOME);
    stage.submit(job(0, 8, 200_000));
    IntStream.range(1, 20).forEach(number -> stage.submit(job(number, 8, 100)));
    goBack.run();
    stage.submit(job(20, 1, 100));
    stage.world.runForMs(450_000);

    assertThat(turns(stage)).isSorted().endsWith(19, 20);
  }

  @Test
  void aCancelLetsNonePassThoseBeforeIt() {
    IntStream.range(0, 4).forEach(number -> stage.submit(job(number, 1, 3_000)));
    String last = stage.submit(job(4, 1, 10)).getFirst();
    cancel(stage, "j1");
    cancel(stage, "j3");

    assertThat(PipelineStage.whyText(stage, last)).contains("the earlier jobs with the singleton");
    stage.world.runForMs(10_000);
    assertThat(turns()).containsExactly(0, 2, 4);
  }

  @Test
  void aJobKeepsItsTurnWhileItMayGainTasks() {
    List<TaskRequest> first = job(0, 2, 100);
    stage.send(first.subList(0, 1), new OpenPart("a", "j0", "p", 1L, false));
    stage.submit(job(1, 1, 100));
    stage.world.runForMs(2_000);
    stage.send(first.subList(1, 2));
    stage.world.runForMs(2_000);
    stage.close("a", "j0", "p");
    stage.world.runForMs(2_000);

    assertThat(turns()).containsExactly(0, 0, 1);
  }

  @Test
  void butNotOnceItsSenderHasGivenItUp() {
    stage.send(job(0, 1, 100), new OpenPart("a", "j0", "p", 1L, false));
    stage.submit(job(1, 1, 100));
    stage.world.runForMs(2_000);
    stage.<List<Job>>call((api, reply) -> api.closeJob(new JobClose("a", "j0", null, true), reply));
    stage.world.runForMs(2_000);

    assertThat(turns()).containsExactly(0, 1);
  }

  @Test
  void aLineOutlastsItsLanesBecomingAGroup() {
    Caller team = Caller.ADMIN.narrowedTo(null, "a");
    stage.submit(job(0, 1, 5_000), team);
    Map<String, Lanes.Node> children = Map.of("x", Stage.lane(1));
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, null, null, children)));
    stage.submit(
        List.of(TaskRequest.builder("a/x").job("j1").sleepMs(10L).singleton("line").build()), team);
    stage.world.runForMs(10_000);

    assertThat(turns()).containsExactly(0, 1);
  }

  @Test
  void andTakesItsRestInALaneThatIsFullOfLaterOnes() {
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, null, null, null, 20L)));
    List<TaskRequest> first =
        job(0, 6, 10).stream().map(task -> task.toBuilder().jobSize(6).build()).toList();
    stage.submit(first.subList(0, 1));
    stage.world.runForMs(1_000);
    stage.submit(job(1, 20, 10));
    for (int tries = 0; tries < 10; tries++) {
      stage.send(first);
      stage.world.runForMs(1_000);
    }

    assertThat(turns()).hasSize(26).isSorted();
  }

  @Test
  void twoOfOneLineInOneRequestAreRefused() {
    Stage.assertFails(
        () -> stage.send(List.of(job(0, 1, 10).getFirst(), job(1, 1, 10).getFirst())),
        ApiError.Code.INVALID);
  }

  @Test
  @ExpectedToFail(
      value = "after a restore a follower waits for its job's rerun, which stands behind it",
      withExceptions = AssertionError.class)
  void aRestoreLetsNoFollowerAndRerunWaitForEachOther() {
    Stage original = BackupStoriesTest.original(1, 6);
    original.submit(1, PipelineStage.failing("j0").singleton("line").build());
    original.submit(job(1, 1, 30_000));
    original.submit(1, sleep("j2", 10).singleton("line").afterAny(List.of("j0")).build());
    original.world.runForMs(2_000);
    original.rerun("a", "j0");
    SimulatedBackup backup = SimulatedBackup.take(original, _ -> {});
    var views = new ViewCheck(_ -> {});
    views.succeed(original.view());
    Stage restored = BackupStoriesTest.empty(views, 1, 5);
    backup.restore(restored, () -> {});
    restored.world.runForMs(90_000);

    assertThat(PipelineStage.job(restored, "j2").succeeded()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail("lines-7: the search for cycles knows no lines")
  void anOpenOneIsRefusedATaskThatFollowsALaterJobOfItsLine() {
    stage.submit(1, sleep("j0", 10).singleton("line").jobSize(2).build());
    stage.submit(job(1, 1, 10));
    TaskRequest late =
        sleep("j0", 10).singleton("line").jobSize(2).key("late").after(List.of("j1")).build();

    Stage.assertFails(() -> stage.send(List.of(late)), ApiError.Code.INVALID);
  }

  @Test
  void oneWaitsForARerunOfItsLine() {
    assertWaitsForARerunBy("member");
  }

  @Test
  @ExpectedToFail("lines-8: a rerun joins the line of the token that makes it")
  void alsoForOneThatItsGroupsTokenHasMade() {
    assertWaitsForARerunBy("group");
  }

  private void assertWaitsForARerunBy(String token) {
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, null, null, Map.of("x", Stage.lane(1)))));
    stage.addToken(new Token("member", "a/x", null, null, null, null));
    stage.addToken(new Token("group", "a", null, null, null, null));
    TaskRequest.Builder task = TaskRequest.builder("a/x").singleton("line").timeLimitMs(5_000L);
    List<TaskRequest> first = List.of(task.job("j0").sleepMs(60_000L).build());
    List<TaskRequest> next = List.of(task.job("j1").sleepMs(10L).build());
    stage.<List<Submission>>as("member", (api, reply) -> api.submit(first, reply));
    stage.world.runForMs(10_000);
    var rerun = new JobRerun("a/x", "j0", null, null, null, null);
    stage.<RerunProgress>as(token, (api, reply) -> api.rerunJob(rerun, null, reply));
    stage.<List<Submission>>as("member", (api, reply) -> api.submit(next, reply));
    stage.world.runForMs(2_000);

    assertThat(PipelineStage.job(stage, "j1").succeeded()).isZero();
    stage.world.runForMs(10_000);
    assertThat(PipelineStage.job(stage, "j1").succeeded()).isEqualTo(1);
  }

  @Test
  void anotherLineWaitsForNone() {
    stage.submit(job(0, 1, 60_000));
    stage.submit(1, sleep("other", 10).singleton("other").build());
    stage.world.runForMs(1_000);

    assertThat(PipelineStage.job(stage, "other").succeeded()).isEqualTo(1);
  }

  @Test
  void aJobOfManyQueuesGetsItsTurnInPages() {
    stage.submit(job(0, 1, 2_000));
    stage.submit(
        job(1, 450, 1).stream()
            .map(
                task ->
                    task.toBuilder().beginAtMs(1L + Math.abs(task.hashCode() % 100_000)).build())
            .toList());
    stage.submit(job(2, 1, 1));
    stage.world.runForMs(8_000);

    assertThat(turns()).hasSize(452).isSorted();
  }

  @Test
  void noneIsConfirmedBeforeItHasItsPlace() {
    stage
        .world
        .network()
        .lose(
            sent ->
                sent.body() instanceof CallMessage.Call call
                    && call.request() instanceof Request.Deliver
                    && call.shard() == Singletons.HOME);

    assertThat(stage.send(job(0, 20, 10)))
        .map(Submission::status)
        .contains(Submission.Status.UNKNOWN);
    stage.world.network().heal();
    assertThat(stage.send(job(0, 20, 10))).allMatch(answer -> answer.error() == null);
    stage.submit(job(1, 1, 10));
    stage.world.runForMs(10_000);
    assertThat(turns()).hasSize(21).isSorted();
  }

  @Test
  void theOrderHoldsWhileEachPeerCrashesInTurn() {
    IntStream.range(0, 60).forEach(number -> stage.submit(job(number, 4, 1_500)));
    PipelineStage.strikeEachHost(stage, false);
    stage.world.runForMs(150_000);

    assertThat(turns()).isSorted();
    assertThat(PipelineStage.job(stage, "j59").succeeded()).isEqualTo(4);
  }

  private static List<TaskRequest> job(int number, int tasks, long sleepMs) {
    return IntStream.range(0, tasks)
        .mapToObj(i -> sleep("j" + number, sleepMs).key(number + "-" + i).singleton("line").build())
        .toList();
  }

  /** The jobs of all runs, in the order of their starts. No two jobs may have overlapped. */
  private List<Integer> turns() {
    return turns(stage);
  }

  private static List<Integer> turns(Stage stage) {
    List<Stage.Run> runs = stage.runs(_ -> true);
    for (Stage.Run run : runs) {
      // One that a crash cut short has no end.
      assertThat(runs)
          .filteredOn(other -> run.toMs() < Long.MAX_VALUE && other.fromMs() >= run.fromMs())
          .noneMatch(other -> other.fromMs() < run.toMs() && numberOf(other) != numberOf(run));
    }
    return runs.stream().map(SingletonStoriesTest::numberOf).toList();
  }

  private static int numberOf(Stage.Run run) {
    return Integer.parseInt(requireNonNull(run.request().job()).substring(1));
  }
}
