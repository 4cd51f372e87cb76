package dev.allot.sim.stories;

import static dev.allot.api.ApiError.Code.OVERTAKEN;
import static dev.allot.api.ApiError.Code.UNAUTHORIZED;
import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Peers;
import dev.allot.api.Reply;
import dev.allot.api.Revocation;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.lane.Precondition;
import dev.allot.sim.pool.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes of lanes, tokens and cordons that meet other changes, or members that lag. */
class ChangeStoriesTest {
  private final Stage stage = new Stage(8, Map.of("a", lane(1)), peers(5, 4));

  @Test
  void aChangeThatWasOvertakenIsNeverApplied() {
    Precondition stale = Precondition.revisionIs(stage.call(PoolApi::revision));
    stage.addToken(new Token("ci", "a", null));
    long revision = stage.call(PoolApi::revision);
    Lanes lanes = new Lanes(Map.of("a", lane(2)));
    String host = stage.pool.host(1).machine().address().host();
    Token other = new Token("other", "a", null);

    assertFails(
        () -> stage.<Lanes>call((api, reply) -> api.onlyIf(stale).setLanes(lanes, reply)),
        OVERTAKEN);
    assertFails(
        () -> stage.<Token>call((api, reply) -> api.onlyIf(stale).addToken(other, "x", reply)),
        OVERTAKEN);
    assertFails(
        () -> stage.<Revocation>call((api, reply) -> api.onlyIf(stale).revokeToken("ci", reply)),
        OVERTAKEN);
    assertFails(
        () ->
            stage.<Revocation>call((api, reply) -> api.onlyIf(stale).replaceAdminToken("x", reply)),
        OVERTAKEN);
    assertFails(
        () ->
            stage.<List<Peers.Peer>>call(
                (api, reply) -> api.onlyIf(stale).cordon(host, true, reply)),
        OVERTAKEN);
    assertThat(stage.call(PoolApi::revision)).isEqualTo(revision);
  }

  @Test
  void ofTwoPendingReplacementsByOneAdminTokenOnlyOneApplies() {
    String old = stage.view().poolConfig().adminTokenHash();
    List<String> made = new ArrayList<>();
    List<ApiError> errors = new ArrayList<>();
    for (int host = 0; host < 2; host++) {
      String hash = "new" + host;
      stage
          .pool
          .host(host)
          .<Revocation>call(
              (api, reply) ->
                  api.forTeam(
                      old, Reply.of(admin -> admin.replaceAdminToken(hash, reply), reply::fail)),
              Reply.of(_ -> made.add(hash), errors::add));
    }
    stage.world.runForMs(10_000);

    assertThat(made).containsExactly(stage.view().poolConfig().adminTokenHash());
    assertThat(errors).map(ApiError::code).containsExactly(UNAUTHORIZED);
  }

  @Test
  void aRevocationIsAnsweredOnceAMemberThatLagsHasIt() {
    stage.addToken(new Token("ci", "a", null));
    stage.world.runForMs(1_000);
    SimulatedHost lagging = stage.pool.host(4);
    lagging.machine().pause();
    List<Boolean> knownToAll = new ArrayList<>();
    stage
        .pool
        .host(0)
        .<Revocation>call(
            (api, reply) -> api.revokeToken("ci", reply),
            Reply.of(
                _ -> knownToAll.add(lagging.peer().view().poolConfig().tokens().isEmpty()),
                _ -> {}));
    stage.world.runForMs(700);
    lagging.machine().resume();
    stage.world.runForMs(2_000);

    assertThat(knownToAll).containsExactly(true);
  }

  @Test
  void aCallThatWasLetInBeforeARevocationDoesNotActAfterIt() {
    stage.addToken(new Token("ci", "a", null));
    TaskRequest task = TaskRequest.builder("a").key("k").job("j").sleepMs(600_000L).build();
    String id = stage.submit(List.of(task)).getFirst();
    PoolApi team = stage.call((api, reply) -> api.forTeam("ci", reply));
    stage.<Revocation>call((api, reply) -> api.revokeToken("ci", reply));

    assertFails(
        () -> stage.<List<Job>>call((_, reply) -> team.cancelJob("a", "j", reply)), UNAUTHORIZED);
    assertFails(() -> stage.<Task>call((_, reply) -> team.cancel(id, reply)), UNAUTHORIZED);
    assertFails(
        () ->
            stage.<List<Submission>>call(
                (_, reply) -> team.submit(List.of(task.withKey("new")), reply)),
        UNAUTHORIZED);
    assertThat(stage.jobs("j")).map(job -> job.waiting() + job.running()).containsExactly(1L);
  }

  @Test
  void aRevocationDoesNotWaitForEverForASilentMember() {
    stage.addToken(new Token("ci", "a", null));
    stage.pool.host(4).machine().pause();
    long fromMs = stage.world.nowMs();

    stage.<Revocation>call((api, reply) -> api.revokeToken("ci", reply));

    assertThat(stage.world.nowMs() - fromMs).isLessThan(8_000);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aMemberThatMissesAConfirmedRevocationKnowsThatItIsCutOff(boolean workerOnly, boolean split) {
    SimulatedHost behind =
        stage.pool.add(workerOnly ? Stage.peers(1, 1).asWorkerOnly() : Stage.peers(1, 1));
    stage.pool.start(behind);
    stage.addToken(new Token("ci", "a", null));
    stage.world.runForMs(20_000);
    if (split) {
      stage.world.network().split(List.of(behind.machine()));
    } else {
      stage.world.network().setViewLagMs(behind.machine(), 60_000);
    }

    Revocation answer = stage.call((api, reply) -> api.revokeToken("ci", reply));

    assertThat(answer.silentPeers())
        .containsExactly(stage.view().member(behind.peer().id()).host());
    assertThat(behind.peer().view().poolConfig().tokens()).isNotEmpty();
    assertThat(behind.peer().cutOff()).isTrue();
  }
}
