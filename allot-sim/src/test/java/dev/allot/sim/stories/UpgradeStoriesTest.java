package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.api.Upgrade;
import dev.allot.codec.Codec;
import dev.allot.env.Release;
import dev.allot.gateway.PoolApi;
import dev.allot.membership.local.FolderState;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.Petition;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Disk;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeStoriesTest {
  private static final int LEVEL = Release.OWN.lowestLevel();
  private static final Release FIRST = new Release("1.0", LEVEL, LEVEL);
  private static final Release SECOND = new Release("2.0", LEVEL, LEVEL + 1);
  private static final Release THIRD = new Release("3.0", LEVEL + 1, LEVEL + 2);
  private static final String REFUSAL =
      "The pool is at level %d, and this peer runs allot 1.0, which speaks only level %d."
          .formatted(LEVEL + 1, LEVEL);

  private final Stage stage =
      new Stage(
          2,
          Map.of("a", lane(1)),
          host -> host.install(() -> FIRST),
          peers(5, 2),
          peers(2, 2).asWorkerOnly());
  private final List<SimulatedHost> hosts = List.copyOf(stage.pool.hosts());
  private final SimulatedHost gateway = hosts.getFirst();
  private final SimulatedHost worker = hosts.getLast();

  @Test
  void anItemCountsThoughItExpiresWhileAFollowerFromBeforeTheFinishWaits() {
    stage.submit(
        List.of(
            PipelineStage.sleep("j", 1).key("j:1").build(),
            PipelineStage.sleep("gate", 1).hold(true).build()));
    List<String> follower =
        stage.submit(
            1,
            PipelineStage.sleep("next", 1)
                .position(1L)
                .afterEach("j")
                .after(List.of("gate"))
                .build());
    roll(hosts, SECOND);
    finish();
    stage.world.runForMs(5_000);
    stage.<Lanes>call(
        (api, reply) -> api.setLanes(new Lanes(Map.of("a", lane(1)), "10s"), false, reply));
    stage.world.runForMs(30_000);

    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", "gate", false, null), null, reply));
    stage.world.runForMs(2_000);

    assertThat(stage.states(follower)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void peersGoForwardAndBackUntilTheUpgradeIsFinished() {
    List<String> ids = stage.submit(300, sleep("a", 2000));
    assertThat(stage.call(PoolApi::status).upgrade()).isNull();

    roll(hosts, SECOND);
    assertThat(stage.call(PoolApi::status).upgrade()).contains("unfinished", "Every member speaks");
    assertThat(stage.call(worker, PoolApi::upgrade).nextLevel()).isEqualTo(LEVEL + 1);
    assertThat(hosts).allMatch(host -> host.machine().disk().stamp() == LEVEL);

    roll(hosts, FIRST);
    assertThat(finish().level()).isEqualTo(LEVEL);

    roll(hosts, SECOND);

    assertThat(finish().level()).isEqualTo(LEVEL + 1);
    long revision = stage.<Long>call(PoolApi::revision);
    assertThat(finish().unfinished()).isNull();
    assertThat(stage.<Long>call(PoolApi::revision)).isEqualTo(revision);
    stage.world.runForMs(60_000);
    assertThat(hosts).allMatch(host -> host.machine().disk().stamp() == LEVEL + 1);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void oneWorkerOfTheEarlierReleaseHoldsTheLevelBack() {
    roll(allBut(worker), SECOND);

    assertThatThrownBy(this::finish)
        .hasMessageContaining(worker.name())
        .hasMessageContaining("cannot speak level " + (LEVEL + 1));
    assertThat(stage.call(PoolApi::status).upgrade()).contains("unfinished", worker.name());
    assertThat(stage.call(PoolApi::upgrade).releases())
        .map(group -> group.release() + ": " + group.members().size())
        .containsExactly("1.0: 1", "2.0: 6");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void aStoppedPeerThatMissedTheUpgradeStaysOutUntilItHasIt(int index) {
    SimulatedHost late = hosts.get(index);
    late.shutDown(5000);
    stage.world.runForMs(10_000);
    roll(allBut(late), SECOND);
    assertThat(finish().releases().getFirst().absent()).hasSize(late.equals(worker) ? 0 : 1);

    stage.pool.start(late);

    assertIsRefusedUntilUpgraded(late);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void soDoesOneThatSleptThroughIt(int index) {
    SimulatedHost late = hosts.get(index);
    roll(allBut(late), SECOND);
    late.machine().pause();
    stage.world.runForMs(60_000);
    finish();

    late.machine().resume();

    assertIsRefusedUntilUpgraded(late);
  }

  @Test
  void aJoinThatWasSponsoredBeforeTheFinishIsNotGrantedAfterIt() {
    roll(hosts, SECOND);
    SimulatedHost sponsor = stage.pool.stableHosts().getLast();
    stage.world.network().setViewLagMs(sponsor.machine(), 2000);
    finish();

    SimulatedHost late = stage.pool.add(worker.group());
    late.install(() -> FIRST);
    stage.pool.start(late, List.of(sponsor));

    assertThat(
            stage.world.runUntil(
                () ->
                    requireNonNull(requireNonNull(gateway.peer()).view()).members().size()
                        > hosts.size(),
                3000))
        .isFalse();
    stage.world.network().heal();
    assertIsRefusedUntilUpgraded(late);
  }

  @Test
  void aFinishThatAJoinOvertakesIsRefused() {
    roll(hosts, SECOND);
    SimulatedHost asked = stage.pool.stableHosts().getLast();
    stage
        .world
        .network()
        .lose(
            sent ->
                sent.body() instanceof MembershipMessage.Petitions batch
                    && batch.petitions().stream().anyMatch(Petition.Amend.class::isInstance));
    SimulatedHost late = stage.pool.add(worker.group());
    late.install(() -> FIRST);
    stage.world.afterMs(100, () -> stage.pool.start(late));
    stage.world.afterMs(2000, stage.world.network()::heal);

    assertFails(() -> stage.call(asked, PoolApi::finishUpgrade), ApiError.Code.CONFLICT);

    assertThat(late.ready()).isTrue();
    assertThat(stage.view().level()).isEqualTo(LEVEL);
  }

  @Test
  void aRecoveryNamesTheLevelThatKeepsItsPeersOut() {
    roll(hosts, SECOND);
    stage.world.network().lose(sent -> sent.body() instanceof MembershipMessage.Voted);
    gateway.call(PoolApi::finishUpgrade, Reply.<Upgrade>of(_ -> {}, _ -> {}));
    stage.world.runForMs(200);
    hosts.forEach(host -> host.machine().powerOff());
    stage.world.network().heal();
    List<SimulatedHost> left = hosts.subList(0, 2);
    left.forEach(host -> restart(host, FIRST));
    stage.world.runForMs(10_000);

    assertThatThrownBy(this::recover)
        .hasMessageContainingAll("upgrade to level " + (LEVEL + 1), left.getLast().name());

    left.forEach(host -> restart(host, SECOND));
    stage.world.runForMs(10_000);
    recover();
    stage.world.runForMs(1000);
    assertThat(requireNonNull(requireNonNull(gateway.peer()).view()).level()).isEqualTo(LEVEL + 1);
  }

  @Test
  void aLevelThatWasChosenJustBeforeAPowerCutKeepsTheEarlierReleaseOut() {
    List<String> ids = stage.submit(300, sleep("a", 2000));
    roll(hosts, SECOND);
    stage.world.network().lose(sent -> sent.body() instanceof MembershipMessage.Voted);
    gateway.call(PoolApi::finishUpgrade, Reply.<Upgrade>of(_ -> {}, _ -> {}));
    stage.world.runForMs(200);
    hosts.forEach(host -> host.machine().crash());
    stage.world.network().heal();
    assertThat(hosts).allMatch(host -> host.machine().disk().stamp() == LEVEL);

    hosts.forEach(host -> restart(host, FIRST));
    stage.world.runForMs(20_000);
    assertThat(hosts).noneMatch(SimulatedHost::ready);
    assertThat(stage.pool.stableHosts()).allMatch(host -> stage.waitingFor(host).contains(REFUSAL));

    hosts.forEach(host -> restart(host, SECOND));
    stage.world.runForMs(90_000);
    assertThat(stage.view().level()).isEqualTo(LEVEL + 1);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aReleaseThatIsTooNewWaitsForTheLastUpgradeToBeFinished() {
    roll(hosts, SECOND);
    SimulatedHost early = hosts.get(4);

    restart(early, THIRD);
    stage.world.runForMs(30_000);
    assertThat(stage.waitingFor(early)).contains("allot 3.0", "finish their upgrade first");

    finish();
    assertThat(stage.pool.await(early::ready, 5000)).isTrue();
  }

  @Test
  void aPeerThatCannotTalkToItsPoolNeitherSuggestsNorMakesARecovery() {
    stage.world.network().split(List.of(gateway.machine()));
    restart(gateway, THIRD);
    stage.world.network().otherRelease = "turned away 10.0.0.2: it runs allot 1.0";
    stage.world.runForMs(30_000);

    assertThat(stage.waitingFor(gateway)).contains("allot 1.0").doesNotContain("recover");
    assertThatThrownBy(this::recover).hasMessageContaining("allot 1.0");
  }

  @Test
  void aNewPoolTakesTheHighestLevelThatItsFoundersSpeak() {
    Stage fresh =
        new Stage(1, Map.of("a", lane(1)), host -> host.install(() -> SECOND), peers(3, 1));

    assertThat(fresh.call(PoolApi::upgrade).level()).isEqualTo(LEVEL + 1);
    assertThat(fresh.pool.hosts()).allMatch(host -> host.machine().disk().stamp() == LEVEL + 1);
  }

  @Test
  void votesOfALaterLevelAreNotTakenForDamage() {
    Disk disk = gateway.machine().disk();
    gateway.machine().crash();
    disk.editFile(
        FolderState.FILE,
        file ->
            Codec.PLAIN.encode(
                Stream.concat(
                        Arrays.stream(Codec.PLAIN.decode(file, Object[].class)), Stream.of("new"))
                    .toList()));

    stage.pool.start(gateway);
    stage.world.runForMs(10_000);

    assertThat(gateway.ready()).isFalse();
    assertThat(stage.waitingFor(gateway)).contains("a later release of allot wrote");
  }

  @Test
  void aWorkerThatIsCutOffStillSaysThatTheUpgradeIsUnfinished() {
    roll(List.of(gateway), SECOND);
    stage.world.runForMs(2000);

    stage.world.network().split(List.of(worker.machine()));

    assertThat(stage.call(worker, PoolApi::status).upgrade()).contains("unfinished");
  }

  private void assertIsRefusedUntilUpgraded(SimulatedHost late) {
    stage.world.runForMs(5000);
    assertThat(late.ready()).isFalse();
    assertThat(stage.waitingFor(late)).contains(REFUSAL);
    assertThat(late.machine().disk().stamp()).isEqualTo(LEVEL);
    roll(List.of(late), SECOND);
  }

  private void recover() {
    stage.<String>call(gateway, (api, reply) -> api.forceRecovery(null, true, reply));
  }

  private Upgrade finish() {
    return stage.call(gateway, PoolApi::finishUpgrade);
  }

  private List<SimulatedHost> allBut(SimulatedHost one) {
    return hosts.stream().filter(host -> !host.equals(one)).toList();
  }

  private void roll(List<SimulatedHost> going, Release to) {
    for (SimulatedHost host : going) {
      restart(host, to);
      assertThat(stage.pool.await(requireNonNull(host.peer())::caughtUp, 30_000)).isTrue();
    }
  }

  private void restart(SimulatedHost host, Release on) {
    host.machine().crash();
    host.install(() -> on);
    stage.pool.start(host);
  }
}
