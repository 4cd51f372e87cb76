package dev.allot.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A patch that is late is not read twice, and one that is lost soon comes again. */
class ReplicationPatchRequestTest {
  private static final long REPAIRED_WITHIN_MS = 250;

  @Test
  void aSourceThatIsSecondsBehindReadsEachPatchOnce() {
    ReplicationRig rig = ReplicationRig.founded(3, 64);
    List<Long> answered = new ArrayList<>();
    onSent(
        rig,
        ShardMessage.Patch.class,
        (source, patch) -> {
          if (!patch.undoRecords().isEmpty()) {
            answered.add(patch.request());
            source.occupyMicros(100_000);
          }
        });

    restartOnAnOldDisk(rig);
    rig.awaitHealthy(30_000);

    assertThat(answered).hasSizeGreaterThanOrEqualTo(64).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1000, 3500})
  void aLostRequestIsRepeatedSoonAfterTheLinkIsBack(long cutMs) {
    assertRepairedAfterCut(ShardMessage.FetchPatch.class, cutMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1000, 3500})
  void aLostAnswerIsSentAgainSoonAfterTheLinkIsBack(long cutMs) {
    assertRepairedAfterCut(ShardMessage.Patch.class, cutMs);
  }

  /** The patch may have been read before later batches, and would take the copy back. */
  @Test
  void aReplicaThatAwaitsAPatchTakesNoBatch() {
    ReplicationRig rig = ReplicationRig.founded(4, 1);
    RigHost owner = rig.host(rig.machinesOf(0).getFirst());
    RigHost behind = rig.host(rig.machinesOf(0).getLast());
    List<ShardMessage> late = new ArrayList<>();
    onSent(rig, ShardMessage.Append.class, (_, append) -> late.add(append));
    onSent(rig, ShardMessage.CatchUp.class, (_, order) -> late.addFirst(order));
    rig.world().network().split(List.of(behind.machine()));
    rig.loadForMs(10);
    deliver(rig, behind, owner, List.of(new ShardMessage.Missing(0, rig.set(0).term())));
    int rows = ReplicationRig.rowsOn(behind.machine());

    deliver(rig, owner, behind, late);

    assertThat(late.getFirst()).isInstanceOf(ShardMessage.CatchUp.class);
    assertThat(ReplicationRig.rowsOn(behind.machine())).isEqualTo(rows);
  }

  /** Copies of the folders may go on as a second pool, which counts the same terms. */
  @Test
  void aReplicaTakesBatchesOnlyFromItsTermsOwner() {
    ReplicationRig rig = ReplicationRig.founded(4, 1);
    RigHost owner = rig.host(rig.machinesOf(0).getFirst());
    RigHost other = rig.host(rig.machinesOf(0).get(1));
    RigHost behind = rig.host(rig.machinesOf(0).getLast());
    List<ShardMessage> batches = new ArrayList<>();
    onSent(rig, ShardMessage.Append.class, (_, append) -> batches.add(append));
    rig.world().network().split(List.of(behind.machine()));
    rig.loadForMs(10);
    int rows = ReplicationRig.rowsOn(behind.machine());

    deliver(rig, other, behind, batches);
    assertThat(ReplicationRig.rowsOn(behind.machine())).isEqualTo(rows);

    deliver(rig, owner, behind, batches);
    assertThat(ReplicationRig.rowsOn(behind.machine())).isGreaterThan(rows);
  }

  private static void deliver(
      ReplicationRig rig, RigHost from, RigHost to, List<ShardMessage> messages) {
    to.run(() -> to.replicas().receive(from.id(), new ReplicationMessage.Parcel(messages)));
    rig.world().runForMs(20);
  }

  private static void assertRepairedAfterCut(Class<? extends ShardMessage> lost, long cutMs) {
    ReplicationRig rig = ReplicationRig.founded(3, 1);
    long term = rig.set(0).term();
    List<Fabric.Split> cuts = new ArrayList<>();
    onSent(
        rig,
        lost,
        (sender, _) -> {
          if (cuts.isEmpty()) {
            cuts.add(rig.world().network().split(List.of(sender)));
          }
        });
    restartOnAnOldDisk(rig);
    assertThat(rig.world().runUntil(() -> !cuts.isEmpty(), 1000)).isTrue();

    rig.world().runForMs(cutMs);
    assertThat(rig.openedTerm(0)).isEqualTo(term);
    cuts.getFirst().heal();
    rig.world().runForMs(REPAIRED_WITHIN_MS);

    assertThat(rig.openedTerm(0)).isGreaterThan(term);
  }

  private static void restartOnAnOldDisk(ReplicationRig rig) {
    rig.loadForMs(20);
    Machine behind = rig.machinesOf(0).get(1);
    Disk.Snapshot old = behind.disk().snapshot();
    rig.loadForMs(20);
    behind.crash();
    behind.disk().restore(old);
    rig.start(behind);
  }

  private static <M> void onSent(ReplicationRig rig, Class<M> type, BiConsumer<Machine, M> action) {
    rig.world()
        .watch(
            new Observer() {
              @Override
              public void sent(Machine from, Address to, Envelope envelope) {
                ((ReplicationMessage.Parcel) envelope.body())
                    .messages().stream()
                        .filter(type::isInstance)
                        .forEach(message -> action.accept(from, type.cast(message)));
              }
            });
  }
}
