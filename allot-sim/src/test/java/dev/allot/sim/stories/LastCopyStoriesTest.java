package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Task;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Disk;
import dev.allot.view.Member;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard has one old copy left, whose peer goes down after the operator's dry run. */
class LastCopyStoriesTest {
  private final Stage stage = new Stage(4, Map.of("a", lane(1)), peers(12, 1));
  private final int shard =
      IntStream.range(0, 4)
          .filter(each -> !stage.replicas(each).contains(stage.pool.host(0)))
          .findFirst()
          .orElseThrow();
  private final List<String> ids = stage.submit(40, sleep("a", 1));
  private final SimulatedHost holder = stage.replicas(shard).getLast();

  @BeforeEach
  void loseAllButAnOldCopy() {
    assertThat(ids).anyMatch(id -> id.startsWith(shard + "-"));
    stage.world.runForMs(5_000);
    Disk.Snapshot copy = holder.machine().disk().snapshot();
    stage.replicas(shard).getFirst().machine().crash();
    stage.pool.start(stage.replicas(shard).getFirst());
    stage.world.runForMs(5_000);
    Disasters.wipe(stage, stage.replicas(shard), () -> holder.machine().disk().restore(copy));
    assertThat(dryRun()).contains("stored after write");
  }

  @Test
  void theRecoveryIsRefusedUntilThatPeerIsBack() {
    assertRefusedUntilTheHolderIsBack();
  }

  private void assertRefusedUntilTheHolderIsBack() {
    holder.machine().crash();
    stage.world.runForMs(30_000);

    assertFails(() -> Disasters.force(stage, shard), ApiError.Code.CONFLICT);

    recoverWithTheHolder();
  }

  @Test
  void alsoIfItsDiskHasANewIdThatNoSeatBears() {
    holder.machine().crash();
    stage.world.runForMs(30_000);
    holder.machine().disk().damageStateFiles();
    stage.pool.start(holder);
    stage.world.runForMs(20_000);
    assertThat(dryRun()).contains("stored after write");

    assertRefusedUntilTheHolderIsBack();
  }

  @Test
  void oneThatWasConfirmedDoesNotStartTheShardEmpty() {
    // It then has no seat, so its silence begins no new term.
    holder.machine().crash();
    stage.world.runForMs(30_000);
    stage.pool.start(holder);
    stage.world.runForMs(20_000);
    assertThat(stage.replicas(shard)).doesNotContain(holder);
    holder.machine().powerOff();
    Disasters.force(stage, shard);
    stage.world.runForMs(30_000);

    recoverWithTheHolder();
  }

  @Test
  void theShardStartsEmptyOnceThatDiskIsForgotten() {
    long disk = requireNonNull(stage.view().member(requireNonNull(holder.peer()).id())).disk();
    holder.machine().crash();
    stage.world.runForMs(30_000);
    assertThat(dryRun()).contains(Member.diskName(disk), "allot forget", "starts it empty");

    stage.<Boolean>call((api, reply) -> api.forget(Member.diskName(disk), reply));
    Disasters.force(stage, shard);
    stage.world.runForMs(20_000);

    assertThat(stage.view().shards().set(shard).whole()).isTrue();
  }

  private void recoverWithTheHolder() {
    stage.pool.start(holder);
    stage.world.runForMs(20_000);
    Disasters.force(stage, shard);
    stage.world.runForMs(10_000);
    assertThat(ids)
        .filteredOn(id -> id.startsWith(shard + "-"))
        .map(id -> stage.task(id).state())
        .containsOnly(Task.State.SUCCEEDED);
  }

  private String dryRun() {
    return stage.call((api, reply) -> api.forceRecovery(shard, false, reply));
  }
}
