package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.allot.api.Job;
import dev.allot.api.ResultPage;
import dev.allot.api.Task;
import dev.allot.env.Release;
import dev.allot.testkit.World;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each file is what that release's own {@code allot backup} wrote. In the paused lane `held`, the
 * job `last` follows `each`, which follows the limited `first` item by item.
 */
class OldBackupStoriesTest {
  @ParameterizedTest
  @ValueSource(strings = {"0.7.0", "0.8.0"})
  void aBackupOfAnEarlierReleaseKeepsItsResultsAndRunsItsPipeline(String release)
      throws IOException {
    Stage stage = new Stage(new World(1), peers(3, 4));

    SimulatedBackup.read(Path.of("src/test/resources/backup-of-" + release + ".zip"))
        .restore(stage, () -> {});
    stage.world.runForMs(10_000);

    assertThat(stage.view().level()).isEqualTo(Release.OWN.highestLevel());
    List<Task> results =
        stage.<ResultPage>call((api, reply) -> api.results(null, null, 0, reply)).tasks();
    assertThat(results)
        .filteredOn(task -> "done".equals(task.job()))
        .map(task -> resultOf(task).output())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, 12).mapToObj("item %d\n"::formatted).toList());
    assertThat(stage.runs(_ -> true)).isEmpty();

    stage.forceLanes(Map.of("batch", Stage.lane(1), "held", Stage.lane(3)));
    stage.world.runForMs(60_000);

    assertThat(stage.jobs(null))
        .extracting(Job::job, Job::state, Job::succeeded, Job::failed)
        .containsExactlyInAnyOrder(
            tuple("done", Job.State.SUCCEEDED, 12L, 0L),
            tuple("failed", Job.State.FAILED, 0L, 2L),
            tuple("first", Job.State.SUCCEEDED, 12L, 0L),
            tuple("each", Job.State.SUCCEEDED, 12L, 0L),
            tuple("last", Job.State.SUCCEEDED, 1L, 0L));
    assertThat(stage.runs(_ -> true)).hasSize(25);
  }
}
