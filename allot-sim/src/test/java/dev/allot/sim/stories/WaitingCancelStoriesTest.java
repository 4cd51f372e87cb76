package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobCancel;
import dev.allot.api.JobChange;
import dev.allot.api.Task;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A cancel that is only for the tasks that wait. */
class WaitingCancelStoriesTest {
  private final Stage stage = PipelineStage.open();

  @Test
  void itSparesEveryTaskThatHasStartedAndLetsFewMoreStart() {
    stage.submit(IntStream.range(0, 4_000).mapToObj(i -> sleep("j", 20 + i % 90).build()).toList());
    stage.world.runForMs(300);
    int before = stage.runs(_ -> true).size();

    assertThat(cancel(null).waiting()).isZero();
    stage.world.runForMs(1_000);
    assertThat(job(stage, "j").succeeded()).isEqualTo(stage.runs(_ -> true).size());
    assertThat(job(stage, "j").succeeded()).isBetween((long) before, before + 64L);
    assertThat(job(stage, "j").unfinished()).isZero();
  }

  @Test
  void itReachesParkedQueuesAndLeavesAHoldAndTheJobAsTheyWere() {
    stage.submit(1, sleep("j", 60_000).build());
    stage.submit(
        IntStream.range(0, 8_000)
            .mapToObj(i -> sleep("j", 1).beginAtMs(3_000_000_000_000L + i).build())
            .toList());
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", "j", true, null), null, reply));

    assertThat(cancel(null).cancelled()).isEqualTo(8_000);
    stage.submit(1, sleep("j", 1).build());
    stage.world.runForMs(1_000);
    assertThat(job(stage, "j")).extracting(Job::running, Job::held).containsExactly(1L, 1L);
  }

  @Test
  void itTakesOnlyTheNamedTasksOfItsOwnJob() {
    String other = stage.submit(1, sleep("other", 1).hold(true).build()).getFirst();
    String running = stage.submit(1, sleep("j", 60_000).build()).getFirst();
    List<String> held = stage.submit(2, sleep("j", 1).hold(true).build());
    stage.world.runForMs(1_000);
    List<String> named = List.of(other, running, held.getFirst());
    cancel(named);

    assertThat(stage.states(named))
        .containsExactly(Task.State.WAITING, Task.State.RUNNING, Task.State.CANCELLED);
    assertThat(job(stage, "j").waiting()).isEqualTo(1);
    Stage.assertFails(() -> cancel(List.of("no id")), ApiError.Code.INVALID);
  }

  @Test
  void aLateCopySparesWhatItsFirstTrySpared() {
    stage.submit(1, sleep("j", 1).hold(true).build());
    String revision = stage.call((api, reply) -> api.jobRevision("a", "j", reply));
    cancel(List.of());

    Stage.assertFails(
        () ->
            stage.<List<Job>>call(
                (api, reply) ->
                    api.cancelJob(new JobCancel("a", "j", true, null), revision, reply)),
        ApiError.Code.OVERTAKEN);
    assertThat(job(stage, "j").waiting()).isEqualTo(1);
  }

  @Test
  void aTaskThatPausesBeforeItsRetryWaitsToo() {
    stage.submit(3, PipelineStage.failing("j").retries(20).build());
    stage.world.runForMs(10_000);

    assertThat(cancel(null).cancelled()).isEqualTo(3);
  }

  private Job cancel(@Nullable List<String> tasks) {
    var cancel = new JobCancel("a", "j", true, tasks);
    return stage.<List<Job>>call((api, reply) -> api.cancelJob(cancel, null, reply)).getFirst();
  }
}
