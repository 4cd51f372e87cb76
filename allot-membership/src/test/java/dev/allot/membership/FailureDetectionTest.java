package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is suspected and removed, and when. All times are simulated. */
class FailureDetectionTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 100})
  void aKilledPeerIsSuspectEverywhereWithinMilliseconds(int size) {
    MembershipPool pool = MembershipPool.running(1, size);
    for (Machine victim : List.of(pool.voter(0), pool.machine(size - 1), pool.voter(1))) {
      List<PeerId> dead = pool.ids(List.of(victim));
      victim.crash();
      pool.withinMs(
          30,
          () -> pool.allSee(pool.allBut(List.of(victim)), v -> MembershipPool.suspects(v, dead)));

      pool.start(victim);
      pool.settlesWithinMs(1000);
      pool.world.runForMs(5000);
    }
    assertThat(pool.agreement.removed()).hasSize(3);
  }

  /** Its tasks must stand still after 10 s, and its worker can take nearly a second for that. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800})
  void aPeerThatIsCutOffKnowsItWithinNineSeconds(int phaseMs) {
    MembershipPool pool = MembershipPool.running(2, 3);
    Machine victim = pool.voter(1);
    pool.world.runForMs(3000 + phaseMs);

    pool.world.network().split(List.of(victim));
    pool.world.runForMs(9000);

    assertThat(pool.host(victim).keeper().inTouch()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 100})
  void aSilentProposerIsSuspectInTwoSecondsAndRemovedInFifteen(int size) {
    MembershipPool pool = MembershipPool.running(2, size);
    Machine victim = pool.voter(0);
    List<Machine> others = pool.allBut(List.of(victim));
    List<PeerId> silent = pool.ids(List.of(victim));

    victim.pause();
    long suspectMs =
        pool.withinMs(2500, () -> pool.allSee(others, v -> MembershipPool.suspects(v, silent)));
    long removedMs = suspectMs + pool.withinMs(14_000, () -> pool.settled(others));
    assertThat(removedMs).isGreaterThan(14_000);
    assertThat(pool.host(victim).keeper().inTouch()).isFalse();

    victim.resume();
    assertThat(pool.host(victim).keeper().inTouch()).isFalse();
    pool.settlesWithinMs(2000);
    assertThat(pool.agreement.removed()).containsExactlyElementsOf(silent);
  }

  /** The busiest door has 4 to 13 by chance. The seeds and oldest voters are only 11 doors. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  @Tag("sweep")
  void thoseThatASplitRemovedDoNotAllKnockAtTheSameFewDoors(long seed) {
    MembershipPool pool = MembershipPool.running(seed, 300);
    Fabric.Split split = pool.world.network().split(pool.pick(100));
    pool.world.runForMs(30_000);
    SetMultimap<Address, Machine> knockers = HashMultimap.create();
    pool.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (envelope.body() instanceof MembershipMessage.Knock) {
              knockers.put(to, from);
            }
          }
        });

    split.heal();

    pool.settlesWithinMs(3000);
    assertThat(knockers.asMap().values())
        .hasSizeGreaterThan(40)
        .allMatch(atOne -> atOne.size() <= 16);
  }

  @Test
  void aHiccupCostsOneSuspicionAndNoRemoval() {
    MembershipPool pool = MembershipPool.running(3, 20);
    pool.machine(7).pause();
    pool.world.runForMs(8000);
    pool.machine(7).resume();

    pool.settlesWithinMs(2500);
    pool.world.runForMs(30_000);
    assertThat(pool.agreement.suspicions()).isEqualTo(1);
    assertThat(pool.agreement.removed()).isEmpty();
  }

  @Test
  void anyTwoOfFiveMayDieAtOnce() {
    for (int first = 0; first < 5; first++) {
      for (int second = 0; second < first; second++) {
        MembershipPool pool = MembershipPool.running(4, 5);
        List.of(pool.voter(first), pool.voter(second)).forEach(Machine::crash);
        pool.withinMs(50, () -> pool.latest().roster().suspects().size() == 2);
        pool.settlesWithinMs(15_000);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("sweep")
  void theLargerSideOfASplitCarriesOnAndTheSmallerLosesTouchFirst(boolean oneWay) {
    MembershipPool pool = MembershipPool.running(5, 150);
    List<Machine> minority = pool.pick(oneWay ? 15 : 50);
    List<Machine> majority = pool.allBut(minority);
    List<PeerId> cutOff = pool.ids(minority);
    if (oneWay) {
      pool.world.network().splitOneWay(minority);
    } else {
      pool.world.network().split(minority);
    }

    for (int elapsedMs = 100; elapsedMs <= 17_000; elapsedMs += 100) {
      pool.world.runForMs(100);
      assertThat(majority).allMatch(machine -> pool.host(machine).keeper().inTouch());
      if (elapsedMs == 11_000) {
        assertThat(minority).noneMatch(machine -> pool.host(machine).keeper().inTouch());
        assertThat(pool.agreement.removed()).isEmpty();
      }
    }
    assertThat(pool.settled(majority)).isTrue();
    assertThat(pool.agreement.everSuspect()).containsExactlyInAnyOrderElementsOf(cutOff);

    pool.world.network().heal();
    pool.settlesWithinMs(10_000);
  }

  @Test
  @Tag("sweep")
  void aSplitThatSpreadsSlowlyCostsTheLargerSideLittle() {
    SlowSplit.Outcome outcome = SlowSplit.run(1, 300, 10_000, 1000);

    assertThat(outcome.allSuspectMs()).isLessThan(10_000);
    assertThat(outcome.suspected()).isLessThan(10);
    assertThat(outcome.frozen()).isZero();
    assertThat(outcome.removed()).isZero();
  }

  @Test
  void aPeerThatFailsWithAllButOneOfItsNeighboursIsSuspectLittleLater() {
    MembershipPool pool = MembershipPool.running(10, 100);
    PeerId centre = pool.host(pool.machine(50)).id();
    List<Member> lost = new ArrayList<>(pool.latest().roster().neighbours(centre));
    lost.set(0, pool.latest().member(centre));
    lost.forEach(member -> pool.world.machineAt(member.address()).powerOff());

    pool.withinMs(3500, () -> pool.latest().roster().suspects().size() == lost.size());
  }

  @Test
  void peersThatCannotHearDoNotGetOthersSuspected() {
    MembershipPool pool = MembershipPool.running(6, 60);
    List<Machine> deaf = pool.pick(12);
    List<PeerId> deafIds = pool.ids(deaf);
    pool.world.network().splitOneWay(pool.allBut(deaf));

    pool.withinMs(20_000, () -> pool.settled(pool.allBut(deaf)));
    assertThat(pool.agreement.everSuspect()).containsExactlyInAnyOrderElementsOf(deafIds);
  }

  @Test
  void sidesThatShareABridgeSettleOnTheLargerOne() {
    MembershipPool pool = MembershipPool.running(7, 40);
    List<Machine> shuffled = pool.pick(40);
    List<Machine> smaller = shuffled.subList(0, 10);
    List<Machine> larger = shuffled.subList(13, 40);
    pool.world.network().cut(smaller, larger);

    pool.world.runForMs(40_000);
    long epoch = pool.latest().epoch();
    pool.world.runForMs(40_000);
    assertThat(pool.latest().epoch()).isEqualTo(epoch);
    assertThat(larger).allMatch(machine -> pool.host(machine).keeper().inTouch());
    assertThat(pool.ids(smaller)).allMatch(id -> pool.latest().member(id) == null);
  }

  /** It would only be accused and removed again, and each time lose its tasks. */
  @Test
  void aPeerThatIsCutFromSeveralOthersNamesThemAndJoinsOnceTheCutsEnd() {
    MembershipPool pool = MembershipPool.running(1, 7);
    Machine cut = pool.machine(6);
    List<Machine> farEnds = pool.machines().subList(3, 6);
    pool.world.network().cut(List.of(cut), farEnds);
    pool.world.runForMs(120_000);

    assertThat(pool.settled(pool.allBut(List.of(cut)))).isTrue();
    assertThat(String.join(" ", pool.host(cut).keeper().waitingFor()))
        .contains("It cannot reach")
        .containsAnyOf(farEnds.stream().map(end -> "" + end.address()).toArray(String[]::new));
    pool.world.network().heal();
    pool.settlesWithinMs(3000);
  }

  @Test
  void oneBrokenLinkMattersOnlyIfItsEndsNeedEachOther() {
    MembershipPool pool = MembershipPool.running(8, 7);
    Machine owner = pool.machine(4);
    Machine replica = pool.machine(5);
    List<PeerId> ends = pool.ids(List.of(owner, replica));
    pool.world.network().cut(List.of(owner), List.of(replica));
    pool.world.runForMs(20_000);
    assertThat(pool.agreement.suspicions()).isZero();

    owner.run(() -> pool.host(owner).keeper().need(ends.getLast()));
    pool.withinMs(1500, () -> pool.agreement.suspicions() == 1);
    assertThat(ends).containsAll(pool.agreement.everSuspect());
  }

  @Test
  void aMemberThatOthersNeedIsSuspectInLittleOverASecond() {
    MembershipPool pool = MembershipPool.running(11, 100);
    Machine owner = pool.machine(40);
    List<PeerId> needed = pool.ids(List.of(owner));
    for (Machine replica : List.of(pool.machine(41), pool.machine(42))) {
      replica.run(() -> pool.host(replica).keeper().need(needed.getFirst()));
    }
    pool.world.runForMs(500);

    owner.powerOff();

    assertThat(pool.withinMs(1400, () -> MembershipPool.suspects(pool.latest(), needed)))
        .isGreaterThan(950);
    assertThat(pool.latest().voters()).hasSize(63);
  }

  @Test
  void aPoolOnSaturatedProcessorsRemovesNobody() {
    MembershipPool pool = new MembershipPool(9, 100);
    SplittableRandom random = pool.world.forkRandom();
    pool.machines().forEach(machine -> starve(pool.world, machine, random));
    pool.startAndFound();
    pool.world.runForMs(60_000);

    assertThat(pool.agreement.removed()).isEmpty();
    assertThat(pool.agreement.suspicions()).isLessThan(3);
  }

  /** The process gets a tenth of the time, in slices, with waits of up to 2.5 s between them. */
  static void starve(World world, Machine machine, SplittableRandom random) {
    long waitMs = Math.min(2500, (long) (400 * random.nextExponential()));
    machine.pause();
    world.afterMs(waitMs, machine::resume);
    world.afterMs(waitMs + 40, () -> starve(world, machine, random));
  }
}
