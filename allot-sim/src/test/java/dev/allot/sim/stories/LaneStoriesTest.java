package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.PoolApi;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Changes to the tree under lanes that are in use. */
class LaneStoriesTest {
  private static final TaskRequest STORED = TaskRequest.sleep("a", "stored", 60_000);
  private static final TaskRequest NEW = TaskRequest.sleep("a", "new", 10);

  private final Stage stage = new Stage(8, Map.of("a", lane(1), "b", lane(1)), peers(3, 4));

  @Test
  void aRemovedLaneAnswersAResendAndTakesNothingNew() {
    String id = stage.submit(List.of(STORED)).getFirst();
    apply(Map.of("b", lane(1)));

    assertThat(send(STORED, NEW))
        .map(answer -> answer.status() + " " + answer.id())
        .containsExactly("DUPLICATE " + id, "REFUSED null");

    TaskRequest beside = TaskRequest.sleep("b", "beside", 10);
    Stage.assertFails(() -> send(beside, NEW), ApiError.Code.INVALID);
    assertThat(send(beside)).map(Submission::status).containsExactly(Submission.Status.ACCEPTED);
  }

  @Test
  void aLaneThatWasGivenChildrenAnswersAResend() {
    String id = stage.submit(List.of(STORED)).getFirst();
    apply(Map.of("a", Lanes.Node.group(1, Map.of("child", lane(1)))));

    assertThat(send(STORED)).map(Submission::id).containsExactly(id);
    assertThatThrownBy(() -> send(NEW)).hasMessageContaining("'a' is a group");
  }

  @Test
  void anotherNumberOfShardsIsRefusedEvenAfterTheLaneWasRemoved() {
    Lanes before = apply(Map.of("b", onShards(4), "c", onShards(2)));

    assertThatThrownBy(() -> apply(Map.of("c", onShards(8))))
        .hasMessageStartingWith("c: shards stays 2");
    Lanes reopened = new Lanes(Map.of("a", onShards(8)));
    assertThatThrownBy(() -> stage.<Lanes>call((api, reply) -> api.previewLanes(reopened, reply)))
        .hasMessageStartingWith("a: shards stays 4");
    assertThat(stage.<Lanes>call(PoolApi::lanes)).isEqualTo(before);
  }

  private static Lanes.Node onShards(int count) {
    return new Lanes.Node(1, null, null, count, null);
  }

  private Lanes apply(Map<String, Lanes.Node> nodes) {
    return stage.call((api, reply) -> api.setLanes(new Lanes(new TreeMap<>(nodes)), reply));
  }

  private List<Submission> send(TaskRequest... tasks) {
    return stage.call((api, reply) -> api.submit(List.of(tasks), reply));
  }
}
