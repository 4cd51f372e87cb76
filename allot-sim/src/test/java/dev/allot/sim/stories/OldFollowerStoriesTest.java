package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.api.JobRerun;
import dev.allot.api.Json;
import dev.allot.api.RerunProgress;
import dev.allot.api.Task;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The disks are those of {@link OldJobStoriesTest}, on which `report` waits for `train`. */
class OldFollowerStoriesTest {
  @Test
  @ExpectedToFail("backup-5: the import does not note which jobs followed an old one")
  void theRerunOfAnOldJobKnowsAllItsFollowers() throws IOException {
    Stage stage;
    Path file = Path.of("src/test/resources/jobs-of-format-4.json.gz");
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      stage =
          new Stage(peers(3, 4), List.of(Json.builder().build().readValue(in, DiskImage[].class)));
    }

    stage.<List<Job>>call((api, reply) -> api.cancelJob("paused", "train", reply));
    stage.world.runForMs(5_000);

    Set<Task.State> cancelled = Set.of(Task.State.CANCELLED);
    RerunProgress rerun =
        stage.rerun(new JobRerun("paused", "train", cancelled, null, null, null).withFollowers());

    assertThat(rerun.leftOut()).isNull();
  }
}
