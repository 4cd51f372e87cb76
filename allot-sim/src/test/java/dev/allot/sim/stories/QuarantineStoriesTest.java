package dev.allot.sim.stories;

import static com.google.common.base.Preconditions.checkState;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.submit.MadeUpKeys;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.Petition;
import dev.allot.peer.Peer;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.shard.ShardFacts;
import dev.allot.shard.model.NewTask;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.spec.TaskSpec;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.Revision;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An internal error stops one shard or the calls in progress, and no peer. */
class QuarantineStoriesTest {
  private static final String FIRST_JOURNAL_ROW_OF_SHARD_0 = "00004a0000000000000000";
  private static final String FIRST_RESULTS_OF_SHARD_0 = "0000520000000000000001";

  private final Stage stage = new Stage(4, Map.of("a", lane(1)), peers(3, 4));

  @Test
  void aShardThatCannotBeLoadedIsNamedAndRetriedEverMoreSeldomWhileTheRestServe() {
    stage.submit(tasks(0, "before"));
    List<RuntimeException> errors = restartWithUnreadable(FIRST_JOURNAL_ROW_OF_SHARD_0);
    stage.world.runForMs(100_000);

    assertThat(errors).hasSizeBetween(5, 10);
    assertThat(stage.call(PoolApi::status).waitingFor())
        .singleElement()
        .asString()
        .startsWith("Shard 0 is quarantined");
    assertOtherShardsServe();
  }

  @Test
  void anUnreadableResultStopsNoPeerWhenTheFeedIsRead() {
    stage.submit(tasks(0, "before"));
    stage.world.runForMs(2_000);
    List<RuntimeException> errors = restartWithUnreadable(FIRST_RESULTS_OF_SHARD_0);
    stage.world.runForMs(20_000);

    ResultPage page = stage.call((api, reply) -> api.results(null, null, 0, reply));

    assertThat(page.unreachableShards()).containsExactly(0);
    assertThat(errors).isNotEmpty();
    assertOtherShardsServe();
  }

  private List<RuntimeException> restartWithUnreadable(String row) {
    stage.world.machines().forEach(Machine::crash);
    List<RuntimeException> errors = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public boolean expects(RuntimeException defect) {
            return defect instanceof UncheckedIOException && errors.add(defect);
          }
        });
    for (Machine machine : stage.world.machines()) {
      DiskImage image = DiskImage.of(machine);
      assertThat(image.rows().put(row, new byte[] {1})).isNotNull();
      image.writeTo(machine, stage.world);
    }

    stage.pool.hosts().forEach(stage.pool::start);
    return errors;
  }

  private void assertOtherShardsServe() {
    for (int shard = 1; shard < 4; shard++) {
      List<String> ids = stage.submit(tasks(shard, "after"));
      stage.world.runForMs(2_000);
      assertThat(ids).allMatch(id -> stage.task(id).state() == Task.State.SUCCEEDED);
    }
  }

  @Test
  void anErrorThatWasOnlyInMemoryCostsAPauseAndNoTask() {
    List<String> ids = stage.submit(tasks(0, "k"));
    stage.world.watch(new OneError(true));

    stage.world.runForMs(30_000);

    assertThat(ids).allMatch(id -> stage.task(id).state() == Task.State.SUCCEEDED);
    assertThat(stage.runs(_ -> true)).hasSameSizeAs(ids);
    assertThat(stage.call(PoolApi::status).waitingFor()).isEmpty();
  }

  @Test
  void anErrorThatNoStoryPlantedFailsTheSimulation() {
    stage.submit(tasks(0, "k"));
    stage.world.watch(new OneError(false));

    assertThatThrownBy(() -> stage.world.runForMs(30_000))
        .hasStackTraceContaining("a planted error");
  }

  @Test
  void aChangeThatMakesNoViewIsDroppedAndStopsNoVoter() {
    List<RuntimeException> errors = expectErrors();
    var noRoot = Revision.ofLanes(new LaneTree.Change(List.of(), List.of(0, 1)));
    var harmful =
        new Petition.Amend(
            new ConfigAmendment.Revised(stage.view().poolConfig().revision(), 1, noRoot));
    for (SimulatedHost host : stage.pool.hosts()) {
      Peer peer = requireNonNull(host.peer());
      var petitions =
          new MembershipMessage.Petitions(
              stage.view().pool(),
              stage.view().ancestry(),
              stage.view().epoch(),
              host.machine().address(),
              0,
              List.of(harmful));
      host.machine().run(() -> peer.receive(new Envelope(peer.id(), peer.id(), petitions)));
    }

    stage.forceLanes(Map.of("a", lane(2)));

    assertThat(errors).isNotEmpty();
    assertOtherShardsServe();
  }

  @Test
  void aRequestThatBreaksEveryGatewayStopsNoPeerAndNoTask() {
    List<String> running = stage.submit(12, Stage.sleep("a", 30_000));
    List<RuntimeException> errors = expectErrors();
    stage.world.watch(
        new Observer() {
          @Override
          public void fact(Machine machine, PeerId peer, Record fact) {
            checkState(!(fact instanceof MadeUpKeys.KeyMadeUp), "a planted error");
          }
        });
    // The first fails in its own call, and the second after a timer.
    for (int keyed : List.of(0, 600)) {
      List<TaskRequest> harmful =
          new ArrayList<>(Collections.nCopies(keyed, Stage.sleep("a", 1).withKey("k")));
      harmful.add(Stage.sleep("a", 1));
      for (SimulatedHost host : stage.pool.hosts()) {
        assertThat(stage.<List<Submission>>call(host, (api, reply) -> api.submit(harmful, reply)))
            .allMatch(answer -> answer.status() == Submission.Status.UNKNOWN)
            .allMatch(answer -> requireNonNull(answer.error()).message().contains("internal"));
      }
    }

    assertThat(errors).hasSize(6);
    stage.world.runForMs(31_000);
    assertThat(running).map(id -> stage.task(id).attempts()).containsOnly(1);
    assertOtherShardsServe();
  }

  @Test
  void aCallThatMakesNoSenseStopsNoOwner() {
    List<RuntimeException> errors = expectErrors();
    var keyless =
        new Request.Submit(
            List.of(
                new NewTask(
                    1,
                    1,
                    TaskSpec.of(Stage.sleep("a", 1)),
                    0,
                    0,
                    List.of(),
                    true,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null)));

    for (int shard = 0; shard < 4; shard++) {
      var call = new CallMessage.Call(shard - 4, stage.view().epoch(), shard, keyless);
      for (SimulatedHost host : stage.pool.hosts()) {
        Peer peer = requireNonNull(host.peer());
        host.machine().run(() -> peer.receive(new Envelope(peer.id(), peer.id(), call)));
      }
    }

    assertOtherShardsServe();
    assertThat(errors).hasSize(4);
  }

  private List<RuntimeException> expectErrors() {
    List<RuntimeException> errors = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public boolean expects(RuntimeException defect) {
            return errors.add(defect);
          }
        });
    return errors;
  }

  private List<TaskRequest> tasks(int shard, String prefix) {
    Lane lane = requireNonNull(stage.view().poolConfig().lanes().leaf("a"));
    return IntStream.range(0, 120)
        .mapToObj(i -> prefix + i)
        .filter(key -> lane.shardOf(key) == shard)
        .map(key -> TaskRequest.sleep("a", key, 100))
        .toList();
  }

  /** Throws from inside the next commit of a shard. */
  private static final class OneError implements Observer {
    private final boolean expected;
    private boolean thrown;

    OneError(boolean expected) {
      this.expected = expected;
    }

    @Override
    public void fact(Machine machine, PeerId peer, Record fact) {
      if (fact instanceof ShardFacts.Committed && !thrown) {
        thrown = true;
        throw new IllegalStateException("a planted error");
      }
    }

    @Override
    public boolean expects(RuntimeException defect) {
      return expected;
    }
  }
}
