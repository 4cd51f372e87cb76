package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Peers;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.Task;
import dev.allot.env.Envelope;
import dev.allot.gateway.PoolApi;
import dev.allot.peer.Peer;
import dev.allot.replication.ReplicationMessage;
import dev.allot.replication.ShardMessage;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An operator puts back the copies of data folders, or replaces them with empty ones. */
class ReplacedDiskStoriesTest {
  @ParameterizedTest
  @CsvSource({"3, 30", "3, 0", "64, 30"})
  void aPeerThatARestoreLeftOutIsTurnedAwayUntilItIsEmptied(int size, int changesUndone) {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(size, 1));
    List<SimulatedHost> restored = List.copyOf(stage.pool.hosts());
    restored.forEach(host -> host.machine().crash());
    List<Disk.Snapshot> backup =
        restored.stream().map(host -> host.machine().disk().snapshot()).toList();
    start(stage, restored);
    SimulatedHost late = stage.pool.add(peers(1, 1));
    start(stage, List.of(late));
    IntStream.range(0, changesUndone)
        .forEach(change -> stage.forceLanes(Map.of("a", lane(2 + change))));
    stage.pool.hosts().forEach(host -> host.machine().crash());
    IntStream.range(0, size).forEach(i -> restored.get(i).machine().disk().restore(backup.get(i)));
    start(stage, restored);
    stage.forceLanes(Map.of("b", lane(1)));
    List<String> ids = stage.submit(20, sleep("b", 1));

    start(stage, List.of(late));

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.waitingFor(late)).contains("left out of the restore");
    assertThat(stage.view().members()).hasSize(size);
    restored.forEach(host -> host.machine().crash());
    start(stage, restored);
    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
    late.machine().crash();
    late.machine().disk().wipe();
    start(stage, List.of(late));
    assertThat(late.ready()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 9, 20})
  void soAreSeveralThatOutnumberTheRestoredPeers(int leftOut) {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 1));
    List<SimulatedHost> late = restoreWithout(stage, leftOut);
    List<String> ids = stage.submit(20, sleep("a", 1));

    start(stage, late);
    stage.world.runForMs(300_000);

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.view().members()).hasSize(3);
    assertThat(late).noneMatch(SimulatedHost::ready);
    assertThat(late).allMatch(host -> stage.waitingFor(host).contains("left out of the restore"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoIfTheCopiesWereOfRunningPeersOrOneIsMissing(boolean oneMissing) {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 1));
    List<SimulatedHost> restored = List.copyOf(stage.pool.hosts());
    List<Disk.Snapshot> backup =
        restored.stream().map(host -> host.machine().disk().snapshot()).toList();
    List<SimulatedHost> late =
        IntStream.range(0, 9).mapToObj(_ -> stage.pool.add(peers(1, 1))).toList();
    start(stage, late);
    if (oneMissing) {
      stage.pool.hosts().forEach(host -> host.machine().crash());
      start(stage, stage.pool.hosts());
    }
    stage.pool.hosts().forEach(host -> host.machine().crash());
    IntStream.range(0, 3).forEach(i -> restored.get(i).machine().disk().restore(backup.get(i)));
    if (oneMissing) {
      restored.getLast().machine().disk().wipe();
    }
    start(stage, restored);
    stage.<String>call((api, reply) -> api.forceRecovery(null, true, reply));
    stage.world.runForMs(20_000);

    start(stage, late);

    assertThat(restored).allMatch(SimulatedHost::ready);
    assertThat(late).noneMatch(SimulatedHost::ready);
  }

  @Test
  void andStayOutWhileTheRestoredPoolIsStopped() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 1));
    List<SimulatedHost> restored = List.copyOf(stage.pool.hosts());
    List<SimulatedHost> late = restoreWithout(stage, 9);
    start(stage, late);

    restored.forEach(host -> host.machine().crash());
    stage.world.runForMs(200_000);

    assertThat(late).noneMatch(SimulatedHost::ready);
  }

  @Test
  void andThoseNeverShutOutTheRestoredPool() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 1));
    List<SimulatedHost> restored = List.copyOf(stage.pool.hosts());
    List<SimulatedHost> late = restoreWithout(stage, 9);
    List<String> ids = stage.submit(20, sleep("a", 1));
    restored.forEach(host -> host.machine().crash());

    start(stage, late);
    restored.forEach(host -> stage.pool.start(host, late));
    stage.world.runForMs(20_000);

    assertThat(restored).allMatch(SimulatedHost::ready);
    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void foldersThatARefoundedRestoreLeftOutNeitherOverruleNorBlockIt() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(4, 1));
    List<SimulatedHost> restored = List.copyOf(stage.pool.hosts());
    List<String> ids = stage.submit(20, sleep("a", 1));
    stage.world.runForMs(5_000);
    restored.forEach(host -> host.machine().crash());
    List<Disk.Snapshot> backup =
        restored.stream().map(host -> host.machine().disk().snapshot()).toList();
    start(stage, restored);
    List<SimulatedHost> late =
        IntStream.range(0, 12).mapToObj(_ -> stage.pool.add(peers(1, 1))).toList();
    start(stage, late);
    stage.forceLanes(Map.of("undone", lane(1)));
    stage.pool.hosts().forEach(host -> host.machine().crash());
    IntStream.range(0, 4).forEach(i -> restored.get(i).machine().disk().restore(backup.get(i)));

    restored.forEach(host -> host.editFolder(state -> state.refounded("restore")));
    start(stage, late);
    start(stage, restored);

    assertThat(stage.call(PoolApi::lanes).lanes()).containsOnlyKeys("a");
    assertThat(stage.view().members()).hasSize(4);
    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void copiesThatWerePutBackWithNoRefoundDoNotGoOnAsASecondPool() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 1));
    List<SimulatedHost> restored = List.copyOf(stage.pool.hosts());
    restored.forEach(host -> host.machine().crash());
    List<Disk.Snapshot> backup =
        restored.stream().map(host -> host.machine().disk().snapshot()).toList();
    start(stage, restored);
    start(stage, IntStream.range(0, 9).mapToObj(_ -> stage.pool.add(peers(1, 1))).toList());
    stage.pool.hosts().forEach(host -> host.machine().crash());
    IntStream.range(0, 3).forEach(i -> restored.get(i).machine().disk().copyBack(backup.get(i)));

    start(stage, restored);

    assertThat(restored).noneMatch(SimulatedHost::ready);
    assertThat(restored).allMatch(host -> stage.waitingFor(host).contains("allot folder refound"));
  }

  /** Takes a backup, adds peers, and restores the backup. The added peers are left stopped. */
  private static List<SimulatedHost> restoreWithout(Stage stage, int added) {
    List<SimulatedHost> restored = List.copyOf(stage.pool.hosts());
    restored.forEach(host -> host.machine().crash());
    List<Disk.Snapshot> backup =
        restored.stream().map(host -> host.machine().disk().snapshot()).toList();
    start(stage, restored);
    List<SimulatedHost> late =
        IntStream.range(0, added).mapToObj(_ -> stage.pool.add(peers(1, 1))).toList();
    start(stage, late);
    stage.pool.hosts().forEach(host -> host.machine().crash());
    IntStream.range(0, 3).forEach(i -> restored.get(i).machine().disk().restore(backup.get(i)));
    start(stage, restored);
    return late;
  }

  /** Its epoch is a million higher, and passes over that of the restored pool's first view. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneWhoseHistoryHadAForcedRecovery(boolean onlyItsStore) {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 1));
    List<SimulatedHost> restored = List.copyOf(stage.pool.hosts());
    restored.forEach(host -> host.machine().crash());
    List<Disk.Snapshot> backup =
        restored.stream().map(host -> host.machine().disk().snapshot()).toList();
    restored.subList(1, 3).forEach(host -> host.machine().disk().wipe());
    start(stage, restored);
    stage.<String>call((api, reply) -> api.forceRecovery(null, true, reply));
    SimulatedHost late = stage.pool.add(peers(1, 1));
    start(stage, List.of(late));
    stage.pool.hosts().forEach(host -> host.machine().crash());
    IntStream.range(0, 3).forEach(i -> restored.get(i).machine().disk().restore(backup.get(i)));
    start(stage, restored);
    List<String> ids = stage.submit(20, sleep("a", 1));

    if (onlyItsStore) {
      late.machine().disk().damageStateFiles();
    }
    start(stage, List.of(late));

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.waitingFor(late)).contains("left out of");
  }

  @Test
  void aPeerThatARestoreLeftOutHasNoSayInARecovery() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 1));
    List<SimulatedHost> restored = List.copyOf(stage.pool.hosts());
    restored.forEach(host -> host.machine().crash());
    List<Disk.Snapshot> backup =
        restored.stream().map(host -> host.machine().disk().snapshot()).toList();
    start(stage, restored);
    IntStream.range(0, 30).forEach(change -> stage.forceLanes(Map.of("a", lane(2 + change))));
    restored.forEach(host -> host.machine().crash());
    Disk.Snapshot leftOut = restored.getLast().machine().disk().snapshot();
    IntStream.range(0, 3).forEach(i -> restored.get(i).machine().disk().restore(backup.get(i)));
    start(stage, restored);
    restored.forEach(host -> host.machine().crash());
    restored.getLast().machine().disk().restore(leftOut);
    start(stage, restored);

    stage.<String>call((api, reply) -> api.forceRecovery(null, true, reply));
    stage.world.runForMs(20_000);

    assertThat(restored).map(SimulatedHost::ready).containsExactly(true, true, false);
  }

  @Test
  void aVoterOfAnEarlierPoolAtTheSameAddressesIsNotAdmitted() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(4, 1));
    IntStream.range(0, 30).forEach(change -> stage.forceLanes(Map.of("a", lane(2 + change))));
    stage.pool.hosts().forEach(host -> host.machine().crash());
    List<SimulatedHost> founders = stage.pool.hosts().subList(0, 3);
    founders.forEach(host -> host.machine().disk().wipe());
    start(stage, founders);
    Lanes lanes = new Lanes(Map.of("b", lane(1)));
    stage.<Peers>call((api, reply) -> api.found(lanes, "0".repeat(64), 2, reply));

    start(stage, List.of(stage.pool.host(3)));

    assertThat(stage.view().members()).hasSize(3);
  }

  @Test
  void aFolderThatARestoreLeftOutDoesNotOverruleItByStartingFirst() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(4, 1));
    List<SimulatedHost> restored = List.copyOf(stage.pool.hosts());
    restored.forEach(host -> host.machine().crash());
    List<Disk.Snapshot> backup =
        restored.stream().map(host -> host.machine().disk().snapshot()).toList();
    start(stage, restored);
    SimulatedHost late = stage.pool.add(peers(1, 1));
    start(stage, List.of(late));
    stage.forceLanes(Map.of("undone", lane(1)));
    stage.pool.hosts().forEach(host -> host.machine().crash());
    IntStream.range(0, 4).forEach(i -> restored.get(i).machine().disk().copyBack(backup.get(i)));

    start(stage, List.of(late));
    start(stage, restored);
    assertThat(stage.pool.hosts()).noneMatch(SimulatedHost::ready);
    restored.forEach(host -> host.editFolder(state -> state.refounded("restore")));
    start(stage, restored);

    assertThat(stage.call(PoolApi::lanes).lanes()).containsOnlyKeys("a");
  }

  /** Its membership would have had it turned away, and its store has the higher terms. */
  @Test
  void aStoreThatARestoreLeftOutReplacesNothing() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 1));
    List<SimulatedHost> restored = List.copyOf(stage.pool.hosts());
    restored.forEach(host -> host.machine().crash());
    List<Disk.Snapshot> backup =
        restored.stream().map(host -> host.machine().disk().snapshot()).toList();
    start(stage, restored);
    IntStream.range(0, 30).forEach(change -> stage.forceLanes(Map.of("a", lane(2 + change))));
    SimulatedHost late = stage.pool.add(peers(1, 1));
    start(stage, List.of(late));
    stage.pool.hosts().forEach(host -> host.machine().crash());
    IntStream.range(0, 3).forEach(i -> restored.get(i).machine().disk().restore(backup.get(i)));
    start(stage, restored);
    List<String> ids = stage.submit(20, sleep("a", 1));

    late.machine().disk().damageStateFiles();
    start(stage, List.of(late));
    restored.forEach(host -> host.machine().crash());
    start(stage, restored);

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.waitingFor(late)).contains("left out of a restore");
  }

  @Test
  void disksCanBeEmptiedInTurnAsSoonAsEachPeerHasCaughtUp() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 50));
    List<String> ids = stage.submit(5_000, sleep("a", 1));
    stage.world.runForMs(5_000);

    for (SimulatedHost host : stage.pool.hosts()) {
      host.machine().crash();
      host.machine().disk().wipe();
      stage.pool.start(host);
      assertThat(stage.world.runUntil(requireNonNull(host.peer())::caughtUp, 30_000)).isTrue();
    }
    stage.world.runForMs(5_000);

    assertThat(stage.states(ids.subList(0, 100))).containsOnly(Task.State.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void soCanMachinesBeReplacedByOthersAtNewAddresses(int size) {
    replaceEveryMachine(size, 6_000, size);
    replaceEveryMachine(size, 6_000, 1);
  }

  @Test
  void evenIfEachComesRightAfterAPowerCut() {
    replaceEveryMachine(3, 2_000, 1);
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 2000", "4, 0", "4, 2000"})
  void aNewcomerCountsOnNoVoterThatItHasNotHeard(int size, long gapMs) {
    replaceEveryMachine(size, gapMs, size);
  }

  /** It asks at once, while the machine before may still be a voter. */
  private static void stopWithLeave(Stage stage, SimulatedHost host, SimulatedHost asked) {
    StopRequest request = StopRequest.of(host.name());
    stage.<Stops>call(
        asked, (api, reply) -> api.planStops(StopRequest.Action.STOP, request, reply));
    for (int tenths = 0; host.machine().running(); tenths++) {
      assertThat(tenths).isLessThan(600);
      for (Peers.Peer gone : stage.call(asked, PoolApi::peers).gone()) {
        stage.<Boolean>call(asked, (api, reply) -> api.forget(gone.disk(), reply));
      }
      stage.world.runForMs(100);
    }
  }

  /** The first machines lose their power, and the others are stopped as the manual says. */
  private static void replaceEveryMachine(int size, long gapMs, int powerCuts) {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(size, 50));
    List<String> ids = stage.submit(100, sleep("a", 1));
    stage.world.runForMs(5_000);
    List<SimulatedHost> running = new ArrayList<>(stage.pool.hosts());

    for (int replaced = 0; replaced < size; replaced++) {
      SimulatedHost old = running.removeFirst();
      if (replaced >= powerCuts) {
        stopWithLeave(stage, old, running.getFirst());
      }
      stage.pool.retire(old);
      stage.world.runForMs(gapMs);
      SimulatedHost next = stage.pool.add(peers(1, 50));
      stage.pool.start(next, List.copyOf(running));
      running.add(next);
      assertThat(stage.world.runUntil(requireNonNull(next.peer())::caughtUp, 60_000)).isTrue();
    }

    Task first = stage.call(running.getFirst(), (api, reply) -> api.task(ids.getFirst(), 0, reply));
    assertThat(first.state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aShardOpensThoughOnePeerIsRestoredFromBeforeItsFolderWasEmptied() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(5, 1));
    SimulatedHost restored = stage.replicas(0).getLast();
    restored.machine().crash();
    Disk.Snapshot backup = restored.machine().disk().snapshot();
    restored.machine().disk().wipe();
    start(stage, List.of(restored));
    List<String> ids = stage.submit(20, sleep("a", 1));
    assertThat(stage.replicas(0)).contains(restored);

    stage.pool.hosts().forEach(host -> host.machine().powerOff());
    restored.machine().disk().restore(backup);
    start(stage, stage.pool.hosts());

    assertThat(stage.waitingFor(restored)).doesNotContain("waits for the disks at");
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aPoolThatWasStoppedPeerByPeerSparesTwoDisks() {
    stopInTurnAndLoseTwoDisks(0);
  }

  @Test
  @ExpectedToFail("N47: a peer that dies keeps no seat, so the eight seats fall to four")
  void evenIfOnePeerDiedAsThatBegan() {
    stopInTurnAndLoseTwoDisks(1);
  }

  private static void stopInTurnAndLoseTwoDisks(int dead) {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(14, 1));
    List<SimulatedHost> hosts = List.copyOf(stage.pool.hosts());
    hosts.subList(0, dead).forEach(host -> host.machine().powerOff());
    for (SimulatedHost host : hosts.subList(dead, 14)) {
      host.shutDown(3_000);
      stage.world.runForMs(2_000);
    }
    stage.world.runForMs(3_000);
    hosts.subList(12, 14).forEach(host -> host.machine().disk().wipe());

    start(stage, hosts);
    stage.world.runForMs(40_000);

    assertThat(hosts).allMatch(SimulatedHost::ready);
  }

  /** What keeps a peer from copying, or hides that it has to. */
  enum Hitch {
    ANOTHER_PEER_STALLS,
    ITS_FOLDER_IS_OLD
  }

  @ParameterizedTest
  @EnumSource
  void aPeerIsNotCaughtUpUntilItHasTheHistory(Hitch hitch) {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 1));
    SimulatedHost host = stage.pool.host(2);
    Disk.Snapshot old = host.machine().disk().snapshot();
    stage.submit(20, sleep("a", 1));
    stage.world.runForMs(1_300_000);
    stage.world.network().lose(ReplacedDiskStoriesTest::carriesHistory);
    host.machine().crash();
    if (hitch == Hitch.ITS_FOLDER_IS_OLD) {
      host.machine().disk().restore(old);
    } else {
      host.machine().disk().wipe();
    }
    start(stage, List.of(host));
    if (hitch == Hitch.ANOTHER_PEER_STALLS) {
      stage.pool.host(1).machine().pause();
    }
    Peer peer = requireNonNull(host.peer());

    assertThat(stage.world.runUntil(peer::caughtUp, 4_000)).isFalse();
    stage.pool.host(1).machine().resume();
    assertThat(stage.world.runUntil(peer::caughtUp, 10_000)).isFalse();
    assertThat(stage.call(host, PoolApi::status).ready()).isFalse();
    stage.world.network().heal();
    assertThat(stage.world.runUntil(peer::caughtUp, 10_000)).isTrue();
  }

  /** Were it excused like the others, the next disk would be emptied, and then the last. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norWhileTheShardWaitsForAnotherDisk(boolean onlyItsStore) {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(9, 1));
    stage.submit(20, sleep("a", 1));
    List<SimulatedHost> set = stage.replicas(0);
    SimulatedHost emptied = set.get(0);
    SimulatedHost late = set.get(1);
    stage.pool.hosts().forEach(host -> host.machine().powerOff());
    if (onlyItsStore) {
      emptied.machine().disk().damageStore();
    } else {
      emptied.machine().disk().wipe();
    }

    start(stage, stage.pool.hosts().stream().filter(host -> !host.equals(late)).toList());

    assertThat(stage.waitingFor(emptied)).contains("waits for the disks at", "take no other down");
    assertThat(requireNonNull(emptied.peer()).caughtUp()).isFalse();
    assertThat(stage.pool.hosts())
        .as("not even the one that was seated in the late one's place has lost anything")
        .filteredOn(host -> !host.equals(emptied) && !host.equals(late))
        .allMatch(host -> requireNonNull(host.peer()).caughtUp());
    start(stage, List.of(late));
    assertThat(requireNonNull(emptied.peer()).caughtUp()).isTrue();
  }

  private static boolean carriesHistory(Envelope envelope) {
    return envelope.body() instanceof ReplicationMessage.Parcel parcel
        && parcel.messages().stream().anyMatch(ShardMessage.History.class::isInstance);
  }

  private static void start(Stage stage, List<SimulatedHost> hosts) {
    hosts.forEach(stage.pool::start);
    stage.world.runForMs(20_000);
  }
}
