package dev.allot.sim.stories;

import static dev.allot.sim.stories.Disasters.destroy;
import static dev.allot.sim.stories.Disasters.wipe;
import static dev.allot.sim.stories.SimulatedBackup.insist;
import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.check.AuditCheck;
import dev.allot.sim.check.CommitCheck;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupStoriesTest {
  private static final int SHARDS = 4;
  private static final int TASKS_PER_REQUEST = 12;

  static Stage original(int seed, int peers) {
    return new Stage(
        new World(seed),
        SHARDS,
        Map.of("a", lane(1), "b", new Lanes.Node(1, 6, null, null, null)),
        _ -> {},
        peers(peers, 4));
  }

  private static Stage empty(Stage original, int seed, int peers) {
    ViewCheck views = new ViewCheck(_ -> {});
    views.succeed(original.view());
    return empty(views, seed, peers);
  }

  /** Every batch that it commits is judged by the ledger's checker. */
  static Stage empty(ViewCheck views, int seed, int peers) {
    World world = new World(-seed);
    world.watch(views);
    world.watch(new CommitCheck(views));
    return new Stage(world, peers(peers, 8));
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(
        Integer.getInteger("backup.from", 1), Integer.getInteger("backup.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allThatWasAcceptedComesBackThroughFaultsOnBothSides(int seed) {
    var random = new SplittableRandom(seed);
    Stage stage = original(seed, 7);
    JobTraffic senders = new JobTraffic(stage, random);
    stage.submit(request("early", 0, 300, null));
    stage.submit(request("after-early", 0, 20_000, "early"));
    stage.submit(
        60, TaskRequest.builder("b").command(List.of("true")).stdin("x".repeat(30_000)).build());
    stage.submit(200, sleep("b", 3_000));
    stage.world.runForMs(random.nextInt(3_000));
    List<Task> before = allTasks(stage);

    SimulatedBackup backup =
        SimulatedBackup.take(
            stage,
            shard -> {
              senders.sendSome();
              strike(stage, shard, random);
            });
    senders.sendSome();
    stage.world.runForMs(30_000);
    Stage restored = empty(stage, seed, random.nextInt(3, 9));
    backup.restorePaused(restored, () -> strike(restored, random.nextInt(SHARDS), random));
    strike(restored, random.nextInt(SHARDS), random);
    restored.world.runForMs(random.nextInt(30_000));
    assertThat(restored.runs(_ -> true)).isEmpty();
    Disasters.resume(restored);
    restored.world.runForMs(240_000);

    Map<String, Task> after = Maps.uniqueIndex(allTasks(restored), Task::id);
    for (Task task : before) {
      Task now = requireNonNull(after.get(task.id()), task.id());
      assertThat(now.key()).isEqualTo(task.key());
      assertThat(now.state()).isEqualTo(Task.State.SUCCEEDED);
      assertThat(now.result()).isEqualTo(requireNonNullElse(task.result(), resultOf(now)));
    }
    assertBalanced(
        restored, after.values().stream().filter(task -> task.result() != null).toList());
    assertThat(PipelineStage.job(restored, "after-early").state()).isEqualTo(Job.State.SUCCEEDED);
    assertJobsAreTrue(restored);

    List<String> newIds = restored.submit(request("new", 0, 10, null));
    assertThat(allTasks(stage)).extracting(Task::id).doesNotContainAnyElementsOf(newIds);
    assertThat(stage.jobs(null))
        .extracting(Job::id)
        .doesNotContain(PipelineStage.job(restored, "new").id());
    assertThat(restored.send(request("early", 0, 300, null)))
        .allMatch(answer -> answer.status() == Submission.Status.DUPLICATE);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Tag("sweep")
  void destroyedShardsAreRefilledAndSpendNothingTwice(int seed) {
    var random = new SplittableRandom(seed);
    Stage stage = original(seed, 12);
    JobTraffic senders = new JobTraffic(stage, random);
    List<String> kept = new ArrayList<>(stage.submit(request("early", 0, 20_000, null)));
    kept.addAll(stage.submit(1_000, sleep("a", 10_000)));
    kept.addAll(stage.submit(8, sleep("b", 400_000)));
    stage.world.runForMs(random.nextInt(15_000));
    SimulatedBackup backup = SimulatedBackup.take(stage, _ -> senders.sendSome());
    senders.sendSome();
    stage.world.runForMs(random.nextInt(30_000, 200_000));
    LedgerReport last = stage.call(PoolApi::ledger);
    long lostAtMs = stage.<Long>call(PoolApi::date);

    List<Integer> lost = destroy(stage, random.nextInt(SHARDS));
    stage.attemptsRepeat = true;
    String id = backup.refill(stage, lost);
    lost.forEach(
        shard ->
            backup.send(
                stage,
                id,
                shard,
                () -> {
                  senders.sendSome();
                  strike(stage, shard, random);
                }));
    SimulatedBackup.finish(stage, id);

    LedgerReport first = insist(stage, PoolApi::ledger);
    AuditCheck.check(first);
    stage.world.runForMs(900_000);
    LedgerReport ledger = stage.call(PoolApi::ledger);
    AuditCheck.checkReclaimed(ledger, stage.view());
    assertThat(ledger.spentMs() + ledger.heldMs()).isEqualTo(ledger.mintedMs());
    long chargedSinceMs =
        allTasks(stage).stream()
            .map(Task::result)
            .filter(result -> result != null && result.finishedAtMs() > lostAtMs)
            .mapToLong(result -> requireNonNull(result).chargedMs())
            .sum();
    assertThat(ledger.spentMs()).isGreaterThanOrEqualTo(last.spentMs() + chargedSinceMs);
    assertThat(stage.states(kept)).containsOnly(Task.State.SUCCEEDED);
    assertThat(PipelineStage.job(stage, "early").state()).isEqualTo(Job.State.SUCCEEDED);
    assertJobsAreTrue(stage);
    // No run whose claim was lost still holds a slot.
    List<String> wide = stage.submit(12, sleep("a", 600_000, 0, 4));
    stage.world.runForMs(20_000);
    assertThat(stage.runs(run -> wide.contains(run.id()))).hasSameSizeAs(wide);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aJobThatGrewBetweenTwoShardsIsUnknownAndReleasesNoFollower(int lastEarlyShard) {
    Stage stage = original(1, 5);
    List<String> jobs = IntStream.range(0, 8).mapToObj(i -> "grows" + i).toList();
    jobs.forEach(job -> stage.submit(request(job, 0, 10, null)));
    stage.world.runForMs(5_000);
    Set<String> grown = new HashSet<>();
    SimulatedBackup backup =
        SimulatedBackup.take(
            stage,
            shard -> {
              for (String job : jobs) {
                if (shard == lastEarlyShard && grown.add(job)) {
                  stage.submit(
                      IntStream.range(1, 5)
                          .boxed()
                          .flatMap(part -> request(job, part, 60_000, null).stream())
                          .toList());
                  stage.submit(request("after-" + job, 0, 10, job));
                }
              }
            });

    Stage restored = empty(stage, 1, 5);
    backup.restore(restored, () -> {});
    restored.world.runForMs(600_000);

    for (String job : jobs) {
      assertThat(PipelineStage.job(restored, job).state()).isEqualTo(Job.State.UNKNOWN);
      assertThat(PipelineStage.runsOf(restored, "after-" + job)).isEmpty();
      assertThat(PipelineStage.job(restored, "after-" + job).unfinished()).isZero();
    }
  }

  @Test
  void aJobThatEndedBetweenTwoShardsHoldsItsFollowersUntilItsTasksHaveRunAgain() {
    Stage stage = original(1, 12);
    List<String> jobs = IntStream.range(0, 4).mapToObj(i -> "ends" + i).toList();
    jobs.forEach(job -> stage.submit(request(job, 0, 20_000, null)));
    SimulatedBackup backup = SimulatedBackup.take(stage, _ -> stage.world.runForMs(30_000));

    Stage restored = empty(stage, 1, 5);
    backup.restore(restored, () -> {});
    restored.world.runForMs(2_000);
    jobs.forEach(job -> restored.submit(request("after-" + job, 0, 10, job)));
    restored.world.runForMs(60_000);

    for (String job : jobs) {
      long endMs =
          PipelineStage.runsOf(restored, job).stream()
              .mapToLong(Stage.Run::toMs)
              .max()
              .orElseThrow();
      assertThat(PipelineStage.runsOf(restored, "after-" + job))
          .hasSize(TASKS_PER_REQUEST)
          .allMatch(run -> run.fromMs() >= endMs);
    }
  }

  @Test
  void aLimitedJobKeepsItsOrderThoughItsShardsHadComeToDifferentItems() {
    Stage stage = original(1, 12);
    stage.submit(
        LongStream.range(0, 60)
            .mapToObj(item -> inItem("steps", item).maxRunning(1).sleepMs(300L).build())
            .toList());
    SimulatedBackup backup = SimulatedBackup.take(stage, _ -> stage.world.runForMs(1_900));

    Stage restored = empty(stage, 1, 5);
    backup.restore(restored, () -> {});
    restored.world.runForMs(120_000);

    assertThat(PipelineStage.job(restored, "steps").succeeded()).isEqualTo(60);
    assertThat(PipelineStage.runsOf(restored, "steps"))
        .map(run -> Long.parseLong(itemOf(run)))
        .isSorted();
  }

  @Test
  void anItemThatWasRunningWaitsForItsSourceToRunAgain() {
    Stage stage = original(1, 12);
    for (long item = 0; item < TASKS_PER_REQUEST; item++) {
      stage.submit(List.of(inItem("source", item).sleepMs(20_000L).build()));
    }
    for (long item = 0; item < TASKS_PER_REQUEST; item++) {
      stage.submit(List.of(inItem("next", item).sleepMs(60_000L).afterEach("source").build()));
    }
    SimulatedBackup backup =
        SimulatedBackup.take(stage, shard -> stage.world.runForMs(shard == 1 ? 11_000 : 0));

    Stage restored = empty(stage, 1, 5);
    backup.restore(restored, () -> {});
    restored.world.runForMs(120_000);

    List<Stage.Run> again = PipelineStage.runsOf(restored, "source");
    assertThat(again).isNotEmpty();
    for (Stage.Run source : again) {
      assertThat(PipelineStage.runsOf(restored, "next"))
          .filteredOn(run -> itemOf(run).equals(itemOf(source)))
          .singleElement()
          .matches(run -> run.fromMs() >= source.toMs(), "began after its source");
    }
    assertThat(allTasks(restored)).allMatch(task -> task.state() == Task.State.SUCCEEDED);
  }

  private static String itemOf(Stage.Run run) {
    return requireNonNull(run.request().key()).replaceFirst(".*:", "");
  }

  private static TaskRequest.Builder inItem(String job, long item) {
    return TaskRequest.builder("a").job(job).key(job + ":" + item);
  }

  @Test
  void aTaskThatMayRunOnlyOnceDoesNotRunInTheRestoredPool() {
    Stage stage = original(1, 3);
    TaskRequest once = TaskRequest.builder("a").sleepMs(5_000L).atMostOnce(true).build();
    List<String> ids = stage.submit(300, once);
    stage.world.runForMs(1_000);

    Stage restored = empty(stage, 1, 3);
    SimulatedBackup.take(stage, _ -> {}).restore(restored, () -> {});
    restored.world.runForMs(2_000);
    List<String> later = restored.submit(List.of(once));
    restored.world.runForMs(10_000);

    assertThat(restored.states(ids)).containsOnly(Task.State.LOST);
    assertThat(restored.runs(_ -> true)).extracting(Stage.Run::id).isEqualTo(later);
    assertBalanced(restored, allTasks(restored));
  }

  @Test
  void aRefillThatHasFinishedMayBeRunAgain() {
    Stage stage = withLanesApart();
    List<String> ids = new ArrayList<>(stage.submit(40, sleep("a", 10, 0, 1, "gpu")));
    SimulatedBackup backup = SimulatedBackup.take(stage, _ -> {});
    List<Integer> lost = destroy(stage, 1);

    for (int run = 0; run < 2; run++) {
      String id = backup.refill(stage, lost);
      lost.forEach(shard -> backup.send(stage, id, shard, () -> {}));
      SimulatedBackup.finish(stage, id);
      stage.world.runForMs(5_000);
      ids.addAll(stage.submit(40, sleep("a", 10, 0, 1, "gpu")));
    }

    assertThat(stage.states(ids)).containsOnly(Task.State.WAITING);
  }

  private static Stage withLanesApart() {
    return new Stage(8, Map.of("a", lane(1), "b", lane(1)), peers(12, 4));
  }

  @Test
  void aShardIsBegunAgainUnderANewOwner() {
    Stage stage = original(1, 6);
    List<String> ids = stage.submit(100, sleep("a", 10, 0, 1, "gpu"));
    SimulatedHost owner = stage.replicas(1).getFirst();
    SimulatedBackup backup =
        SimulatedBackup.take(
            stage,
            shard -> {
              if (shard == 1 && owner.machine().running()) {
                owner.machine().crash();
              }
            });

    Stage restored = empty(stage, 1, 3);
    backup.restore(restored, () -> {});

    assertThat(backup.restarts()).isPositive();
    assertThat(restored.states(ids)).containsOnly(Task.State.WAITING);
  }

  @Test
  void eightBackupsThatBeginTogetherKeepTheirSnapshots() {
    Stage stage = original(1, 3);
    String pool =
        SimulatedBackup.<BackupHead>insist(stage, (api, reply) -> api.backups().head(reply)).pool();
    UnaryOperator<String> read =
        after ->
            SimulatedBackup.<BackupPage>insist(
                    stage, (api, reply) -> api.backups().page(pool, 0, after, reply))
                .next();

    List<String> cursors = IntStream.range(0, 8).mapToObj(_ -> read.apply(null)).toList();

    assertThat(cursors)
        .doesNotContainNull()
        .allSatisfy(cursor -> assertThat(read.apply(cursor)).isNotEqualTo(cursor));
  }

  @Test
  void aRestoreTakesOnlyWholePagesOfItsOwnAndServesNobodyUntilItHasThemAll() {
    Stage stage = original(1, 3);
    stage.addToken(new Token("ann", "a", null));
    List<String> ids = stage.submit(40, sleep("a", 10, 0, 1, "gpu"));
    SimulatedBackup backup = SimulatedBackup.take(stage, _ -> {});
    SimulatedBackup other = SimulatedBackup.take(stage, _ -> {});
    assertFails(() -> backup.found(stage), ApiError.Code.CONFLICT);
    assertFails(() -> backup.refill(stage, List.of(0)), ApiError.Code.CONFLICT);

    Stage restored = empty(stage, 1, 3);
    String id = backup.found(restored);
    byte[] first = backup.shards().getFirst().getFirst().rows();
    assertFails(
        () -> SimulatedBackup.load(restored, id, 0, Arrays.copyOf(first, first.length - 1)),
        ApiError.Code.INVALID);
    assertFails(() -> SimulatedBackup.load(restored, id, 1, first), ApiError.Code.INVALID);
    assertThat(SimulatedBackup.load(restored, id, 0, first)).isOne();
    assertFails(
        () -> SimulatedBackup.load(restored, id, 0, other.shards().getFirst().get(1).rows()),
        ApiError.Code.INVALID);
    assertFails(() -> other.found(restored), ApiError.Code.CONFLICT);
    IntStream.range(1, SHARDS).forEach(shard -> backup.send(restored, id, shard, () -> {}));
    assertFails(() -> SimulatedBackup.finish(restored, id), ApiError.Code.CONFLICT);
    assertThat(restored.send(List.of(sleep("a", 1))))
        .allMatch(answer -> answer.status() == Submission.Status.REFUSED);
    assertThat(restored.waitingFor(restored.pool.host(0))).contains("`allot restore`");

    restored.world.machines().forEach(Machine::crash);
    restored.pool.hosts().forEach(restored.pool::start);
    restored.world.runForMs(20_000);
    backup.restore(restored, () -> {});

    assertThat(restored.states(ids)).containsOnly(Task.State.WAITING);
    assertThat(restored.view().pool()).isNotEqualTo(stage.view().pool());
    assertThat(restored.<Lanes>as("ann", PoolApi::lanes).lanes()).containsOnlyKeys("a");

    List<String> later =
        restored.submit(
            IntStream.range(0, 40)
                .mapToObj(i -> sleep("a", 10, 0, 1, "gpu").withKey("later" + i))
                .toList());
    long revision = restored.<Long>call(PoolApi::revision);
    assertThat(SimulatedBackup.load(restored, backup.found(restored), 0, first))
        .isEqualTo(BackupPage.FINISHED);
    backup.restore(restored, () -> {});
    assertFails(() -> other.found(restored), ApiError.Code.CONFLICT);
    assertThat(restored.<Long>call(PoolApi::revision)).isEqualTo(revision);
    assertThat(restored.states(later)).containsOnly(Task.State.WAITING);
  }

  @Test
  void aRefillThatIsGivenUpLeavesAnEmptyShardThatServes() {
    Stage stage = original(1, 12);
    stage.submit(100, sleep("a", 10, 0, 1, "gpu"));
    SimulatedBackup backup = SimulatedBackup.take(stage, _ -> {});
    List<Integer> lost = destroy(stage, 0);
    String id = backup.refill(stage, lost);
    SimulatedBackup.load(stage, id, 0, backup.shards().getFirst().getFirst().rows());

    lost.forEach(
        shard -> stage.<String>call((api, reply) -> api.forceRecovery(shard, true, reply)));
    stage.world.runForMs(5_000);

    assertThat(allTasks(stage)).noneMatch(task -> task.id().startsWith("0-"));
    assertThat(stage.submit(100, sleep("a", 10))).anyMatch(task -> task.startsWith("0-"));
  }

  @Test
  void aShardThatStillHasADiskKeepsItsRows() {
    Stage stage = original(1, 12);
    SimulatedBackup backup = SimulatedBackup.take(stage, _ -> {});
    List<String> ids = stage.submit(100, sleep("a", 10, 0, 1, "gpu"));
    stage.world.runForMs(1_000);
    String id = backup.refill(stage, wipe(stage, stage.replicas(0).subList(0, 3)));

    assertFails(() -> backup.send(stage, id, 0, () -> {}), ApiError.Code.CONFLICT);

    assertThat(stage.states(ids.stream().filter(task -> task.startsWith("0-")).toList()))
        .containsOnly(Task.State.WAITING);
    assertThat(stage.view().poolConfig().awaitsBackup(0)).isFalse();
  }

  /** Now and then it kills, pauses or cuts off the shard's owner for a while. */
  static void strike(Stage stage, int shard, SplittableRandom random) {
    if (random.nextInt(4) == 0
        && stage.pool.hosts().stream().allMatch(host -> host.ready() && !host.machine().paused())) {
      SimulatedHost host = stage.replicas(shard).getFirst();
      Runnable undo =
          switch (random.nextInt(3)) {
            case 0 -> {
              host.machine().crash();
              yield () -> stage.pool.start(host);
            }
            case 1 -> {
              host.machine().pause();
              yield host.machine()::resume;
            }
            default -> stage.world.network().split(List.of(host.machine()))::heal;
          };
      stage.world.afterMicros(random.nextLong(100_000, 20_000_000), undo);
    }
    stage.world.runForMs(random.nextBoolean() ? random.nextInt(4) : random.nextInt(3_000));
  }

  /** Begins jobs, extends them and follows them, without waiting for the answers. */
  private static final class JobTraffic {
    private final Stage stage;
    private final SplittableRandom random;
    private int requests;

    JobTraffic(Stage stage, SplittableRandom random) {
      this.stage = stage;
      this.random = random;
    }

    void sendSome() {
      for (int i = 0; i < 3; i++) {
        int job = random.nextInt(requests / 3, requests / 3 + 4);
        String after = job > 0 && random.nextInt(3) == 0 ? "j" + random.nextInt(job) : null;
        List<TaskRequest> tasks = request("j" + job, requests++, random.nextInt(1, 500), after);
        stage
            .pool
            .host(random.nextInt(stage.pool.hosts().size()))
            .<List<Submission>>call(
                (api, reply) -> api.submit(tasks, reply), Reply.of(_ -> {}, _ -> {}));
      }
    }
  }

  private static List<TaskRequest> request(
      String job, int number, long sleepMs, @Nullable String after) {
    TaskRequest task =
        PipelineStage.sleep(job, sleepMs).after(after == null ? null : List.of(after)).build();
    return IntStream.range(0, TASKS_PER_REQUEST)
        .mapToObj(i -> task.withKey(job + ":" + number + "." + i))
        .toList();
  }

  /**
   * None has succeeded on a part of a request, and nothing waits once those in doubt are closed.
   */
  private static void assertJobsAreTrue(Stage stage) {
    List<Job> jobs = stage.jobs(null);
    assertThat(jobs)
        .filteredOn(job -> job.state() == Job.State.SUCCEEDED)
        .allMatch(
            job ->
                job.succeeded() % TASKS_PER_REQUEST == 0
                    && job.unfinished() + job.unsuccessful() == 0);
    jobs.stream()
        .filter(job -> job.missing() > 0)
        .forEach(job -> stage.close("a", job.job(), null));
    stage.world.runForMs(60_000);
    assertThat(stage.jobs(null)).allMatch(job -> job.state().ended());
  }

  static void assertBalanced(Stage stage, List<Task> finished) {
    LedgerReport ledger = stage.call(PoolApi::ledger);
    AuditCheck.checkAtRest(ledger, finished);
    assertThat(ledger.spentMs() + ledger.heldMs()).isEqualTo(ledger.mintedMs());
  }

  static List<Task> allTasks(Stage stage) {
    var query =
        new TaskQuery(null, null, EnumSet.allOf(Task.State.class), null, null, null, 0, null, null);
    List<TaskPage> pages = new ArrayList<>();
    do {
      String after = pages.isEmpty() ? null : pages.getLast().next();
      pages.add(stage.call((api, reply) -> api.tasks(query, after, 1_000, reply)));
    } while (pages.getLast().next() != null);
    return pages.stream().flatMap(page -> page.tasks().stream()).toList();
  }
}
