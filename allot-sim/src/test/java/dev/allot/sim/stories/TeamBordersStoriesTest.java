package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.failing;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.api.Sender;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.submit.Caller;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What one team's jobs must not do to another team, or learn of it. */
class TeamBordersStoriesTest {
  private final Stage stage = PipelineStage.open();

  @Test
  void aFollowerIsNotToldTheNameOfAnotherLane() {
    stage.forceLanes(Map.of("a", Stage.lane(1), "merger", Stage.lane(1)));
    stage.submit(1, sleep("nightly", 9_000).lane("merger").timeLimitMs(2_000L).build());
    String id = stage.submit(1, sleep("next", 1).after(List.of("nightly")).build()).getFirst();
    stage.world.runForMs(500);
    assertThat(PipelineStage.whyText(stage, id)).contains("nightly").doesNotContain("merger");

    stage.world.runForMs(5_000);
    assertThat(Stage.resultOf(stage.task(id)).reason())
        .contains("nightly")
        .doesNotContain("merger");
  }

  @Test
  void aRequestWhoseWaitsExpandTooFarIsRefused() {
    Map<String, Lanes.Node> lanes = new TreeMap<>();
    IntStream.range(0, 30).forEach(i -> lanes.put(i == 0 ? "a" : "l" + i, Stage.lane(1)));
    stage.forceLanes(lanes);
    List<String> jobs = IntStream.range(0, 10).mapToObj(i -> "j" + i).toList();
    for (String job : jobs) {
      lanes.keySet().stream()
          .filter(lane -> !lane.equals("a"))
          .forEach(lane -> stage.submit(1, sleep(job, 1).lane(lane).hold(true).build()));
    }
    TaskRequest follower = sleep("sum", 1).after(jobs).build();

    Stage.assertFails(() -> stage.submit(4_000, follower), ApiError.Code.INVALID);
    assertThat(stage.jobs("sum")).isEmpty();
    assertThat(stage.submit(10, follower)).hasSize(10);
  }

  @Test
  void aRerunThatNamesNoFirstSenderDoesNotRunAsItsCaller() {
    String id =
        stage
            .submit(
                List.of(failing("j").build()), Caller.ADMIN.narrowedTo(new Sender("ann", null), ""))
            .getFirst();
    stage.world.runForMs(2_000);
    TaskRequest again = failing("again").key("again:" + id).build();

    Stage.assertFails(() -> stage.submit(List.of(again), Caller.ADMIN), ApiError.Code.FORBIDDEN);
    assertThat(stage.submit(List.of(sleep("grid", 1).key("grid:" + id).build()), Caller.ADMIN))
        .hasSize(1);
  }
}
