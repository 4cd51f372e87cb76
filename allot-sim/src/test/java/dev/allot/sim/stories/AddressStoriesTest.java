package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Peers;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import dev.allot.view.Member;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a power cut, peers come back at each other's addresses, and some come late. */
class AddressStoriesTest {
  private Consumer<SimulatedHost> naming;
  private Stage stage;
  private List<SimulatedHost> set;
  private List<SimulatedHost> strangers;

  @Test
  void aLaggingDiskAtAnothersAddressCountsOnce() {
    formNamedByAddress();
    List<String> ids = storeWithoutTheFourthAndCutPower();
    swap(set.get(0), set.get(3));
    swap(set.get(1), strangers.get(0));
    swap(set.get(2), strangers.get(1));

    startAllButLate(set.subList(0, 3));

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void strangersDoNotMakeAnOldDiskAndALaggingOneEnough() {
    formNamedByAddress();
    Disk.Snapshot old = set.get(2).machine().disk().snapshot();
    List<String> ids = storeWithoutTheFourthAndCutPower();
    set.get(2).machine().disk().restore(old);
    swap(set.get(0), strangers.get(0));
    swap(set.get(1), strangers.get(1));

    startAllButLate(set.subList(0, 2));

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void norDoNewMachinesThatAreHandedTheAddresses() {
    form(SimulatedHost::takeOwnName);

    assertNewMachinesAtTheAddressesLoseNothing();
  }

  @Test
  void evenIfHostsAreNamedAfterTheirAddresses() {
    formNamedByAddress();

    assertNewMachinesAtTheAddressesLoseNothing();
  }

  private void assertNewMachinesAtTheAddressesLoseNothing() {
    Disk.Snapshot old = set.get(2).machine().disk().snapshot();
    List<String> ids = storeWithoutTheFourthAndCutPower();
    set.get(2).machine().disk().restore(old);

    swap(set.get(0), newMachine());
    swap(set.get(1), newMachine());
    startAllButLate(set.subList(0, 2));

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aShardNamesALostDiskAndOpensWholeOnceThatIsForgotten() {
    form(SimulatedHost::takeOwnName);
    String disk = Member.diskName(stage.view().shards().set(0).seats().getFirst().disk());
    List<String> ids = storeWithoutTheFourthAndCutPower();
    SimulatedHost lost = set.get(0);
    String place = "%s (%s) with id %s".formatted(lost.name(), lost.machine().address(), disk);

    stage.pool.retire(lost);
    swap(lost, newMachine());
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(40_000);
    assertThat(stage.waitingFor(set.get(1)))
        .contains("waits for the disks at " + place, "allot forget", "allot recover");

    forget(disk);
    stage.world.runForMs(10_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.call(set.get(1), PoolApi::peers).gone()).isEmpty();
  }

  @Test
  void onlyADiskThatThePoolKnowsAndNoMemberHasCanBeForgotten() {
    formNamedByAddress();

    Stage.assertFails(
        () -> forget(stage.call(PoolApi::peers).peers().getFirst().disk()), ApiError.Code.CONFLICT);
    Stage.assertFails(() -> forget(set.get(0).name()), ApiError.Code.NOT_FOUND);
  }

  private void forget(String disk) {
    stage.<Boolean>call(set.get(1), (api, reply) -> api.forget(disk, reply));
  }

  @Test
  void aNewDiskStandsForTheLostOneAlsoAfterARestart() {
    formNamedByAddress();
    List<String> ids = storeWithoutTheFourthAndCutPower();
    Machine emptied = set.get(0).machine();
    emptied.disk().wipe();
    stage.pool.hosts().stream().filter(host -> !host.equals(set.get(1))).forEach(stage.pool::start);
    stage.world.runForMs(20_000);
    assertThat(set.get(0).ready()).isTrue();
    emptied.crash();

    set.subList(0, 2).forEach(stage.pool::start);
    stage.world.runForMs(30_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  /** A peer that is cut off is as silent, and takes 10 s to suspend its tasks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandbyThatTakesACutOffPeersAddressStartsNoneOfItsTasksEarly(boolean usedBefore) {
    formNamedByAddress();
    SimulatedHost standby = newMachine();
    if (usedBefore) {
      stage.pool.start(standby);
      stage.world.runForMs(5_000);
      standby.machine().crash();
      stage.world.runForMs(20_000);
    }
    SimulatedHost active = stage.pool.add(peers(1, 1, "only"));
    stage.pool.start(active);
    stage.submit(1, sleep("a", 600_000, 0, 1, "only"));
    stage.world.runForMs(5_000);
    PeerId member = requireNonNull(active.peer()).id();

    stage.world.network().split(List.of(active.machine()));
    swap(active, standby);
    stage.pool.start(standby);
    stage.world.runForMs(11_000);

    assertThat(standby.ready()).isTrue();
    assertThat(stage.view().member(member)).isNotNull();
    assertThat(stage.running()).isEmpty();
    assertThat(stage.pool.await(() -> stage.view().member(member) == null, 6_000)).isTrue();
  }

  @Test
  void aPeerThatGivesARunningPeersAddressStaysOutAndSaysWhy() {
    form(SimulatedHost::takeOwnName);
    SimulatedHost rightful = strangers.getLast();
    List<Member> members = List.copyOf(stage.view().members());
    SimulatedHost second = newMachine();

    second.advertise(rightful.machine().address());
    stage.pool.start(second);
    stage.world.runForMs(60_000);

    assertThat(stage.view().members()).isEqualTo(members);
    assertThat(stage.waitingFor(second)).contains(rightful.name(), "--advertise");
  }

  /** Nothing shows the mistake when it joins, so it is a member that nobody can dial. */
  @Test
  void oneThatGaveTheAddressFirstSaysSoAndBothKeepTheirVotes() {
    stage = new Stage(1, Map.of("a", lane(1)), SimulatedHost::takeOwnName, peers(3, 1));
    naming = SimulatedHost::takeOwnName;
    SimulatedHost early = newMachine();
    SimulatedHost rightful = newMachine();
    early.advertise(rightful.machine().address());
    stage.pool.start(early);
    stage.world.runForMs(100);
    stage.pool.start(rightful);
    stage.world.runForMs(30_000);
    assertThat(stage.waitingFor(early)).contains(rightful.name(), "--advertise");

    stage.pool.hosts().subList(1, 3).forEach(host -> host.machine().crash());
    stage.world.runForMs(20_000);

    assertThat(stage.view().members())
        .map(Member::host)
        .containsExactlyInAnyOrder(stage.pool.host(0).name(), early.name(), rightful.name());
  }

  @Test
  void aPeerWithARunningPeersNodeIdStaysOutEvenWhileThatRestarts() {
    formNamedByAddress();
    SimulatedHost rightful = strangers.getLast();
    SimulatedHost clone = newMachine();
    clone.takeNodeIdOf(rightful);
    stage.pool.start(clone);
    stage.world.runForMs(5_000);

    rightful.machine().crash();
    stage.world.runForMs(30_000);
    stage.pool.start(rightful);
    stage.world.runForMs(5_000);

    assertThat(rightful.ready()).isTrue();
    assertThat(stage.waitingFor(clone)).contains(rightful.name(), "same node id", "--node-id");
  }

  @Test
  void aNewMachineWithACordonedOnesAddressAndHostNameTakesTasks() {
    formNamedByAddress();
    SimulatedHost old = strangers.getLast();
    stage.<List<Peers.Peer>>call((api, reply) -> api.cordon(old.name(), true, reply));
    old.leave(() -> stage.pool.retire(old));
    stage.world.runForMs(10_000);
    SimulatedHost next = newMachine();

    swap(old, next);
    stage.pool.start(next);
    stage.world.runForMs(5_000);

    assertThat(stage.view().members()).hasSize(12).allMatch(Member::takesTasks);
    stage.<List<Peers.Peer>>call((api, reply) -> api.cordon(next.name(), false, reply));
    assertThat(stage.view().poolConfig().cordons()).isEmpty();
  }

  /** The harder case, as a host's name then tells no more than its address. */
  private void formNamedByAddress() {
    form(_ -> {});
  }

  private void form(Consumer<SimulatedHost> names) {
    naming = names;
    stage = new Stage(1, Map.of("a", lane(1)), names, peers(12, 1));
    set = stage.replicas(0);
    strangers = stage.plainWorkers();
  }

  private List<String> storeWithoutTheFourthAndCutPower() {
    stage.submit(1, sleep("a", 1));
    stage.world.runForMs(1_000);
    set.get(3).machine().pause();
    List<TaskRequest> tasks =
        IntStream.range(0, 20).mapToObj(key -> sleep("a", 1).withKey("last" + key)).toList();
    List<Submission> answers = stage.call(set.get(0), (api, reply) -> api.submit(tasks, reply));
    stage.pool.hosts().forEach(host -> host.machine().powerOff());
    return answers.stream().map(answer -> requireNonNull(answer.id())).toList();
  }

  private SimulatedHost newMachine() {
    SimulatedHost host = stage.pool.add(peers(1, 1));
    naming.accept(host);
    return host;
  }

  private void swap(SimulatedHost one, SimulatedHost other) {
    stage.world.swapAddresses(one.machine(), other.machine());
  }

  private void startAllButLate(List<SimulatedHost> late) {
    List<SimulatedHost> early =
        stage.pool.hosts().stream().filter(host -> !late.contains(host)).toList();
    early.forEach(host -> stage.pool.start(host, early));
    stage.world.runForMs(40_000);
    assertThat(early).allMatch(SimulatedHost::ready);
    late.forEach(stage.pool::start);
    stage.world.runForMs(30_000);
  }
}
