package dev.allot.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.Reply;
import dev.allot.api.Sender;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.Mutation;
import dev.allot.replication.ReplicationMessage.Parcel;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.AuditStamp;
import dev.allot.view.Member;
import dev.allot.view.ShardTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hard cases, one at a time. The rig checks every opened log against all that was committed. */
class ReplicationStoriesTest {
  @Test
  void anIdleShardSendsAndWritesNothingAndOtherPeersOpenNoStore() {
    ReplicationRig rig = ReplicationRig.founded(5, 1);
    rig.loadForMs(50);
    rig.world().runForMs(200);
    List<Object> activity = new ArrayList<>();
    rig.world()
        .watch(
            new Observer() {
              @Override
              public void sent(Machine from, Address to, Envelope envelope) {
                activity.add(envelope);
              }

              @Override
              public void durable(Machine machine, List<Mutation> write) {
                activity.add(write);
              }
            });

    rig.world().runForMs(30_000);

    assertThat(activity).isEmpty();
    assertThat(storesOf(rig)).containsExactlyInAnyOrderElementsOf(rig.machinesOf(0));
  }

  @Test
  void aPeerSyncsOnceATurnForAllItsShards() {
    ReplicationRig rig = ReplicationRig.founded(3, 63);
    Machine owner = rig.machinesOf(0).getFirst();
    RigHost host = rig.host(owner);
    long syncs = owner.disk().syncs();
    BitSet committed = new BitSet();

    host.run(
        () -> {
          for (int shard = 0; shard < 63; shard++) {
            int written = shard;
            Writer writer = host.writer(shard);
            if (writer != null) {
              writer.writeAtRandom(8, () -> committed.set(written));
            }
          }
        });
    rig.world().runForMs(20);

    assertThat(committed.cardinality()).isEqualTo(21);
    assertThat(owner.disk().syncs()).isEqualTo(syncs + 1);
  }

  @Test
  void aShardReopensLongBeforeItsHistoryIsCopied() {
    ReplicationRig rig = ReplicationRig.founded(5, 1);
    rig.addBacklog(0, 100_000);
    long term = rig.set(0).term();

    rig.kill(rig.machinesOf(0).getFirst());

    assertThat(rig.world().runUntil(() -> rig.history(0).openedTerm() > term, 25)).isTrue();
    rig.loadForMs(100);
    assertThat(rig.set(0).whole()).isFalse();
    rig.awaitHealthy(5000);
  }

  /** An owner lacks history only if all three seats have changed hands during a copy. */
  @Test
  void anOwnerFetchesItsOwnHistoryFirstEvenAfterALatePiece() {
    ReplicationRig rig = ReplicationRig.founded(3, 6);
    rig.addBacklog(0, 200_000);
    IntStream.range(1, 6).forEach(shard -> rig.addBacklog(shard, 40_000));
    List<Machine> first = List.copyOf(rig.world().machines());
    first.forEach(_ -> rig.start(rig.world().addMachine()));
    first.forEach(machine -> rig.views().mark(rig.host(machine).id(), Member.State.SUSPECT));
    rig.world().runForMs(100);
    Machine owner = rig.machinesOf(0).getFirst();
    assertThat(rig.open(0)).isFalse();

    first.forEach(Machine::pause);
    rig.world().runForMs(300);
    first.forEach(Machine::resume);
    List<ShardMessage> forOthers = new ArrayList<>();
    rig.world()
        .watch(
            new Observer() {
              @Override
              public void sent(Machine from, Address to, Envelope envelope) {
                if (from.equals(owner) && envelope.body() instanceof Parcel parcel) {
                  parcel.messages().stream()
                      .filter(message -> message instanceof ShardMessage.FetchHistory)
                      .filter(message -> !rig.machinesOf(message.shard()).getFirst().equals(owner))
                      .forEach(forOthers::add);
                }
              }
            });

    assertThat(rig.world().runUntil(() -> rig.open(0), 10_000)).isTrue();
    assertThat(forOthers).hasSizeLessThan(3);
  }

  @Test
  void writesSurviveTheLossOfBothWholeReplicasDuringACopy() {
    ReplicationRig rig = ReplicationRig.founded(8, 1);
    rig.addBacklog(0, 500_000);
    List<Machine> first = rig.machinesOf(0);
    first.subList(2, 4).forEach(rig::kill);
    int before = rig.history(0).committedDepth();
    rig.loadForMs(80);
    assertThat(rig.history(0).committedDepth()).isGreaterThan(before + 20);
    assertThat(rig.set(0).whole()).isFalse();

    first.subList(0, 2).forEach(rig::kill);
    rig.world().runForMs(3000);
    assertThat(rig.set(0).waiting()).contains("not all its history", first.get(2).toString());

    rig.start(first.get(2));
    rig.awaitHealthy(5000);
  }

  /** With two lost disks, only the former owner's copy is whole. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theLastWholeCopyUndoesItsOwnAbandonedBatches(int lostDisks) {
    ReplicationRig rig = ReplicationRig.founded(6, 1);
    rig.addBacklog(0, 50_000);
    rig.loadForMs(500);
    List<Machine> first = rig.machinesOf(0);
    List<Machine> cutOff = first.subList(0, 2);
    Fabric.Split split = rig.world().network().split(cutOff);
    rig.loadForMs(200);
    int before = rig.history(0).committedDepth();
    cutOff.forEach(machine -> rig.views().mark(rig.host(machine).id(), Member.State.SUSPECT));
    rig.loadForMs(80);
    assertThat(rig.history(0).committedDepth()).isGreaterThan(before + 20);
    assertThat(rig.set(0).whole()).isFalse();

    for (Machine lost : first.subList(3 - lostDisks, 3)) {
      rig.kill(lost);
      rig.wipe(lost);
      rig.start(lost);
    }
    split.heal();
    rig.views().mark(rig.host(first.getFirst()).id(), Member.State.UP);

    rig.awaitHealthy(10_000);
  }

  @Test
  void theLastWholeCopyStaysUsableIfItsSourceDiesInTheMiddleOfAPatch() {
    ReplicationRig rig = ReplicationRig.founded(5, 1);
    rig.loadForMs(50);
    List<Machine> first = rig.machinesOf(0);
    Fabric.Split split = rig.world().network().split(first.subList(0, 1));
    rig.loadForMs(1);
    IntStream.range(0, 100)
        .forEach(_ -> rig.onLogs(0, writer -> writer.writeAtRandom(20_000, () -> {})));
    rig.kill(first.get(2));
    rig.world().runForMs(10);
    split.heal();

    rig.world().watch(killOnSecondPage(rig, first.get(1), first.get(0)));
    rig.world().runUntil(() -> !first.getFirst().running(), 1000);

    assertThat(first.getFirst().running()).isFalse();
    rig.awaitHealthy(5000);
  }

  @Test
  void aPatchTooLargeToHoldIsWrittenInParts() {
    ReplicationRig rig = ReplicationRig.founded(3, 1);
    rig.loadForMs(50);
    Machine behind = rig.machinesOf(0).get(1);
    Disk.Snapshot old = behind.disk().snapshot();
    rig.addBacklog(0, 200_000);
    int copies = rig.facts(ShardFact.CopyStarted.class).size();
    List<Machine> others = List.of(rig.machinesOf(0).get(0), rig.machinesOf(0).get(2));

    behind.crash();
    behind.disk().restore(old);
    rig.start(behind);
    rig.awaitHealthy(5000);
    assertThat(rig.facts(ShardFact.CopyStarted.class)).hasSize(copies);

    for (Machine other : others) {
      other.crash();
      rig.wipe(other);
      rig.start(other);
    }
    rig.awaitHealthy(10_000);
  }

  @Test
  void aRestartedPeerIsPatchedAndNotCopiedAgain() {
    ReplicationRig rig = ReplicationRig.founded(3, 3);
    rig.loadForMs(100);
    int copies = rig.facts(ShardFact.CopyStarted.class).size();
    Machine victim = rig.machinesOf(0).getFirst();

    victim.crash();
    rig.world().runForMs(10);
    assertThat(IntStream.range(0, 3).filter(rig::open)).isEmpty();
    rig.start(victim);

    rig.awaitHealthy(1000);
    assertThat(rig.facts(ShardFact.CopyStarted.class)).hasSize(copies);
  }

  @Test
  void aWholePoolComesBackWithOneDiskOldAndAnotherEmpty() {
    ReplicationRig rig = ReplicationRig.founded(3, 3);
    List<Machine> machines = rig.machinesOf(0);
    rig.loadForMs(50);
    Disk.Snapshot old = machines.get(0).disk().snapshot();
    rig.loadForMs(2000);
    machines.forEach(Machine::powerOff);
    machines.get(0).disk().restore(old);
    rig.wipe(machines.get(1));

    machines.forEach(rig::start);

    rig.awaitHealthy(5000);
  }

  @Test
  void restartedDisksWaitForTheLastUntilAnOperatorSaysOtherwise() {
    ReplicationRig rig = ReplicationRig.founded(4, 1);
    rig.loadForMs(50);
    rig.world().runForMs(20);
    List<Machine> machines = rig.machinesOf(0);
    machines.forEach(rig::kill);
    machines.subList(0, 3).forEach(rig::start);

    assertThat(rig.becomesHealthy(60_000)).isFalse();
    RigHost any = rig.host(machines.getFirst());
    assertThat(any.replicas().waitingFor())
        .singleElement()
        .asString()
        .contains("Shard 0 waits", machines.get(3).toString());
    assertThat(force(any, false)).contains("Forcing it loses any task");
    assertThat(rig.becomesHealthy(5000)).isFalse();

    force(any, true);
    rig.awaitHealthy(5000);
  }

  @Test
  void anOwnerAloneVouchesForItsTerm() {
    ReplicationRig rig = ReplicationRig.founded(7, 1);
    rig.addBacklog(0, 1000);
    rig.loadForMs(50);

    rig.machinesOf(0).subList(1, 4).forEach(rig::kill);

    rig.awaitHealthy(2000);
  }

  @Test
  void oneSecondaryOfFourDoesNotVouchForItsTerm() {
    cutOffAllButALaggingSecondary(Bug.NONE);
    assertThatThrownBy(() -> cutOffAllButALaggingSecondary(Bug.ONE_WITNESS))
        .hasStackTraceContaining("lost committed batches");
  }

  private static void cutOffAllButALaggingSecondary(Bug bug) {
    ReplicationRig rig = new ReplicationRig(1, 7, 1, bug);
    rig.awaitHealthy(1000);
    List<Machine> first = rig.machinesOf(0);
    Fabric.Split lag = rig.world().network().split(first.subList(1, 2));
    rig.loadForMs(50);
    List<Machine> cutOff = List.of(first.get(0), first.get(2), first.get(3));
    Fabric.Split split = rig.world().network().split(cutOff);
    lag.heal();
    cutOff.forEach(machine -> rig.views().mark(rig.host(machine).id(), Member.State.SUSPECT));

    assertThat(rig.becomesHealthy(5000)).isFalse();
    split.heal();
    rig.awaitHealthy(2000);
  }

  @Test
  void aShardWhoseDisksAreAllWipedIsNeverRestartedEmptyUnasked() {
    ReplicationRig rig = ReplicationRig.founded(3, 1);
    rig.loadForMs(50);
    for (Machine machine : rig.machinesOf(0)) {
      machine.crash();
      rig.wipe(machine);
      rig.start(machine);
    }
    assertThat(rig.becomesHealthy(60_000)).isFalse();

    rig.history(0).forgive();
    assertThat(force(rig.host(rig.machinesOf(0).get(1)), true)).contains("starts it empty");
    rig.awaitHealthy(5000);
  }

  @Test
  void disksThatAnOldViewDoesNotListOfferTheirNewerCopies() {
    ReplicationRig rig = ReplicationRig.founded(6, 1);
    ShardTable old = rig.views().current().shards();
    rig.machinesOf(0)
        .forEach(first -> rig.views().mark(rig.host(first).id(), Member.State.DRAINING));
    rig.awaitHealthy(1000);
    rig.loadForMs(50);
    rig.world().machines().forEach(Machine::powerOff);

    rig.views().rollBackTo(old);
    rig.world().machines().forEach(rig::start);

    rig.awaitHealthy(5000);
  }

  @Test
  void aStoreIsKnownByItsContentWhenItsFolderHasLostItsId() {
    ReplicationRig rig = ReplicationRig.founded(3, 1);
    rig.loadForMs(50);
    rig.world().machines().forEach(Machine::powerOff);

    rig.world().machines().forEach(rig::loseDiskId);
    rig.world().machines().forEach(rig::start);

    rig.awaitHealthy(5000);
  }

  @Test
  void undoRecordsStayBounded() {
    ReplicationRig rig = ReplicationRig.founded(3, 1);
    rig.loadForMs(6000);

    for (Machine machine : rig.machinesOf(0)) {
      assertThat(machine.disk().scan(new byte[] {0, 0, -1}, new byte[] {0, 1}))
          .hasSizeBetween(256, 1400);
    }
  }

  private static Observer killOnSecondPage(ReplicationRig rig, Machine asker, Machine source) {
    Set<Long> pages = new HashSet<>();
    return new Observer() {
      @Override
      public void sent(Machine from, Address to, Envelope envelope) {
        for (ShardMessage message : ((ReplicationMessage.Parcel) envelope.body()).messages()) {
          if (from.equals(asker) && message instanceof ShardMessage.FetchPatch fetch) {
            pages.add(fetch.from());
          }
        }
        if (pages.size() == 2 && source.running()) {
          rig.kill(source);
        }
      }
    };
  }

  private static String force(RigHost host, boolean confirmed) {
    List<String> answers = new ArrayList<>();
    Reply<String> reply = Reply.of(answers::add, error -> answers.add(error.toString()));
    host.run(
        () ->
            host.replicas()
                .forceRecovery(0, confirmed, new AuditStamp(Sender.OPERATOR, 0, 0), reply));
    return answers.getFirst();
  }

  private static List<Machine> storesOf(ReplicationRig rig) {
    return rig.world().machines().stream().filter(machine -> machine.disk().hasStore()).toList();
  }
}
