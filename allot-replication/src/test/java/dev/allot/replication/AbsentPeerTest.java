package dev.allot.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.replication.ReplicationMessage.Parcel;
import dev.allot.replication.state.RowBytes;
import dev.allot.replication.storage.StoreKeys;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import dev.allot.view.ShardOverview;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A peer that is away keeps its copies, and is patched when it returns. */
class AbsentPeerTest implements Observer {
  private static final int BACKLOG = 3000;
  private static final long GRACE_MS = ReplicaSet.GRACE_PERIOD.toMillis();

  private long historyBytes;
  private boolean patchSent;

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    for (ShardMessage message : ((Parcel) envelope.body()).messages()) {
      if (message instanceof ShardMessage.History piece) {
        historyBytes += RowBytes.of(piece.unpacked());
      }
      patchSent |= message instanceof ShardMessage.Patch page && page.undoRecords().size() > 50;
    }
  }

  @ParameterizedTest
  @CsvSource({"4,0", "5,0", "6,0", "7,0", "9,0", "4,3", "5,3", "6,3", "7,3", "8,3", "9,3"})
  void noHistoryIsCopiedAndEverySeatIsAsBefore(int peers, int zones) {
    ReplicationRig rig = poolWithHistory(peers, zones, 6);
    List<Set<Long>> before = disksOfEachSet(rig);
    Machine away = rig.machinesOf(0).getFirst();

    rig.kill(away);
    rig.loadForMs(400);
    rig.views().remove(rig.host(away).id());
    rig.world().runForMs(60_000);
    assertThat(rig.set(0).steady()).isTrue();
    assertThat(new ShardOverview(rig.views().current()).absences())
        .singleElement()
        .asString()
        .contains("is away", "allot forget " + Member.diskName(rig.host(away).member().disk()));
    rig.start(away);

    rig.awaitHealthy(1000);
    assertThat(historyBytes).isZero();
    assertThat(disksOfEachSet(rig)).isEqualTo(before);
  }

  @Test
  void theShardStaysOpenAtItsReturnAndHasKeptEveryUndoRecord() {
    ReplicationRig rig = poolWithHistory(5, 0, 1);
    Machine away = rig.machinesOf(0).getLast();
    long openedIn = rig.history(0).openedTerm();

    rig.kill(away);
    rig.loadForMs(3000);
    rig.world().runForMs(GRACE_MS - 10_000);
    rig.start(away);

    rig.awaitHealthy(1000);
    assertThat(historyBytes).isZero();
    assertThat(rig.history(0).openedTerm()).isEqualTo(openedIn);
  }

  @Test
  void aZoneKeepsItsCopiesToo() {
    ReplicationRig rig = poolWithHistory(9, 3, 6);
    List<Machine> zone =
        rig.world().machines().stream().filter(each -> rig.zoneOf(each).equals("zone0")).toList();

    zone.forEach(rig::kill);
    for (Machine machine : zone) {
      rig.loadForMs(200);
      rig.start(machine);
    }

    rig.awaitHealthy(1000);
    assertThat(historyBytes).isZero();
  }

  @Test
  void onePeerThatNeverReturnsIsReplacedInTimeWhoeverOwnsTheShard() {
    ReplicationRig rig = poolWithHistory(6, 3, 1);
    rig.kill(rig.machinesOf(0).getLast());
    rig.world().runForMs(GRACE_MS / 2);
    Machine owner = rig.machinesOf(0).getFirst();
    rig.kill(owner);
    rig.start(owner);
    rig.world().runForMs(GRACE_MS / 2 - 1000);
    assertThat(historyBytes).isZero();

    rig.awaitHealthy(3000);

    assertThat(holdersOfHistory(rig)).isEqualTo(5);
  }

  @Test
  void theWaitEndsOnceItsUndoRecordsReachTheirBound() {
    ReplicationRig rig = poolWithHistory(5, 0, 1);
    byte[] large = new byte[1 << 20];
    rig.kill(rig.machinesOf(0).getLast());
    rig.world().runForMs(200);

    int megabytes = 0;
    for (; megabytes < 300 && rig.set(0).inGrace(); megabytes++) {
      rig.onLogs(0, writer -> writer.writeBacklog(BACKLOG, 1, large));
      rig.world().runForMs(50);
    }

    assertThat(megabytes).isBetween(256, 260);
    rig.awaitHealthy(3000);
  }

  @Test
  void aFlappingPeerDoesNotGrowTheViewWithoutEnd() {
    ReplicationRig rig = poolWithHistory(6, 3, 1);
    List<Machine> first = rig.machinesOf(0);
    rig.kill(first.getLast());

    for (int flaps = 0; flaps < 50; flaps++) {
      rig.world().runForMs(100);
      assertThat(rig.set(0).earlier()).hasSizeLessThan(36);
      rig.kill(first.get(1));
      rig.start(first.get(1));
    }

    rig.awaitHealthy(1000);
  }

  @Test
  @ExpectedToFail("a stand-in copies history only after the grace period or that failure")
  void aSecondFailureLeavesHistoryOnThreeRunningDisks() {
    ReplicationRig rig = poolWithHistory(6, 0, 1);
    List<Machine> first = rig.machinesOf(0);
    rig.kill(first.get(3));
    rig.loadForMs(200);
    rig.world().runForMs(60_000);

    rig.kill(first.get(0));

    assertThat(holdersOfHistory(rig)).isGreaterThanOrEqualTo(3);
  }

  @Test
  void aSecondFailureStartsTheCopy() {
    ReplicationRig rig = poolWithHistory(6, 0, 1);
    List<Machine> first = rig.machinesOf(0);
    rig.kill(first.get(3));
    rig.loadForMs(200);
    assertThat(holdersOfHistory(rig)).isEqualTo(3);

    rig.kill(first.get(0));

    rig.awaitHealthy(1000);
    assertThat(holdersOfHistory(rig)).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldOrEmptyDiskCatchesUpBeforeTheSetIsWhole(boolean empty) {
    ReplicationRig rig = new ReplicationRig(1, 5, 1, Bug.NONE, 0, 7);
    rig.awaitHealthy(1000);
    Machine away = rig.machinesOf(0).getLast();
    Disk.Snapshot old = away.disk().snapshot();
    rig.addBacklog(0, BACKLOG);
    rig.loadForMs(2000);
    rig.kill(away);
    rig.loadForMs(200);

    if (empty) {
      rig.wipe(away);
    } else {
      away.disk().restore(old);
    }
    rig.start(away);

    assertThat(rig.world().runUntil(rig::allWhole, 1000)).isTrue();
    assertThat(rig.machinesOf(0)).hasSize(4).allMatch(AbsentPeerTest::holdsHistory);
  }

  @Test
  void aPeerWhoseShardsQueueForTheirPatchesIsNotSidelined() {
    ReplicationRig rig = poolWithHistory(4, 0, 16);
    Machine away = rig.machinesOf(0).getLast();
    rig.kill(away);
    rig.loadForMs(400);
    rig.world().network().setExtraDelayMicros(400_000);

    rig.start(away);

    assertThat(rig.world().runUntil(rig::allWhole, 5500)).isFalse();
    rig.world().runUntil(() -> !rig.views().current().shards().sidelined().isEmpty(), 20_000);
    assertThat(rig.views().current().shards().sidelined()).isEmpty();
    assertThat(rig.allWhole()).isTrue();
    assertThat(historyBytes).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void aPeerThatIsSidelinedAsSlowKeepsItsCopies(int peers) {
    ReplicationRig rig = poolWithHistory(peers, 0, 6);
    List<Set<Long>> before = disksOfEachSet(rig);
    Machine slow = rig.machinesOf(0).getLast();

    slow.disk().setSlowMs(20_000);
    rig.loadForMs(50);
    rig.world().runForMs(6000);
    rig.loadForMs(100);
    assertThat(rig.machinesOf(0)).doesNotContain(slow);
    assertThat(new ShardOverview(rig.views().current()).absences()).isEmpty();
    slow.disk().setSlowMs(0);
    rig.world().runForMs(90_000);

    rig.awaitHealthy(1000);
    assertThat(historyBytes).isZero();
    assertThat(disksOfEachSet(rig)).isEqualTo(before);
  }

  @Test
  void aPeerWhoseDiskHangsForGoodIsReplacedInTime() {
    ReplicationRig rig = poolWithHistory(5, 0, 1);
    Machine hung = rig.machinesOf(0).getLast();
    hung.disk().setSlowMs(3_600_000);

    for (long ms = 0; ms < GRACE_MS + 20_000; ms += 5000) {
      rig.loadForMs(10);
      rig.world().runForMs(5000);
    }

    assertThat(rig.allWhole()).isTrue();
    assertThat(rig.machinesOf(0)).hasSize(4).doesNotContain(hung);
    assertThat(rig.machinesOf(0)).allMatch(AbsentPeerTest::holdsHistory);
  }

  @Test
  void aLongPatchEndsWhileTheOwnerWritesOn() {
    ReplicationRig rig = poolWithHistory(4, 0, 1);
    Machine away = rig.machinesOf(0).getLast();
    rig.kill(away);
    rig.loadForMs(3000);

    rig.start(away);
    rig.loadForMs(500);

    assertThat(rig.allWhole()).isTrue();
    assertThat(rig.machinesOf(0)).contains(away);
    rig.awaitHealthy(1000);
    assertThat(rowsOfFirstShard(away)).isEqualTo(rowsOfFirstShard(rig.machinesOf(0).getFirst()));
  }

  @Test
  void aRowThatChangesWhileAPatchIsReadArrivesAsItIsThen() {
    ReplicationRig rig = poolWithHistory(4, 0, 1);
    Machine away = rig.machinesOf(0).getLast();
    rig.kill(away);
    rig.loadForMs(100);

    rig.start(away);
    rig.load(100, 20, () -> !patchSent);

    rig.awaitHealthy(1000);
    assertThat(rowsOfFirstShard(away)).isEqualTo(rowsOfFirstShard(rig.machinesOf(0).getFirst()));
  }

  @Test
  void aFullDiskMakesRoomWhileOtherShardsWait() {
    ReplicationRig rig = poolWithHistory(9, 0, 2);
    Machine full = rig.machinesOf(0).getLast();
    rig.kill(rig.machinesOf(1).getLast());
    rig.loadForMs(200);
    assertThat(rig.set(1).lists(rig.host(full).member())).isFalse();

    full.disk().setFull(true);
    rig.loadForMs(100);
    rig.world().runForMs(30_000);

    assertThat(rig.set(1).steady()).isTrue();
    assertThat(ReplicationRig.rowsOn(full)).isZero();
  }

  private ReplicationRig poolWithHistory(int peers, int zones, int shards) {
    ReplicationRig rig = new ReplicationRig(1, peers, shards, Bug.NONE, zones, 7);
    rig.awaitHealthy(1000);
    IntStream.range(0, shards).forEach(shard -> rig.addBacklog(shard, shard == 0 ? BACKLOG : 1));
    rig.world().watch(this);
    return rig;
  }

  private static List<Set<Long>> disksOfEachSet(ReplicationRig rig) {
    return rig.views().current().shards().sets().stream()
        .map(set -> set.seats().stream().map(Seat::disk).collect(Collectors.toSet()))
        .toList();
  }

  private static long holdersOfHistory(ReplicationRig rig) {
    return rig.world().machines().stream()
        .filter(machine -> machine.running() && holdsHistory(machine))
        .count();
  }

  private static List<String> rowsOfFirstShard(Machine machine) {
    HexFormat hex = HexFormat.of();
    return machine.disk().scan(new byte[2], new StoreKeys(0).endOfRows()).stream()
        .map(row -> hex.formatHex(row.key()) + "=" + hex.formatHex(row.value()))
        .toList();
  }

  private static boolean holdsHistory(Machine machine) {
    return ReplicationRig.rowsOn(machine) >= BACKLOG;
  }
}
