package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiError;
import dev.allot.api.AuditPage;
import dev.allot.api.AuditQuery;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.Pause;
import dev.allot.api.Resume;
import dev.allot.api.Revocation;
import dev.allot.api.Setback;
import dev.allot.api.Task;
import dev.allot.api.Token;
import dev.allot.env.Release;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.pool.PeerReadings;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A pool that has gone back in time starts nothing until its operator has seen that. */
class ResumeStoriesTest {
  private static final long START_MS = World.START_WALL_MICROS / 1000;
  private static final Release EARLIER = new Release("earlier", 7, 7);

  @ParameterizedTest
  @EnumSource(Setback.Cause.class)
  void nothingStartsUntilTheOperatorsWordEvenThroughAPowerCut(Setback.Cause cause) {
    Stage stage = goBack(cause);
    int runs = stage.runs(_ -> true).size();
    List<String> ids = stage.submit(40, sleep("a", 10));
    stage.world.runForMs(10_000);
    cutPower(stage);

    assertThat(stage.runs(_ -> true)).hasSize(runs);
    assertThat(pause(stage).setbacks()).map(Setback::cause).contains(cause);
    assertThat(stage.waitingFor(stage.pool.host(0))).contains("`allot resume`");
    assertThat(stage.<Explanation>call((api, reply) -> api.why(ids.getFirst(), reply)))
        .isEqualTo(new Explanation(Explanation.Cause.PAUSED, Pause.NOTICE));
    assertThat(stage.<PeerReadings>call(PoolApi::readings).pool().awaitsResume()).isTrue();

    Disasters.resume(stage);
    stage.world.runForMs(2_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.waitingFor(stage.pool.host(0))).isEmpty();
    assertThat(auditedActions(stage)).containsOnlyOnce("pool.pause", "pool.resume");
    cutPower(stage);
    assertThat(pause(stage).setbacks()).isEmpty();
  }

  @Test
  void aTokenAndAJobThatARestoreBringsBackAreShownAndCanBeEndedBeforeTheyAct() {
    Stage stage = pool(3);
    stage.addToken(new Token("ann", "a", null));
    stage.addToken(new Token("bob", "a", null));
    List<String> ids = stage.submit(30, inJob("a", "j").toBuilder().sleepMs(60_000L).build());
    SimulatedBackup backup = SimulatedBackup.take(stage, _ -> {});
    stage.<Revocation>call((api, reply) -> api.revokeToken("ann", reply));

    Stage restored = restore(backup, 3_600_000);

    Pause pause = pause(restored);
    assertThat(pause.tokens()).map(Token::name).containsExactly("ann", "bob");
    assertThat(pause.setbacks().getFirst().sinceMs()).isEqualTo(backup.head().takenAtMs());
    assertThat(pause.setbacks().getFirst().atMs()).isGreaterThan(START_MS + 3_600_000);
    assertThatThrownBy(() -> cancelAs(restored, "ann", ids.getLast()))
        .hasMessageContaining("suspended until its operator has run `allot resume`");

    restored.<Revocation>call((api, reply) -> api.revokeToken("ann", reply));
    restored.<List<Job>>call((api, reply) -> api.cancelJob("a", "j", reply));
    Disasters.resume(restored);
    restored.world.runForMs(10_000);

    assertThat(restored.runs(_ -> true)).isEmpty();
    assertFails(() -> cancelAs(restored, "ann", ids.getLast()), ApiError.Code.UNAUTHORIZED);
    assertThat(cancelAs(restored, "bob", ids.getLast()).state()).isEqualTo(Task.State.CANCELLED);
  }

  @Test
  void aWordThatWasGivenBeforeAFurtherSetbackResumesNothing() {
    Stage stage = pool(3);
    Disasters.tearAllLogs(stage);
    forceShard(stage, 0);
    Pause seen = pause(stage);
    forceShard(stage, 1);

    assertFails(() -> send(stage, Resume.of(seen)), ApiError.Code.CONFLICT);
    assertFails(() -> send(stage, new Resume(null, null, null)), ApiError.Code.INVALID);
    assertThat(pause(stage).setbacks()).map(Setback::shards).containsExactly(List.of(0, 1));
  }

  @Test
  void aResumeThatFollowsAForceAtOnceSeesIt() {
    Stage stage = pool(3);
    Disasters.tearAllLogs(stage);

    stage.<String>call((api, reply) -> api.forceRecovery(0, true, reply));
    stage.<String>call((api, reply) -> api.forceRecovery(1, true, reply));
    Pause seen = pause(stage);
    assertThat(seen.setbacks()).map(Setback::shards).containsExactly(List.of(0, 1));

    stage.pauses.resumed();
    send(stage, Resume.of(seen));
    stage.world.runForMs(10_000);
    assertThat(pause(stage).setbacks()).isEmpty();
  }

  @Test
  void anUnfinishedRestoreCannotBeResumed() {
    SimulatedBackup backup = SimulatedBackup.take(pool(3), _ -> {});
    Stage restored = new Stage(new World(2), peers(3, 2));
    backup.found(restored);
    restored.world.runForMs(5_000);

    assertThatThrownBy(() -> send(restored, Resume.of(pause(restored))))
        .hasMessageContaining("Run `allot restore` again");
  }

  @Test
  void aBackupOfTheEarlierReleaseRestoresPaused() {
    Stage stage = earlierPool();
    stage.submit(30, sleep("a", 60_000));

    Stage restored = restore(SimulatedBackup.take(stage, _ -> {}), 0);

    assertThat(restored.runs(_ -> true)).isEmpty();
    Disasters.resume(restored);
    restored.world.runForMs(2_000);
    assertThat(restored.running()).isNotEmpty();
  }

  @Test
  void aPoolWhoseUpgradeIsUnfinishedSaysWhatItForgot() {
    Stage stage = earlierPool();
    Disasters.tearAllLogs(stage);
    forceShard(stage, 0);

    assertThat(pause(stage).setbacks()).isNotEmpty();
  }

  @Test
  @ExpectedToFail("no surviving disk knows when the shard's last lost write was made")
  void aForcedShardSaysWhenItsLostSpanBegan() {
    assertThat(pause(goBack(Setback.Cause.RECOVER_SHARD)).setbacks())
        .allMatch(setback -> setback.sinceMs() != null);
  }

  @Test
  void jobIdsLeapUnlessTheOperatorSaysWhereTheyGoOn() {
    Stage stage = pool(3);
    cutPower(stage);
    SimulatedBackup backup = SimulatedBackup.take(stage, _ -> {});

    Stage leaping = restore(backup, 0);
    Disasters.resume(leaping);
    assertThat(newJobIds(leaping, "j")).allMatch(id -> id >= 1L << 31);

    Stage told = restore(backup, 0);
    Disasters.resume(told, 5_000L, null);
    List<Long> ids = new ArrayList<>(newJobIds(told, "j"));
    assertThat(ids).allMatch(id -> id >= 5_000 && id < 5_100);

    send(told, new Resume(pause(told).id(), 5_000L, null));
    assertFails(() -> send(told, new Resume(pause(told).id(), 7L, null)), ApiError.Code.CONFLICT);
    cutPower(told);
    ids.addAll(newJobIds(told, "k"));
    assertThat(ids).doesNotHaveDuplicates();
  }

  @Test
  void aFirstIdThatIsTooLowRepeatsNoStoredJobsId() {
    Stage stage = pool(3);
    List<Long> before = newJobIds(stage, "old");

    Stage restored = restore(SimulatedBackup.take(stage, _ -> {}), 0);
    Disasters.resume(restored, 1L, null);

    assertThat(newJobIds(restored, "new")).doesNotContainAnyElementsOf(before);
  }

  @Test
  void aFloorKeepsFencesRisingThoughTheClocksOfALaterRestoreAreBehind() {
    Stage stage = pool(3);
    SimulatedBackup backup = SimulatedBackup.take(stage, _ -> {});
    int skipped = restore(backup, 86_400_000).view().poolConfig().attemptsSkipped(0);

    Stage second = restore(backup, 0);
    assertThat(second.view().poolConfig().attemptsSkipped(0)).isLessThan(skipped);
    Disasters.resume(second, null, skipped + 100);
    assertThat(second.view().poolConfig().attemptsSkipped(0)).isEqualTo(skipped + 99);

    Stage third = restore(SimulatedBackup.take(second, _ -> {}), 0);
    assertThat(third.view().poolConfig().attemptsSkipped(0)).isGreaterThan(skipped + 100);
  }

  @Test
  void aFolderThatWasCopiedBackWaitsThroughRestartsUntilItIsToldWhy() {
    Stage stage = pool(4);
    SimulatedHost host = stage.pool.host(3);
    Disk.Snapshot copy = host.machine().disk().snapshot();
    host.machine().crash();
    host.machine().disk().copyBack(copy);

    for (int start = 0; start < 2; start++) {
      host.machine().crash();
      stage.pool.start(host);
      stage.world.runForMs(20_000);
      assertThat(host.ready()).isFalse();
      assertThat(stage.waitingFor(host)).contains("allot folder moved", "allot folder refound");
    }

    host.editFolder(state -> state.moved());
    stage.pool.start(host);
    stage.world.runForMs(20_000);
    cutPower(stage);
    assertThat(stage.pool.hosts()).allMatch(SimulatedHost::ready);
    assertThat(pause(stage).setbacks()).isEmpty();
  }

  @Test
  void aWorkersCopiedFolderNeedsNoWord() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 2), peers(1, 2).asWorkerOnly());
    SimulatedHost worker = stage.pool.host(3);
    worker.machine().crash();
    worker.machine().disk().copyBack(worker.machine().disk().snapshot());

    stage.pool.start(worker);
    stage.world.runForMs(20_000);

    assertThat(worker.ready()).isTrue();
  }

  private static Stage pool(int peers) {
    return new Stage(2, Map.of("a", lane(1)), peers(peers, 2));
  }

  private static Stage earlierPool() {
    return new Stage(2, Map.of("a", lane(1)), host -> host.install(() -> EARLIER), peers(3, 2));
  }

  private static Stage goBack(Setback.Cause cause) {
    Stage stage = pool(cause == Setback.Cause.REFILL ? 12 : 4);
    stage.attemptsRepeat = true;
    stage.send(Collections.nCopies(20, sleep("a", 10)));
    stage.world.runForMs(2_000);
    switch (cause) {
      case RESTORE -> {
        return restore(SimulatedBackup.take(stage, _ -> {}), 0);
      }
      case REFILL -> {
        SimulatedBackup backup = SimulatedBackup.take(stage, _ -> {});
        List<Integer> lost = Disasters.wipe(stage, stage.replicas(0));
        String id = backup.refill(stage, lost);
        lost.forEach(shard -> backup.send(stage, id, shard, () -> {}));
        SimulatedBackup.finishPaused(stage, id);
      }
      case REFOUND -> {
        stage.pool.hosts().forEach(host -> host.editFolder(state -> state.refounded("copies")));
        stage.pool.hosts().forEach(stage.pool::start);
      }
      case RECOVER -> {
        stage.world.machines().forEach(Machine::crash);
        stage.pool.hosts().subList(2, 4).forEach(host -> host.machine().disk().wipe());
        stage.pool.hosts().forEach(stage.pool::start);
        stage.world.runForMs(20_000);
        stage.<String>call((api, reply) -> api.forceRecovery(null, true, reply));
      }
      case RECOVER_SHARD -> {
        Disasters.tearAllLogs(stage);
        forceShard(stage, 0);
        forceShard(stage, 1);
      }
    }
    stage.world.runForMs(30_000);
    return stage;
  }

  private static Stage restore(SimulatedBackup backup, long laterMs) {
    Stage restored = new Stage(new World(2), peers(3, 2));
    restored.world.machines().forEach(machine -> machine.moveWallClockMs(laterMs));
    backup.restorePaused(restored, () -> {});
    restored.world.runForMs(10_000);
    return restored;
  }

  private static void forceShard(Stage stage, int shard) {
    stage.<String>call((api, reply) -> api.forceRecovery(shard, true, reply));
    stage.world.runForMs(5_000);
  }

  private static void cutPower(Stage stage) {
    stage.world.machines().forEach(Machine::crash);
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(20_000);
  }

  private static Pause pause(Stage stage) {
    return stage.call(PoolApi::pause);
  }

  private static void send(Stage stage, Resume wanted) {
    stage.<Pause>call((api, reply) -> api.resume(wanted, reply));
  }

  private static Task cancelAs(Stage stage, String token, String id) {
    return stage.as(token, (api, reply) -> api.cancel(id, reply));
  }

  private static List<Long> newJobIds(Stage stage, String prefix) {
    return IntStream.range(0, 10)
        .mapToObj(
            i -> requireNonNull(stage.send(List.of(inJob("a", prefix + i))).getFirst().jobId()))
        .toList();
  }

  private static List<String> auditedActions(Stage stage) {
    var filter = new AuditFilter(AuditQuery.ALL, 0, Long.MAX_VALUE, false);
    return stage.<AuditPage>call((api, reply) -> api.audit(filter, null, reply)).entries().stream()
        .map(AuditPage.Entry::action)
        .toList();
  }
}
