package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.runsOf;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.JobRerun;
import dev.allot.api.OpenPart;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Waits, holds and reruns that meet in one task. */
class MixedWaitsStoriesTest {

  private static final List<String> FIRST = List.of("first");

  private final Stage stage = PipelineStage.open();

  @Test
  void aTaskMayWaitForOneJobInSeveralWays() {
    stage.send(
        List.of(sleep("first", 3_000).key("first:0").build()),
        new OpenPart("a", "first", "p", null, null));
    stage.submit(1, sleep("handler", 10).afterAny(FIRST).afterFailure(FIRST).build());
    // Each priority is a queue, so the job's followers fill several pages.
    stage.submit(
        IntStream.range(0, 300)
            .mapToObj(
                i ->
                    sleep("second", 10)
                        .priority(i)
                        .position(0L)
                        .after(FIRST)
                        .afterAny(FIRST)
                        .afterEach("first")
                        .build())
            .toList());
    stage.world.runForMs(1_000);
    stage.close("a", "first", "p");
    stage.world.runForMs(1_000);
    assertThat(runsOf(stage, "second")).isEmpty();
    stage.world.runForMs(5_000);

    assertThat(job(stage, "handler").skipped()).isEqualTo(1);
    assertThat(job(stage, "second").succeeded()).isEqualTo(300);
  }

  @Test
  void itemsOfAJobThatIsNamedByIdCountAsTheirReruns() {
    sendFirst();
    String id = String.valueOf(job(stage, "first").id());
    stage.submit(List.of(sleep("second", 10).key("second:0").afterEach(id).build()));
    stage.world.runForMs(2_000);

    rerunWithFollowers("first", 5_000);

    assertThat(job(stage, "second").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sent held", "held", "held after a rerun"})
  void aHeldFollowerIsStillHeldInItsRerun(String how) {
    sendFirst();
    stage.submit(1, sleep("deploy", 10).after(FIRST).hold(how.equals("sent held")).build());
    if (how.equals("held")) {
      hold("deploy", true);
    }
    stage.world.runForMs(2_000);
    rerunWithFollowers("first", 200);
    if (how.equals("held after a rerun")) {
      hold("deploy", true);
    }

    rerunWithFollowers("first.rerun-1", 5_000);

    assertThat(job(stage, "first").state()).isEqualTo(Job.State.SUCCEEDED);
    assertThat(job(stage, "deploy.rerun-2").held()).isEqualTo(1);
    hold("deploy", false);
    stage.world.runForMs(1_000);
    assertThat(job(stage, "deploy").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @Test
  void aFollowerThatWasReleasedIsNotHeldAgain() {
    sendFirst();
    stage.submit(1, sleep("deploy", 10).after(FIRST).hold(true).build());
    hold("deploy", false);
    stage.world.runForMs(2_000);

    rerunWithFollowers("first", 5_000);

    assertThat(job(stage, "deploy").state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @Test
  void twoJobsOfOneNameThatAreNamedByIdMustBothFail() {
    sendFirst();
    stage.submit(1, sleep("first", 10).lane("b").build());
    List<String> ids = stage.jobs("first").stream().map(job -> String.valueOf(job.id())).toList();
    stage.submit(1, sleep("handler", 10).afterFailure(ids).build());
    stage.world.runForMs(3_000);

    assertThat(runsOf(stage, "handler")).isEmpty();
  }

  @Test
  void aFollowerThatWasSentHeldAfterAReleaseIsStillHeldInItsRerun() {
    stage.submit(1, sleep("deploy", 10).build());
    hold("deploy", false);
    sendFirst();
    stage.submit(1, sleep("deploy", 10).after(FIRST).hold(true).build());
    stage.world.runForMs(2_000);

    rerunWithFollowers("first", 5_000);

    assertThat(job(stage, "deploy.rerun-1").held()).isEqualTo(1);
  }

  @Test
  void aRerunHoldsOnlyTheFollowersThatNoReleaseHasReached() {
    sendFirst();
    stage.submit(2, sleep("deploy", 10).after(FIRST).hold(true).build());
    stage.world.runForMs(2_000);
    hold("deploy", false);
    stage.submit(1, sleep("deploy", 10).after(FIRST).hold(true).build());
    stage.world.runForMs(2_000);
    rerunWithFollowers("first", 5_000);

    assertThat(job(stage, "deploy.rerun-1").held()).isEqualTo(1);
    assertThat(job(stage, "deploy.rerun-1").succeeded()).isEqualTo(2);
  }

  /** It fails unless it is given 3 s. */
  private void sendFirst() {
    stage.submit(List.of(sleep("first", 3_000).key("first:0").timeLimitMs(100L).build()));
  }

  private void rerunWithFollowers(String job, long limitMs) {
    stage.rerun(new JobRerun("a", job, null, null, null, null, null, null, limitMs, true));
    stage.world.runForMs(5_000);
  }

  private void hold(String job, boolean held) {
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", job, held, null), null, reply));
  }
}
