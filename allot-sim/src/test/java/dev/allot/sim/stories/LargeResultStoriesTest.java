package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LargeResultStoriesTest {
  private static final int READERS = 150;

  @Test
  void readersOfACommandOfManyWordsArePacedAndOthersAreNot() {
    Stage stage = new Stage(8, Map.of("a", lane(1), "b", lane(1)), peers(3, 4));
    List<String> words = new ArrayList<>(Collections.nCopies(60_000, ""));
    words.addFirst("true");
    TaskRequest unplaceable = TaskRequest.builder("a").key("k").command(words).slots(99).build();
    String large = stage.submit(List.of(unplaceable)).getFirst();
    String small = stage.submit(1, Stage.sleep("b", 1)).getFirst();
    stage.<Task>call((api, reply) -> api.cancel(large, reply));

    List<String> read = new ArrayList<>();
    for (String id : List.of(large, small)) {
      for (int i = 0; i < READERS; i++) {
        stage
            .pool
            .host(0)
            .<Task>call(
                (api, reply) -> api.task(id, 0, reply),
                Reply.of(task -> read.add(task.id()), _ -> {}));
      }
    }
    stage.world.runForMs(800);
    assertThat(Collections.frequency(read, large)).isBetween(1, READERS / 2);
    assertThat(Collections.frequency(read, small)).isEqualTo(READERS);

    stage.world.runForMs(10_000);
    assertThat(read).hasSize(2 * READERS);
  }
}
