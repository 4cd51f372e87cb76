package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.FirstSender;
import dev.allot.api.Revocation;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.gateway.submit.Caller;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tasks that are sent again, under their keys or as reruns. */
class ResendStoriesTest {
  private final Stage stage = new Stage(4, Map.of("a", lane(1)), peers(3, 4));

  @BeforeEach
  void addTokens() {
    stage.addToken(new Token("team", "a", null));
    stage.addToken(new Token("ann", "a", null, null, null, "ann"));
    stage.addToken(new Token("ann2", "a", null, null, null, "ann"));
    stage.addToken(new Token("bob", "a", null, null, null, "bob"));
  }

  @Test
  void theAdminsRerunRunsAsTheFirstSender() {
    TaskRequest anns = cancelledTaskOf("ann");
    TaskRequest teams = cancelledTaskOf("team");
    stage.<Revocation>call((api, reply) -> api.revokeToken("ann", reply));

    stage.submit(List.of(anns.withKey("again1"), teams.withKey("again2")), Caller.ADMIN);
    stage.world.runForMs(2_000);

    assertThat(stage.runs(run -> requireNonNull(run.request().key()).startsWith("again")))
        .map(run -> run.request().firstSender())
        .containsExactlyInAnyOrder(
            new FirstSender("ann", "ann", null), new FirstSender("team", null, null));
  }

  @Test
  void aTeamsRerunNeedsTheFirstSendersAccount() {
    TaskRequest anns = cancelledTaskOf("ann").withKey("again1");
    TaskRequest teams = cancelledTaskOf("team").withKey("again2");

    assertFails(() -> send("bob", anns), ApiError.Code.FORBIDDEN);
    assertFails(() -> send("team", anns), ApiError.Code.FORBIDDEN);
    assertFails(() -> send("ann", teams), ApiError.Code.FORBIDDEN);
    assertThat(send("ann2", anns)).map(Submission::status).containsOnly(Submission.Status.ACCEPTED);
  }

  @Test
  void anOldResultWhoseTokenIsGoneIsNotRerunUnderAnotherAccount() {
    TaskRequest old =
        cancelledTaskOf("ann").toBuilder()
            .key("again")
            .firstSender(new FirstSender("ann", null, null))
            .build();
    stage.<Revocation>call((api, reply) -> api.revokeToken("ann", reply));
    stage.addToken(new Token("ann", "a", null));

    assertFails(() -> send("team", old), ApiError.Code.FORBIDDEN);
    assertFails(() -> stage.submit(List.of(old), Caller.ADMIN), ApiError.Code.FORBIDDEN);
  }

  @Test
  void aRemovedLanesTaskIsNotRerunInANewLaneOfItsName() {
    stage.forceLanes(Map.of("a", lane(1), "b", lane(1)));
    TaskRequest again = cancelledTaskOf("team").withKey("again");
    TaskRequest old = again.toBuilder().firstSender(new FirstSender("(admin)", null, null)).build();
    stage.forceLanes(Map.of("b", lane(1)));
    stage.forceLanes(Map.of("a", lane(1), "b", lane(1), "c", lane(1)));

    assertFails(() -> stage.submit(List.of(again), Caller.ADMIN), ApiError.Code.FORBIDDEN);
    assertFails(() -> stage.submit(List.of(old), Caller.ADMIN), ApiError.Code.FORBIDDEN);
    assertThat(stage.submit(List.of(again.toBuilder().lane("c").build()), Caller.ADMIN)).hasSize(1);
    FirstSender ofToday = new FirstSender("(admin)", null, FirstSender.PRESENT_LANE);
    assertThat(stage.submit(List.of(old.toBuilder().firstSender(ofToday).build()), Caller.ADMIN))
        .hasSize(1);
  }

  @Test
  void underAnotherAccountTheSameKeyIsAConflict() {
    TaskRequest task = TaskRequest.sleep("a", "setup:1", 10);
    send("ann", task);

    assertThat(send("bob", task)).map(Submission::status).containsOnly(Submission.Status.CONFLICT);
    assertThat(conflicts("bob", task)).containsExactly(0);
    assertThat(send("ann2", task))
        .map(Submission::status)
        .containsOnly(Submission.Status.DUPLICATE);
    assertThat(conflicts("ann2", task)).isEmpty();
  }

  @Test
  void aResendDoesNotLetAnInvalidTaskInBesideIt() {
    TaskRequest.Builder first = TaskRequest.builder("a").job("x").jobSize(2).sleepMs(600_000L);
    send("team", first.key("x:1").build());
    send("team", TaskRequest.builder("a").job("y").sleepMs(1L).after(List.of("x")).build());
    first.after(List.of("y"));

    List<Submission> answers = send("team", first.key("x:1").build(), first.key("x:2").build());

    assertThat(answers.getFirst().id()).isNotNull();
    assertThat(answers.getLast().status()).isEqualTo(Submission.Status.REFUSED);
    ApiError error = requireNonNull(answers.getLast().error());
    assertThat(error.code()).isEqualTo(ApiError.Code.INVALID);
    assertThat(error.message()).contains("tasks[1].after", "cycle");
  }

  private TaskRequest cancelledTaskOf(String token) {
    return requireNonNull(stage.task(cancelledIdOf(token)).request());
  }

  private String cancelledIdOf(String token) {
    String id = requireNonNull(send(token, Stage.sleep("a", 600_000)).getFirst().id());
    stage.<Task>call((api, reply) -> api.cancel(id, reply));
    return id;
  }

  private List<Submission> send(String token, TaskRequest... tasks) {
    return stage.as(token, (api, reply) -> api.submit(List.of(tasks), reply));
  }

  private List<Integer> conflicts(String token, TaskRequest task) {
    return stage.as(token, (api, reply) -> api.conflicts(List.of(task), null, reply));
  }
}
