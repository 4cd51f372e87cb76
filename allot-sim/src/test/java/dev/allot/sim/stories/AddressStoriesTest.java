package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  void orHaveNoIdsButKeepTheirNames() {
    form(
        host -> {
          host.loseMachineId();
          host.takeOwnName();
        });

    assertNewMachinesAtTheAddressesLoseNothing();
  }

  @Test
  @ExpectedToFail("swarm-4910: nothing tells such a machine from one whose disk was emptied")
  void orHaveNeitherIdsNorNamesOfTheirOwn() {
    form(SimulatedHost::loseMachineId);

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
  void aShardSaysWhereAndUnderWhatNameALostDiskIsReplaced() {
    form(SimulatedHost::takeOwnName);
    storeWithoutTheFourthAndCutPower();
    SimulatedHost lost = set.get(0);
    String place = "%s (%s)".formatted(lost.name(), lost.machine().address());
    stage.pool.retire(lost);
    swap(lost, newMachine());

    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(40_000);

    assertThat(stage.waitingFor(set.get(1)))
        .contains(
            "waits for the disks at " + place,
            "same machine, path, address and host name",
            "allot recover");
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
  @Test
  void anotherMachineGetsASilentMembersAddressOnlyOnceThatIsRemoved() {
    formNamedByAddress();
    SimulatedHost silent = strangers.getLast();
    PeerId member = requireNonNull(silent.peer()).id();
    SimulatedHost standby = newMachine();
    stage.pool.retire(silent);
    swap(silent, standby);

    stage.pool.start(standby);
    stage.world.runForMs(10_000);

    assertThat(stage.view().member(member)).isNotNull();
    assertThat(stage.waitingFor(standby)).contains("is still a member", "--advertise");
    assertThat(stage.pool.await(standby::ready, 50_000)).isTrue();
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
