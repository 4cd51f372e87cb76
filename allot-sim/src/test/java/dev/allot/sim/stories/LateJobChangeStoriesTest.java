package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.cancel;
import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.lane.Precondition;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A peer stalls in a call about a job. Its caller repeats that elsewhere, and goes on. */
class LateJobChangeStoriesTest {
  private static final JobChange HOLD = new JobChange("a", "j", true, null);
  private static final JobChange RELEASE = new JobChange("a", "j", false, null);

  private final Stage stage = PipelineStage.open();
  private SimulatedHost stalled;
  private boolean hungUp;

  @BeforeEach
  void sendAJobThatWaits() {
    stage.submit(20, sleep("j", 1_000).needs(List.of("absent")).build());
    List<SimulatedHost> owners =
        stage.view().poolConfig().lanes().leavesWithin("a").getFirst().shards().stream()
            .map(shard -> stage.replicas(shard).getFirst())
            .toList();
    stalled =
        stage.pool.hosts().stream()
            .skip(1)
            .filter(host -> !owners.contains(host))
            .findFirst()
            .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(
      classes = {Request.FindJobs.class, Request.SetControl.class, Request.ApplyControl.class})
  void aReleaseThatNamesItsRevisionUndoesNoLaterHold(Class<?> step) {
    cancel(stage, "j");
    stage.rerun("a", "j");
    long revision = revision();
    stallAt(step, (api, reply) -> api.changeJob(RELEASE, revision, reply));

    change(RELEASE);
    change(HOLD);
    long held = revision();
    wake();

    assertThat(job(stage, "j.rerun-1").held()).isEqualTo(20);
    assertThat(revision()).isEqualTo(held);
  }

  @Test
  void norDoesOneWhoseCallerHasHungUp() {
    stallAt(
        Request.FindJobs.class,
        (api, reply) -> api.onlyIf(callerWaits()).changeJob(RELEASE, null, reply));

    change(RELEASE);
    change(HOLD);
    wake();

    assertThat(job(stage, "j").held()).isEqualTo(20);
  }

  @Test
  void aCancelWhoseCallerHasHungUpSparesALaterRerun() {
    assertThat(leftOfARerunAfterALateCancel(callerWaits())).isEqualTo(20);
  }

  @Test
  @ExpectedToFail("a cancel names no revision")
  void soDoesOneWhosePeerNeverLearnsOfThat() {
    assertThat(leftOfARerunAfterALateCancel(Precondition.NONE)).isEqualTo(20);
  }

  private long leftOfARerunAfterALateCancel(Precondition condition) {
    stallAt(
        Request.CancelJob.class, (api, reply) -> api.onlyIf(condition).cancelJob("a", "j", reply));
    cancel(stage, "j");
    stage.rerun("a", "j");
    wake();
    return job(stage, "j.rerun-1").waiting();
  }

  private Precondition callerWaits() {
    return _ -> {
      if (hungUp) {
        throw new ApiException(ApiError.Code.UNAVAILABLE, "the caller has hung up");
      }
    };
  }

  /** Cuts the peer off as it sends that request, which it repeats when it is back. */
  private void stallAt(Class<?> step, BiConsumer<PoolApi, Reply<List<Job>>> call) {
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (!hungUp
                && from.equals(stalled.machine())
                && envelope.body() instanceof CallMessage.Call message
                && step.isInstance(message.request())) {
              hungUp = true;
              stage.world.network().split(List.of(from));
            }
          }
        });
    stalled.call(call, Reply.of(_ -> {}, _ -> {}));
    assertThat(stage.world.runUntil(() -> hungUp, 1_000)).isTrue();
  }

  private void wake() {
    stage.world.network().heal();
    stage.world.runForMs(25_000);
  }

  private long revision() {
    return stage.<Long>call((api, reply) -> api.jobRevision("a", "j", reply));
  }

  private void change(JobChange change) {
    long revision = revision();
    stage.<List<Job>>call((api, reply) -> api.changeJob(change, revision, reply));
  }
}
