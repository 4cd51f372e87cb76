package dev.allot.membership;

import static dev.allot.membership.MembershipPool.suspects;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.testkit.Machine;
import dev.allot.view.Member;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class WorkerWatchTest {
  private final MembershipPool pool =
      new MembershipPool(1, 9)
          .inZones(index -> "building" + index % 3 + "/rack" + index % 9)
          .startAndFound();
  private final List<Machine> stable = pool.machines();
  private final List<PeerId> stableIds = pool.ids(stable);
  private final List<Machine> workers = join(40);
  private final Machine worker = workers.getFirst();

  private List<Machine> join(int count) {
    List<Machine> added = pool.startWorkers(count);
    pool.withinMs(2000, () -> pool.allSee(added, _ -> true));
    pool.world.runForMs(7000);
    return added;
  }

  private List<Member> watchersOf(Machine machine) {
    return pool.latest().watchers().usualOf(pool.host(machine).id());
  }

  private List<Machine> machinesOf(List<Member> members) {
    return members.stream().map(member -> pool.world.machineAt(member.address())).toList();
  }

  private boolean inTouch(Machine machine) {
    return pool.host(machine).keeper().inTouch();
  }

  @Test
  void aWorkerKeepsTwoLinksInDifferentZonesAndIsNotToldOfOtherWorkers() {
    long epoch = pool.host(worker).view().epoch();
    join(40);
    pool.world.runForMs(65_000);

    assertThat(pool.host(worker).view().epoch()).isEqualTo(epoch);
    for (Machine each : workers) {
      assertThat(each.openLinks()).isEqualTo(2);
      assertThat(pool.host(each).view().members()).hasSize(10);
      assertThat(watchersOf(each).stream().map(watcher -> watcher.zone().replaceAll("/.*", "")))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aFleetThatVanishesIsRemovedInAFewViewsAndIsNotListed() {
    join(500);
    List<Machine> fleet = pool.allBut(stable);
    List<PeerId> ids = pool.ids(fleet);
    long epoch = pool.latest().epoch();

    fleet.forEach(Machine::powerOff);
    pool.withinMs(4000, () -> suspects(pool.latest(), ids));
    pool.withinMs(14_000, () -> pool.settled(stable));

    assertThat(pool.latest().epoch() - epoch).isLessThan(40);
    assertThat(pool.latest().gone()).isEmpty();
    assertThat(pool.agreement.everSuspect()).doesNotContainAnyElementsOf(stableIds);
  }

  @Test
  @Tag("sweep")
  void crowdedWatchersTakeTurnsAndStillMissAWorkerSoon() {
    for (int i = 0; i < 4; i++) {
      join(500);
    }
    long before = worker.traffic().messagesSent();
    pool.world.runForMs(10_000);
    assertThat(worker.traffic().messagesSent() - before).isBetween(9L, 11L);

    Machine watcher = machinesOf(watchersOf(worker)).getFirst();
    watcher.powerOff();
    List<Machine> fleet = pool.allBut(stable);
    assertThat(
            pool.world.runUntil(() -> pool.host(worker).keeper().outlookIfCutOff() != null, 25_000))
        .isFalse();
    assertThat(fleet).allMatch(this::inTouch);
    assertThat(pool.agreement.everSuspect()).doesNotContainAnyElementsOf(pool.ids(fleet));

    List<Machine> lost = fleet.subList(0, 50);
    List<PeerId> ids = pool.ids(lost);
    lost.forEach(Machine::powerOff);
    pool.withinMs(5000, () -> suspects(pool.latest(), ids));
  }

  @Test
  void workersStayMembersWhenAllStablePeersMove() {
    List<PeerId> ids = pool.ids(workers);
    stable.forEach(Machine::crash);
    stable.forEach(machine -> pool.world.swapAddresses(machine, pool.world.addMachine()));
    stable.forEach(machine -> pool.start(machine, stable.stream().map(Machine::address).toList()));
    pool.world.runForMs(30_000);

    assertThat(workers).allMatch(this::inTouch);
    assertThat(ids).allMatch(pool.latest()::trusts);
  }

  @Test
  void aWorkerThatCrashesIsSuspectedAtOnce() {
    List<PeerId> ids = pool.ids(List.of(worker));
    worker.crash();
    pool.withinMs(200, () -> suspects(pool.latest(), ids));
  }

  @Test
  void aWorkerThatLosesBothItsWatchersFindsOthersWithoutAView() {
    long epoch = pool.latest().epoch();
    pool.world.network().cut(List.of(worker), machinesOf(watchersOf(worker)));

    assertThat(pool.world.runUntil(() -> !inTouch(worker), 60_000)).isFalse();
    assertThat(pool.latest().epoch()).isEqualTo(epoch);

    List<PeerId> ids = pool.ids(List.of(worker));
    worker.powerOff();
    pool.withinMs(5000, () -> suspects(pool.latest(), ids));
  }

  @Test
  void aWorkerThatReachesOnlyItsLastVoterStaysAMember() {
    PeerId id = pool.host(worker).id();
    List<Member> ranked = pool.latest().watchers().rankedBy(id);
    pool.world.network().cut(List.of(worker), machinesOf(ranked.subList(0, ranked.size() - 1)));

    pool.world.runForMs(120_000);

    assertThat(pool.latest().trusts(id)).isTrue();
    assertThat(inTouch(worker)).isTrue();
  }

  @Test
  void aWorkerThatDiesWithBothItsWatchersIsStillRemoved() {
    PeerId id = pool.host(worker).id();
    machinesOf(watchersOf(worker)).forEach(Machine::powerOff);
    worker.powerOff();

    pool.withinMs(30_000, () -> pool.latest().member(id) == null);
    assertThat(pool.agreement.everSuspect()).hasSize(3);
  }

  @Test
  void workersThatAreCutOffLoseTouchBeforeTheyAreRemovedAndThenJoinAgain() {
    pool.world.network().split(workers);
    pool.withinMs(10_000, () -> workers.stream().noneMatch(this::inTouch));
    assertThat(pool.agreement.removed()).isEmpty();
    pool.withinMs(10_000, () -> pool.settled(stable));

    pool.world.network().heal();
    pool.withinMs(5000, () -> workers.stream().allMatch(this::inTouch));
    assertThat(pool.agreement.everSuspect()).doesNotContainAnyElementsOf(stableIds);
  }

  @Test
  void aWorkerThatHearsNothingIsRemovedAlthoughItIsHeard() {
    PeerId id = pool.host(worker).id();
    pool.world.network().splitOneWay(pool.allBut(List.of(worker)));
    pool.withinMs(20_000, () -> pool.latest().member(id) == null);
  }

  @Test
  void theWorkersOfAWatcherThatFailsHearOfThatAtOnce() {
    List<PeerId> ids = stableIds.subList(8, 9);
    stable.getLast().crash();
    pool.withinMs(1000, () -> suspects(pool.latest(), ids));
    pool.withinMs(10, () -> pool.allSee(workers, view -> suspects(view, ids)));
  }

  @Test
  void aPausedWorkerIsRestored() {
    PeerId id = pool.host(worker).id();
    worker.pause();
    pool.world.runForMs(8000);
    assertThat(pool.latest().trusts(id)).isFalse();

    worker.resume();
    pool.withinMs(2000, () -> pool.latest().trusts(id) && inTouch(worker));
  }

  @Test
  void workersOutliveAPowerCutOfAllTheStablePeers() {
    List<PeerId> ids = pool.ids(workers);
    stable.forEach(Machine::powerOff);
    pool.world.runForMs(60_000);

    pool.startAllStopped();
    pool.withinMs(10_000, () -> workers.stream().allMatch(this::inTouch));
    pool.world.runForMs(30_000);
    assertThat(ids).allMatch(pool.latest()::trusts);
  }

  @Test
  void aFolderThatThePoolNeedsIsNotAdmittedAsAWorker() {
    Machine keeper = stable.getLast();
    keeper.crash();
    pool.startAsWorker(keeper);
    pool.world.runForMs(5000);

    assertThat(pool.host(keeper).view()).isNull();
    assertThat(pool.host(keeper).keeper().waitingFor().toString())
        .contains("without --worker-only");
  }
}
