package dev.allot.sim.stories;

import static dev.allot.api.ApiError.Code.FORBIDDEN;
import static dev.allot.api.ApiError.Code.UNAUTHORIZED;
import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.api.Sender;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.api.Usage;
import dev.allot.gateway.PoolApi;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** What each token lets its holder see and do. */
class TokenStoriesTest {
  private static final Lanes.Node GROUP = Lanes.Node.group(2, Map.of("x", lane(1), "y", lane(1)));
  private static final Map<String, Lanes.Node> TREE = Map.of("a", lane(1), "g", GROUP);

  private final Stage stage = new Stage(8, TREE, peers(3, 4));

  @Test
  void nothingOfARemovedLanePassesToANewOneOfItsName() {
    TaskRequest keyed = inJob("a", "job").withKey("k");
    stage.addToken(new Token("old", "a", null));
    List<String> old = stage.submit(List.of(keyed, Stage.sleep("a", 10, 0, 1, "gpu")));
    stage.world.runForMs(1_000);

    stage.forceLanes(Map.of("g", GROUP));
    stage.forceLanes(TREE);
    stage.addToken(new Token("new", "a", null));
    String own = stage.submit(List.of(keyed)).getFirst();
    stage.world.runForMs(1_000);

    assertFails(() -> task("old", own), UNAUTHORIZED);
    old.forEach(id -> assertFails(() -> task("new", id), FORBIDDEN));
    assertThat(task("new", own).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(feed("new")).containsExactly(own);
    assertThat(this.<List<Job>>as("new", (api, reply) -> api.jobs(null, "job", reply)))
        .map(Job::succeeded)
        .containsExactly(1L);
    assertThat(this.<Usage>as("new", (api, reply) -> api.usage(60_000, 1, reply)).lanes())
        .map(Usage.Lane::lane)
        .containsExactly("a");
    assertThat(stage.task(old.getFirst()).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aGroupKeepsWhatItsRemovedLanesDid() {
    stage.addToken(new Token("group", "g", null));
    String id = stage.submit(List.of(inJob("g/x", "job"))).getFirst();
    stage.forceLanes(Map.of("g", Lanes.Node.group(1, Map.of("y", lane(1)))));
    stage.forceLanes(TREE);
    stage.world.runForMs(1_000);

    assertThat(task("group", id).id()).isEqualTo(id);
    assertThat(feed("group")).containsExactly(id);
  }

  @Test
  void aLaneThatIsGivenChildrenKeepsItsTokensAndResults() {
    stage.addToken(new Token("team", "a", null));
    String id = stage.submit(List.of(inJob("a", "job"))).getFirst();
    stage.forceLanes(Map.of("a", GROUP));
    stage.world.runForMs(1_000);

    assertThat(feed("team")).containsExactly(id);
  }

  @Test
  void aTeamListsOnlyItsOwnLanesAndCannotPassThemOffAsTheTree() {
    stage.addToken(new Token("team", "g/x", null));
    Lanes own = as("team", PoolApi::lanes);

    assertThat(own.lanes()).isEqualTo(Map.of("g", Lanes.Node.group(2, Map.of("x", lane(1)))));
    assertThatThrownBy(() -> stage.<Lanes>call((api, reply) -> api.setLanes(own, true, reply)))
        .hasMessageContaining("one team's part");
  }

  @Test
  void aPreviewTellsATeamNothingOfOtherLanes() {
    stage.addToken(new Token("team", "g/x", null));
    Lanes.Node narrow = new Lanes.Node(1, null, null, 3, null);

    for (Map<String, Lanes.Node> probe :
        List.of(Map.of("a", narrow), Map.of("g", Lanes.Node.group(2, Map.of("y", narrow))))) {
      Lanes shown = as("team", (api, reply) -> api.previewLanes(new Lanes(probe), false, reply));
      assertThat(shown.partial()).isTrue();
    }
  }

  @Test
  void aReadOnlyTokenChangesNothing() {
    stage.addToken(new Token("watch", "", null, true, null));
    stage.addToken(new Token("guest", "a", null, true, null));
    List<TaskRequest> tasks = List.of(inJob("a", "job"));
    String id = stage.submit(tasks).getFirst();

    for (String token : List.of("watch", "guest")) {
      assertThat(task(token, id).id()).isEqualTo(id);
      assertFails(
          () -> this.<List<Submission>>as(token, (api, reply) -> api.submit(tasks, reply)),
          FORBIDDEN);
      assertFails(() -> this.<Task>as(token, (api, reply) -> api.cancel(id, reply)), FORBIDDEN);
      assertFails(
          () -> this.<List<Job>>as(token, (api, reply) -> api.cancelJob("a", "job", reply)),
          FORBIDDEN);
      assertFails(() -> as(token, PoolApi::tokens), FORBIDDEN);
    }
    assertThat(as("watch", PoolApi::lanes).lanes()).isEqualTo(TREE);
    assertThat(as("watch", PoolApi::readings)).isNotNull();
    assertFails(() -> as("guest", PoolApi::readings), FORBIDDEN);
    assertThatThrownBy(() -> stage.addToken(new Token("all", "", null)))
        .hasMessageContaining("lane: missing");
  }

  @Test
  void aTokenKeepsAnAccountThatTasksCanRunUnder() {
    stage.addToken(new Token("ann", "a", null, null, null, "ann.lee"));

    assertThat(stage.call(PoolApi::tokens)).map(Token::account).containsExactly("ann.lee");
    for (String account : List.of("root", "", "a b", "@staff")) {
      assertThatThrownBy(() -> stage.addToken(new Token("bad", "a", null, null, null, account)))
          .hasMessageContaining("account: must be");
    }
    assertThatThrownBy(() -> stage.addToken(new Token("bad", "a", null, true, null, "ann")))
        .hasMessageContaining("account: a read-only token");
    assertThatThrownBy(() -> stage.addToken(new Token(Sender.ADMIN.name(), "a", null)))
        .hasMessageContaining("stands for the admin token");
  }

  @Test
  void aTokenExpires() {
    long nowMs = stage.<Usage>call((api, reply) -> api.usage(1_000, 1, reply)).fromMs() + 1_000;
    stage.addToken(new Token("brief", "a", null, null, nowMs + 5_000));
    assertThat(as("brief", PoolApi::lanes).lanes()).containsOnlyKeys("a");

    stage.world.runForMs(5_000);
    assertThatThrownBy(() -> as("brief", PoolApi::lanes))
        .hasMessageContaining("'brief' has expired");
  }

  private Task task(String token, String id) {
    return as(token, (api, reply) -> api.task(id, 0, reply));
  }

  private List<String> feed(String token) {
    ResultPage page = as(token, (api, reply) -> api.results(null, null, 0, reply));
    return page.tasks().stream().map(Task::id).toList();
  }

  private <T> T as(String token, BiConsumer<PoolApi, Reply<T>> call) {
    return stage.as(token, call);
  }
}
