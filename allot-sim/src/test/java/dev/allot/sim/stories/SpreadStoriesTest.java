package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.TaskId;
import dev.allot.testkit.Machine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Lanes that get more shards while they are in use. */
class SpreadStoriesTest {
  @Test
  @Tag("sweep")
  void aBusyLaneSpreadsByItselfAndADeepOneDoesNot() {
    Stage stage = new Stage(16, Map.of("busy", lane(1), "deep", lane(1)), peers(6, 50));
    stage.submit(5_000, Stage.sleep("deep", 60_000));
    stage.submit(100, Stage.sleep("busy", 4));
    stage.world.runForMs(5_000);
    assertThat(width(stage, "busy")).isEqualTo(4);
    for (int batch = 0; batch < 100 && width(stage, "busy") == 4; batch++) {
      stage.submit(1_000, Stage.sleep("busy", 4));
    }
    stage.world.runUntil(() -> width(stage, "busy") > 4, 15_000);

    assertThat(width(stage, "busy")).isEqualTo(16);
    assertThat(width(stage, "deep")).isEqualTo(4);
    stage.forceLanes(Map.of("busy", onShards(4), "deep", lane(2)));
    assertThat(width(stage, "busy")).isEqualTo(16);
  }

  @Test
  void everyKeyKeepsItsTaskAndTheJobAndFeedStayWhole() {
    Stage stage = new Stage(16, Map.of("a", onShards(1)), peers(5, 8));
    List<TaskRequest> tasks = new ArrayList<>();
    List<String> ids = new ArrayList<>();
    List<String> fed = new ArrayList<>();
    String cursor = null;
    for (int width : List.of(1, 4, 16)) {
      stage.forceLanes(Map.of("a", onShards(width)));
      List<TaskRequest> more = keyed("w" + width, 200);
      tasks.addAll(more);
      ids.addAll(stage.submit(more));
      stage.world.runForMs(1_000);
      cursor = readFeed(stage, cursor, fed);
    }

    assertThat(ids.stream().map(id -> requireNonNull(TaskId.parse(id)).shard()).distinct())
        .hasSize(16);
    List<Submission> again = stage.call((api, reply) -> api.submit(tasks, reply));
    assertThat(again).map(Submission::status).containsOnly(Submission.Status.DUPLICATE);
    assertThat(again).map(Submission::id).isEqualTo(ids);
    List<TaskRequest> others =
        tasks.stream().map(task -> TaskRequest.sleep("a", task.key(), 1)).toList();
    assertThat(stage.<List<Integer>>call((api, reply) -> api.conflicts(others, null, reply)))
        .hasSize(600);
    assertThat(stage.<List<Submission>>call((api, reply) -> api.submit(others, reply)))
        .map(Submission::status)
        .containsOnly(Submission.Status.CONFLICT);
    assertThat(stage.jobs("job")).map(Job::succeeded).containsExactly(600L);
    assertThat(fed).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void aKeyThatRacesTheSpreadThroughEveryPeerIsAcceptedOnce() {
    Stage stage = new Stage(16, Map.of("a", onShards(2)), peers(7, 8));
    List<Submission> answers = new ArrayList<>();
    Lanes wider = new Lanes(Map.of("a", onShards(16)));
    stage
        .pool
        .host(0)
        .<Lanes>call((api, reply) -> api.setLanes(wider, true, reply), Reply.of(_ -> {}, _ -> {}));
    int batches = 300;
    for (int batch = 0; batch < batches; batch++) {
      List<TaskRequest> tasks = keyed("b" + batch, 8);
      stage.world.afterMicros(100L * batch, () -> sendThroughAll(stage, tasks, answers));
    }
    stage.world.runForMs(25);
    assertThat(width(stage, "a")).isEqualTo(16);
    stage.world.runForMs(2_000);

    assertThat(answers).hasSize(7 * 8 * batches).allMatch(answer -> answer.id() != null);
    assertThat(answers)
        .filteredOn(answer -> answer.status() == Submission.Status.ACCEPTED)
        .hasSize(8 * batches);
    assertThat(answers.stream().map(Submission::id).distinct()).hasSize(8 * batches);
  }

  @Test
  void aMadeUpKeyIsOneTaskAlsoThroughAPeerThatHasNotHeardOfTheSpread() {
    Stage stage = new Stage(16, Map.of("a", onShards(1)), peers(9, 8));
    SimulatedHost behind = spreadUnknownToTheFormerOwner(stage);
    List<TaskRequest> keyless = Collections.nCopies(40, Stage.inJob("a", "job"));
    List<Submission> first = stage.call((api, reply) -> api.submit(keyless, reply));
    List<TaskRequest> resent =
        first.stream().map(answer -> keyless.getFirst().withKey(answer.key())).toList();
    assertThat(requireNonNull(behind.peer()).view()).isNotEqualTo(stage.view());

    List<Submission> again = stage.call(behind, (api, reply) -> api.submit(resent, reply));

    assertThat(again).map(Submission::status).containsOnly(Submission.Status.DUPLICATE);
    assertThat(again).map(Submission::id).isEqualTo(Lists.transform(first, Submission::id));
    stage.world.runForMs(2_000);
    assertThat(stage.runs(_ -> true)).hasSize(40);
  }

  @Test
  void aPeerThatHasNotHeardOfTheSpreadFindsConflictsOnTheNewShards() {
    Stage stage = new Stage(16, Map.of("a", onShards(1)), peers(9, 8));
    SimulatedHost behind = spreadUnknownToTheFormerOwner(stage);
    List<TaskRequest> keyless = Collections.nCopies(40, Stage.inJob("a", "job"));
    List<TaskRequest> others =
        stage.<List<Submission>>call((api, reply) -> api.submit(keyless, reply)).stream()
            .map(answer -> TaskRequest.sleep("a", answer.key(), 1))
            .toList();
    assertThat(requireNonNull(behind.peer()).view()).isNotEqualTo(stage.view());

    assertThat(
            stage.<List<Integer>>call(behind, (api, reply) -> api.conflicts(others, null, reply)))
        .hasSize(40);
  }

  /** Spreads lane "a" to 2 shards. The owner of its first one hears of that a second late. */
  private static SimulatedHost spreadUnknownToTheFormerOwner(Stage stage) {
    int former = requireNonNull(stage.view().poolConfig().lanes().open("a")).shards().getFirst();
    Machine owner =
        requireNonNull(
            stage.world.machineAt(stage.view().shards().set(former).seats().getFirst().address()));
    stage.world.network().setViewLagMs(owner, 1_000);
    stage.forceLanes(Map.of("a", onShards(2)));
    return stage.pool.host(owner.index());
  }

  private static void sendThroughAll(
      Stage stage, List<TaskRequest> tasks, List<Submission> answers) {
    for (SimulatedHost host : stage.pool.hosts()) {
      host.<List<Submission>>call(
          (api, reply) -> api.submit(tasks, reply), Reply.of(answers::addAll, _ -> {}));
    }
  }

  private static String readFeed(Stage stage, @Nullable String after, List<String> ids) {
    ResultPage page = stage.call((api, reply) -> api.results("a", after, 0, reply));
    page.tasks().stream().map(Task::id).forEach(ids::add);
    return page.endsListing() ? page.next() : readFeed(stage, page.next(), ids);
  }

  private static List<TaskRequest> keyed(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> Stage.inJob("a", "job").withKey(prefix + "-" + i))
        .toList();
  }

  private static int width(Stage stage, String lane) {
    return requireNonNull(stage.view().poolConfig().lanes().open(lane)).shards().size();
  }

  private static Lanes.Node onShards(int shards) {
    return new Lanes.Node(1, null, null, shards, null, null);
  }
}
