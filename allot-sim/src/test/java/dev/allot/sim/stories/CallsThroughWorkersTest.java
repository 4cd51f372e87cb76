package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Peers;
import dev.allot.api.Submission;
import dev.allot.api.TaskBatch;
import dev.allot.replication.ReplicationMessage;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.view.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A worker-only peer has only an excerpt of the view, and skips the epochs that leave it alone. */
class CallsThroughWorkersTest {
  private final Stage stage =
      new Stage(1, Map.of("a", lane(1)), peers(5, 2), peers(2, 2).asWorkerOnly());
  private final SimulatedHost worker = stage.pool.host(5);
  private final SimulatedHost otherWorker = stage.pool.host(6);

  @Test
  void aJobIsAcceptedByAShardThatOpenedInASkippedEpoch() {
    long slowUntilMs = stage.world.nowMs() + 1500;
    stage
        .world
        .network()
        .lose(
            sent -> sent.body() instanceof ReplicationMessage && stage.world.nowMs() < slowUntilMs);
    SimulatedHost owner = stage.replicas(0).getFirst();
    owner.machine().crash();
    stage.pool.start(owner);
    stage.world.runForMs(800);
    stage.pool.start(stage.pool.add(worker.group()));
    stage.world.runForMs(20_000);

    TaskBatch job = TaskBatch.of(List.of(inJob("a", "job").withKey("key")));
    assertThat(stage.<List<Submission>>call(worker, (api, reply) -> api.submit(job, null, reply)))
        .singleElement()
        .matches(answer -> answer.status() == Submission.Status.ACCEPTED);
  }

  @Test
  void theStatusNamesTheDiskThatShardsWaitFor() {
    String lost = restartWithoutADisk();

    assertThat(stage.waitingFor(stage.pool.host(0))).contains(lost, "allot forget");
  }

  @Test
  void aLostDiskIsForgotten() {
    forget(restartWithoutADisk());
    stage.world.runForMs(30_000);

    assertThat(stage.waitingFor(stage.pool.host(0))).isEmpty();
    assertThat(stage.waitingFor(worker)).isEmpty();
  }

  @Test
  void theDiskOfAnotherWorkerThatRunsIsNotForgotten() {
    stage.<List<Peers.Peer>>call((api, reply) -> api.cordon(otherWorker.name(), true, reply));

    assertFails(() -> forget(diskOf(otherWorker)), ApiError.Code.CONFLICT);
  }

  @Test
  void aWorkerThatWaitsToJoinBlamesNoVoter() {
    stage.pool.hosts().forEach(host -> host.machine().crash());
    stage.pool.start(worker);
    stage.world.runForMs(1000);

    assertThat(stage.waitingFor(worker)).isNotEmpty().doesNotContain("vote");
  }

  private String restartWithoutADisk() {
    SimulatedHost lost =
        stage.replicas(0).stream()
            .filter(host -> !host.equals(stage.pool.host(0)))
            .toList()
            .getFirst();
    String disk = diskOf(lost);
    stage.pool.stableHosts().forEach(host -> host.machine().crash());
    stage.pool.stableHosts().stream().filter(host -> !host.equals(lost)).forEach(stage.pool::start);
    stage.world.runForMs(60_000);
    return disk;
  }

  private String diskOf(SimulatedHost host) {
    Member member = stage.view().member(requireNonNull(host.peer()).id());
    return Member.diskName(requireNonNull(member).disk());
  }

  private void forget(String disk) {
    stage.<Boolean>call(worker, (api, reply) -> api.forget(disk, reply));
  }
}
