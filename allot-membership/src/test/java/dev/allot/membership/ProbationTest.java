package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.testkit.Machine;
import dev.allot.view.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the sentinels make of doubts. All times are simulated. */
class ProbationTest {
  @Test
  void aGroundlessDoubtChangesNothing() {
    MembershipPool pool = acquainted(9);
    long epoch = pool.latest().epoch();

    doubt(pool, pool.voter(8), pool.voter(3));
    pool.world.runForMs(2000);

    assertThat(pool.latest().epoch()).isEqualTo(epoch);
  }

  @Test
  void oneViewPassesOverASilentProposerAndAllThatWentWithIt() {
    MembershipPool pool = acquainted(20);
    List<Machine> silent = List.of(pool.voter(0), pool.voter(1), pool.voter(12));
    List<PeerId> ids = pool.ids(silent);
    long epoch = pool.latest().epoch();

    silent.forEach(Machine::powerOff);
    doubt(pool, pool.voter(8), pool.voter(12));
    pool.withinMs(150, () -> pool.latest().epoch() > epoch);

    assertThat(onProbation(pool)).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(pool.latest().voterIds().getFirst()).isNotIn(ids);
  }

  @Test
  void aSentinelWithBrokenLinksIsNotBelievedAlone() {
    MembershipPool pool = acquainted(9);

    pool.world.network().cut(List.of(pool.voter(0)), List.of(pool.voter(6), pool.voter(7)));
    doubt(pool, pool.voter(8), pool.voter(7));
    pool.world.runForMs(700);

    assertThat(onProbation(pool)).isEmpty();
  }

  @Test
  void itEndsThoughThePoolHasShrunkToThree() {
    MembershipPool pool = acquainted(4);
    Machine stalled = pool.voter(3);
    stalled.pause();
    doubt(pool, pool.voter(1), stalled);
    pool.withinMs(300, () -> onProbation(pool).size() == 1);

    stalled.resume();
    pool.voter(0).crash();

    assertThat(pool.withinMs(35_000, () -> onProbation(pool).isEmpty())).isGreaterThan(25_000);
    assertThat(pool.latest().members()).hasSize(3);
  }

  private static MembershipPool acquainted(int size) {
    MembershipPool pool = MembershipPool.running(1, size);
    pool.world.runForMs(5000);
    return pool;
  }

  private static void doubt(MembershipPool pool, Machine by, Machine of) {
    by.run(() -> pool.host(by).keeper().doubt(pool.ids(List.of(of))));
  }

  private static List<PeerId> onProbation(MembershipPool pool) {
    return pool.latest().members().stream().filter(Member::onProbation).map(Member::id).toList();
  }
}
