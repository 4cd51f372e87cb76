package dev.allot.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.view.Member;
import dev.allot.view.ShardAmendment;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that are damaged, full, slow, hung or leaving. */
class ReplicationUnfitReplicaTest {
  @Test
  void aDamagedOwnerNamesTheDamageAndHeals() {
    ReplicationRig rig = ReplicationRig.founded(3, 1);
    rig.loadForMs(50);
    Machine owner = rig.machinesOf(0).getFirst();

    owner.disk().damageStore();
    rig.onLogs(0, Writer::checkContent);

    assertThat(rig.open(0)).isFalse();
    assertThat(rig.host(owner).replicas().waitingFor().getFirst()).contains("checksum mismatch");
    rig.awaitHealthy(2000);
    assertThat(rig.host(owner).replicas().waitingFor()).isEmpty();
  }

  @Test
  void anIdleReplicaHealsDamageThatItsStoreReports() {
    ReplicationRig rig = ReplicationRig.founded(3, 1);
    rig.addBacklog(0, 1000);
    Machine replica = rig.machinesOf(0).get(1);

    replica.disk().damageStore();
    rig.world().runForMs(1000);

    assertThat(rig.logLines()).anyMatch(line -> line.startsWith("the store is damaged"));
    assertThat(replica.disk().storeDamaged()).isFalse();
    assertThat(ReplicationRig.rowsOn(replica)).isGreaterThan(1000);
  }

  @Test
  void aFullDiskHandsItsDutiesOverAndTakesThemBackOnceItHasRoom() {
    ReplicationRig rig = ReplicationRig.founded(4, 4);
    Machine full = rig.machinesOf(0).getFirst();
    PeerId id = rig.host(full).id();

    full.disk().setFull(true);
    rig.loadForMs(100);
    rig.world().runForMs(30_000);
    rig.awaitHealthy(1000);
    assertThat(IntStream.range(0, 4)).noneMatch(shard -> rig.set(shard).seated(id));
    assertThat(rig.host(full).replicas().waitingFor().getFirst()).contains("no space left");
    assertThat(ReplicationRig.rowsOn(full)).isZero();

    full.disk().setFull(false);
    rig.world().runForMs(3000);
    rig.awaitHealthy(1000);
    assertThat(IntStream.range(0, 4).filter(shard -> rig.set(shard).seated(id))).hasSize(4);
  }

  @Test
  void aDrainingPeerKeepsItsDataUntilItsSuccessorIsWhole() {
    ReplicationRig rig = ReplicationRig.founded(5, 1);
    rig.addBacklog(0, 20_000);
    Machine leaving = rig.machinesOf(0).getFirst();
    Member member = rig.host(leaving).member();

    rig.views().mark(rig.host(leaving).id(), Member.State.DRAINING);
    rig.world().runForMs(30);
    assertThat(rig.machinesOf(0)).doesNotContain(leaving);
    assertThat(rig.set(0).lists(member)).isTrue();
    assertThat(ReplicationRig.rowsOn(leaving)).isGreaterThan(20_000);

    rig.awaitHealthy(2000);
    assertThat(rig.set(0).lists(member)).isFalse();
    assertThat(ReplicationRig.rowsOn(leaving)).isZero();
  }

  @Test
  void aReplicaThatHangsStopsNewWorkThoughItStillAnswers() {
    ReplicationRig rig = ReplicationRig.founded(3, 1);

    rig.machinesOf(0).get(1).disk().setSlowMs(3_600_000);
    for (int round = 0; round < 70; round++) {
      rig.onLogs(0, Writer::read);
      rig.loadForMs(10);
    }

    assertThat(rig.open(0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aHungDiskHoldsNothingUpAndIsSwappedAfterFiveSeconds(int seat) {
    ReplicationRig rig = ReplicationRig.founded(5, 1);
    Machine hung = rig.machinesOf(0).get(seat);
    hung.disk().setSlowMs(3_600_000);

    assertCommitsEachWrite(rig, 4500);
    assertThat(rig.machinesOf(0)).contains(hung);
    rig.loadForMs(700);

    assertThat(rig.machinesOf(0)).hasSize(4).doesNotContain(hung);
    rig.awaitHealthy(1000);
  }

  @Test
  void aSlowDiskHoldsNothingUpAndKeepsItsSeat() {
    ReplicationRig rig = ReplicationRig.founded(5, 1);
    long epoch = rig.views().current().epoch();
    rig.machinesOf(0).get(1).disk().setSlowMs(200);

    assertCommitsEachWrite(rig, 20_000);

    assertThat(rig.views().current().epoch()).isEqualTo(epoch);
  }

  @Test
  void aBusyShardKeepsPaceWithAReplicaThatAdvancesButNotWithASilentOne() {
    ReplicationRig rig = ReplicationRig.founded(4, 1);
    Machine late = rig.machinesOf(0).get(1);
    rig.world().network().setSlowSender(late, 300, 0);
    int before = rig.history(0).committedDepth();

    rig.load(5000, 4000, () -> true);
    rig.world().runForMs(250);
    assertThat(rig.history(0).committedDepth() - before).isBetween(4, 20);

    late.pause();
    rig.world().runForMs(1750);
    assertThat(rig.history(0).committedDepth() - before).isGreaterThan(395);
  }

  @Test
  void aReplicaThatFallsEverFurtherBehindIsSwappedThoughItAdvances() {
    ReplicationRig rig = ReplicationRig.founded(5, 1);
    Machine late = rig.machinesOf(0).get(1);
    for (int delayMs = 100; delayMs < 10_000; delayMs += 100) {
      rig.world().network().setSlowSender(late, delayMs, 0);
      rig.loadForMs(200);
    }

    assertThat(rig.machinesOf(0)).doesNotContain(late);
  }

  @Test
  void aReplicaThatMissedBatchesIsPatchedWhileTheLogGoesOn() {
    ReplicationRig rig = ReplicationRig.founded(4, 1);
    List<Machine> machines = rig.machinesOf(0);
    long term = rig.set(0).term();
    int copies = rig.facts(ShardFact.CopyStarted.class).size();
    Fabric.Split split = rig.world().network().split(machines.subList(1, 2));
    assertCommitsEachWrite(rig, 1000);
    rig.addBacklog(0, 50_000);
    rig.loadForMs(2000);

    split.heal();
    rig.loadForMs(200);
    machines.get(2).crash();

    assertCommitsEachWrite(rig, 1000);
    assertThat(rig.set(0).term()).isEqualTo(term);
    assertThat(rig.facts(ShardFact.CopyStarted.class)).hasSize(copies);
  }

  @Test
  void theLastWholeReplicaKeepsItsShardOpenThoughItIsSidelined() {
    ReplicationRig rig = ReplicationRig.founded(8, 1);
    rig.addBacklog(0, 20_000);
    List<Machine> first = rig.machinesOf(0);
    rig.world()
        .network()
        .lose(
            envelope ->
                ((ReplicationMessage.Parcel) envelope.body())
                    .messages().stream().anyMatch(ShardMessage.FetchHistory.class::isInstance));

    for (Machine slow : first.reversed()) {
      rig.views()
          .propose(new ShardAmendment.Sideline(0, rig.set(0).term(), rig.host(slow).id(), true));
      rig.world().runForMs(1_000);
      assertThat(rig.open(0)).isTrue();
    }

    rig.world().network().heal();
    rig.awaitHealthy(5_000);
    assertThat(rig.machinesOf(0)).doesNotContainAnyElementsOf(first);
  }

  @Test
  void aSecondaryIsReplacedWithoutClosingTheLog() {
    ReplicationRig rig = ReplicationRig.founded(5, 1);
    rig.addBacklog(0, 20_000);
    List<Machine> first = rig.machinesOf(0);
    Writer writer = rig.host(first.getFirst()).writer(0);

    rig.kill(first.getLast());

    assertCommitsEachWrite(rig, 1000);
    assertThat(rig.machinesOf(0)).hasSize(4).doesNotContain(first.getLast());
    assertThat(rig.allWhole()).isTrue();
    assertThat(rig.host(first.getFirst()).writer(0)).isSameAs(writer);
  }

  @Test
  void twoHungDisksOfFourStopNewWorkUntilBothAreSwapped() {
    ReplicationRig rig = ReplicationRig.founded(8, 1);
    List<Machine> hung = rig.machinesOf(0).subList(1, 3);
    hung.forEach(machine -> machine.disk().setSlowMs(3_600_000));
    int committed = rig.history(0).committedDepth();

    rig.loadForMs(700);
    assertThat(rig.open(0)).isFalse();
    assertThat(rig.history(0).committedDepth()).isEqualTo(committed);

    rig.awaitHealthy(5000);
    assertThat(rig.machinesOf(0)).doesNotContainAnyElementsOf(hung);
  }

  @Test
  void nobodyIsSwappedWhenEveryPeerHiccups() {
    ReplicationRig rig = ReplicationRig.founded(5, 8);
    long epoch = rig.views().current().epoch();
    rig.load(20_000, 8, () -> true);

    for (int hiccup = 0; hiccup < 60; hiccup++) {
      Machine machine = rig.world().machines().get(rig.random().nextInt(5));
      machine.pause();
      rig.world().runForMs(rig.random().nextInt(1200));
      machine.resume();
      rig.world().runForMs(100);
    }

    assertThat(rig.views().current().epoch()).isEqualTo(epoch);
  }

  private static void assertCommitsEachWrite(ReplicationRig rig, long forMs) {
    for (long ms = 0; ms < forMs; ms += 20) {
      int before = rig.history(0).committedDepth();
      assertThat(rig.open(0)).isTrue();
      rig.onLogs(0, writer -> writer.writeAtRandom(8, () -> {}));
      rig.world().runForMs(20);
      assertThat(rig.history(0).committedDepth()).isGreaterThan(before);
    }
  }
}
