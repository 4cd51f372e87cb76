package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A worker hears of a task while its claim is being committed. */
class NoticeStoriesTest {
  private static final TaskRequest COMMAND =
      TaskRequest.builder("a").command(List.of("sleep", "5")).build();

  private final Stage stage = new Stage(1, Map.of("a", lane(1)), peers(8, 0), peers(2, 4));
  private final Machine first = stage.pool.host(8).machine();
  private final Machine second = stage.pool.host(9).machine();

  @Test
  void aCommandIsPreparedDuringTheCommitAndStartsOnlyAfterIt() {
    setSyncDelayMs(40);
    submitWithoutWaiting();

    stage.world.runForMs(30);
    assertThat(prepared()).isOne();
    assertThat(stage.running()).isEmpty();

    stage.world.runForMs(100);
    assertThat(prepared()).isZero();
    assertThat(stage.running()).hasSize(1);
  }

  @Test
  void aCommandWhoseClaimIsNeverCommittedIsDiscarded() {
    setSyncDelayMs(400);
    submitWithoutWaiting();
    stage.world.runForMs(30);
    assertThat(prepared()).isOne();

    stage.pool.hosts().subList(0, 8).forEach(host -> host.machine().powerOff());
    stage.world.runForMs(2_000);

    assertThat(prepared()).isZero();
    assertThat(stage.runs(_ -> true)).isEmpty();
  }

  @Test
  void tasksForAWorkerThatHasJustDiedStartElsewhereAtOnce() {
    first.powerOff();
    List<String> ids = stage.submit(4, COMMAND);

    stage.world.runForMs(200);
    assertThat(stage.runs(_ -> true)).hasSize(4).allMatch(run -> run.machine().equals(second));

    stage.world.runForMs(6_000);
    assertThat(ids).allMatch(id -> resultOf(stage.task(id)).attempt() == 1);
  }

  @Test
  void workersThatMissedTheirNoticesAreUsedAgainOnceTheyAnswer() {
    Fabric.Split split = stage.world.network().split(List.of(first, second));
    List<String> ids = stage.submit(8, COMMAND);
    stage.world.runForMs(400);
    assertThat(ids).allMatch(id -> stage.task(id).state() == Task.State.WAITING);

    split.heal();
    stage.world.runForMs(1_500);

    assertThat(stage.running()).hasSize(8);
  }

  @Test
  void workersThatAlwaysAnswerLateStillGetTasks() {
    stage.world.network().setSlowSender(first, 400, 0);
    stage.world.network().setSlowSender(second, 400, 0);
    stage.submit(8, COMMAND);

    stage.world.runForMs(4_000);

    assertThat(stage.running()).hasSize(8);
  }

  private void setSyncDelayMs(long delayMs) {
    stage.pool.hosts().forEach(host -> host.machine().disk().setSyncDelayMs(delayMs));
  }

  private void submitWithoutWaiting() {
    stage.<Boolean>call(
        (api, reply) -> {
          api.submit(List.of(COMMAND), Reply.of(_ -> {}, _ -> {}));
          reply.ok(true);
        });
  }

  private int prepared() {
    return first.commands().prepared() + second.commands().prepared();
  }
}
