package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Room;
import dev.allot.env.StateFile;
import dev.allot.gateway.PoolApi;
import dev.allot.shard.ShardReadings;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Disks that run out of room, and logs that lose their ends. */
class DiskStoriesTest {
  private static final int SHARDS = 4;

  @Test
  void aNearlyFullDiskRefusesNewTasksByNameAndRunsThoseThatWait() {
    Stage stage = stage(3);
    List<String> waiting = stage.submit(30, sleep("a", 1_000));
    Machine tight = stage.pool.host(2).machine();

    tight.disk().setRoom(Room.LOW);
    stage.world.runForMs(10_000);

    assertThat(waiting).allMatch(id -> stage.task(id).state() == Task.State.SUCCEEDED);
    Submission answer = submit(stage);
    assertThat(answer.status()).isEqualTo(Submission.Status.REFUSED);
    assertThat(requireNonNull(answer.error()).message())
        .contains(tight.address() + " is nearly full");
    assertThat(complaints(stage))
        .singleElement()
        .asString()
        .contains(tight.address() + " is nearly full");
    assertThat(stage.call(PoolApi::readings).shards())
        .isNotEmpty()
        .noneMatch(ShardReadings::serving);

    tight.disk().setRoom(Room.AMPLE);
    stage.world.runForMs(1_000);
    assertThat(stage.call(PoolApi::readings).shards()).allMatch(ShardReadings::serving);
    assertThat(submit(stage).status()).isEqualTo(Submission.Status.ACCEPTED);
    assertThat(complaints(stage)).isEmpty();
  }

  @Test
  void fullDisksStartNothingAndStillCancel() {
    Stage stage = stage(3);
    stage.submit(40, TaskRequest.builder("a").sleepMs(5_000L).job("j").build());
    stage.world.runForMs(1_000);

    stage.world.machines().forEach(machine -> machine.disk().setRoom(Room.RESERVE));
    stage.world.runForMs(20_000);
    List<Job> jobs = stage.call((api, reply) -> api.cancelJob("a", "j", reply));

    assertThat(jobs)
        .singleElement()
        .extracting(Job::succeeded, Job::cancelled)
        .containsExactly(12L, 28L);
  }

  @Test
  @Tag("sweep")
  void runningTasksOfAnyLengthFinishOnFullDisksWithoutAPause() {
    Stage stage = stage(3);
    List<String> ids = stage.submit(12, sleep("a", 3_600_000));
    stage.world.runForMs(1_000);

    stage.world.machines().forEach(machine -> machine.disk().setRoom(Room.RESERVE));
    stage.world.runForMs(3_600_000);

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void fullDisksTakeTheLargestUsualLaneFileAndRefuseOneThatTheyCouldNotStore() {
    Stage stage = stage(3);
    stage.world.machines().forEach(machine -> machine.disk().setRoom(Room.RESERVE));
    stage.world.runForMs(1_000);

    stage.forceLanes(manyLanes("team-of-a-usual-name-"));
    assertThatThrownBy(() -> stage.forceLanes(manyLanes("x".repeat(59))))
        .hasMessageContaining("too full for so large a change");
    stage.forceLanes(Map.of("a", lane(1)));

    stage.world.machines().forEach(Machine::crash);
    assertThat(stage.world.machines())
        .flatMap(machine -> DiskImage.of(machine).files().values())
        .allMatch(file -> file.length < StateFile.ROOM_BYTES);
  }

  @Test
  void disksThatFillUnnoticedRefuseALargeChangeAndTakeTheNextSmallOne() {
    Stage stage = stage(3);
    stage.forceLanes(manyLanes("team-of-a-usual-name-"));
    stage.world.machines().subList(1, 3).forEach(machine -> machine.disk().stopStateFilesGrowing());

    assertThatThrownBy(() -> stage.forceLanes(manyLanes("x".repeat(59))))
        .hasMessageContaining("nothing was changed");

    assertThat(stage.forceLanes(Map.of("b", lane(1))).lanes()).containsOnlyKeys("b");
  }

  @Test
  @Tag("sweep")
  void aPeerWhoseDiskHangsGivesUpItsTasksAndStaysOutUntilTheDiskAnswers() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(70, 0), peers(1, 1));
    SimulatedHost hung = stage.pool.host(70);
    String id = stage.submit(1, sleep("a", 600_000)).getFirst();
    stage.world.runForMs(1_000);
    hung.machine().disk().hangUntilMs(stage.world.nowMs() + 100_000);

    stage.world.runForMs(60_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
    assertThat(stage.waitingFor(hung)).contains("disk hangs");
    stage.world.runForMs(35_000);
    assertThat(stage.view().members()).hasSize(70);
    stage.world.runForMs(15_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.RUNNING);
  }

  @Test
  void disksThatAllHangForAWhileCostNoTask() {
    Stage stage = stage(5);
    List<String> ids = stage.submit(5, sleep("a", 200_000));
    stage.world.runForMs(1_000);

    stage
        .world
        .machines()
        .forEach(machine -> machine.disk().hangUntilMs(stage.world.nowMs() + 90_000));
    stage.world.runForMs(300_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.runs(_ -> true)).hasSize(5);
  }

  private static Map<String, Lanes.Node> manyLanes(String prefix) {
    return IntStream.range(0, 5_000).boxed().collect(toMap(i -> prefix + i, _ -> lane(1)));
  }

  @Test
  void aFullDiskStopsALargeJobsRunningTasksAndRecordsTheRestOnceThereIsRoom() {
    Stage stage = stage(3);
    stage.submit(1_000, TaskRequest.builder("a").sleepMs(600_000L).job("j").build());
    stage.world.runForMs(1_000);
    stage.submit(40, Stage.inJob("a", "small"));
    stage.world.machines().forEach(machine -> machine.disk().setRoom(Room.RESERVE));
    stage.world.runForMs(1_000);

    stage
        .pool
        .host(0)
        .<List<Job>>call(
            (api, reply) -> api.cancelJob("a", "j", reply), Reply.of(_ -> {}, _ -> {}));
    stage.world.runForMs(1_000);
    assertThat(stage.jobs("j"))
        .singleElement()
        .extracting(Job::waiting, Job::cancelled)
        .containsExactly(988L, 12L);
    assertThat(stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "small", reply)))
        .map(Job::cancelled)
        .containsExactly(40L);

    stage.world.machines().forEach(machine -> machine.disk().setRoom(Room.AMPLE));
    stage.world.runForMs(1_000);
    assertThat(stage.jobs("j")).map(Job::cancelled).containsExactly(1_000L);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOW", "SHORT", "SCARCE", "RESERVE"})
  @Tag("sweep")
  void aLargeJobsCancelIsAnsweredAtOnceOnATightDiskAndOutlastsItsOwners(Room room) {
    Stage stage = stage(3);
    stage.world.machines().forEach(machine -> machine.disk().setMarginBytes(64 << 20));
    TaskRequest task = largeTask();
    IntStream.range(0, 10).forEach(_ -> stage.submit(1_000, task));
    stage.world.runForMs(1_000);
    stage.world.machines().forEach(machine -> machine.disk().setRoom(room));
    stage.world.runForMs(1_000);
    long askedAtMs = stage.world.nowMs();

    Job job = stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "j", reply)).getFirst();

    assertThat(stage.world.nowMs() - askedAtMs).isLessThan(500);
    assertThat(job.running()).isZero();
    stage.world.runForMs(1_000);
    assertThat(stage.jobs("j").getFirst().cancelled()).as("in a second").isBetween(12L, 7_000L);

    stage.world.machines().forEach(Machine::crash);
    stage.world.machines().forEach(machine -> machine.disk().setRoom(Room.AMPLE));
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);
    assertThat(stage.jobs("j")).map(Job::cancelled).containsExactly(10_000L);
    assertThat(stage.runs(_ -> true)).hasSize(12);

    stage.submit(5, task.toBuilder().job("next").build());
    stage.world.runForMs(1_000);
    assertThat(stage.jobs("next")).map(Job::running).containsExactly(5L);
  }

  @Test
  void aCancelThatSlowDisksDrawOutIsAnsweredInTimeAndTakesNoLaterTaskWithIt() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 0));
    IntStream.range(0, 20).forEach(_ -> stage.submit(1_000, Stage.inJob("a", "j")));
    stage.world.machines().forEach(machine -> machine.disk().setSlowMs(400));

    Job job = stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "j", reply)).getFirst();
    List<Submission> later =
        stage.call((api, reply) -> api.submit(List.of(Stage.inJob("a", "j")), reply));

    assertThat(job.waiting()).isPositive();
    assertThat(requireNonNull(later.getFirst().error()).message()).contains("cancelled");
    stage.world.runForMs(60_000);
    assertThat(stage.jobs("j")).map(Job::cancelled).containsExactly(20_000L);
  }

  @Test
  @Tag("sweep")
  void cancelsAndExpiryOnAllShardsTogetherTakeLittleOfASmallDisksMarginInASecond() {
    Map<String, Lanes.Node> wide = Map.of("a", new Lanes.Node(1, null, null, 64, null));
    Stage stage = new Stage(64, wide, peers(3, 0));
    stage.world.machines().forEach(machine -> machine.disk().setMarginBytes(64 << 20));
    // Tasks that are alike would store their command once.
    Stream<TaskRequest> tasks =
        IntStream.range(0, 8_000)
            .mapToObj(
                i ->
                    TaskRequest.builder("a")
                        .command(List.of("echo", i + "x".repeat(4_000)))
                        .job("j")
                        .key("k" + i)
                        .build());
    Lists.partition(tasks.toList(), 100).forEach(stage::submit);
    LongSupplier resultBytes =
        () ->
            stage.pool.host(0).machine().disk().scan(new byte[] {0}, new byte[] {-1}).stream()
                .filter(row -> row.key()[2] == 'R')
                .mapToLong(row -> row.value().length)
                .sum();

    stage
        .pool
        .host(0)
        .<List<Job>>call(
            (api, reply) -> api.cancelJob("a", "j", reply), Reply.of(_ -> {}, _ -> {}));
    stage.world.runForMs(1_000);
    assertThat(resultBytes.getAsLong()).isBetween(1L << 20, 10L << 20);
    stage.world.runForMs(20_000);
    long all = resultBytes.getAsLong();
    assertThat(all).isGreaterThan(8_000 * 4_000);

    setLanes(stage, "10s", wide);
    stage.world.runForMs(1_000);
    assertThat(all - resultBytes.getAsLong()).isLessThan(12L << 20);
    stage.world.runForMs(30_000);
    assertThat(resultBytes.getAsLong()).isZero();
  }

  private static TaskRequest largeTask() {
    return TaskRequest.builder("a").sleepMs(600_000L).job("j").near("x".repeat(200)).build();
  }

  @Test
  void oneFullDiskAmongManyHandsItsShardsOver() {
    Stage stage = stage(5);
    Machine tight =
        requireNonNull(
            stage.world.machineAt(stage.view().shards().set(0).seats().getFirst().address()));

    tight.disk().setRoom(Room.SHORT);
    stage.world.runForMs(3_000);

    stage.submit(100, sleep("a", 10));
    assertThat(complaints(stage))
        .singleElement()
        .asString()
        .contains("Other peers hold its shards");
  }

  @Test
  void oneTornLogHealsByItselfAndOnlyThenLosesItsFiles() {
    Stage stage = stage(3);
    Disk.Snapshot early = stage.pool.host(1).machine().disk().snapshot();
    List<String> ids = stage.submit(20, sleep("a", 10, 0, 1, "gpu"));
    stage.world.machines().forEach(Machine::crash);
    Disk torn = stage.pool.host(1).machine().disk();
    torn.tearLog(early);

    stage.pool.hosts().forEach(stage.pool::start);
    assertThat(stage.world.runUntil(torn::keepsDamagedStore, 30_000)).isTrue();
    assertThat(stage.world.runUntil(() -> !torn.keepsDamagedStore(), 30_000)).isTrue();

    assertThat(torn.scan(new byte[] {0, 0}, new byte[] {0, SHARDS}))
        .filteredOn(row -> row.key()[2] == 'T')
        .hasSameSizeAs(ids);
    assertThat(ids).allMatch(id -> stage.task(id).state() == Task.State.WAITING);
  }

  @Test
  void threeTornLogsWaitThroughRestartsForAnOperatorWhoGetsBackAllButTheEnd() {
    Stage stage = stage(3);
    List<String> kept = stage.submit(100, sleep("a", 10, 0, 1, "gpu"));
    Map<Machine, Disk.Snapshot> before =
        Maps.toMap(stage.world.machines(), machine -> machine.disk().snapshot());
    stage.submit(20, sleep("a", 10, 0, 1, "gpu"));
    stage.world.machines().forEach(Machine::crash);
    before.forEach((machine, snapshot) -> machine.disk().tearLog(snapshot));

    for (int restart = 0; restart < 2; restart++) {
      stage.world.machines().stream().filter(Machine::running).forEach(Machine::crash);
      stage.pool.hosts().forEach(stage.pool::start);
      stage.world.runForMs(30_000);
      assertThat(stage.view().shards().sets()).allMatch(set -> set.waiting() != null);
    }
    IntStream.range(0, SHARDS)
        .mapToObj(
            shard -> stage.<String>call((api, reply) -> api.forceRecovery(shard, true, reply)))
        .forEach(
            loss -> assertThat(loss).contains("loses any task, result or charge stored after"));
    stage.world.runForMs(10_000);
    Disasters.resume(stage);

    assertThat(kept).allMatch(id -> stage.task(id).state() == Task.State.WAITING);
    assertThat(complaints(stage)).isEmpty();
    assertThat(stage.world.machines()).allMatch(machine -> machine.disk().keepsDamagedStore());
  }

  @Test
  void anOldDiskBringsNothingOfADeadLaneToTheLaneThatHasItsId() {
    Stage stage = new Stage(1, Map.of("a", lane(1), "old", lane(1)), peers(3, 4));
    int id = requireNonNull(stage.view().poolConfig().lanes().leaf("old")).id();
    TaskRequest secret = Stage.inJob("old", "j").withKey("same");
    List<String> ids = new ArrayList<>(stage.submit(List.of(secret)));
    ids.addAll(stage.submit(2, sleep("old", 600_000)));
    ids.addAll(stage.submit(300, sleep("old", 10, 0, 1, "gpu")));
    ids.addAll(stage.submit(5, sleep("old", 10, 0, 4)));
    List<String> kept = stage.submit(5, sleep("a", 10, 0, 1, "gpu"));
    stage.world.runForMs(1_000);
    Map<Machine, Disk.Snapshot> old =
        Maps.toMap(stage.world.machines(), machine -> machine.disk().snapshot());

    ids.forEach(task -> stage.<Task>call((api, reply) -> api.cancel(task, reply)));
    setLanes(stage, "10s", Map.of("a", lane(1)));
    assertThat(stage.world.runUntil(() -> !stage.view().poolConfig().lanes().has(id), 120_000))
        .isTrue();
    setLanes(stage, "7d", Map.of("a", lane(1), "new", lane(1)));
    assertThat(requireNonNull(stage.view().poolConfig().lanes().leaf("new")).id()).isEqualTo(id);
    stage.world.runForMs(5_000);
    stage.world.machines().forEach(Machine::crash);
    old.forEach((machine, snapshot) -> machine.disk().tearLog(snapshot));
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);
    int runs = stage.runs(_ -> true).size();
    Disasters.force(stage, 0);

    for (int look = 0; look < 100; look++) {
      stage.world.runForMs(50);
      ResultPage page = stage.call((api, reply) -> api.results("new", null, 0, reply));
      assertThat(page.tasks()).isEmpty();
    }
    assertThat(stage.runs(_ -> true)).hasSize(runs);
    assertThat(stage.jobs("j")).isEmpty();
    ids.forEach(task -> Stage.assertFails(() -> stage.task(task), ApiError.Code.NOT_FOUND));
    assertThat(kept).allMatch(task -> stage.task(task).state() == Task.State.WAITING);
    LedgerReport audit = stage.call(PoolApi::ledger);
    assertThat(audit.spentMs() + audit.heldMs()).isEqualTo(audit.mintedMs());

    String own = stage.submit(List.of(Stage.inJob("new", "j").withKey("same"))).getFirst();
    stage.world.machines().forEach(Machine::crash);
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);
    assertThat(stage.task(own).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  private static void setLanes(Stage stage, String retention, Map<String, Lanes.Node> nodes) {
    Lanes lanes = new Lanes(new TreeMap<>(nodes), retention);
    stage.<Lanes>call((api, reply) -> api.setLanes(lanes, true, reply));
  }

  private static Stage stage(int peers) {
    return new Stage(SHARDS, Map.of("a", lane(1)), peers(peers, 4));
  }

  private static Submission submit(Stage stage) {
    return stage
        .<List<Submission>>call((api, reply) -> api.submit(List.of(sleep("a", 10)), reply))
        .getFirst();
  }

  private static List<String> complaints(Stage stage) {
    return stage.call(PoolApi::status).waitingFor();
  }
}
