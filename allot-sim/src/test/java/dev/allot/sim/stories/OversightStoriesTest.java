package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.AuditPage;
import dev.allot.api.AuditQuery;
import dev.allot.api.Job;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.Revocation;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import dev.allot.api.Token;
import dev.allot.gateway.PoolApi;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in what the audit log records, and in what one team can learn of another. */
class OversightStoriesTest {
  private final Stage stage = new Stage(2, Map.of("a", lane(1), "b", lane(1)), peers(3, 1));

  @Test
  void aBackupIsEntered() {
    SimulatedBackup.take(stage, _ -> {});

    assertEntered("pool.backup");
  }

  @Test
  void aRepeatedDrainIsEnteredOnce() {
    PoolApi api = requireNonNull(stage.pool.host(0).peer()).api();
    api.noteDrain();
    api.noteDrain();

    assertEntered("peer.drain");
  }

  @Test
  void aSignalIsEntered() {
    String id = runningTask();
    stage.<Task>call((api, reply) -> api.signal(id, new TaskSignal("KILL", null), null, reply));

    assertEntered("task.signal");
  }

  @Test
  void aRequeueIsEntered() {
    String id = runningTask();
    stage.<Task>call((api, reply) -> api.requeue(id, 1, reply));

    assertEntered("task.requeue");
  }

  @Test
  @ExpectedToFail("N41: a job is found by its id before its lane is checked")
  void anotherTeamsJobLooksLikeNone() {
    stage.addToken(new Token("bob", "b", null));
    stage.submit(1, inJob("a", "private"));
    long id = PipelineStage.job(stage, "private").id();

    Stage.assertFails(
        () -> stage.<Job>as("bob", (api, reply) -> api.job(id, reply)), ApiError.Code.NOT_FOUND);
  }

  @Test
  @ExpectedToFail("an entry is written with its change, and a refused call has none")
  void aRefusedCallIsEntered() {
    String id = runningTask();
    stage.addToken(new Token("bob", "b", null));
    Throwable refusal =
        catchThrowable(() -> stage.<Task>as("bob", (api, reply) -> api.cancel(id, reply)));
    stage.world.runForMs(5_000);

    var all = new AuditFilter(AuditQuery.ALL, 0, Long.MAX_VALUE, false);
    assertThat(stage.<AuditPage>call((api, reply) -> api.audit(all, null, reply)).entries())
        .as("after %s", refusal)
        .map(AuditPage.Entry::action)
        .contains("task.cancel");
  }

  @Test
  @ExpectedToFail("N40: it cannot hear of the revocation, and its status is needed most just then")
  void aPeerThatIsCutOffRefusesARevokedToken() {
    stage.addToken(new Token("bob", "b", null));
    SimulatedHost behind = stage.pool.hosts().getLast();
    stage.world.runForMs(1_000);
    stage.world.network().split(List.of(behind.machine()));
    stage.<Revocation>call((api, reply) -> api.revokeToken("bob", reply));
    stage.world.runForMs(60_000);

    assertThatThrownBy(
            () ->
                stage.<PoolStatus>call(
                    behind,
                    (api, reply) ->
                        api.forTeam("bob", Reply.of(team -> team.status(reply), reply::fail))))
        .isInstanceOf(ApiException.class);
  }

  private String runningTask() {
    TaskRequest task =
        TaskRequest.builder("a").command(List.of("sleep", "600")).requeueable(true).build();
    String id = stage.submit(1, task).getFirst();
    stage.world.runForMs(1_000);
    return id;
  }

  private void assertEntered(String action) {
    stage.world.runForMs(5_000);
    var all = new AuditFilter(AuditQuery.ALL, 0, Long.MAX_VALUE, false);
    AuditPage page = stage.call((api, reply) -> api.audit(all, null, reply));
    assertThat(page.entries()).map(AuditPage.Entry::action).containsExactly(action);
  }
}
