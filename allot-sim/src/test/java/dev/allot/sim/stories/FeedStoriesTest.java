package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ResultPage;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FeedStoriesTest {
  private final Stage stage = new Stage(3, Map.of("a", lane(1), "b", lane(1)), peers(3, 16));

  @Test
  void aLaneBehindManyOtherResultsIsListedWhole() {
    // A reader skips what lies before the lane's first result.
    List<String> wanted = new ArrayList<>(stage.submit(30, Stage.sleep("b", 10)));
    stage.world.runForMs(1_000);
    // A failed task's result keeps its request, which makes these results slow to pass over.
    stage.submit(
        120, TaskRequest.builder("a").command(List.of("false")).stdin("x".repeat(140_000)).build());
    stage.world.runForMs(5_000);
    wanted.addAll(stage.submit(30, Stage.sleep("b", 10)));
    stage.world.runForMs(5_000);
    stage.world.network().setExtraDelayMicros(150_000);

    List<ResultPage> pages = new ArrayList<>(List.of(read(null)));
    while (!pages.getLast().endsListing()) {
      pages.add(read(pages.getLast().next()));
    }

    assertThat(pages)
        .flatMap(ResultPage::tasks)
        .map(Task::id)
        .containsExactlyInAnyOrderElementsOf(wanted);
    assertThat(pages.getLast().unreachableShards()).isNull();
    assertThat(pages.subList(0, pages.size() - 1))
        .filteredOn(page -> page.tasks().isEmpty())
        .isNotEmpty()
        .allMatch(page -> page.unreachableShards() != null);
  }

  private ResultPage read(String after) {
    return stage.call((api, reply) -> api.results("b", null, after, 0, reply));
  }
}
