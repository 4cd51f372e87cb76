package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tasks that no process could be started with. */
class OversizedTaskStoriesTest {
  private final Stage stage = new Stage(4, Map.of("a", lane(1)), peers(3, 4));

  @Test
  void oneKeepsItsWholeRequestOut() {
    for (TaskRequest task :
        List.of(oversized(true), oversized(false).toBuilder().key(null).build())) {
      Stage.assertFails(() -> send(Stage.inJob("a", "large"), task), ApiError.Code.INVALID);
    }

    assertThat(stage.jobs("large")).isEmpty();
  }

  private static TaskRequest oversized(boolean byVariables) {
    return Stage.inJob("a", "large").toBuilder()
        .key("old")
        .needs(List.of("nothing"))
        .env(
            byVariables
                ? IntStream.range(0, 10_001).boxed().collect(toMap(i -> "V" + i, _ -> ""))
                : Map.of("V", "x".repeat(140_000)))
        .build();
  }

  private List<Submission> send(TaskRequest... tasks) {
    return stage.call((api, reply) -> api.submit(List.of(tasks), reply));
  }
}
