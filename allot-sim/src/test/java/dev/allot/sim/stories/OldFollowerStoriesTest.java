package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.api.JobRerun;
import dev.allot.api.RerunProgress;
import dev.allot.api.Task;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The disks are those of {@link OldJobStoriesTest}, on which `report` waits for `train`. */
class OldFollowerStoriesTest {
  @Test
  void theRerunOfAnOldJobKnowsAllItsFollowers() throws IOException {
    Stage stage = new Stage(peers(3, 4), DiskImage.read("jobs-of-format-4"));

    stage.<List<Job>>call((api, reply) -> api.cancelJob("paused", "train", reply));
    stage.world.runForMs(5_000);

    Set<Task.State> cancelled = Set.of(Task.State.CANCELLED);
    RerunProgress rerun =
        stage.rerun(new JobRerun("paused", "train", cancelled, null, null, null).withFollowers());

    assertThat(rerun.leftOut()).isNull();
  }
}
