package dev.allot.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.testkit.Machine;
import dev.allot.view.Member;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    assertThat(IntStream.range(0, 4).filter(shard -> rig.set(shard).seated(id))).hasSize(3);
  }

  @Test
  void aDrainingPeerKeepsItsDataUntilItsSuccessorIsWhole() {
    ReplicationRig rig = ReplicationRig.founded(4, 1);
    rig.addBacklog(0, 20_000);
    Machine leaving = rig.machinesOf(0).getFirst();
    ReplicaManager replicas = rig.host(leaving).replicas();

    rig.views().mark(rig.host(leaving).id(), Member.State.DRAINING);
    rig.world().runForMs(30);
    assertThat(rig.machinesOf(0)).doesNotContain(leaving);
    assertThat(replicas.handedOver()).isFalse();
    assertThat(ReplicationRig.rowsOn(leaving)).isGreaterThan(20_000);

    rig.awaitHealthy(2000);
    assertThat(replicas.handedOver()).isTrue();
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
  @CsvSource({"200, 1700", "3600000, 700"})
  void aSlowOrHungDiskIsSwappedWithoutTheFailureDetector(long syncMs, long withinMs) {
    ReplicationRig rig = ReplicationRig.founded(4, 1);
    Machine hung = rig.machinesOf(0).get(1);

    rig.world().runForMs(ReplicationRig.WARM_UP_MS);
    hung.disk().setSlowMs(syncMs);
    rig.loadForMs(withinMs);

    assertThat(rig.machinesOf(0)).doesNotContain(hung);
    rig.awaitHealthy(1000);
    assertThat(rig.machinesOf(0)).doesNotContain(hung);
  }

  @Test
  void aNewOwnerStopsWorkAtOnceForAHungDiskAndSwapsItWithinFiveSeconds() {
    ReplicationRig rig = ReplicationRig.founded(4, 1);
    Machine hung = rig.machinesOf(0).get(1);

    hung.disk().setSlowMs(3_600_000);
    rig.loadForMs(700);
    assertThat(rig.open(0)).isFalse();

    rig.awaitHealthy(4300);
    assertThat(rig.machinesOf(0)).doesNotContain(hung);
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

  @Test
  void anOwnerThatIsShortOfCpuBearsALaggingDiskLongerButNotForEver() {
    ReplicationRig rig = ReplicationRig.founded(4, 1);
    Machine owner = rig.machinesOf(0).getFirst();
    Machine lagging = rig.machinesOf(0).get(1);
    keepBusy(rig, owner);
    rig.world().runForMs(ReplicationRig.WARM_UP_MS);

    lagging.disk().setSlowMs(200);
    rig.loadForMs(10_000);
    assertThat(rig.machinesOf(0)).contains(lagging);

    rig.loadForMs(50_000);
    assertThat(rig.machinesOf(0)).doesNotContain(lagging);
  }

  private static void keepBusy(ReplicationRig rig, Machine machine) {
    machine.occupyMicros(20_000);
    rig.world().afterMicros(23_000, () -> keepBusy(rig, machine));
  }

  @Test
  void aNewOwnerSwapsASlowDiskWithinFourSeconds() {
    ReplicationRig rig = ReplicationRig.founded(4, 1);
    Machine slow = rig.machinesOf(0).get(1);

    slow.disk().setSlowMs(200);
    rig.loadForMs(4000);

    assertThat(rig.machinesOf(0)).doesNotContain(slow);
  }

  @Test
  void anOwnerThatHasSeenLongHiccupsStillSwapsAHungDiskWithinFiveSeconds() {
    ReplicationRig rig = ReplicationRig.founded(4, 1);
    Machine owner = rig.machinesOf(0).getFirst();
    Machine hung = rig.machinesOf(0).get(1);
    rig.world().runForMs(ReplicationRig.WARM_UP_MS);
    owner.pause();
    rig.world().runForMs(1500);
    owner.resume();

    hung.disk().setSlowMs(3_600_000);
    rig.loadForMs(700);
    assertThat(rig.machinesOf(0)).contains(hung);

    rig.awaitHealthy(4300);
    assertThat(rig.machinesOf(0)).doesNotContain(hung);
  }
}
