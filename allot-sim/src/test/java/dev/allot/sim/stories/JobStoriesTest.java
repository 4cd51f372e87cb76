package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JobStoriesTest {
  private final Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 64));

  @Test
  void aListOfJobsIsWholeOrRefused() {
    runJobs(0, 1_500);
    stage.world.runForMs(45_000);
    assertThat(stage.jobs(null).size()).isEqualTo(1_500);

    runJobs(1_500, 10_250);
    Stage.assertFails(() -> stage.jobs(null), ApiError.Code.TOO_LARGE);
    assertThat(stage.jobs("job999")).map(Job::succeeded).containsExactly(1L);
  }

  private void runJobs(int from, int to) {
    List<TaskRequest> tasks =
        IntStream.range(from, to).mapToObj(job -> Stage.inJob("a", "job" + job)).toList();
    for (List<TaskRequest> some : Lists.partition(tasks, 250)) {
      stage.submit(some);
      stage.world.runForMs(500);
    }
  }
}
