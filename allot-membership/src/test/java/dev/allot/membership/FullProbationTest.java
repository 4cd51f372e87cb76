package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.testkit.Machine;
import dev.allot.view.Member;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two of six peers have stalled briefly, which is as many as may be on probation. */
class FullProbationTest {
  private final MembershipPool pool = MembershipPool.running(1, 6);

  @BeforeEach
  void stallTwo() {
    pool.world.runForMs(5000);
    List<Machine> stalled = List.of(pool.voter(4), pool.voter(5));
    stalled.forEach(Machine::pause);
    doubt(pool.ids(stalled));
    pool.withinMs(300, () -> at(Member.Probation.SILENT).size() == 2);
    stalled.forEach(Machine::resume);
    pool.withinMs(5000, () -> at(Member.Probation.ANSWERING).size() == 2);
  }

  @Test
  void twoOthersThatFallSilentAreStillSuspected() {
    List<PeerId> dead = powerOff(List.of(pool.voter(1), pool.voter(2)));

    pool.world.runForMs(3000);

    assertThat(dead).noneMatch(pool.latest()::trusts);
  }

  @Test
  void anotherThatFallsSilentIsPassedOver() {
    List<PeerId> dead = powerOff(List.of(pool.voter(1)));

    pool.world.runForMs(500);

    assertThat(at(Member.Probation.SILENT)).isEqualTo(dead);
    assertThat(at(Member.Probation.ANSWERING)).hasSize(1);
  }

  private List<PeerId> powerOff(List<Machine> machines) {
    List<PeerId> ids = pool.ids(machines);
    machines.forEach(Machine::powerOff);
    doubt(ids);
    return ids;
  }

  private void doubt(List<PeerId> peers) {
    Machine by = pool.voter(0);
    by.run(() -> pool.host(by).keeper().doubt(peers));
  }

  private List<PeerId> at(Member.Probation stage) {
    return pool.latest().members().stream()
        .filter(peer -> peer.probation() == stage)
        .map(Member::id)
        .toList();
  }
}
