package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Explanation;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.gateway.PoolApi;
import dev.allot.shard.claim.Cancellations;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the ledger decides: who may start, and whose run is paid for. */
class AllowanceStoriesTest {
  private static final Map<String, Lanes.Node> LANES = Map.of("a", lane(1));

  @Test
  void aPausedWorkerWakesAfterReclaimAndRecordsNothing() {
    Stage stage = new Stage(1, LANES, peers(6, 1));
    SimulatedHost sleeper = stage.plainWorkers().getLast();
    String oldId = requireNonNull(sleeper.peer()).id().toString();
    stage.submit(6, sleep("a", 30_000));
    stage.world.runForMs(29_990);

    // Its task ends first thing on waking, while the second attempt is running.
    sleeper.machine().pause();
    stage.world.runForMs(25_000);
    assertThat(stage.call(PoolApi::ledger).holders()).noneMatch(each -> each.peer().equals(oldId));
    sleeper.machine().resume();
    stage.world.runForMs(2_000);

    Stage.Run first = stage.runs(run -> run.machine().equals(sleeper.machine())).getFirst();
    assertThat(first.toMs()).isLessThan(stage.world.nowMs());
    assertThat(stage.task(first.id()).state()).isEqualTo(Task.State.RUNNING);

    stage.world.runForMs(30_000);
    Result result = resultOf(stage.task(first.id()));
    assertThat(result.attempt()).isEqualTo(2);
    assertThat(result.peer()).isNotEqualTo(oldId);
    assertThat(stage.call(PoolApi::ledger).spentMs()).isEqualTo(6 * 30_000);
  }

  @Test
  void withoutAllowanceNothingStartsAndAResultWaitsUntilItCanBePaid() {
    Stage stage = new Stage(1, LANES, peers(9, 32));
    List<String> running =
        stage.submit(280, sleep("a", 200_000).toBuilder().suspend(false).build());
    // Most voters cannot store a vote, so no round is minted, and those in hand last 160 s.
    List<SimulatedHost> voters = stage.plainWorkers();
    voters.forEach(host -> host.machine().disk().setFull(true));
    stage.world.runForMs(210_000);

    String late = stage.submit(1, sleep("a", 100)).getFirst();
    stage.world.runForMs(10_000);
    LedgerReport broke = stage.call(PoolApi::ledger);
    assertThat(stage.why(late)).isEqualTo(Explanation.Cause.NO_ALLOWANCE);
    assertThat(stage.runs(_ -> true)).hasSize(280).allMatch(run -> run.toMs() < Long.MAX_VALUE);
    assertThat(running).map(id -> stage.task(id).state()).contains(Task.State.RUNNING);
    assertThat(broke.spentMs() + broke.heldMs()).isEqualTo(broke.mintedMs());

    voters.forEach(host -> host.machine().disk().setFull(false));
    stage.world.runForMs(15_000);
    assertThat(stage.runs(_ -> true)).hasSize(281);
    assertThat(stage.call(PoolApi::ledger).spentMs()).isEqualTo(280 * 200_000 + 100);
  }

  @Test
  void aCancelledRunPaysForNoMoreThanItsOwnTime() {
    Stage stage = new Stage(1, LANES, peers(3, 8));
    for (int round = 0; round < 20; round++) {
      String id = stage.submit(1, sleep("a", 60_000, 0, 4)).getFirst();
      stage.world.runForMs(330);
      Task cancelled = stage.call((api, reply) -> api.cancel(id, reply));

      assertThat(resultOf(cancelled).chargedMs()).isBetween(4 * 320L, 4 * 335L);
      stage.world.runForMs(100);
    }
  }

  @Test
  void withoutAllowanceTasksAreSuspendedAndLaterGoOn() {
    Stage stage = new Stage(1, LANES, peers(9, 32));
    stage.submit(280, sleep("a", 200_000));
    List<SimulatedHost> voters = stage.plainWorkers();
    voters.forEach(host -> host.machine().disk().setFull(true));
    stage.world.runForMs(210_000);

    assertThat(stage.running()).isEmpty();
    assertThat(210_000 * stage.slotsUsed(210_000, "a"))
        .isLessThan((double) stage.call(PoolApi::ledger).mintedMs());

    voters.forEach(host -> host.machine().disk().setFull(false));
    stage.world.runForMs(60_000);
    assertThat(stage.runs(_ -> true)).hasSize(280);
    assertThat(stage.call(PoolApi::ledger).spentMs()).isEqualTo(280 * 200_000);
  }

  @Test
  void aCancelDoesNotWaitLongForAPausedWorker() {
    Stage stage = new Stage(1, LANES, peers(6, 1));
    SimulatedHost sleeper = stage.plainWorkers().getLast();
    stage.submit(6, sleep("a", 600_000));
    stage.world.runForMs(5_000);
    String id = stage.runs(run -> run.machine().equals(sleeper.machine())).getFirst().id();
    sleeper.machine().pause();
    long askedAtMs = stage.world.nowMs();
    Task cancelled = stage.call((api, reply) -> api.cancel(id, reply));
    assertThat(stage.world.nowMs() - askedAtMs).isLessThan(Cancellations.WORKER_PATIENCE_MS + 100);
    sleeper.machine().resume();
    stage.world.runForMs(2_000);

    assertThat(cancelled.state()).isEqualTo(Task.State.CANCELLED);
    assertThat(stage.runs(run -> run.id().equals(id))).allMatch(run -> run.toMs() < Long.MAX_VALUE);
    assertThat(stage.task(id)).isEqualTo(cancelled);
  }
}
