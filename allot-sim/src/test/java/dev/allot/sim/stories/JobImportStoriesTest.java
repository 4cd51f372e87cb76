package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.job;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobRerun;
import dev.allot.api.RerunProgress;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Room;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The disks are those of a simulated pool of 0.6.0 with two shards. */
class JobImportStoriesTest {
  /** `compile` passed its time limit. `link`, in lane b, and `ship` were cancelled behind it. */
  @Test
  void aRerunBringsAlongTheFollowersThatTheOldReleaseCancelled() throws IOException {
    Stage stage = open(Room.AMPLE);

    RerunProgress rerun =
        stage.rerun(new JobRerun("a", "compile", null, null, null, null, null, null, 9_000L, true));
    stage.world.runForMs(5_000);

    assertThat(rerun.leftOut()).isNull();
    assertThat(job(stage, "ship").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @Test
  void aJobWithAFailureOnEachSideOfTheUpgradeIsMendedByItsRerun() throws IOException {
    Stage stage = open(Room.AMPLE);
    TaskRequest added = TaskRequest.builder("a").job("compile").sleepMs(5_000L).build();
    String later = stage.submit(List.of(added.withKey("later"))).getFirst();
    stage.<Task>call((api, reply) -> api.cancel(later, reply));
    stage.world.runForMs(1_000);
    Set<Task.State> both = Set.of(Task.State.FAILED, Task.State.CANCELLED);

    RerunProgress rerun =
        stage.rerun(new JobRerun("a", "compile", both, null, null, null, null, null, 9_000L, null));
    stage.world.runForMs(10_000);

    assertThat(rerun.tasks()).isEqualTo(2);
    assertThat(job(stage, "compile").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  /** Its lane took four of seven identical tasks that had no keys. */
  @Test
  void aJobLacksEachOfItsRefusedTwins() throws IOException {
    Stage stage = open(Room.AMPLE);
    stage.forceLanes(Map.of("narrow", Stage.lane(1)));
    TaskRequest twin = TaskRequest.builder("narrow").job("twins").sleepMs(1L).build();

    stage.submit(2, twin);
    stage.world.runForMs(100_000);
    assertThat(job(stage, "twins").state()).isEqualTo(Job.State.INCOMPLETE);

    stage.submit(1, twin);
    stage.world.runForMs(10_000);
    assertThat(job(stage, "twins").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  /** The lane has 520 jobs that have ended, and then `last`, which waits. */
  @Test
  void onFullDisksOnlyTheJobsThatAreAskedForAreImportedBeyondAPage() throws IOException {
    Stage stage = open(Room.RESERVE);

    assertThat(stage.<List<Job>>call((api, reply) -> api.cancelJob("many", "last", reply)))
        .map(Job::cancelled)
        .containsExactly(1L);
    assertThat(job(stage, "j99").state()).isEqualTo(Job.State.SUCCEEDED);
    assertThatThrownBy(() -> stage.jobs(null)).isInstanceOf(ApiException.class);

    stage.world.machines().forEach(machine -> machine.disk().setRoom(Room.AMPLE));
    stage.world.runForMs(5_000);
    assertThat(stage.jobs(null)).hasSize(525);
    assertThat(job(stage, "last").state()).isEqualTo(Job.State.FAILED);
  }

  private static Stage open(Room room) throws IOException {
    return new Stage(Stage.peers(3, 4), DiskImage.read("more-jobs-of-format-4"), room);
  }
}
