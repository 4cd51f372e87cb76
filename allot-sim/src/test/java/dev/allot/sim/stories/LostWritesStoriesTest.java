package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.failing;
import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Lanes;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.shard.model.JobRef;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.stories.Disasters.Kind;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.ShardRestore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** One shard goes back in time, and workers and other shards remember what it has forgotten. */
@Tag("sweep")
class LostWritesStoriesTest {
  private static final Map<String, Lanes.Node> LANES = Map.of("a", lane(1), "b", lane(1));

  private final Stage stage = new Stage(8, LANES, peers(12, 4));
  private final int lost = leaf("a").shards().getFirst();
  private final int kept =
      leaf("a").shards().stream()
          .min(
              Comparator.comparingLong(
                  shard ->
                      stage.replicas(shard).stream()
                          .filter(stage.replicas(lost)::contains)
                          .count()))
          .orElseThrow();
  private int names;

  @ParameterizedTest
  @EnumSource
  void aRunWhoseClaimWasForgottenIsEnded(Kind kind) {
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    stage.submit(Stream.generate(() -> on(lost, Stage.sleep("a", 3_600_000))).limit(40).toList());
    stage.world.runForMs(5_000);
    List<Machine> crashed = stage.replicas(lost).stream().map(SimulatedHost::machine).toList();

    goBack.run();
    stage.world.runForMs(30_000);

    assertThat(stage.runs(run -> !crashed.contains(run.machine())))
        .isNotEmpty()
        .allMatch(run -> run.toMs() < Long.MAX_VALUE);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void aWorkerNeverHasTwoRunsOfOneTask(Kind kind) {
    String job = jobAt(kept);
    TaskRequest task =
        TaskRequest.builder("a").job(job).command(List.of("stubborn", "3600")).hold(true).build();
    List<String> ids = stage.submit(Stream.generate(() -> on(lost, task)).limit(40).toList());
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    List<Machine> crashed = stage.replicas(lost).stream().map(SimulatedHost::machine).toList();
    SetMultimap<Machine, String> alive = HashMultimap.create();
    List<String> doubled = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void runStarted(
              Machine on, PeerId peer, String id, int attempt, TaskRequest request) {
            if (!crashed.contains(on) && !alive.put(on, id)) {
              doubled.add(id);
            }
          }

          @Override
          public void runEnded(Machine on, PeerId peer, String id, int attempt, boolean killed) {
            alive.remove(on, id);
          }
        });
    hold(job, false);
    stage.world.runForMs(5_000);

    goBack.run();
    stage.world.runForMs(25_000);

    assertThat(doubled).isEmpty();
    assertThat(stage.states(ids)).containsOnly(Task.State.RUNNING);
  }

  @ParameterizedTest
  @EnumSource
  void aJobThatLostItsRecordDoesNotSucceedByBeingExtended(Kind kind) {
    String job = jobAt(lost);
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    stage.submit(List.of(on(kept, failing(job).build())));
    stage.world.runForMs(5_000);

    goBack.run();
    insist(on(kept, sleep(job, 10).build()));

    assertThat(endOfFollower(job)).isEqualTo(Task.State.CANCELLED);
    assertThat(job(stage, job).state()).isEqualTo(Job.State.FAILED);
  }

  @ParameterizedTest
  @EnumSource
  void aHeldJobThatLostItsRecordCanBeReleased(Kind kind) {
    String job = jobAt(lost);
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    List<String> ids = stage.submit(List.of(on(kept, sleep(job, 10).hold(true).build())));

    goBack.run();
    hold(job, false);
    stage.world.runForMs(10_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(job(stage, job).state()).isEqualTo(Job.State.UNKNOWN);
  }

  @Test
  void moreJobsThanFitInAPageGetTheirRecordsBack() {
    Runnable goBack = Disasters.prepare(stage, Kind.EMPTY, lost);
    stage.submit(
        Stream.generate(() -> on(kept, sleep(jobAt(lost), 10).hold(true).build()))
            .limit(2_500)
            .toList());

    goBack.run();
    stage.world.runForMs(20_000);

    assertThat(stage.jobs(null)).hasSize(2_500).allMatch(job -> job.id() > 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void aForgottenReleaseLiftsNoLaterHold(Kind kind) {
    String job = jobAt(lost);
    stage.submit(List.of(on(kept, sleep(job, 10).hold(true).build())));
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    hold(job, false);

    goBack.run();
    String id = insist(on(kept, sleep(job, 10).hold(true).build()));
    stage.world.runForMs(10_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
    hold(job, false);
    assertThat(endOfFollower(job)).isEqualTo(Task.State.SUCCEEDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void aJobWhoseRecordForgotARequestDoesNotSucceed(Kind kind) {
    String job = jobAt(lost);
    stage.submit(List.of(on(kept, sleep(job, 10).build())));
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    stage.submit(List.of(on(kept, sleep(job, 10).build()), on(lost, failing(job).build())));
    stage.world.runForMs(5_000);

    goBack.run();

    assertThat(endOfFollower(job)).isEqualTo(Task.State.CANCELLED);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void aFollowerWaitsForATaskWhoseResultWasForgotten(Kind kind) {
    String job = jobAt(kept);
    stage.submit(List.of(on(lost, sleep(job, 60_000).build())));
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    stage.world.runForMs(65_000);

    goBack.run();

    assertThat(endOfFollower(job)).isEqualTo(Task.State.WAITING);
    stage.world.runForMs(65_000);
    assertThat(stage.jobs(null)).map(Job::state).containsOnly(Job.State.SUCCEEDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void aFollowerStartsThoughALaterOneOfItsQueueWasForgotten(Kind kind) {
    String job = jobAt(kept);
    insist(on(kept, sleep(job, 10).hold(true).build()));
    TaskRequest follower = sleep(jobAt(kept), 10).after(List.of(job)).build();
    String id = insist(on(lost, follower));
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    insist(on(lost, follower));
    stage.world.runForMs(1_000);

    goBack.run();
    stage.world.runForMs(10_000);
    hold(job, false);
    stage.world.runForMs(10_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void aRerunOfAForgottenFailureMendsNoOther(Kind kind) {
    String job = jobAt(kept);
    TaskRequest task = sleep(job, 30_000).build();
    List<String> ids = stage.submit(Stream.generate(() -> on(lost, task)).limit(12).toList());
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    String first =
        ids.stream()
            .filter(id -> leaf("a").shardOf(job + ".rerun-1:" + id) != lost)
            .findFirst()
            .orElseThrow();
    cancel(first);
    stage.world.runForMs(35_000);
    stage.rerun("a", job);
    stage.world.runForMs(35_000);
    assertThat(job(stage, job).state()).isEqualTo(Job.State.SUCCEEDED);

    goBack.run();
    cancel(ids.getLast());
    stage.world.runForMs(45_000);

    assertThat(job(stage, job + ".rerun-1").state()).isEqualTo(Job.State.SUCCEEDED);
    assertThat(endOfFollower(job)).isEqualTo(Task.State.CANCELLED);
    stage.rerun("a", job);
    stage.world.runForMs(35_000);
    assertThat(job(stage, job).state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @ParameterizedTest
  @EnumSource
  void aJobThatLostNothingStaysMended(Kind kind) {
    String job = jobAt(kept);
    String id;
    do {
      id = insist(on(kept, sleep(job, 5_000).build()));
    } while (leaf("a").shardOf(job + ".rerun-1:" + id) != kept);
    cancel(id);
    stage.world.runForMs(10_000);
    stage.rerun("a", job);

    Disasters.prepare(stage, kind, lost).run();

    assertThat(endOfFollower(job)).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aRefusedRefillDoesNotLetARestoredTaskRunTwice() {
    String job = jobAt(kept);
    String id = insist(on(lost, sleep(job, 10).hold(true).atMostOnce(true).build()));
    Disasters.prepare(stage, Kind.REFILL, lost).run();
    stage.world.runForMs(60_000);
    SimulatedBackup backup = SimulatedBackup.take(stage, _ -> {});
    List<Integer> waiting = Disasters.wipe(stage, stage.replicas(lost).subList(0, 3));

    String refill = backup.refill(stage, List.of(lost));
    Stage.assertFails(() -> backup.send(stage, refill, lost, () -> {}), ApiError.Code.CONFLICT);
    waiting.stream().filter(each -> each != lost).forEach(each -> Disasters.force(stage, each));
    Disasters.resume(stage);
    hold(job, false);
    stage.world.runForMs(10_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.LOST);
  }

  @Test
  void aRefusedRefillLeavesNoShardThatServesWaitingForIt() {
    SimulatedBackup backup = SimulatedBackup.take(stage, _ -> {});
    Disasters.tearAllLogs(stage);

    String refill = backup.refill(stage, List.of(lost, kept));
    Stage.assertFails(() -> backup.send(stage, refill, lost, () -> {}), ApiError.Code.CONFLICT);
    stage.world.runForMs(20_000);

    assertThat(stage.view().poolConfig().restores())
        .extracting(ShardRestore::shard, ShardRestore::pending, ShardRestore::backup)
        .containsExactlyInAnyOrder(
            tuple(lost, false, stage.view().pool()), tuple(kept, false, stage.view().pool()));
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void aTaskThatMayRunOnceDoesNotRunAgainOnceItsRunIsForgotten(Kind kind) {
    String job = jobAt(kept);
    String id = insist(on(lost, sleep(job, 10).hold(true).atMostOnce(true).build()));
    String other = jobAt(kept);
    String sound = insist(on(kept, sleep(other, 10).hold(true).atMostOnce(true).build()));
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    hold(job, false);
    stage.world.runForMs(5_000);

    goBack.run();
    hold(other, false);
    String later = insist(on(lost, sleep(other, 10).atMostOnce(true).build()));
    stage.world.runForMs(20_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.LOST);
    assertThat(stage.states(List.of(sound, later))).containsOnly(Task.State.SUCCEEDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void aJobThatHadExpiredDoesNotHideALaterOneOfItsName(Kind kind) {
    String job = jobAt(lost);
    stage.<Lanes>call((api, reply) -> api.setLanes(new Lanes(LANES, "30s"), false, reply));
    insist(on(lost, sleep(job, 10).build()));
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    stage.world.runForMs(60_000);
    assertThat(stage.jobs(null)).isEmpty();
    insist(on(kept, sleep(job, 3_600_000).build()));
    long id = job(stage, job).id();

    goBack.run();

    assertThat(endOfFollower(job)).isEqualTo(Task.State.CANCELLED);
    assertThat(job(stage, job).id()).isEqualTo(id);
    // A damaged record stays for as long as the job has tasks or results.
    stage.world.runForMs(60_000);
    PipelineStage.cancel(stage, job);
    stage.world.runForMs(20_000);
    assertThat(job(stage, job).id()).isEqualTo(id);
    stage.world.runForMs(40_000);
    assertThat(stage.jobs(null)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void norDoesItSpoilOneThatHasLostNothing(Kind kind) {
    String job = jobAt(kept);
    insist(on(lost, sleep(job, 10).build()));
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    stage.<Lanes>call((api, reply) -> api.setLanes(new Lanes(LANES, "30s"), false, reply));
    stage.world.runForMs(60_000);
    assertThat(stage.jobs(null)).isEmpty();
    stage.<Lanes>call((api, reply) -> api.setLanes(new Lanes(LANES, "1h"), false, reply));
    insist(on(kept, sleep(job, 10).hold(true).build()));

    goBack.run();
    hold(job, false);

    assertThat(endOfFollower(job)).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void jobsAreTakenButNotJudgedWhileAnotherShardIsYetToBeForced() {
    String job = jobAt(kept);
    String early = jobAt(kept);
    insist(on(kept, sleep(early, 10).build()));
    stage.world.runForMs(5_000);
    Disasters.tearAllLogs(stage);

    Disasters.force(stage, kept);

    insist(on(kept, sleep(job, 10).build()));
    stage.world.runForMs(5_000);
    TaskRequest follower = on(kept, Stage.sleep("a", 10).toBuilder().after(List.of(early)).build());
    assertThat(stage.send(List.of(follower)))
        .map(Submission::status)
        .containsExactly(Submission.Status.REFUSED);
    IntStream.range(0, 8)
        .filter(each -> each != kept)
        .forEach(each -> Disasters.force(stage, each));
    stage.world.runForMs(30_000);
    assertThat(stage.jobs(null))
        .map(Job::state)
        .containsExactly(Job.State.SUCCEEDED, Job.State.SUCCEEDED);
  }

  @Test
  void aFollowerThatHasNotStartedWaitsAgainForAForgottenResult() {
    String job = jobAt(kept);
    String next = jobAt(kept);
    insist(on(lost, sleep(job, 60_000).build()));
    String id = insist(on(kept, sleep(next, 10).after(List.of(job)).hold(true).build()));
    Runnable goBack = Disasters.prepare(stage, Kind.REFILL, lost);
    stage.world.runForMs(65_000);

    goBack.run();
    hold(next, false);
    stage.world.runForMs(10_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
    stage.world.runForMs(60_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void soDoOneThatWaitsByItemAndOneThatStillWaitedForAnotherJob() {
    String job = jobAt(kept);
    String other = jobAt(kept);
    String next = jobAt(kept);
    long item =
        LongStream.iterate(0, i -> i + 1)
            .filter(i -> leaf("a").shardOf(job + ":" + i) == lost)
            .findFirst()
            .orElseThrow();
    insist(sleep(job, 60_000).key(job + ":" + item).build());
    insist(on(kept, sleep(other, 10).hold(true).build()));
    List<String> ids =
        List.of(
            insist(on(kept, sleep(next, 10).afterEach(job).position(item).hold(true).build())),
            insist(on(kept, sleep(next, 10).after(List.of(job, other)).build())));
    Runnable goBack = Disasters.prepare(stage, Kind.OLD_COPY, lost);
    stage.world.runForMs(65_000);
    goBack.run();

    hold(other, false);
    hold(next, false);
    stage.world.runForMs(10_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.WAITING);
    stage.world.runForMs(60_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aWaitThatWasMetStaysMetIfTheJobIsLost() {
    Runnable goBack = Disasters.prepare(stage, Kind.EMPTY, lost);
    String next = jobAt(kept);
    List<String> ids = new ArrayList<>();
    for (String job : List.of(jobAt(kept), jobAt(lost))) {
      stage.submit(
          IntStream.range(0, 12).mapToObj(i -> sleep(job, 10).key(job + ":" + i).build()).toList());
      ids.add(insist(on(kept, sleep(next, 10).after(List.of(job)).hold(true).build())));
      for (long i = 0; i < 12; i++) {
        ids.add(insist(on(kept, sleep(next, 10).afterEach(job).position(i).hold(true).build())));
      }
    }
    stage.world.runForMs(5_000);
    goBack.run();

    hold(next, false);
    stage.world.runForMs(10_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aFollowerThatWasSentLateWaitsAgainToo() {
    String job = jobAt(kept);
    String next = jobAt(kept);
    insist(on(lost, sleep(job, 60_000).build()));
    Runnable goBack = Disasters.prepare(stage, Kind.REFILL, lost);
    stage.world.runForMs(65_000);
    String id = insist(on(kept, sleep(next, 10).after(List.of(job)).hold(true).build()));
    goBack.run();

    hold(next, false);
    stage.world.runForMs(10_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
  }

  @Test
  void soDoesOneBehindThousandsOfParkedJobs() {
    TaskRequest.Builder stranded = Stage.sleep("a", 1).toBuilder().needs(List.of("rare"));
    for (int part = 0; part < 12; part++) {
      stage.submit(
          Stream.generate(() -> on(kept, stranded.job(jobAt(kept)).build())).limit(500).toList());
    }
    String job = jobAt(kept);
    insist(on(lost, sleep(job, 60_000).build()));
    String id =
        insist(
            on(kept, stranded.job(jobAt(kept)).needs(List.of("big")).after(List.of(job)).build()));
    Runnable goBack = Disasters.prepare(stage, Kind.REFILL, lost);
    stage.world.runForMs(65_000);
    goBack.run();

    stage.pool.start(stage.pool.add(peers(1, 1, "big").asWorkerOnly()));
    stage.world.runForMs(10_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
  }

  @Test
  void soDoesALateFollowerOfSuchAJob() {
    String job = jobAt(kept);
    String next = jobAt(kept);
    insist(on(lost, sleep(job, 60_000).build()));
    Runnable goBack = Disasters.prepare(stage, Kind.REFILL, lost);
    stage.world.runForMs(65_000);
    insist(on(kept, sleep(job, 10).build()));
    stage.world.runForMs(5_000);
    String id = insist(on(kept, sleep(next, 10).after(List.of(job)).hold(true).build()));
    goBack.run();

    hold(next, false);
    stage.world.runForMs(10_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
  }

  @Test
  void aJobStaysMendedThoughItsForgottenTasksSucceedAgainAtOnce() {
    String job = jobAt(kept);
    String failed;
    do {
      failed = insist(on(lost, sleep(job, 5_000).build()));
    } while (leaf("a").shardOf(job + ".rerun-1:" + failed) != kept);
    cancel(failed);
    stage.world.runForMs(10_000);
    long soonMs = stage.task(failed).acceptedAtMs() + 30_000;
    insist(on(lost, sleep(job, 0).beginAtMs(soonMs).build()));
    Runnable goBack = Disasters.prepare(stage, Kind.REFILL, lost);
    stage.world.runForMs(30_000);
    stage.rerun("a", job);
    stage.world.runForMs(10_000);
    withSlowChecks(goBack);

    assertThat(endOfFollower(job)).isEqualTo(Task.State.SUCCEEDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void aHoldThatOnlyTheTasksShardForgotStands(Kind kind) {
    String job = jobAt(kept);
    String first = jobAt(kept);
    long soonMs = stage.task(insist(on(kept, sleep(first, 1).build()))).acceptedAtMs() + 20_000;
    String id = insist(on(lost, sleep(job, 10).beginAtMs(soonMs).build()));
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    hold(job, true);
    withSlowChecks(goBack);
    stage.world.runForMs(10_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
    hold(job, false);
    stage.world.runForMs(5_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aJobThatIsMendedLongAfterARecoveryStaysSoUnderANewOwner() {
    Disasters.prepare(stage, Kind.EMPTY, lost).run();
    String job = jobAt(kept);
    cancel(insist(on(kept, sleep(job, 5_000).build())));
    stage.world.runForMs(20_000);
    stage.rerun("a", job);

    SimulatedHost owner = stage.replicas(kept).getFirst();
    owner.machine().crash();
    stage.pool.start(owner);
    stage.world.runForMs(20_000);

    assertThat(endOfFollower(job)).isEqualTo(Task.State.SUCCEEDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void aJobsCancelThatOnlyTheTasksShardForgotStands(Kind kind) {
    String job = jobAt(kept);
    String other = jobAt(kept);
    String id = insist(on(lost, sleep(job, 3_600_000).build()));
    String later = insist(on(lost, sleep(other, 3_600_000).build()));
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    PipelineStage.cancel(stage, job);
    hold(other, false);
    goBack.run();
    stage.world.runForMs(20_000);

    assertThat(stage.states(List.of(id, later)))
        .containsExactly(Task.State.CANCELLED, Task.State.RUNNING);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void aCancelForGoodThatOnlyTheTasksShardForgotStands(Kind kind) {
    String job = jobAt(kept);
    String id = insist(on(lost, sleep(job, 3_600_000).build()));
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    PipelineStage.cancel(stage, job);
    goBack.run();
    stage.world.runForMs(20_000);

    assertThat(stage.states(List.of(id))).containsExactly(Task.State.CANCELLED);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void anAttemptsNumberIsNotGivenAgain(Kind kind) {
    String job = jobAt(kept);
    List<Integer> tokens = new ArrayList<>();
    stage
        .world
        .machines()
        .forEach(
            each -> each.commands().watchSpawns((launch, _) -> tokens.add(launch.fencingToken())));
    insist(on(lost, failing(job).hold(true).build()));
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    hold(job, false);
    stage.world.runForMs(5_000);
    goBack.run();
    stage.world.runForMs(10_000);

    assertThat(tokens).hasSize(2).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void aTasksCancelStands() {
    String id = insist(on(lost, sleep(jobAt(kept), 10).hold(true).build()));
    Runnable goBack = Disasters.prepare(stage, Kind.REFILL, lost);
    stage.<Task>call((api, reply) -> api.cancel(id, reply));
    goBack.run();
    stage.world.runForMs(10_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.CANCELLED);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFILL", "OLD_COPY"})
  void andItsTaskDoesNotStartMeanwhile(Kind kind) {
    String id = insist(on(lost, Stage.sleep("a", 3_600_000)));
    Runnable goBack = Disasters.prepare(stage, kind, lost);
    stage.world.runForMs(20_000);
    cancel(id);
    stage.world.runForMs(1_000);
    int before = stage.runs(_ -> true).size();

    goBack.run();
    stage.world.runForMs(30_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.CANCELLED);
    assertThat(stage.runs(_ -> true)).hasSize(before);
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("lostWrites.seeds", 6));
  }

  /**
   * Each request has a task on a shard that is kept, as nothing can tell of one that is all lost.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void whateverWasForgottenEveryJobEndsAndOnlyWholeOnesSucceed(int seed) {
    var random = new SplittableRandom(seed);
    List<Integer> shards = leaf("a").shards();
    Map<String, List<String>> idsByJob = new LinkedHashMap<>();
    for (int i = 0; i < 16; i++) {
      idsByJob.put(jobAt(shards.get(i % shards.size())), new ArrayList<>());
    }
    Runnable traffic =
        () ->
            idsByJob.forEach(
                (job, ids) -> {
                  TaskRequest task =
                      sleep(job, random.nextLong(1, 3_000)).hold(random.nextInt(4) == 0).build();
                  TaskRequest other = random.nextInt(4) == 0 ? failing(job).build() : task;
                  if (random.nextBoolean()) {
                    int shard = shards.get(random.nextInt(shards.size()));
                    ids.addAll(stage.submit(List.of(on(kept, task), on(shard, other))));
                  } else if (!ids.isEmpty()) {
                    hold(job, random.nextBoolean());
                  }
                  stage.world.runForMs(random.nextInt(200));
                });
    traffic.run();
    Runnable goBack =
        Disasters.prepare(stage, List.of(Kind.values()).get(seed % Kind.values().length), lost);
    traffic.run();
    traffic.run();

    goBack.run();
    List<String> held = new ArrayList<>();
    idsByJob.forEach(
        (job, ids) -> {
          ids.add(insist(on(kept, sleep(job, 10).hold(true).build())));
          held.add(ids.getLast());
        });
    stage.world.runForMs(10_000);
    assertThat(stage.states(held)).containsOnly(Task.State.WAITING);
    idsByJob.keySet().forEach(job -> hold(job, false));
    stage.world.runForMs(20_000);

    assertThat(stage.jobs(null))
        .allMatch(job -> job.state().ended() && job.unfinished() == 0)
        .filteredOn(job -> job.state() == Job.State.SUCCEEDED)
        .isNotEmpty()
        .allSatisfy(job -> assertThat(idsByJob.get(job.job())).hasSize((int) job.succeeded()));
  }

  private void withSlowChecks(Runnable goBack) {
    stage
        .world
        .network()
        .lose(
            envelope ->
                envelope.body() instanceof CallMessage.Call call
                    && call.request() instanceof Request.ReadTraces);
    goBack.run();
    stage.world.runForMs(5_000);
    stage.world.network().heal();
  }

  private Task.State endOfFollower(String job) {
    String id = insist(on(kept, sleep(jobAt(kept), 10).after(List.of(job)).build()));
    stage.world.runForMs(20_000);
    return stage.task(id).state();
  }

  /** Sends a task until it is taken, so at the first moment at which its shards serve. */
  private String insist(TaskRequest task) {
    return Stream.generate(
            () -> {
              stage.world.runForMs(20);
              return SimulatedBackup.<List<Submission>>insist(
                  stage, (api, reply) -> api.submit(List.of(task), reply));
            })
        .limit(1_000)
        .flatMap(answers -> Stream.ofNullable(answers.getFirst().id()))
        .findFirst()
        .orElseThrow();
  }

  private void hold(String job, boolean held) {
    SimulatedBackup.<List<Job>>insist(
        stage, (api, reply) -> api.changeJob(new JobChange("a", job, held, null), null, reply));
  }

  private void cancel(String id) {
    SimulatedBackup.<Task>insist(stage, (api, reply) -> api.cancel(id, reply));
  }

  private String jobAt(int home) {
    return Stream.generate(() -> "job" + names++)
        .filter(name -> JobRef.named(leaf("a"), name).homeIn(leaf("a")) == home)
        .findFirst()
        .orElseThrow();
  }

  private Lane leaf(String path) {
    return requireNonNull(stage.view().poolConfig().lanes().leaf(path));
  }

  private TaskRequest on(int shard, TaskRequest task) {
    return task.withKey(
        Stream.generate(() -> "k" + names++)
            .filter(key -> leaf(task.lane()).shardOf(key) == shard)
            .findFirst()
            .orElseThrow());
  }
}
