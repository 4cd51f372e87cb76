package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import dev.allot.api.ApiError;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Task;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.pool.PeerReadings;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import dev.allot.view.AgreedView;
import dev.allot.view.ShardTable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator sees of five peers, and does to them. */
class PeerStoriesTest {
  private final Stage stage = new Stage(8, Map.of("a", lane(1)), peers(5, 2));
  private final SimulatedHost last = stage.pool.host(4);

  @Test
  void aCordonedPeerFinishesItsTasksKeepsItsShardsAndStartsNothingNew() {
    List<String> first = stage.submit(10, sleep("a", 20_000));
    stage.world.runForMs(1_000);
    ShardTable shards = stage.view().shards();

    assertThat(cordon(last, true)).singleElement().matches(Peers.Peer::cordoned);
    stage.submit(100, sleep("a", 5_000));
    stage.world.runForMs(5_000);
    PoolStatus status = stage.call(PoolApi::status);
    stage.world.runForMs(30_000);

    assertThat(status).extracting(PoolStatus::slots, PoolStatus::slotsOpen).containsExactly(10, 8);
    assertThat(status.slotsInUse()).isEqualTo(10);
    assertThat(first).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
    assertThat(runsOn(last)).isEqualTo(2);
    assertThat(stage.slotsUsed(10_000, "a")).isCloseTo(8, within(0.1));
    assertThat(stage.view().shards()).isEqualTo(shards);

    cordon(last, false);
    stage.world.runForMs(1_000);
    assertThat(runsOn(last)).isEqualTo(4);
  }

  @Test
  void aCordonOutlastsARestartARemovalANewDiskAndAPowerCut() {
    cordon(last, true);
    stage.submit(1_000, sleep("a", 5_000));

    restartAfterMs(List.of(last), 0);
    restartAfterMs(List.of(last), 30_000);
    last.machine().crash();
    last.machine().disk().wipe();
    restartAfterMs(List.of(last), 0);
    restartAfterMs(stage.pool.hosts(), 0);

    assertThat(runsOn(last)).isZero();
    assertThat(stage.call(PoolApi::peers).peers())
        .hasSize(5)
        .filteredOn(Peers.Peer::cordoned)
        .map(Peers.Peer::address)
        .containsExactly(addressOf(last));
  }

  @Test
  void aCordonOutlastsANewDiskAndANewAddressAtOnce() {
    last.machine().crash();
    last.takeOwnName();
    restartAfterMs(List.of(last), 0);
    cordon(last, true);
    SimulatedHost spare = stage.pool.add(peers(1, 2));
    last.machine().crash();
    last.machine().disk().wipe();
    stage.world.swapAddresses(last.machine(), spare.machine());

    restartAfterMs(List.of(last), 0);

    assertThat(stage.call(PoolApi::peers).peers())
        .filteredOn(Peers.Peer::cordoned)
        .map(Peers.Peer::address)
        .containsExactly(addressOf(last));
  }

  @Test
  void aCordonFollowsItsPeerToANewDiskAndThenToANewAddress() {
    cordon(last, true);
    last.machine().crash();
    last.machine().disk().wipe();
    restartAfterMs(List.of(last), 0);
    SimulatedHost spare = stage.pool.add(peers(1, 2));
    last.machine().crash();
    stage.world.swapAddresses(last.machine(), spare.machine());

    restartAfterMs(List.of(last), 0);

    Peers listed = stage.call(PoolApi::peers);
    assertThat(listed.peers())
        .filteredOn(Peers.Peer::cordoned)
        .map(Peers.Peer::address)
        .containsExactly(addressOf(last));
    assertThat(listed.gone()).isEmpty();
  }

  @Test
  void aDeadPeerStaysListedWithItsTimeUntilItIsBackAndCanBeCordonedMeanwhile() {
    last.machine().powerOff();
    stage.world.runForMs(60_000);

    Peers.Peer dead = stage.call(PoolApi::peers).gone().getFirst();
    assertThat(dead.address()).isEqualTo(addressOf(last));
    assertThat(dead.state()).isEqualTo("dead");
    assertThat(wallMs() - requireNonNull(dead.sinceMs())).isCloseTo(60_000, within(3_000L));
    assertThat(stage.call(PoolApi::status).unavailable()).containsExactly(dead);

    cordon(last, true);
    restartAfterMs(List.of(last), 0);
    assertThat(stage.call(PoolApi::peers).gone()).isEmpty();
    assertThat(stage.call(PoolApi::status).unavailable())
        .singleElement()
        .matches(peer -> peer.cordoned() && peer.state().equals("up"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60_000})
  void aDeathIsStillNamedOnceThatPeerIsBack(int awayMs) {
    long diedAtMs = wallMs();
    restartAfterMs(List.of(last), awayMs);

    List<PoolStatus.Returned> named = stage.call(PoolApi::status).returned();
    assertThat(named).map(PoolStatus.Returned::address).containsExactly(addressOf(last));
    assertThat(named.getFirst().diedAtMs()).isCloseTo(diedAtMs, within(5_000L));

    stopAndStart(last);
    assertThat(stage.call(PoolApi::status).returned()).isEqualTo(named);
  }

  @Test
  void aPeerThatWasStoppedAndIsBackHasNotDied() {
    stopAndStart(last);

    assertThat(stage.call(PoolApi::status).returned()).isEmpty();
  }

  private void stopAndStart(SimulatedHost host) {
    host.shutDown(20_000);
    assertThat(stage.pool.await(() -> !host.machine().running(), 30_000)).isTrue();
    restartAfterMs(List.of(host), 0);
    assertThat(host.ready()).isTrue();
  }

  @Test
  @Tag("sweep")
  void aDeadPeerStaysListedHoweverManyLeaveAfterIt() {
    last.machine().powerOff();
    stage.world.runForMs(20_000);

    for (int left = 0; left <= AgreedView.MOST_GONE_LISTED; left++) {
      SimulatedHost guest = stage.pool.add(peers(1, 1));
      stage.pool.start(guest);
      assertThat(stage.pool.await(guest::ready, 10_000)).isTrue();
      guest.leave(() -> stage.pool.retire(guest));
      assertThat(stage.pool.await(() -> !guest.machine().running(), 30_000)).isTrue();
    }

    assertThat(stage.call(PoolApi::status).unavailable())
        .map(Peers.Peer::address)
        .containsExactly(addressOf(last));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 1_000})
  void aPeerWhoseGraceEndsBeforeItIsLetGoHasNotDied(int graceMs) {
    stage.submit(20, sleep("a", 600_000));
    stage.world.runForMs(1_000);
    stage.world.machines().forEach(machine -> machine.disk().setSyncDelayMs(300));

    last.shutDown(graceMs);
    stage.world.runForMs(60_000);

    assertThat(stage.call(PoolApi::peers).gone()).map(Peers.Peer::state).containsExactly("left");
  }

  @Test
  void aPeerThatLeftIsNoNewsAndIsExportedOnce() {
    last.leave(() -> stage.pool.retire(last));
    stage.world.runForMs(10_000);

    assertThat(stage.call(PoolApi::status).unavailable()).isEmpty();
    assertThat(stage.pool.hosts())
        .flatMap(host -> stage.<PeerReadings>call(host, PoolApi::readings).pool().gone())
        .map(gone -> gone.peer().state(), PeerReadings.Gone::stopped)
        .containsExactly(tuple("left", false));
  }

  @Test
  void aPeerThatWasOnlyStoppedIsExportedAsSuch() {
    last.shutDown(1_000);
    stage.world.runForMs(60_000);

    assertThat(stage.pool.hosts())
        .filteredOn(host -> !host.equals(last))
        .flatMap(host -> stage.<PeerReadings>call(host, PoolApi::readings).pool().gone())
        .map(PeerReadings.Gone::stopped)
        .containsExactly(true);
  }

  @Test
  void withThreeOfFiveDeadOnlyTwoAreUpAndTheLedgerIsPartial() {
    stage.submit(10, sleep("a", 100));
    stage.world.runForMs(1_000);
    stage.pool.hosts().subList(2, 5).forEach(host -> host.machine().crash());
    stage.world.runForMs(60_000);

    List<Peers.Peer> peers = stage.call(PoolApi::peers).peers();
    assertThat(peers).filteredOn(Peers.Peer::takesTasks).hasSize(2);
    assertThat(peers)
        .filteredOn(peer -> peer.state().equals("unreachable"))
        .hasSize(3)
        .allMatch(peer -> Math.abs(wallMs() - requireNonNull(peer.sinceMs()) - 60_000) < 3_000);
    PoolStatus status = stage.call(PoolApi::status);
    assertThat(status.unavailable()).hasSize(3);
    assertThat(status.slotsOpen()).isNull();
    assertThat(stage.call(PoolApi::readings).pool().suspects()).isEqualTo(3);
    assertThat(stage.call(PoolApi::ledger).lanes().values())
        .singleElement()
        .matches(LedgerReport.Lane::partial);
    Stage.assertFails(() -> cordon(last, true), ApiError.Code.UNAVAILABLE);
  }

  private long wallMs() {
    return World.START_WALL_MICROS / 1000 + stage.world.nowMs();
  }

  private void restartAfterMs(List<SimulatedHost> hosts, long downMs) {
    hosts.stream().map(SimulatedHost::machine).filter(Machine::running).forEach(Machine::crash);
    stage.world.runForMs(downMs);
    hosts.forEach(stage.pool::start);
    stage.world.runForMs(10_000);
  }

  private List<Peers.Peer> cordon(SimulatedHost host, boolean on) {
    return stage.call((api, reply) -> api.cordon(host.machine().address().host(), on, reply));
  }

  private static String addressOf(SimulatedHost host) {
    return host.machine().address().toString();
  }

  private int runsOn(SimulatedHost host) {
    return stage.runs(run -> run.machine().equals(host.machine())).size();
  }

  @Test
  void peersBehindOneNameAreListedWhereEachServesClients() {
    Stage balanced =
        new Stage(
            1,
            Map.of("a", Stage.lane(1)),
            host -> host.serveAt("https://outer-" + host.name() + ":7401"),
            Stage.peers(3, 1),
            Stage.peers(1, 1).asWorkerOnly());

    assertThat(balanced.call(PoolApi::peers).peers())
        .hasSize(4)
        .allMatch(peer -> peer.url().equals("https://outer-" + peer.host() + ":7401"));
  }
}
