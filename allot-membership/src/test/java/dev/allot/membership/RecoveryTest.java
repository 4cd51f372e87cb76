package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Coming back when no majority of the voters is still running. */
class RecoveryTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 100})
  void aPoolComesBackFromAPowerCut(int size) {
    MembershipPool pool = MembershipPool.running(1, size);
    List<Long> disks = pool.latest().members().stream().map(Member::disk).toList();
    pool.machines().forEach(Machine::powerOff);
    pool.startAllStopped();

    pool.settlesWithinMs(10_000);
    assertThat(pool.latest().members()).extracting(Member::disk).hasSameElementsAs(disks);
  }

  @Test
  void alsoWithOneDiskOldAndAnotherEmpty() {
    for (int seed = 0; seed < 20; seed++) {
      MembershipPool pool = MembershipPool.running(seed, 4 + seed % 3);
      List<Machine> unlucky = pool.pick(3);
      Disk.Snapshot old = unlucky.get(0).disk().snapshot();
      unlucky.get(2).crash();
      pool.start(unlucky.get(2));
      pool.settlesWithinMs(2000);
      // One after another, as a script would, so that the last ones still decide views.
      for (Machine machine : pool.machines()) {
        machine.crash();
        pool.world.runForMs(seed);
      }
      unlucky.get(0).disk().restore(old);
      unlucky.get(1).disk().wipe();
      pool.startAllStopped();
      pool.settlesWithinMs(5000);
    }
  }

  @Test
  void anOldDiskAndAStaleSurvivorAreNoMajority() {
    MembershipPool pool = MembershipPool.running(2, 3);
    Machine stale = pool.machine(0);
    Machine forgetful = pool.machine(1);
    Disk.Snapshot old = forgetful.disk().snapshot();
    pool.world.network().split(List.of(stale));
    pool.withinMs(3000, () -> pool.agreement.suspicions() == 1);
    long epoch = pool.latest().epoch();

    pool.machine(2).powerOff();
    forgetful.powerOff();
    forgetful.disk().restore(old);
    pool.world.network().heal();
    pool.start(forgetful);
    pool.world.runForMs(30_000);
    assertThat(pool.host(forgetful).view()).isNull();
    assertThat(pool.latest().epoch()).isEqualTo(epoch);

    pool.start(pool.machine(2));
    pool.settlesWithinMs(10_000);
  }

  @Test
  void disksMayComeBackAtOtherAddresses() {
    MembershipPool pool = MembershipPool.running(3, 7);
    pool.machines().forEach(Machine::powerOff);
    pool.start(pool.machine(0));
    for (int i = 1; i < 7; i++) {
      pool.start(pool.cloneOf(pool.machine(i)));
    }
    pool.settlesWithinMs(30_000);
  }

  /** No view can suspect the old addresses until the disks at the new ones have voted for it. */
  @ParameterizedTest
  @CsvSource({
    "3, 2, 30",
    "4, 2, 10",
    "5, 3, 20",
    "5, 4, 20",
    "9, 5, 10",
    "20, 12, 20",
    "70, 50, 8",
    "70, 61, 8"
  })
  @Tag("sweep")
  void aMajorityMayComeBackAtOtherAddresses(int size, int moved, int seeds) {
    for (int seed = 0; seed < seeds; seed++) {
      MembershipPool pool = MembershipPool.running(seed, size);
      List<Long> disks = pool.latest().members().stream().map(Member::disk).toList();
      // The last voters hear least of the others, as petitions go to the first.
      List<Machine> movers =
          seed % 4 == 3
              ? IntStream.range(0, moved).mapToObj(pool::voter).toList()
              : pool.pick(moved);
      if (seed % 3 == 2) {
        pool.swapAddresses(movers);
      } else {
        pool.move(movers, seed % 3 == 1);
      }
      pool.world.runForMs(seed % 2 * 15_000L);
      pool.startAllStopped();

      pool.settlesWithinMs(20_000);
      assertThat(pool.latest().members()).extracting(Member::disk).hasSameElementsAs(disks);
    }
  }

  /** No ballot reaches it at the address that the view has, and it has no view to petition from. */
  @Test
  void aVoterThatNeverHeardOfItsAdmissionIsFoundAtItsNewAddress() {
    MembershipPool pool = MembershipPool.running(1, 3);
    Machine newcomer = pool.world.addMachine();
    long epoch = pool.latest().epoch();
    pool.start(newcomer);
    assertThat(pool.world.runUntil(() -> pool.latest().epoch() > epoch, 5000)).isTrue();
    pool.move(List.of(newcomer), true);
    pool.world.runForMs(100);
    pool.machines().forEach(Machine::powerOff);
    pool.machine(2).disk().wipe();

    pool.startAllStopped();

    pool.settlesWithinMs(20_000);
  }

  /** Petitions go to the first voter that answers, so all these must be passed over. */
  @Test
  void theOldestVotersMayAllFallSilentAtOnce() {
    MembershipPool pool = MembershipPool.running(1, 70);
    IntStream.range(0, 30).mapToObj(pool::voter).forEach(Machine::powerOff);

    pool.settlesWithinMs(20_000);
  }

  /** The copy's vote bears the original's disk, and must not be counted in place of its. */
  @Test
  void aBareMajorityDecidesWhileACopyOfOneOfItKnocks() {
    for (int seed = 0; seed < 12; seed++) {
      MembershipPool pool = MembershipPool.running(seed, 3);
      Machine original = pool.voter(seed % 3);
      List<Machine> others = pool.allBut(List.of(original));
      List<Machine> survivors = List.of(original, others.get(seed % 2));
      List<PeerId> ids = pool.ids(survivors);
      Machine copy = pool.cloneOf(original);
      original.disk().setSlowMs(seed < 6 ? 20 : 0);
      survivors.getLast().disk().setSlowMs(50);
      pool.start(copy);
      pool.world.runForMs(5000);
      others.get(1 - seed % 2).crash();

      pool.withinMs(20_000, () -> pool.settled(survivors));
      assertThat(pool.ids(survivors)).isEqualTo(ids);
    }
  }

  /** Two copies are too few to go on as a pool of their own. */
  @Test
  void copiesThatJoinOnlyEachOtherLeaveARestartingPeerItsPlace() {
    for (int seed = 0; seed < 10; seed++) {
      MembershipPool pool = MembershipPool.running(seed, 5);
      List<Machine> live = pool.machines();
      List<Machine> copies = copiesOf(pool, live.subList(0, 2));
      List<Address> join = copies.stream().map(Machine::address).toList();
      copies.forEach(copy -> pool.start(copy, join));
      pool.world.runForMs(20_000);

      live.getFirst().crash();
      pool.world.runForMs(10_000);
      pool.start(live.getFirst());

      pool.withinMs(10_000, () -> pool.settled(live));
    }
  }

  /** The copies are a quorum of disks by themselves, and answer sooner than the members. */
  @Test
  void copiesOfEveryFolderReplaceNoRunningMember() {
    for (int seed = 0; seed < 10; seed++) {
      MembershipPool pool = MembershipPool.running(seed, 5);
      List<Machine> live = pool.machines();
      List<PeerId> ids = pool.ids(live);
      List<Machine> copies = copiesOf(pool, live);
      List<Address> join = pool.machines().stream().map(Machine::address).toList();
      live.forEach(machine -> machine.disk().setSlowMs(200));
      copies.forEach(copy -> pool.start(copy, join));
      pool.world.runForMs(30_000);

      assertThat(pool.latest().members()).map(Member::id).hasSameElementsAs(ids);
    }
  }

  @Test
  void seedsThatMoveTogetherFindThePeersThatStayed() {
    MembershipPool pool = MembershipPool.running(1, 5);
    List<Machine> old = List.copyOf(pool.machines());
    old.subList(0, 3).forEach(Machine::crash);
    List<Machine> moved = copiesOf(pool, old.subList(0, 3));
    List<Address> join = moved.stream().map(Machine::address).toList();
    moved.forEach(machine -> pool.start(machine, join));
    List<Machine> all = new ArrayList<>(moved);
    all.addAll(old.subList(3, 5));

    pool.withinMs(60_000, () -> pool.settled(all));
  }

  @Test
  void aCopyThatReachesThePoolLeavesARestartingPeerItsPlace() {
    MembershipPool pool = MembershipPool.running(1, 5);
    List<Machine> live = List.copyOf(pool.machines());
    copiesOf(pool, live.subList(0, 1)).forEach(pool::start);
    pool.world.runForMs(20_000);

    live.getFirst().crash();
    pool.world.runForMs(10_000);
    pool.start(live.getFirst());

    pool.withinMs(60_000, () -> pool.settled(live));
  }

  private static List<Machine> copiesOf(MembershipPool pool, List<Machine> originals) {
    return originals.stream().map(pool::cloneOf).toList();
  }

  @Test
  void aRecoveryThatWasPausedDoesNotGoByItsOldAnswers() {
    for (int seed = 0; seed < 10; seed++) {
      MembershipPool pool = MembershipPool.running(seed, 4);
      pool.machines().forEach(Machine::crash);
      pool.machine(2).disk().wipe();
      pool.machine(3).disk().wipe();
      pool.startAllStopped();
      pool.world.runForMs(5000);
      Machine paused = pool.machine(0);
      Answer<String> late =
          pool.begin(
              paused,
              (keeper, reply) -> keeper.forceRecovery(true, MembershipPool.OPERATOR, reply));
      pool.world.runForMs(300 + 200 * seed);
      paused.pause();
      pool.world.runForMs(3000);
      pool.<String>call(
          pool.machine(1),
          (keeper, reply) -> keeper.forceRecovery(true, MembershipPool.OPERATOR, reply));
      pool.world.runForMs(2000);
      paused.resume();

      pool.withinMs(5000, late::arrived);
      assertThat(String.valueOf(late.value)).doesNotStartWith("Recovery goes on");
      pool.settlesWithinMs(20_000);
    }
  }

  @Test
  void aDamagedStateFileIsNamedAndCountsAsAnEmptyDisk() {
    MembershipPool pool = MembershipPool.running(4, 5);
    List<String> log = new ArrayList<>();
    pool.world.watch(
        new Observer() {
          @Override
          public void log(Machine machine, String event) {
            log.add(event);
          }
        });
    Member before = pool.latest().voters().getFirst();
    Machine damaged = pool.voter(0);
    damaged.crash();
    damaged.disk().damageStateFiles();
    pool.start(damaged);

    pool.settlesWithinMs(2000);
    assertThat(log).anyMatch(event -> event.contains("counts as empty: membership: checksum"));
    assertThat(pool.latest().roster().at(before.address()).getFirst().disk())
        .isNotEqualTo(before.disk());
  }

  @Test
  void withTooFewDisksItSaysWhatForAndTakesAnOperatorsWord() {
    MembershipPool pool = MembershipPool.running(5, 5);
    pool.world.network().encodeWith(MembershipPool.CODEC);
    long epoch = pool.latest().epoch();
    pool.machines().forEach(Machine::powerOff);
    Machine empty = pool.machine(1);
    empty.disk().wipe();
    Stream.of(0, 1, 2, 3).map(pool::machine).forEach(pool::start);
    pool.world.runForMs(20_000);
    assertThat(String.join(" ", pool.host(pool.machine(3)).keeper().waitingFor()))
        .contains("4 of their disks", "m1:7400", "m4:7400");

    Answer<String> warning =
        pool.call(
            empty, (keeper, reply) -> keeper.forceRecovery(false, MembershipPool.OPERATOR, reply));
    assertThat(warning.value).contains("3 of its 5", "is lost");
    pool.world.runForMs(5000);
    assertThat(pool.latest().epoch()).isEqualTo(epoch);

    pool.<String>call(
        empty, (keeper, reply) -> keeper.forceRecovery(true, MembershipPool.OPERATOR, reply));
    pool.settlesWithinMs(17_000);
    pool.start(pool.machine(4));
    pool.settlesWithinMs(5000);
  }

  @Test
  void aReadErrorThatPassesCostsNoDiskItsVote() {
    MembershipPool pool = MembershipPool.running(14, 3);
    List<Long> disks = pool.latest().members().stream().map(Member::disk).toList();
    pool.machines().forEach(Machine::crash);
    pool.machines().forEach(machine -> machine.disk().failFileReads(3));
    pool.startAllStopped();
    pool.world.runForMs(1000);

    assertThat(pool.host(pool.machine(0)).keeper().waitingFor().getFirst())
        .contains("input/output error");
    pool.settlesWithinMs(10_000);
    assertThat(pool.latest().members())
        .map(Member::disk)
        .containsExactlyInAnyOrderElementsOf(disks);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "2, 3", "0, 3"})
  void aPoolOfFourThatLosesTwoDisksSaysWhyItWaitsAndTakesAnOperatorsWord(int one, int other) {
    MembershipPool pool = MembershipPool.running(12, 4);
    List<Machine> lost = List.of(pool.voter(one), pool.voter(other));
    long epoch = pool.latest().epoch();
    lost.forEach(Machine::crash);
    lost.forEach(machine -> machine.disk().wipe());
    for (Machine replaced : lost) {
      pool.start(replaced);
      pool.world.runForMs(30_000);
      assertThat(pool.latest().epoch()).isEqualTo(epoch);
      assertEveryPeerNamesTheRemedy(pool);
    }

    Machine survivor = pool.allBut(lost).getFirst();
    pool.<String>call(
        survivor, (keeper, reply) -> keeper.forceRecovery(true, MembershipPool.OPERATOR, reply));
    pool.settlesWithinMs(30_000);
  }

  @Test
  void anOperatorsWordToEveryPeerAtOnceForcesOneView() {
    for (int seed = 0; seed < 20; seed++) {
      MembershipPool pool = MembershipPool.running(seed, 4);
      pool.machines().forEach(Machine::crash);
      pool.pick(2).forEach(machine -> machine.disk().wipe());
      pool.startAllStopped();
      pool.world.runForMs(5000);

      List<Answer<String>> answers = new ArrayList<>();
      for (Machine machine : pool.machines()) {
        answers.add(
            pool.begin(
                machine,
                (keeper, reply) -> keeper.forceRecovery(true, MembershipPool.OPERATOR, reply)));
        pool.world.runForMs(seed < 10 ? 0 : 1 << (seed - 9));
      }
      pool.withinMs(5000, () -> answers.stream().allMatch(Answer::arrived));

      assertThat(answers)
          .filteredOn(answer -> answer.error == null && answer.value.startsWith("Recovery goes on"))
          .hasSize(1);
      pool.settlesWithinMs(20_000);
    }
  }

  /** If the two that still run were a quorum, it would share only the old disk with the three. */
  @Test
  void disksThatWereTakenForLostMakeNoSecondPoolWithAnOldOne() {
    MembershipPool pool = MembershipPool.running(12, 4);
    Machine forgetful = pool.voter(0);
    Disk.Snapshot old = forgetful.disk().snapshot();
    List<Machine> replaced = List.of(pool.voter(2), pool.voter(3));
    List<Machine> side = new ArrayList<>(pool.move(replaced, false));
    replaced.forEach(machine -> machine.disk().wipe());
    replaced.forEach(pool::start);
    pool.world.runForMs(30_000);

    forgetful.crash();
    forgetful.disk().restore(old);
    side.add(forgetful);
    pool.world.network().split(side);
    side.forEach(pool::start);

    pool.withinMs(60_000, () -> pool.settled(side));
  }

  /** The two that are lost may have agreed on views that the third has never heard of. */
  @Test
  void aPoolOfThreeThatLosesTwoDisksWaitsAndEveryPeerSaysWhy() {
    MembershipPool pool = MembershipPool.running(13, 3);
    long epoch = pool.latest().epoch();
    for (Machine lost : List.of(pool.voter(0), pool.voter(1))) {
      lost.crash();
      lost.disk().wipe();
    }
    pool.startAllStopped();
    pool.world.runForMs(30_000);

    assertThat(pool.latest().epoch()).isEqualTo(epoch);
    assertEveryPeerNamesTheRemedy(pool);
  }

  private static void assertEveryPeerNamesTheRemedy(MembershipPool pool) {
    List<Machine> running = pool.machines().stream().filter(Machine::running).toList();
    for (int second = 0; second < 20; second++) {
      assertThat(running)
          .map(machine -> String.join(" ", pool.host(machine).keeper().waitingFor()))
          .allMatch(status -> status.contains("allot recover"));
      pool.world.runForMs(1000);
    }
  }

  /** Two disks of three are no quorum: if one were old, the other might have missed a view. */
  @Test
  void aFourthPeerIsNoHelpIfOnlyAWipedDiskKnewOfIt() {
    MembershipPool pool = MembershipPool.running(7, 3);
    long epoch = pool.latest().epoch();
    Machine proposer = pool.voter(0);
    Machine other = pool.voter(1);
    pool.start(pool.world.addMachine());
    assertThat(pool.world.runUntil(() -> pool.latest().epoch() > epoch, 5000)).isTrue();
    pool.machines().forEach(Machine::powerOff);
    proposer.disk().wipe();
    pool.world.runForMs(1000);
    pool.startAllStopped();
    pool.world.runForMs(20_000);

    assertThat(String.join(" ", pool.host(other).keeper().waitingFor()))
        .contains("after epoch " + epoch, proposer.address().toString(), "allot recover");
    Answer<String> forced =
        pool.call(
            other, (keeper, reply) -> keeper.forceRecovery(true, MembershipPool.OPERATOR, reply));
    assertThat(forced.value).contains("2 of its 3");
    pool.settlesWithinMs(20_000);
  }

  @Test
  void theLastMemberGoesOnWithAPeerThatWaitsToJoin() {
    MembershipPool pool = MembershipPool.running(8, 3);
    Machine last = pool.machine(0);
    pool.machine(1).powerOff();
    pool.machine(2).powerOff();
    Machine newcomer = pool.world.addMachine();
    pool.start(newcomer);
    pool.world.runForMs(20_000);

    Answer<String> forced =
        pool.call(
            last, (keeper, reply) -> keeper.forceRecovery(true, MembershipPool.OPERATOR, reply));

    assertThat(forced.value).contains("1 of its 3");
    pool.settlesWithinMs(20_000);
  }

  @Test
  void forcingAHealthyPoolChangesNothing() {
    MembershipPool pool = MembershipPool.running(6, 5);
    long epoch = pool.latest().epoch();
    Answer<String> answer =
        pool.call(
            pool.machine(4),
            (keeper, reply) -> keeper.forceRecovery(true, MembershipPool.OPERATOR, reply));

    assertThat(answer.value).startsWith("Nothing to force");
    assertThat(pool.latest().epoch()).isEqualTo(epoch);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 7})
  void aLargePoolFindsItselfAfterMostPeersHaveMovedTwice(long seed) {
    MembershipPool pool = MembershipPool.running(seed, 70);
    pool.move(pool.pick(60), true);
    pool.startAllStopped();
    pool.world.runForMs(2500);

    pool.move(pool.pick(60), true);
    pool.startAllStopped();

    pool.settlesWithinMs(40_000);
  }
}
