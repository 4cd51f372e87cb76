package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.testkit.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Peers that are short of CPU, and how they are told from stopped ones. Times are simulated. */
class StarvationTest {
  private static final long SECOND_MICROS = 1_000_000;
  private static final int OWNER = 7;

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 100})
  void aPeerThatNeedsHalfAMinuteForOneTurnStaysAMember(int size) {
    MembershipPool pool = MembershipPool.running(1, size);

    pool.voter(0).occupyMicros(30 * SECOND_MICROS);
    pool.world.runForMs(30_000);

    pool.settlesWithinMs(5000);
    assertThat(pool.agreement.suspicions()).isEqualTo(1);
    assertThat(pool.agreement.removed()).isEmpty();
  }

  @Test
  void aNewProposerProbesBeforeItRemoves() {
    MembershipPool pool = MembershipPool.running(2, 20);
    Machine proposer = pool.voter(0);
    List<PeerId> dead = pool.ids(List.of(proposer));

    pool.voter(5).occupyMicros(40 * SECOND_MICROS);
    pool.world.runForMs(20_000);
    proposer.crash();
    pool.world.runForMs(20_000);

    pool.settlesWithinMs(5000);
    assertThat(pool.agreement.removed()).containsExactlyElementsOf(dead);
  }

  @Test
  void aNewProposerDoesNotTakeAPeerForHungWhosePleasItNeverHeard() {
    MembershipPool pool = MembershipPool.running(2, 20);
    Machine proposer = pool.voter(0);
    List<PeerId> dead = pool.ids(List.of(proposer));
    Machine starved = pool.voter(5);

    // It learns that it is suspect in the first gap, and pleads in the second.
    for (int stall = 0; stall < 2; stall++) {
      starved.occupyMicros(10 * SECOND_MICROS);
      pool.world.runForMs(10_005);
    }
    starved.occupyMicros(35 * SECOND_MICROS);
    pool.world.runForMs(28_000);
    proposer.crash();
    pool.world.runForMs(7000);

    pool.settlesWithinMs(10_000);
    assertThat(pool.agreement.removed()).containsExactlyElementsOf(dead);
  }

  @Test
  void aPeerWhoseProtocolHangsIsRemovedWithinFiftySeconds() {
    MembershipPool pool = MembershipPool.running(3, 20);
    List<Machine> hung = List.of(pool.machine(7));

    hung.getFirst().occupyMicros(3600 * SECOND_MICROS);

    pool.withinMs(50_000, () -> pool.settled(pool.allBut(hung)));
  }

  @Test
  void severalPeersThatFallBehindTogetherAreGivenLonger() {
    MembershipPool pool = MembershipPool.running(7, 100);

    pool.pick(5).forEach(machine -> machine.occupyMicros(120 * SECOND_MICROS));
    pool.world.runForMs(120_000);

    pool.settlesWithinMs(10_000);
    assertThat(pool.agreement.removed()).isEmpty();
  }

  @Test
  void severalPeersThatHangAreRemovedInTheEnd() {
    MembershipPool pool = MembershipPool.running(7, 20);
    List<Machine> hung = pool.pick(5);

    hung.forEach(machine -> machine.occupyMicros(3600 * SECOND_MICROS));

    pool.withinMs(190_000, () -> pool.settled(pool.allBut(hung)));
  }

  @Test
  void aPeerThatStopsAmongManyStarvedOnesIsRemovedWithinTwentySeconds() {
    MembershipPool pool = MembershipPool.running(8, 100);
    List<Machine> picked = pool.pick(31);
    PeerId stopped = pool.host(picked.getFirst()).id();
    picked.subList(1, 31).forEach(machine -> machine.occupyMicros(100 * SECOND_MICROS));
    pool.world.runForMs(20_000);

    picked.getFirst().pause();

    pool.withinMs(20_000, () -> pool.latest().member(stopped) == null);
    assertThat(pool.agreement.removed()).containsExactly(stopped);
  }

  @Test
  void aStarvedPeerThatIsThenStoppedIsRemovedAsSoonAsAnyOther() {
    MembershipPool pool = MembershipPool.running(4, 20);
    List<Machine> victim = List.of(pool.machine(7));
    victim.getFirst().occupyMicros(3600 * SECOND_MICROS);
    pool.world.runForMs(20_000);
    assertThat(pool.agreement.removed()).isEmpty();

    victim.getFirst().pause();

    pool.withinMs(15_000, () -> pool.settled(pool.allBut(victim)));
  }

  @Test
  void aPeerThatNeverGetsSteadyLinksStaysAMemberOfACalmPool() {
    MembershipPool pool = MembershipPool.running(5, 20);
    Machine starved = pool.machine(7);

    for (int stall = 0; stall < 25; stall++) {
      starved.occupyMicros(7 * SECOND_MICROS);
      pool.world.runForMs(7005);
    }

    pool.settlesWithinMs(5000);
    assertThat(pool.agreement.suspicions()).isPositive();
    assertThat(pool.agreement.removed()).isEmpty();
  }

  @Test
  void aNeededMemberThatStopsInAWaryPoolIsSuspectWithinThreeSeconds() {
    MembershipPool pool = waryPoolThatNeeds(OWNER);
    List<PeerId> needed = pool.ids(List.of(pool.machine(OWNER)));

    pool.machine(OWNER).pause();

    pool.withinMs(3000, () -> MembershipPool.suspects(pool.latest(), needed));
  }

  @Test
  void aNeededMemberThatIsOnlyBusyInAWaryPoolIsNotSuspected() {
    MembershipPool pool = waryPoolThatNeeds(OWNER);

    pool.machine(OWNER).occupyMicros(3 * SECOND_MICROS);
    pool.world.runForMs(10_000);

    assertThat(pool.agreement.suspicions()).isZero();
  }

  /** Every peer has just stalled, and two of them depend on the one at this index. */
  private static MembershipPool waryPoolThatNeeds(int index) {
    MembershipPool pool = MembershipPool.running(6, 20);
    pool.machines().forEach(machine -> machine.occupyMicros(2 * SECOND_MICROS));
    pool.world.runForMs(2500);
    PeerId needed = pool.host(pool.machine(index)).id();
    for (Machine replica : List.of(pool.machine(index + 1), pool.machine(index + 2))) {
      replica.run(() -> pool.host(replica).keeper().need(needed));
    }
    pool.world.runForMs(500);
    return pool;
  }
}
