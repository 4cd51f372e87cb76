package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.membership.rules.Quorums;
import dev.allot.testkit.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Peers that drain may vanish before their tasks end, so the pool must not need their votes. */
class DrainingVotersTest {
  @ParameterizedTest
  @CsvSource({"5, 7, false", "3, 9, false", "5, 7, true", "5, 70, false"})
  void thePoolGoesOnWhenMostOfItVanishesInMidDrain(int stay, int go, boolean thenStopped) {
    MembershipPool pool = MembershipPool.running(1, stay + go);
    List<Machine> leavers = machines(pool, 0, go);
    drain(pool, leavers);
    if (thenStopped) {
      leavers.forEach(leaver -> leaver.run(pool.host(leaver).keeper()::stop));
      pool.world.runForMs(1000);
    }
    assertThat(pool.latest().voterIds())
        .containsExactlyInAnyOrderElementsOf(pool.ids(machines(pool, go, go + stay)));

    leavers.forEach(Machine::powerOff);
    pool.withinMs(60_000, () -> pool.latest().members().size() == stay);
  }

  @Test
  void aDrainThatLeavesTooFewKeepsThreeVotersUntilAPeerIsAdded() {
    MembershipPool pool = MembershipPool.running(2, 5);
    drain(pool, machines(pool, 0, 3));
    assertThat(pool.latest().voterIds()).hasSize(3).containsAll(pool.ids(machines(pool, 3, 5)));

    pool.start(pool.world.addMachine());
    pool.withinMs(5000, () -> pool.latest().members().size() == 6);
    assertThat(pool.latest().voterIds())
        .containsExactlyInAnyOrderElementsOf(pool.ids(machines(pool, 3, 6)));
  }

  @Test
  void drainingPeersKeepTheirVotesWhileSuspectsWouldOutvoteTheRest() {
    MembershipPool pool = MembershipPool.running(3, 12);
    machines(pool, 0, 4).forEach(Machine::powerOff);
    pool.withinMs(8000, () -> pool.latest().roster().suspects().size() == 4);
    drain(pool, machines(pool, 4, 9));
    int seats = pool.latest().voters().size();
    assertThat(seats - 4).as("running voters").isGreaterThan(Quorums.majority(seats));

    pool.withinMs(20_000, () -> pool.latest().members().size() == 8);
    assertThat(pool.latest().voters()).hasSize(3);
  }

  @Test
  void aDrainingPeerTakesASeatThatWouldBeVacant() {
    MembershipPool pool = MembershipPool.running(4, 6);
    drain(pool, machines(pool, 0, 3));
    pool.machine(3).powerOff();
    pool.withinMs(20_000, () -> pool.latest().members().size() == 5);

    assertThat(pool.latest().voterIds()).hasSize(3).containsAll(pool.ids(machines(pool, 4, 6)));
  }

  private static void drain(MembershipPool pool, List<Machine> leavers) {
    leavers.forEach(leaver -> leaver.run(pool.host(leaver).keeper()::drain));
    pool.world.runForMs(2000);
  }

  private static List<Machine> machines(MembershipPool pool, int from, int to) {
    return IntStream.range(from, to).mapToObj(pool::machine).toList();
  }
}
